package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// FetchStateTransfer asks for the page of a state transfer that follows the key After. A zero Transfer opens a new one.
type FetchStateTransfer struct {
	Allocation cluster.AllocationID
	Transfer   cluster.UniqueID
	After      []byte
	// IsUrgent bypasses the throttle of the source.
	IsUrgent bool
}

// GetKind implements Request.
func (*FetchStateTransfer) GetKind() Kind { return KindFetchStateTransfer }

// Code implements codec.Value.
func (m *FetchStateTransfer) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Transfer.Code(c)
	c.Bytes(&m.After)
	c.Bool(&m.IsUrgent)
}

// FetchStateTransferReply is the last of a state transfer if its Page is not full.
type FetchStateTransferReply struct {
	Status   Status
	Transfer cluster.UniqueID
	State    history.State
	Page     []kv.Mutation
}

// Code implements codec.Value.
func (r *FetchStateTransferReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	r.Transfer.Code(c)
	r.State.Code(c)
	codec.Slice(c, &r.Page, func(entry *kv.Mutation, c *codec.Codec) {
		c.Bytes(&entry.Key)
		c.Bytes(&entry.Value)
	})
}

// FetchPageDigest asks a witness for the digest of the page that follows the key After, at Version. FetchDigestReply answers it.
//
// The witness keeps a state transfer for Transfer, which it can advance but not rewind. One that is ahead therefore
// refuses, and vouches for the next, later state transfer that the receiver obtains, however busy the allocation is.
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
