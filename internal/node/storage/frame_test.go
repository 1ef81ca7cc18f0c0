package storage

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzReadFrame reads arbitrary bytes as a segment, and as the payload of a frame with valid checksums.
func FuzzReadFrame(f *testing.F) {
	const salt = 7
	start := firstLogSegment.getStart()
	seed := newFrame(start, nil)
	seed.appendRecord([]byte("key"), []byte("value"))
	seed.appendRecord([]byte("deleted"), nil)
	seed.writeHeader(salt)
	f.Add(seed.data)
	f.Add(seed.data[frameHeaderSize:])
	f.Add(bytes.Repeat([]byte{0xff}, 30))

	f.Fuzz(func(t *testing.T, input []byte) {
		wrapped := newFrame(start, nil)
		wrapped.data = append(wrapped.data, input...)
		wrapped.writeHeader(salt)
		for _, data := range [][]byte{input, wrapped.data} {
			reader := frameReader{input: bytes.NewReader(data), size: int64(len(data)), salt: salt, next: start}
			err := reader.readFrame()
			if err == nil {
				err = reader.frame.visitRecords(func(_, value []byte, source location) {
					require.Equal(t, value, data[source.address.getOffset():][:source.length])
					require.Equal(t, source, parseLocation(source.appendTo(nil)))
				})
			}
			if err != nil {
				require.ErrorIs(t, err, errInvalidFrame)
			}
		}
	})
}
