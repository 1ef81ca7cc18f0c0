package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

// A frame is a header and a sequence of records. It is the unit of sync and of atomicity.
//
//	header: address (8) | payload length (4) | payload checksum (8) | header checksum (4)
//	record: key length (varint) | value length (varint, 0 for a delete) | key | value
//
// A frame without payload is a seal. It proves that the preceding frame was
// synced, and the next frame overwrites it.
const (
	frameHeaderSize      = 24
	headerChecksumOffset = 20
	minRecordOverhead    = 2
)

var errInvalidFrame = errors.New("invalid frame")

// frame is a frame in memory, with the address that it has or will have on disk.
type frame struct {
	address address
	data    []byte // header and payload
	// bulkBytes is the total size of the appended values of at least bulkSize.
	bulkBytes int
	// recordBytes is that of all appended keys and values.
	recordBytes int
}

// newFrame returns a frame without records that reuses the memory of buffer.
func newFrame(start address, buffer []byte) frame {
	return frame{address: start, data: append(buffer[:0], make([]byte, frameHeaderSize)...)}
}

func (f *frame) isEmpty() bool { return len(f.data) <= frameHeaderSize }

// getEnd returns the address of the following frame.
func (f *frame) getEnd() address {
	if f.isEmpty() {
		return f.address
	}
	return f.address + address(len(f.data))
}

// appendRecord adds a record and returns the location of its value.
func (f *frame) appendRecord(key, value []byte) location {
	f.data = binary.AppendUvarint(f.data, uint64(len(key)))
	f.data = binary.AppendUvarint(f.data, uint64(len(value)))
	f.data = append(append(f.data, key...), value...)
	f.recordBytes += len(key) + len(value)
	if len(value) >= bulkSize {
		f.bulkBytes += len(value)
	}
	return location{f.getEnd() - address(len(value)), uint32(len(value))}
}

// writeHeader completes the frame. The salt keeps stored data and other stores' files from passing as headers.
func (f *frame) writeHeader(salt uint64) {
	payload := f.data[frameHeaderSize:]
	binary.LittleEndian.PutUint64(f.data, uint64(f.address))
	binary.LittleEndian.PutUint32(f.data[8:], uint32(len(payload)))
	binary.LittleEndian.PutUint64(f.data[12:], xxh3.Hash(payload))
	binary.LittleEndian.PutUint32(f.data[headerChecksumOffset:], computeHeaderChecksum(f.data, salt))
}

func computeHeaderChecksum(header []byte, salt uint64) uint32 {
	return uint32(xxh3.HashSeed(header[:headerChecksumOffset], salt))
}

// isValidHeader reports whether data starts with the header of a frame at start.
func isValidHeader(data []byte, start address, salt uint64) bool {
	return binary.LittleEndian.Uint64(data) == uint64(start) &&
		binary.LittleEndian.Uint32(data[headerChecksumOffset:]) == computeHeaderChecksum(data, salt)
}

// visitRecords calls visit for each record. Its arguments alias the frame.
func (f *frame) visitRecords(visit func(key, value []byte, source location)) error {
	for rest := f.data[frameHeaderSize:]; len(rest) > 0; {
		keyLength, keyWidth := binary.Uvarint(rest)
		valueLength, valueWidth := binary.Uvarint(rest[max(keyWidth, 0):])
		if keyWidth <= 0 || valueWidth <= 0 {
			return fmt.Errorf("%w at %v: a record has a malformed length", errInvalidFrame, f.address)
		}
		rest = rest[keyWidth+valueWidth:]
		if keyLength > uint64(len(rest)) || valueLength > uint64(len(rest))-keyLength {
			return fmt.Errorf("%w at %v: a record exceeds the payload", errInvalidFrame, f.address)
		}
		key, value := rest[:keyLength], rest[keyLength:keyLength+valueLength]
		visit(key, value, location{f.getEnd() - address(len(rest)) + address(keyLength), uint32(valueLength)})
		rest = rest[keyLength+valueLength:]
	}
	return nil
}

// frameReader reads the consecutive frames of one segment.
type frameReader struct {
	input io.Reader // positioned at next
	size  int64     // of the segment file
	salt  uint64
	next  address
	frame frame // valid after a successful readFrame
}

// readFrame reads the frame at r.next, which may be a seal. It returns an error
// that wraps errInvalidFrame if the bytes there are not a complete frame.
func (r *frameReader) readFrame() error {
	remaining := r.size - r.next.getOffset() - frameHeaderSize
	if remaining < 0 {
		return fmt.Errorf("%w at %v: the file ends before the header", errInvalidFrame, r.next)
	}
	r.frame = newFrame(r.next, r.frame.data)
	if _, err := io.ReadFull(r.input, r.frame.data); err != nil {
		return err
	}
	length := int(binary.LittleEndian.Uint32(r.frame.data[8:]))
	if !isValidHeader(r.frame.data, r.next, r.salt) || int64(length) > remaining {
		return fmt.Errorf("%w at %v: the header is damaged or the file ends before the payload", errInvalidFrame, r.next)
	}
	r.frame.data = slices.Grow(r.frame.data, length)[:frameHeaderSize+length]
	payload := r.frame.data[frameHeaderSize:]
	if _, err := io.ReadFull(r.input, payload); err != nil {
		return err
	}
	if binary.LittleEndian.Uint64(r.frame.data[12:]) != xxh3.Hash(payload) {
		return fmt.Errorf("%w at %v: the payload checksum does not match", errInvalidFrame, r.next)
	}
	r.next = r.frame.getEnd()
	return nil
}
