package main

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
	"unicode/utf8"
)

// substituteBase plus a byte's value is the character for a byte that JSON cannot hold, as in S3 listings.
const substituteBase = 0x10FF00

// marshalJSON is json.Marshal, except that strings which are not UTF-8 stay distinct.
func marshalJSON(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	// All substitutes start with the same two bytes.
	if !bytes.Contains(encoded, []byte(`\ufffd`)) && !bytes.Contains(encoded, utf8.AppendRune(nil, substituteBase)[:2]) {
		return encoded, err
	}
	return json.Marshal(substituteStrings(reflect.ValueOf(value)).Interface())
}

// substituteStrings returns a deep copy of value, with substituteBytes applied to each string.
func substituteStrings(value reflect.Value) reflect.Value {
	result := reflect.New(value.Type()).Elem()
	result.Set(value)
	if value.IsZero() {
		return result
	}
	switch value.Kind() {
	case reflect.String:
		result.SetString(substituteBytes(value.String()))
	case reflect.Pointer:
		result.Set(substituteStrings(value.Elem()).Addr())
	case reflect.Interface:
		result.Set(substituteStrings(value.Elem()))
	case reflect.Struct:
		for _, field := range result.Fields() {
			if field.CanSet() {
				field.Set(substituteStrings(field))
			}
		}
	case reflect.Slice:
		result.Set(reflect.MakeSlice(value.Type(), value.Len(), value.Len()))
		for index := range value.Len() {
			result.Index(index).Set(substituteStrings(value.Index(index)))
		}
	case reflect.Map:
		result.Set(reflect.MakeMap(value.Type()))
		for key, element := range value.Seq2() {
			result.SetMapIndex(substituteStrings(key), substituteStrings(element))
		}
	}
	return result
}

// substituteBytes also replaces each byte of a substitute character, which makes it reversible.
func substituteBytes(text string) string {
	var result strings.Builder
	for text != "" {
		character, size := utf8.DecodeRuneInString(text)
		if isInvalid := character == utf8.RuneError && size == 1; isInvalid || character >= substituteBase {
			for index := range size {
				result.WriteRune(substituteBase + rune(text[index]))
			}
		} else {
			result.WriteRune(character)
		}
		text = text[size:]
	}
	return result.String()
}
