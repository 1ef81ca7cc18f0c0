package handover

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The requests of this package, which only nodes may send.
const (
	KindListReplicas = wire.KindHandoverBase + iota
	KindListStaged
)

// ListReplicas asks the member of the incoming node's slot for a page of its replicas.
type ListReplicas struct {
	// Start is the lowest allocation of the page. Its Group selects the group.
	Start cluster.AllocationID
	// StopEpoch, unless it is 0, names the handover for which the member must first stop durably.
	StopEpoch cluster.Epoch
}

// GetKind implements wire.Request.
func (*ListReplicas) GetKind() wire.Kind { return KindListReplicas }

// Code implements codec.Value.
func (m *ListReplicas) Code(c *codec.Codec) {
	m.Start.Code(c)
	codec.Uint(c, &m.StopEpoch)
}

// ListedReplica is one replica of the predecessor.
type ListedReplica struct {
	Allocation     cluster.AllocationID
	State          replica.VotingState
	HasStagedBlobs bool
}

// Code implements codec.Value.
func (r *ListedReplica) Code(c *codec.Codec) {
	r.Allocation.Code(c)
	r.State.Code(c)
	c.Bool(&r.HasStagedBlobs)
}

// ListReplicasReply answers ListReplicas.
type ListReplicasReply struct {
	Status wire.Status
	// IsSalvaging is the cause of a StatusNotReady.
	IsSalvaging bool
	Replicas    []ListedReplica
	// Next is the Start of the next page, or nil after the last.
	Next *cluster.AllocationID
}

// Code implements codec.Value.
func (r *ListReplicasReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	c.Bool(&r.IsSalvaging)
	codec.Slice(c, &r.Replicas, (*ListedReplica).Code)
	codec.Optional(c, &r.Next, (*cluster.AllocationID).Code)
}

// ListStaged asks for a page of the addresses of an allocation's staged fragments, from Start on.
type ListStaged struct {
	Allocation cluster.AllocationID
	Start      wire.FragmentAddress
}

// GetKind implements wire.Request.
func (*ListStaged) GetKind() wire.Kind { return KindListStaged }

// Code implements codec.Value.
func (m *ListStaged) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Start.Code(c)
}

// ListStagedReply answers ListStaged.
type ListStagedReply struct {
	Addresses []wire.FragmentAddress
	// Next is the Start of the next page, or nil after the last.
	Next *wire.FragmentAddress
}

// Code implements codec.Value.
func (r *ListStagedReply) Code(c *codec.Codec) {
	codec.Slice(c, &r.Addresses, (*wire.FragmentAddress).Code)
	codec.Optional(c, &r.Next, (*wire.FragmentAddress).Code)
}
