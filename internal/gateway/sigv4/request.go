package sigv4

import (
	"cmp"
	"slices"
	"strings"
)

// Field is a header or a query parameter.
type Field struct{ Name, Value string }

// Request holds the signed parts of an HTTP request.
type Request struct {
	Method string
	// Path is decoded. S3 does not normalize it.
	Path string
	// Query is decoded, in any order.
	Query []Field
	// Headers have lowercase names and are sorted by name. Repeated values are joined with commas.
	Headers     []Field
	PayloadHash string
	Timestamp   string
}

func (r *Request) appendCanonicalForm(output []byte) []byte {
	output = appendLines(output, r.Method)
	output = append(AppendEscapedPath(output, r.Path), '\n')
	output = append(AppendQuery(output, r.Query), '\n')
	for _, header := range r.Headers {
		output = append(append(output, header.Name...), ':')
		output = append(appendHeaderValue(output, header.Value), '\n')
	}
	output = r.appendHeaderNames(append(output, '\n'))
	return append(append(output, '\n'), r.PayloadHash...)
}

func (r *Request) appendHeaderNames(output []byte) []byte {
	for index, header := range r.Headers {
		if index > 0 {
			output = append(output, ';')
		}
		output = append(output, header.Name...)
	}
	return output
}

// appendHeaderValue trims value and reduces each run of spaces to one.
func appendHeaderValue(output []byte, value string) []byte {
	value = strings.Trim(value, " \t")
	for {
		before, after, found := strings.Cut(value, "  ")
		output = append(output, before...)
		if !found {
			return output
		}
		output, value = append(output, ' '), strings.TrimLeft(after, " ")
	}
}

// AppendQuery appends the canonical query string, which is also valid in a URL.
func AppendQuery(output []byte, query []Field) []byte {
	escaped := make([]Field, 0, 8)
	for _, field := range query {
		escaped = append(escaped, Field{escapeComponent(field.Name), escapeComponent(field.Value)})
	}
	slices.SortFunc(escaped, func(a, b Field) int {
		return cmp.Or(strings.Compare(a.Name, b.Name), strings.Compare(a.Value, b.Value))
	})
	for index, field := range escaped {
		if index > 0 {
			output = append(output, '&')
		}
		output = append(append(append(output, field.Name...), '='), field.Value...)
	}
	return output
}

// AppendEscapedPath appends path, percent-encoding every byte but slashes and unreserved characters.
func AppendEscapedPath(output []byte, path string) []byte { return appendEscaped(output, path, true) }

func escapeComponent(text string) string {
	escaped := appendEscaped(make([]byte, 0, 128), text, false)
	if len(escaped) == len(text) {
		return text
	}
	return string(escaped)
}

func appendEscaped(output []byte, text string, keepsSlashes bool) []byte {
	const digits = "0123456789ABCDEF"
	for index := range len(text) {
		switch c := text[index]; {
		case 'a' <= c && c <= 'z', '0' <= c && c <= '9', 'A' <= c && c <= 'Z',
			c == '-', c == '.', c == '_', c == '~', c == '/' && keepsSlashes:
			output = append(output, c)
		default:
			output = append(output, '%', digits[c>>4], digits[c&15])
		}
	}
	return output
}
