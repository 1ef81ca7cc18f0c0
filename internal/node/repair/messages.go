package repair

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The requests of this package, which only nodes may send. Values never change.
const (
	KindCompare = wire.KindRepairBase + iota
	KindAnnounce
	KindFetchSnapshot
	KindFetchBatch
	KindListIncomplete
	KindFetchDigest
	KindRebuildStripes
	KindFetchPageDigest
)

// AllocationVersion says that the sender has committed Version.
type AllocationVersion struct {
	Allocation  cluster.AllocationID
	Version     uint64
	StateDigest uint64
}

// Code implements codec.Value.
func (v *AllocationVersion) Code(c *codec.Codec) {
	v.Allocation.Code(c)
	codec.Uint(c, &v.Version)
	c.Fixed64(&v.StateDigest)
}

// Compare asks for the peer's versions in the buckets, from FirstBucket on, whose digests differ from the sender's.
type Compare struct {
	Group       cluster.GroupID
	FirstBucket uint16
	Digests     [bucketCount]uint64
}

// GetKind implements wire.Request.
func (*Compare) GetKind() wire.Kind { return KindCompare }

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
	Status   wire.Status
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

// Announce tells a member what it may have missed. The reply is a wire.StatusReply.
type Announce struct {
	Versions []AllocationVersion
	// Groups are to be compared, because their hints were too many or could not be delivered.
	Groups []cluster.GroupID
}

// GetKind implements wire.Request.
func (*Announce) GetKind() wire.Kind { return KindAnnounce }

// Code implements codec.Value.
func (m *Announce) Code(c *codec.Codec) {
	codec.Slice(c, &m.Versions, (*AllocationVersion).Code)
	codec.Slice(c, &m.Groups, codeGroupID)
}

// FetchSnapshot asks for the page of a snapshot that follows the key After. A zero Snapshot opens a new one.
type FetchSnapshot struct {
	Allocation cluster.AllocationID
	Snapshot   cluster.UniqueID
	After      []byte
	// IsUrgent bypasses the throttle of the source.
	IsUrgent bool
}

// GetKind implements wire.Request.
func (*FetchSnapshot) GetKind() wire.Kind { return KindFetchSnapshot }

// Code implements codec.Value.
func (m *FetchSnapshot) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Snapshot.Code(c)
	c.Bytes(&m.After)
	c.Bool(&m.IsUrgent)
}

// FetchSnapshotReply is the last of a snapshot if its Page has less than snapshotPageBytes.
type FetchSnapshotReply struct {
	Status   wire.Status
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

// FetchBatch holds background requests for any allocations. The receiver may delay its reply to protect its clients.
type FetchBatch struct {
	Histories []wire.FetchHistory
	Fragments []wire.FetchFragments
}

// GetKind implements wire.Request.
func (*FetchBatch) GetKind() wire.Kind { return KindFetchBatch }

// Code implements codec.Value.
func (m *FetchBatch) Code(c *codec.Codec) {
	codec.LimitedSlice(c, &m.Histories, maxBatchRequests, (*wire.FetchHistory).Code)
	codec.LimitedSlice(c, &m.Fragments, maxBatchRequests, (*wire.FetchFragments).Code)
}

// FetchBatchReply answers all of the request's Fragments, and a prefix of its Histories.
type FetchBatchReply struct {
	// HasClients means that the node serves foreground requests.
	HasClients bool
	Histories  []wire.FetchHistoryReply
	Fragments  []wire.FetchFragmentsReply
}

// Code implements codec.Value.
func (r *FetchBatchReply) Code(c *codec.Codec) {
	c.Bool(&r.HasClients)
	codec.Slice(c, &r.Histories, (*wire.FetchHistoryReply).Code)
	codec.Slice(c, &r.Fragments, (*wire.FetchFragmentsReply).Code)
}

func (r *FetchBatchReply) checkCounts(request *FetchBatch) error {
	if len(r.Fragments) != len(request.Fragments) || len(r.Histories) > len(request.Histories) || len(r.Histories) < min(len(request.Histories), 1) {
		return fmt.Errorf("%w: reply has %d histories and %d fragment lists, request has %d and %d",
			codec.ErrMalformed, len(r.Histories), len(r.Fragments), len(request.Histories), len(request.Fragments))
	}
	return nil
}

// ListIncomplete asks in which allocations of Groups the peer lacks history or fragments.
type ListIncomplete struct {
	Groups []cluster.GroupID
}

// GetKind implements wire.Request.
func (*ListIncomplete) GetKind() wire.Kind { return KindListIncomplete }

// Code implements codec.Value.
func (m *ListIncomplete) Code(c *codec.Codec) { codec.Slice(c, &m.Groups, codeGroupID) }

func codeGroupID(id *cluster.GroupID, c *codec.Codec) { codec.Uint(c, id) }

// ListIncompleteReply answers ListIncomplete.
type ListIncompleteReply struct {
	Allocations []cluster.AllocationID
	// Groups have too many incomplete allocations to list.
	Groups []cluster.GroupID
}

// Code implements codec.Value.
func (r *ListIncompleteReply) Code(c *codec.Codec) {
	codec.Slice(c, &r.Allocations, (*cluster.AllocationID).Code)
	codec.Slice(c, &r.Groups, codeGroupID)
}

// FetchDigest asks for the peer's state digest at a committed version.
type FetchDigest struct {
	Allocation cluster.AllocationID
	Version    uint64
}

// GetKind implements wire.Request.
func (*FetchDigest) GetKind() wire.Kind { return KindFetchDigest }

// Code implements codec.Value.
func (m *FetchDigest) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Version)
}

// FetchDigestReply has wire.StatusBehind if the version is not committed, or is pruned, and wire.StatusJoining from a member that may not vote.
type FetchDigestReply struct {
	Status wire.Status
	Digest uint64
}

// Code implements codec.Value.
func (r *FetchDigestReply) Code(c *codec.Codec) {
	codec.Uint(c, &r.Status)
	c.Fixed64(&r.Digest)
}

// StripeName identifies a stripe of Size bytes.
type StripeName struct {
	Blob        cluster.UniqueID
	Index, Size uint32
}

// Code implements codec.Value.
func (n *StripeName) Code(c *codec.Codec) {
	n.Blob.Code(c)
	codec.Uint(c, &n.Index)
	codec.Uint(c, &n.Size)
}

// RebuildStripes asks a peer to rebuild the fragments of Slot. The reply is a wire.FetchFragmentsReply.
type RebuildStripes struct {
	Allocation cluster.AllocationID
	Slot       cluster.Slot
	Stripes    []StripeName
}

// GetKind implements wire.Request.
func (*RebuildStripes) GetKind() wire.Kind { return KindRebuildStripes }

// Code implements codec.Value.
func (m *RebuildStripes) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Slot)
	codec.LimitedSlice(c, &m.Stripes, maxStepStripes, (*StripeName).Code)
}
