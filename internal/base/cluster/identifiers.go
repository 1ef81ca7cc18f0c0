// Package cluster holds the plain data types that every layer shares:
// identifiers, ballots, placement groups and the cluster map.
package cluster

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// NodeID identifies a storage node. IDs start at 1 and are never reused.
type NodeID uint32

// GroupID identifies a placement group. IDs start at 1.
type GroupID uint32

// Epoch counts the membership changes of one placement group, starting at 1.
type Epoch uint32

// AllocationID identifies an allocation and is never reused. It contains all
// that a node needs from the catalog, which keeps controllers off the data path.
type AllocationID struct {
	Group GroupID `json:"group"`
	// CreationEpoch is the group's epoch at creation. Members that joined at or before it vote from the start.
	CreationEpoch Epoch  `json:"creation_epoch"`
	Serial        uint64 `json:"serial"`
}

// AllocationKeyLength is the number of bytes that AllocationID.AppendKey appends.
const AllocationKeyLength = 16

// AppendKey appends a fixed-length form that sorts by group first.
func (a AllocationID) AppendKey(key []byte) []byte {
	key = binary.BigEndian.AppendUint32(key, uint32(a.Group))
	key = binary.BigEndian.AppendUint32(key, uint32(a.CreationEpoch))
	return binary.BigEndian.AppendUint64(key, a.Serial)
}

// ParseAllocationKey reverses AppendKey on the first AllocationKeyLength bytes of key.
func ParseAllocationKey(key []byte) AllocationID {
	return AllocationID{
		Group:         GroupID(binary.BigEndian.Uint32(key)),
		CreationEpoch: Epoch(binary.BigEndian.Uint32(key[4:])),
		Serial:        binary.BigEndian.Uint64(key[8:]),
	}
}

// HashSerial is a Fibonacci hash, whose upper bits are uniform for serials of any stride. All nodes must agree on it.
func (a AllocationID) HashSerial() uint64 { return a.Serial * 0x9e3779b97f4a7c15 }

// Compare orders IDs as their keys sort.
func (a AllocationID) Compare(other AllocationID) int {
	return cmp.Or(cmp.Compare(a.Group, other.Group), cmp.Compare(a.CreationEpoch, other.CreationEpoch), cmp.Compare(a.Serial, other.Serial))
}

func (a AllocationID) String() string {
	return fmt.Sprintf("%d.%d.%d", a.Group, a.CreationEpoch, a.Serial)
}

// Code implements codec.Value.
func (a *AllocationID) Code(c *codec.Codec) {
	codec.Uint(c, &a.Group)
	codec.Uint(c, &a.CreationEpoch)
	codec.Uint(c, &a.Serial)
}

// UniqueID identifies a batch, an operation, a blob or an upload. The zero value means "none".
type UniqueID struct {
	// Origin is drawn at random by each IDSource. IDSource.NewBlobID uses both fields differently.
	Origin   uint64
	Sequence uint64
}

// UniqueKeyLength is the number of bytes that UniqueID.AppendKey appends.
const UniqueKeyLength = 16

// IsZero reports whether the ID is unset.
func (u UniqueID) IsZero() bool { return u == UniqueID{} }

// Compare orders IDs as their keys.
func (u UniqueID) Compare(other UniqueID) int {
	return cmp.Or(cmp.Compare(u.Origin, other.Origin), cmp.Compare(u.Sequence, other.Sequence))
}

// inlineBit is set in the Origin of an inline blob's ID. Such a blob has no record that would
// protect it from an abort, so members refuse to stage or abort these IDs.
const inlineBit = 1 << 63

// IsInline reports whether the ID comes from IDSource.NewInlineID.
func (u UniqueID) IsInline() bool { return u.Origin&inlineBit != 0 }

// AppendKey appends a fixed-length form in which consecutive IDs of one origin are adjacent.
func (u UniqueID) AppendKey(key []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, u.Origin), u.Sequence)
}

