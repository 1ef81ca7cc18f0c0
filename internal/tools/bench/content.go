package bench

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"sync"

	"github.com/zeebo/xxh3"
)

// descriptor starts every file and determines the rest of its content, so any generator can verify any file.
type descriptor struct {
	runHash  uint64
	location location
	// sequence numbers the writes of one path, from 1.
	sequence uint32
	// floor is a sequence below which every write had finished before this one began.
	floor uint32
	size  int64
}

const descriptorSize = 32

func (d *descriptor) encode() (encoded [descriptorSize]byte) {
	binary.LittleEndian.PutUint64(encoded[0:], d.runHash)
	binary.LittleEndian.PutUint32(encoded[8:], d.location.allocation)
	binary.LittleEndian.PutUint32(encoded[12:], d.location.path)
	binary.LittleEndian.PutUint32(encoded[16:], d.sequence)
	binary.LittleEndian.PutUint32(encoded[20:], d.floor)
	binary.LittleEndian.PutUint64(encoded[24:], uint64(d.size))
	return encoded
}

func parseDescriptor(encoded *[descriptorSize]byte) descriptor {
	return descriptor{
		runHash:  binary.LittleEndian.Uint64(encoded[0:]),
		location: location{binary.LittleEndian.Uint32(encoded[8:]), binary.LittleEndian.Uint32(encoded[12:])},
		sequence: binary.LittleEndian.Uint32(encoded[16:]),
		floor:    binary.LittleEndian.Uint32(encoded[20:]),
		size:     int64(binary.LittleEndian.Uint64(encoded[24:])),
	}
}

// Each block of content is the XOR of one range from each of two random tables. That is incompressible, has 2^40
// values per block, and is generated at memory speed at any offset, so a large file needs no buffer.
const (
	blockSize        = 64 << 10
	tableOffsetCount = 1 << 20
)

var getRandomTables = sync.OnceValue(func() *[2][tableOffsetCount + blockSize]byte {
	tables := new([2][tableOffsetCount + blockSize]byte)
	source := rand.NewChaCha8([32]byte{})
	for index := range tables {
		_, _ = source.Read(tables[index][:]) // never fails
	}
	return tables
})

// content is the bytes of one file.
type content struct {
	header [descriptorSize]byte
	size   int64
	// data is the whole content if the file is small, else nil.
	data []byte
}

// fillBuffer writes the bytes at offset to output.
func (c *content) fillBuffer(output []byte, offset int64) {
	if offset < descriptorSize {
		count := copy(output, c.header[offset:])
		output, offset = output[count:], offset+int64(count)
	}
	tables := getRandomTables()
	for len(output) > 0 {
		hash := xxh3.HashSeed(c.header[:], uint64(offset/blockSize))
		start := uint64(offset % blockSize)
		first, second := tables[0][hash%tableOffsetCount+start:], tables[1][(hash>>32)%tableOffsetCount+start:]
		count := min(len(output), blockSize-int(start))
		subtle.XORBytes(output, first[:count], second[:count])
		output, offset = output[count:], offset+int64(count)
	}
}

// WriteTo generates the content in blocks.
func (c *content) WriteTo(output io.Writer) (int64, error) {
	return io.CopyBuffer(struct{ io.Writer }{output}, c.newReader(), make([]byte, 4*blockSize))
}

// ReadAt ignores the size, which newReader enforces.
func (c *content) ReadAt(output []byte, offset int64) (int, error) {
	c.fillBuffer(output, offset)
	return len(output), nil
}

func (c *content) newReader() io.Reader { return io.NewSectionReader(c, 0, c.size) }

// verifier compares the bytes written to it with the content that their first bytes describe.
type verifier struct {
	expected    content
	length      int64
	hasMismatch bool
	scratch     [8 << 10]byte
}

func (v *verifier) reset() { v.length, v.hasMismatch = 0, false }

func (v *verifier) Write(data []byte) (int, error) {
	for remaining := data; len(remaining) > 0; {
		count := min(len(remaining), len(v.scratch))
		if v.length < descriptorSize {
			count = copy(v.expected.header[v.length:], remaining)
		} else {
			v.expected.fillBuffer(v.scratch[:count], v.length)
			v.hasMismatch = v.hasMismatch || !bytes.Equal(v.scratch[:count], remaining[:count])
		}
		remaining, v.length = remaining[count:], v.length+int64(count)
	}
	return len(data), nil
}

// getDescriptor returns the descriptor that was received, and whether the content is complete and matches it.
func (v *verifier) getDescriptor() (descriptor, bool) {
	received := parseDescriptor(&v.expected.header)
	return received, !v.hasMismatch && v.length >= descriptorSize && v.length == received.size
}
