package storage

import (
	"encoding/binary"
	"fmt"
)

// segmentID names a segment file. Log segments have consecutive even IDs, and packs have odd IDs.
type segmentID uint32

const (
	firstPackSegment segmentID = 1
	firstLogSegment  segmentID = 2
)

func (id segmentID) isPack() bool       { return id%2 == 1 }
func (id segmentID) getNext() segmentID { return id + 2 }
func (id segmentID) getStart() address  { return address(id) << 32 }

func (id segmentID) getFileName() string {
	if id.isPack() {
		return fmt.Sprintf("%08x.pack", uint32(id))
	}
	return fmt.Sprintf("%08x.log", uint32(id))
}

func parseSegmentFileName(name string) (id segmentID, valid bool) {
	_, err := fmt.Sscanf(name, "%08x", &id)
	return id, err == nil && name == id.getFileName()
}

// address is a segment ID in the upper 32 bits and a file offset in the lower.
// The kv.Position of a write is the log address at which its records end.
type address uint64

func (a address) getSegment() segmentID { return segmentID(a >> 32) }
func (a address) getOffset() int64      { return int64(uint32(a)) }

func (a address) String() string {
	return fmt.Sprintf("offset %d of %s", a.getOffset(), a.getSegment().getFileName())
}

// location is where a fragment's bytes are. Encoded, it is the value of the fragment's key.
type location struct {
	address address
	length  uint32
}

const maxLocationSize = 3 * binary.MaxVarintLen32

func (l location) appendTo(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(l.address.getSegment()))
	buffer = binary.AppendUvarint(buffer, uint64(l.address.getOffset()))
	return binary.AppendUvarint(buffer, uint64(l.length))
}

// parseLocation reverses appendTo. The index has verified the checksum of encoded.
func parseLocation(encoded []byte) location {
	id, idWidth := binary.Uvarint(encoded)
	offset, offsetWidth := binary.Uvarint(encoded[idWidth:])
	length, _ := binary.Uvarint(encoded[idWidth+offsetWidth:])
	return location{segmentID(id).getStart() + address(offset), uint32(length)}
}

// countLiveBytes returns what the fragment at key adds to its segment's live bytes.
// It is close to the size of the record, so a pack without deletes counts as dense.
func (l location) countLiveBytes(key []byte) int64 {
	return minRecordOverhead + int64(len(key)) + int64(l.length)
}
