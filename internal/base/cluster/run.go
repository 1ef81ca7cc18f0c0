package cluster

import (
	"encoding/binary"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// RunID identifies one run of a node's process. It is random and never stored by that node, so no disk image can repeat it.
// 0 is unknown.
type RunID uint32

// NewRunID returns an ID other than 0.
func NewRunID(random func() uint64) RunID { return max(RunID(random()), 1) }

// Code implements codec.Value.
func (id *RunID) Code(c *codec.Codec) {
	var encoded [4]byte
	binary.LittleEndian.PutUint32(encoded[:], uint32(*id))
	if c.Array(encoded[:]); c.IsDecoding() {
		*id = RunID(binary.LittleEndian.Uint32(encoded[:]))
	}
}

// RunIDs has one element for each slot of a group.
type RunIDs [MemberCount]RunID

// Has reports whether id is known, and is that of slot.
func (r *RunIDs) Has(slot Slot, id RunID) bool { return id != 0 && r[slot] == id }

// HasOther reports whether slot has a known ID other than id.
func (r *RunIDs) HasOther(slot Slot, id RunID) bool { return r[slot] != 0 && r[slot] != id }

// Code implements codec.Value.
func (r *RunIDs) Code(c *codec.Codec) {
	for slot := range r {
		r[slot].Code(c)
	}
}
