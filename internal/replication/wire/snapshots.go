package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// FetchSnapshot asks for the page of a snapshot that follows the key After. A zero Snapshot opens a new one.
type FetchSnapshot struct {
	Allocation cluster.AllocationID
	Snapshot   cluster.UniqueID
	After      []byte
	// IsUrgent bypasses the throttle of the source.
	IsUrgent bool
}

// GetKind implements Request.
func (*FetchSnapshot) GetKind() Kind { return KindFetchSnapshot }

// Code implements codec.Value.
func (m *FetchSnapshot) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Snapshot.Code(c)
	c.Bytes(&m.After)
	c.Bool(&m.IsUrgent)
}

// FetchSnapshotReply is the last of a snapshot if its Page is not full.
type FetchSnapshotReply struct {
	Status   Status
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

// FetchPageDigest asks a witness for the digest of the page that follows the key After, at Version. FetchDigestReply answers it.
//
// The witness keeps a snapshot for Transfer, which it can advance but not rewind. One that is ahead therefore
// refuses, and vouches for the next, later snapshot that the receiver obtains, however busy the allocation is.
type FetchPageDigest struct {
	Allocation cluster.AllocationID
	Transfer   cluster.UniqueID
	Version    uint64
	After      []byte
}

// GetKind implements Request.
func (*FetchPageDigest) GetKind() Kind { return KindFetchPageDigest }

// Code implements codec.Value.
func (m *FetchPageDigest) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Transfer.Code(c)
	codec.Uint(c, &m.Version)
	c.Bytes(&m.After)
}
