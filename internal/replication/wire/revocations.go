package wire

import "github.com/picoleta/ostraka/internal/base/codec"

// FetchRevocations asks a node which access keys have lost access. A gateway or node sends it while it reaches no controller.
type FetchRevocations struct {
	// KnownDigest is a Digest that the sender has received before.
	KnownDigest uint64
}

// GetKind implements Request.
func (*FetchRevocations) GetKind() Kind { return KindFetchRevocations }

// Code implements codec.Value.
func (m *FetchRevocations) Code(c *codec.Codec) { c.Fixed64(&m.KnownDigest) }

// FetchRevocationsReply has no Keys if Digest is the request's.
type FetchRevocationsReply struct {
	Status Status
	Digest uint64
	Keys   []ReducedKey
}

// Code implements codec.Value.
func (m *FetchRevocationsReply) Code(c *codec.Codec) {
	codec.Uint(c, &m.Status)
	if m.Status == StatusOK {
		c.Fixed64(&m.Digest)
		codec.Slice(c, &m.Keys, (*ReducedKey).Code)
	}
}

// ReducedKey is an access key that has lost some or all access.
type ReducedKey struct {
	ID string
	// ReductionCount is the number of such changes, or math.MaxUint64 after a revocation.
	ReductionCount uint64
}

// Code implements codec.Value.
func (k *ReducedKey) Code(c *codec.Codec) {
	c.String(&k.ID)
	codec.Uint(c, &k.ReductionCount)
}
