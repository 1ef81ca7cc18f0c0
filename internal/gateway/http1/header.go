package http1

import (
	"slices"
	"strings"
)

// Field is a header field of a request.
type Field struct{ Name, Value string }

// Header has distinct lowercase names. The values of a repeated field are joined with commas.
type Header []Field

// Find returns the value of the field with this lowercase name.
func (h Header) Find(name string) (string, bool) {
	for index := range h {
		if h[index].Name == name {
			return h[index].Value, true
		}
	}
	return "", false
}

// Get returns "" if there is no field with this lowercase name.
func (h Header) Get(name string) string {
	value, _ := h.Find(name)
	return value
}

// mergeRepeatedFields returns a Header in the memory of fields.
func mergeRepeatedFields(fields []Field) Header {
	slices.SortStableFunc(fields, func(a, b Field) int { return strings.Compare(a.Name, b.Name) })
	merged := fields[:0]
	for len(fields) > 0 {
		field, count := fields[0], 1
		for count < len(fields) && fields[count].Name == field.Name {
			count++
		}
		if count > 1 {
			values := make([]string, count)
			for index := range values {
				values[index] = fields[index].Value
			}
			field.Value = strings.Join(values, ",")
		}
		merged, fields = append(merged, field), fields[count:]
	}
	return merged
}
