package wire_test

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"unsafe"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// sample is a message in which every field is set. Each value derives from the
// field's path, so the values are distinct, and a new field changes no other.
type sample struct {
	message codec.Value
	// fields lists a slice or a pointer before its element's fields.
	fields []field
}

type field struct {
	path  string
	value reflect.Value
}

func newSample(message codec.Value) *sample {
	s, root := &sample{message: message}, reflect.ValueOf(message).Elem()
	s.fillValue(root.Type().Name(), root)
	return s
}

func (s *sample) fillValue(path string, value reflect.Value) {
	if value.Kind() == reflect.Struct {
		for index := range value.NumField() {
			member := value.Field(index)
			// Unlike member, this value can be set even if the field is not exported.
			settable := reflect.NewAt(member.Type(), unsafe.Pointer(member.UnsafeAddr())).Elem()
			s.fillValue(path+"."+value.Type().Field(index).Name, settable)
		}
		return
	}
	s.fields = append(s.fields, field{path, value})
	switch {
	case value.Kind() == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		s.fillValue(path+"*", value.Elem())
	case value.Kind() == reflect.Slice && value.Type() != reflect.TypeFor[[]byte]():
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		s.fillValue(path+"[]", value.Index(0))
	default:
		fillScalar(path, value)
	}
}

func fillScalar(path string, value reflect.Value) {
	hash := sha256.Sum256([]byte(path))
	number := uint64(binary.LittleEndian.Uint32(hash[:]))>>4 | 1
	switch {
	case value.Kind() == reflect.Uint8 && strings.HasSuffix(path, ".Kind"):
		value.SetUint(1)
	case path == "CheckStripes.Ranges[].Count":
		value.SetUint(number % wire.MaxVerifiedStripes)
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number))
	case value.Kind() == reflect.Bool:
		value.SetBool(true)
	case value.Kind() == reflect.String:
		value.SetString(fmt.Sprintf("%x", hash[:3]))
	case value.Kind() == reflect.Array:
		fillScalar(path+"[first]", value.Index(0))
		fillScalar(path+"[last]", value.Index(value.Len()-1))
	case strings.HasSuffix(path, ".Encoded"):
		value.SetBytes(hash[:]) // A shorter batch could not have a fragment.
	case value.Kind() == reflect.Slice:
		value.SetBytes(hash[:4])
	default:
		value.Set(reflect.ValueOf(wire.ErrNoSpace))
	}
}

func (s *sample) encode(version wire.Version) []byte {
	return codec.AppendVersion(nil, s.message, version)
}

// replace sets the field, and returns the function that undoes that.
func (f field) replace(value reflect.Value) (restore func()) {
	original := reflect.New(f.value.Type()).Elem()
	original.Set(f.value)
	f.value.Set(value)
	return func() { f.value.Set(original) }
}

// listAlternatives returns the values with which the field may decide whether another one is encoded.
func (f field) listAlternatives() []reflect.Value {
	const maxKind = 32
	alternatives := []reflect.Value{reflect.Zero(f.value.Type())}
	for kind := 2; kind <= maxKind && strings.HasSuffix(f.path, ".Kind"); kind++ {
		alternatives = append(alternatives, reflect.ValueOf(kind).Convert(f.value.Type()))
	}
	return alternatives
}

// locateField returns the offset and the bytes that differ if target is zero, or "" if none do.
func (s *sample) locateField(target field, version wire.Version) string {
	full := s.encode(version)
	defer target.replace(reflect.Zero(target.value.Type()))()
	cleared, offset := s.encode(version), 0
	for len(full) > 0 && len(cleared) > 0 && full[0] == cleared[0] {
		full, cleared, offset = full[1:], cleared[1:], offset+1
	}
	for len(full) > 0 && len(cleared) > 0 && full[len(full)-1] == cleared[len(cleared)-1] {
		full, cleared = full[:len(full)-1], cleared[:len(cleared)-1]
	}
	if len(full)+len(cleared) == 0 {
		return ""
	}
	return fmt.Sprintf("at %d: %.8x, zero %.8x", offset, full, cleared)
}

// describeField is locateField, but also finds a field that is encoded only if another has a certain value.
func (s *sample) describeField(target field, version wire.Version) string {
	if location := s.locateField(target, version); location != "" {
		return location
	}
	for _, other := range s.fields {
		for _, alternative := range other.listAlternatives() {
			restore := other.replace(alternative)
			location := s.locateField(target, version)
			restore()
			if location != "" {
				return fmt.Sprintf("%s, if %s is %#v", location, other.path[strings.LastIndex(other.path, ".")+1:], alternative)
			}
		}
	}
	return ""
}
