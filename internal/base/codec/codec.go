// Package codec is the binary encoding of wire messages and stored records.
//
// A type describes its layout once, in a Code method that both encodes and
// decodes, so the two directions cannot disagree. A type's fixed fields have no
// tags. A stored type grows by TaggedFields, and a message by Codec.HasVersion.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"sync"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed encoding")

// Value is a type with a binary layout.
type Value interface {
	// Code passes each field to c, in order. It must not modify the value unless c.IsDecoding.
	Code(c *Codec)
}

// Version is the version of a connection's messages. The first is 1.
type Version uint16

// newestVersion includes every field. It applies where no connection is involved.
const newestVersion Version = math.MaxUint16

// scratchSize exceeds the size of most messages and stored records.
const scratchSize = 512

// Codec is the state of one encoding or decoding pass. After the first
// decoding error the input counts as exhausted, so Code methods need no checks.
type Codec struct {
	// buffer is the output when encoding, and the unread input when decoding.
	buffer   []byte
	decoding bool
	version  Version
	err      error
	// scratch is the buffer of Encode, which outlasts a pass.
	scratch [scratchSize]byte
}

// codecs recycles Codecs, which escape to the heap through the call of Value.Code.
var codecs = sync.Pool{New: func() any { return new(Codec) }}

func (c *Codec) release() {
	c.buffer, c.decoding, c.err = nil, false, nil
	codecs.Put(c)
}

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value Value) []byte { return AppendVersion(buffer, value, newestVersion) }

// AppendVersion is Append for a connection of version.
func AppendVersion(buffer []byte, value Value, version Version) []byte {
	c := codecs.Get().(*Codec)
	defer c.release()
	c.buffer, c.version = buffer, version
	value.Code(c)
	return c.buffer
}

// Encode returns the encoding of value.
func Encode(value Value) []byte { return EncodeVersion(value, newestVersion) }

// EncodeVersion is Encode for a connection of version.
func EncodeVersion(value Value, version Version) []byte {
	c := codecs.Get().(*Codec)
	defer c.release()
	c.buffer, c.version = c.scratch[:0], version
	value.Code(c)
	if len(c.buffer) > scratchSize {
		return c.buffer
	}
	return append(make([]byte, 0, len(c.buffer)), c.buffer...)
}

// Decode fills the zero value from all of data. Decoded byte slices alias data.
func Decode(data []byte, value Value) error { return DecodeVersion(data, value, newestVersion) }

// DecodeVersion is Decode for a connection of version.
func DecodeVersion(data []byte, value Value, version Version) error {
	c := codecs.Get().(*Codec)
	defer c.release()
	c.buffer, c.decoding, c.version = data, true, version
	value.Code(c)
	if len(c.buffer) != 0 {
		c.Fail("%d trailing bytes", len(c.buffer))
	}
	return c.err
}

// IsDecoding reports whether the pass writes to the fields.
func (c *Codec) IsDecoding() bool { return c.decoding }

// HasVersion reports whether to code the fields that version has added. A stored value has all fields.
func (c *Codec) HasVersion(version Version) bool { return c.version >= version }

// HasTrailingFields reports whether to code the last fields of a value, which are omitted unless areSet.
// The value must end its encoding: it cannot be a part of another.
func (c *Codec) HasTrailingFields(areSet bool) bool {
	if c.decoding {
		return len(c.buffer) > 0
	}
	return areSet
}

// Fail records a decoding error. It has no effect when encoding.
func (c *Codec) Fail(format string, arguments ...any) {
	if c.decoding && c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
		c.buffer = nil
	}
}

// SkipRemainder discards the input that is not decoded yet, for a value that needs only its start.
func (c *Codec) SkipRemainder() { c.consumeBytes(uint64(len(c.buffer))) }

func (c *Codec) consumeBytes(length uint64) []byte {
	if length > uint64(len(c.buffer)) {
		c.Fail("field of %d bytes exceeds the remaining %d", length, len(c.buffer))
		return nil
	}
	if length == 0 {
		return nil
	}
	field := c.buffer[:length:length]
	c.buffer = c.buffer[length:]
	return field
}

