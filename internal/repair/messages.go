package repair

import (
	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/protocol"
)

// The requests of this package, which only nodes may send. Values never change.
const (
	KindCompare = protocol.KindRepairBase + iota
	KindAnnounce
	KindFetchSnapshot
)

// AllocationVersion says that the sender has committed Version.
type AllocationVersion struct {
	Allocation cluster.AllocationID
	Version    uint64
}

// Code implements codec.Value.
func (v *AllocationVersion) Code(c *codec.Codec) {
	v.Allocation.Code(c)
	codec.Uint(c, &v.Version)
}

// Compare asks for the peer's versions in the buckets, from FirstBucket on, whose digests differ from the sender's.
type Compare struct {
	Group       cluster.GroupID
	FirstBucket uint16
	Digests     [bucketCount]uint64
}

// GetKind implements protocol.Request.
func (*Compare) GetKind() protocol.Kind { return KindCompare }

// Code implements codec.Value. As varints, the digests of empty buckets take one byte.
func (m *Compare) Code(c *codec.Codec) {
	codec.Uint(c, &m.Group)
	codec.Uint(c, &m.FirstBucket)
	for i := range m.Digests {
		codec.Uint(c, &m.Digests[i])
	}
}

// CompareReply is one page of differences.
type CompareReply struct {
	Status   protocol.Status
	Versions []AllocationVersion
	// NextBucket is the FirstBucket of the next page, or the number of buckets after the last.
	NextBucket uint16
}

// Code implements codec.Value.
func (r *CompareReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	codec.Slice(c, &r.Versions, (*AllocationVersion).Code)
	codec.Uint(c, &r.NextBucket)
}

// Announce tells a member what it may have missed. The reply is a protocol.StatusReply.
type Announce struct {
	Versions []AllocationVersion
	// Groups are to be compared, because their hints were too many or could not be delivered.
	Groups []cluster.GroupID
}

// GetKind implements protocol.Request.
func (*Announce) GetKind() protocol.Kind { return KindAnnounce }

// Code implements codec.Value.
func (m *Announce) Code(c *codec.Codec) {
	codec.Slice(c, &m.Versions, (*AllocationVersion).Code)
	codec.Slice(c, &m.Groups, func(id *cluster.GroupID, c *codec.Codec) { codec.Uint(c, id) })
}

// FetchSnapshot asks for the page of a snapshot that follows the key After. A zero Snapshot opens a new one.
type FetchSnapshot struct {
	Allocation cluster.AllocationID
	Snapshot   cluster.UniqueID
	After      []byte
}

// GetKind implements protocol.Request.
func (*FetchSnapshot) GetKind() protocol.Kind { return KindFetchSnapshot }

// Code implements codec.Value.
func (m *FetchSnapshot) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Snapshot.Code(c)
	c.Bytes(&m.After)
}

// FetchSnapshotReply has an empty Page at the end of the snapshot.
type FetchSnapshotReply struct {
	Status   protocol.Status
	Snapshot cluster.UniqueID
	State    history.State
	Page     []kv.Mutation
}

// Code implements codec.Value.
func (r *FetchSnapshotReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	r.Snapshot.Code(c)
	r.State.Code(c)
	codec.Slice(c, &r.Page, func(entry *kv.Mutation, c *codec.Codec) {
		c.Bytes(&entry.Key)
		c.Bytes(&entry.Value)
	})
}