// ParseUniqueKey reverses AppendKey on the first UniqueKeyLength bytes of key.
func ParseUniqueKey(key []byte) UniqueID {
	return UniqueID{Origin: binary.BigEndian.Uint64(key), Sequence: binary.BigEndian.Uint64(key[8:])}
}

func (u UniqueID) String() string { return fmt.Sprintf("%016x-%x", u.Origin, u.Sequence) }

// Code implements codec.Value.
func (u *UniqueID) Code(c *codec.Codec) {
	c.Fixed64(&u.Origin)
	codec.Uint(c, &u.Sequence)
}

// secretBitCount random bits keep a reader from guessing the ID of a blob, and take 7 bytes when encoded.
const secretBitCount = 49

// WithRotation returns a result of IDSource.NewBlobID with a rotation below MemberCount. Only cluster version 5 allows one above 0.
func (u UniqueID) WithRotation(rotation int) UniqueID {
	u.Sequence |= uint64(rotation) << secretBitCount
	return u
}

// GetRotation returns the slot of a blob's first shard. It is in the bits above the secret, which earlier releases left 0.
func (u UniqueID) GetRotation() int {
	if rotation := u.Sequence >> secretBitCount; rotation < MemberCount && !u.IsInline() {
		return int(rotation)
	}
	return 0
}

// IsGuessable reports whether a blob's ID may have a counter as its Sequence, as in release 0.1.0. One in 131,072 secret IDs does too.
func (u UniqueID) IsGuessable() bool { return u.Sequence < 1<<32 }

// IDSource issues UniqueIDs. It is safe for concurrent use.
type IDSource struct {
	random   func() uint64
	origin   uint64
	sequence atomic.Uint64
	// getWallTime may be nil.
	getWallTime func() time.Time
}

// NewIDSource returns a source whose IDs no other source issues. random is unpredictable, and safe for concurrent use.
func NewIDSource(random func() uint64) *IDSource {
	return &IDSource{random: random, origin: random() &^ inlineBit}
}

// NewTimedIDSource is NewIDSource, but the blob IDs of all such sources are in order of time. A rebuild follows
// that order, and a hard disk has the files of one period together: journal/rebuild-locality.md. No rule depends on it.
func NewTimedIDSource(random func() uint64, getWallTime func() time.Time) *IDSource {
	source := NewIDSource(random)
	source.getWallTime = getWallTime
	return source
}

// A timed Origin has the time in units of 2 s, rangeBit, and 32 bits of its counter. With the secret, 81 random bits separate two sources.
const (
	timeShift = 33
	// rangeBit keeps the counters of reserved ranges, which must be unique, apart from all others.
	rangeBit = 1 << 32
)

func (s *IDSource) addTimePrefix(counter, flags uint64) uint64 {
	if s.getWallTime == nil {
		return counter
	}
	return (uint64(s.getWallTime().Unix()/2)<<timeShift | flags | counter%rangeBit) &^ inlineBit
}

// DrawRangeStart returns the random position of a range of counters.
func (s *IDSource) DrawRangeStart() uint64 { return s.addTimePrefix(s.random(), rangeBit) }

// NewID returns an ID that the source has not returned before, for anything but a blob.
func (s *IDSource) NewID() UniqueID {
	return UniqueID{Origin: s.origin, Sequence: s.sequence.Add(1)}
}

// NewBlobID returns the ID of a staged blob. Any reader of an allocation can fetch a fragment whose ID it knows,
// so the ID is secret: otherwise a key could derive the blobs of deleted files from those of current ones.
// The counter is in the Origin, which keeps the keys of consecutive blobs adjacent.
func (s *IDSource) NewBlobID() UniqueID {
	origin := s.addTimePrefix(s.origin+s.sequence.Add(1), 0)
	return UniqueID{Origin: origin &^ inlineBit, Sequence: s.random() >> (64 - secretBitCount)}
}

// NewInlineID is NewBlobID for an inline blob.
func (s *IDSource) NewInlineID() UniqueID {
	id := s.NewBlobID()
	id.Origin |= inlineBit
	return id
}
