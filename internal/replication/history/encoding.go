package history

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// codeFlags codes up to 7 booleans in one byte.
func codeFlags(c *codec.Codec, flags ...*bool) {
	var bits uint8
	for i, flag := range flags {
		if *flag {
			bits |= 1 << i
		}
	}
	codec.Uint(c, &bits)
	if !c.IsDecoding() {
		return
	}
	if bits>>len(flags) != 0 {
		c.Fail("flags %#x have an unknown bit", bits)
	}
	for i, flag := range flags {
		*flag = bits&(1<<i) != 0
	}
}

// codeBoundedSlice is codec.Slice for untrusted input. A short encoding can
// expand to a large struct, so decoding stops above maxCount elements, or once the sizes exceed MaxBatchBytes.
func codeBoundedSlice[T any](c *codec.Codec, field *[]T, maxCount uint64, codeElement func(*T, *codec.Codec), getSize func(*T) int) {
	totalSize := 0
	codec.LimitedSlice(c, field, maxCount, func(element *T, c *codec.Codec) {
		codeElement(element, c)
		if !c.IsDecoding() {
			return
		}
		totalSize += getSize(element)
		if totalSize > MaxBatchBytes {
			c.Fail("size exceeds the limit of %d bytes", MaxBatchBytes)
		}
	})
}

func sumSizes[T any](elements []T, getSize func(*T) int) int {
	totalSize := 0
	for i := range elements {
		totalSize += getSize(&elements[i])
	}
	return totalSize
}

// decodeStored decodes a value that this package wrote. The store verifies checksums, so a failure is a bug.
func decodeStored(data []byte, value codec.Value) {
	if err := codec.Decode(data, value); err != nil {
		panic(fmt.Sprintf("history: stored %T of %d bytes: %v", value, len(data), err))
	}
}

// decodeFile returns nil for an absent value. The result does not alias data.
func decodeFile(data []byte) *File {
	if data == nil {
		return nil
	}
	file := new(File)
	decodeStored(data, file)
	return file
}

func encodeFile(file *File) []byte {
	return codec.Append(make([]byte, 0, file.getEncodedSize()), file)
}