func (c *Codec) consumeVarint() uint64 {
	value, length := binary.Uvarint(c.buffer)
	if length <= 0 {
		c.Fail("truncated or overlong integer")
		return 0
	}
	c.buffer = c.buffer[length:]
	return value
}

// Uint codes an unsigned integer as a varint.
func Uint[T ~uint8 | ~uint16 | ~uint32 | ~uint64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value := c.consumeVarint()
	*field = T(value)
	if uint64(*field) != value {
		c.Fail("integer %d overflows its field", value)
	}
}

// Int codes a signed integer as a zigzag varint.
func Int[T ~int | ~int32 | ~int64](c *Codec, field *T) {
	if !c.decoding {
		c.buffer = binary.AppendVarint(c.buffer, int64(*field))
		return
	}
	zigzag := c.consumeVarint()
	value := int64(zigzag>>1) ^ -int64(zigzag&1)
	*field = T(value)
	if int64(*field) != value {
		c.Fail("integer %d overflows its field", value)
	}
}

// Fixed64 codes an integer in 8 bytes, which is shorter than a varint for random values.
func (c *Codec) Fixed64(field *uint64) {
	if !c.decoding {
		c.buffer = binary.LittleEndian.AppendUint64(c.buffer, *field)
	} else if data := c.consumeBytes(8); data != nil {
		*field = binary.LittleEndian.Uint64(data)
	}
}

// Bool codes a boolean in one byte.
func (c *Codec) Bool(field *bool) {
	var value uint8
	if *field {
		value = 1
	}
	Uint(c, &value)
	if value > 1 {
		c.Fail("boolean has value %d", value)
	}
	if c.decoding {
		*field = value == 1
	}
}

// Array codes a slice of a fixed-length array, without a length prefix.
func (c *Codec) Array(field []byte) {
	if c.decoding {
		copy(field, c.consumeBytes(uint64(len(field))))
	} else {
		c.buffer = append(c.buffer, field...)
	}
}

// Bytes codes a length-prefixed byte slice. An empty slice decodes as nil.
func (c *Codec) Bytes(field *[]byte) {
	if c.decoding {
		*field = c.consumeBytes(c.consumeVarint())
	} else {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*field))), *field...)
	}
}

// String codes a length-prefixed string. The decoded string is a copy.
func (c *Codec) String(field *string) {
	if c.decoding {
		*field = string(c.consumeBytes(c.consumeVarint()))
	} else {
		c.buffer = append(binary.AppendUvarint(c.buffer, uint64(len(*field))), *field...)
	}
}

// Slice codes a count and then each element, which must encode to at least one byte.
func Slice[T any](c *Codec, field *[]T, codeElement func(*T, *Codec)) {
	LimitedSlice(c, field, math.MaxUint64, codeElement)
}

// LimitedSlice is Slice for a request whose elements are much larger in memory than encoded. It decodes at most maxCount.
func LimitedSlice[T any](c *Codec, field *[]T, maxCount uint64, codeElement func(*T, *Codec)) {
	count := uint64(len(*field))
	Uint(c, &count)
	if count > maxCount {
		c.Fail("%d elements exceed the limit of %d", count, maxCount)
	}
	if !c.decoding {
		for i := range *field {
			codeElement(&(*field)[i], c)
		}
		return
	}
	*field = nil
	if count == 0 {
		return
	}
	// The count is untrusted, so memory grows only with the elements that decode.
	elements := make([]T, 0, min(count, 16))
	for ; count > 0 && c.err == nil; count-- {
		var element T
		elements = append(elements, element)
		codeElement(&elements[len(elements)-1], c)
	}
	*field = elements
}

// ByteSlices codes a slice of byte slices.
func (c *Codec) ByteSlices(field *[][]byte) {
	Slice(c, field, func(element *[]byte, c *Codec) { c.Bytes(element) })
}

// Optional codes a pointer that may be nil.
func Optional[T any](c *Codec, field **T, codeValue func(*T, *Codec)) {
	present := *field != nil
	c.Bool(&present)
	if !present {
		return
	}
	if c.decoding {
		*field = new(T)
	}
	codeValue(*field, c)
}
