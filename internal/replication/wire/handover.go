package wire

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// ListReplicas asks the member of the incoming node's slot for a page of its replicas.
type ListReplicas struct {
	// Start is the lowest allocation of the page. Its Group selects the group.
	Start cluster.AllocationID
	// StopEpoch, unless it is 0, names the handover for which the member must first stop durably.
	StopEpoch cluster.Epoch
}

// GetKind implements Request.
func (*ListReplicas) GetKind() Kind { return KindListReplicas }

// Code implements codec.Value.
func (m *ListReplicas) Code(c *codec.Codec) {
	m.Start.Code(c)
	codec.Uint(c, &m.StopEpoch)
}

// ListedReplica is one replica of the predecessor.
type ListedReplica struct {
	Allocation     cluster.AllocationID
	State          VotingState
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
	Status Status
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
	Start      FragmentAddress
}

// GetKind implements Request.
func (*ListStaged) GetKind() Kind { return KindListStaged }

// Code implements codec.Value.
func (m *ListStaged) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Start.Code(c)
}

// ListStagedReply answers ListStaged.
type ListStagedReply struct {
	Addresses []FragmentAddress
	// Next is the Start of the next page, or nil after the last.
	Next *FragmentAddress
}

// Code implements codec.Value.
func (r *ListStagedReply) Code(c *codec.Codec) {
	codec.Slice(c, &r.Addresses, (*FragmentAddress).Code)
	codec.Optional(c, &r.Next, (*FragmentAddress).Code)
}

// VotingState is what a member knows of an allocation beyond its committed history and its fragments.
// The zero value describes a replica that was never written.
type VotingState struct {
	// Committed is the version that a successor must have committed before it installs the state.
	Committed     uint64
	Certificate   Certificate
	AdmittedEpoch cluster.Epoch
	// Tail has no fragments. They are fetched separately, because they may exceed the size of a message.
	Tail   []BatchPayload
	Undone []UndoneBatch
}

// Code implements codec.Value.
func (s *VotingState) Code(c *codec.Codec) {
	codec.Uint(c, &s.Committed)
	s.Certificate.Code(c)
	codec.Uint(c, &s.AdmittedEpoch)
	codec.Slice(c, &s.Tail, (*BatchPayload).Code)
	codec.Slice(c, &s.Undone, (*UndoneBatch).Code)
}

// UndoneBatch retains the inline fragments of an undone batch, because a later
// recovery may still keep it. They go once a conflicting batch is committed.
// A replica's header stores it in this encoding, which therefore cannot depend on the wire version.
type UndoneBatch struct {
	Head   history.Head
	Parent history.Hash
	Blobs  []cluster.UniqueID
}

// Code implements codec.Value.
func (u *UndoneBatch) Code(c *codec.Codec) {
	u.Head.Code(c)
	c.Array(u.Parent[:])
	codec.Slice(c, &u.Blobs, (*cluster.UniqueID).Code)
}
