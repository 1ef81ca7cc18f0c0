package wire

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// BucketCount is the number of parts of a group's digest. A comparison lists
// only the buckets that differ, so a few busy allocations cost a few buckets.
const BucketCount = 256

// These limits bound one FetchBatch and one RebuildStripes.
const (
	MaxBatchRequests  = 256
	MaxRebuiltStripes = 256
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
	Digests     [BucketCount]uint64
}

// GetKind implements Request.
func (*Compare) GetKind() Kind { return KindCompare }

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
	Status   Status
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

// Announce tells a member what it may have missed. The reply is a StatusReply.
type Announce struct {
	Versions []AllocationVersion
	// Groups are to be compared, because their hints were too many or could not be delivered.
	Groups []cluster.GroupID
}

// GetKind implements Request.
func (*Announce) GetKind() Kind { return KindAnnounce }

// Code implements codec.Value.
func (m *Announce) Code(c *codec.Codec) {
	codec.Slice(c, &m.Versions, (*AllocationVersion).Code)
	codec.Slice(c, &m.Groups, codeGroupID)
}

// FetchBatch holds background requests for any allocations. The receiver may delay its reply to protect its clients.
type FetchBatch struct {
	Histories []FetchHistory
	Fragments []FetchFragments
	// DiskPercent, from version 5, is the share of the peer's hard disk that the deadlines of the sender's rebuilds need.
	DiskPercent uint8
}

// GetKind implements Request.
func (*FetchBatch) GetKind() Kind { return KindFetchBatch }

// Code implements codec.Value.
func (m *FetchBatch) Code(c *codec.Codec) {
	codec.LimitedSlice(c, &m.Histories, MaxBatchRequests, (*FetchHistory).Code)
	codec.LimitedSlice(c, &m.Fragments, MaxBatchRequests, (*FetchFragments).Code)
	if c.HasVersion(5) {
		codec.Uint(c, &m.DiskPercent)
	}
}

// FetchBatchReply answers all of the request's Fragments, and a prefix of its Histories.
type FetchBatchReply struct {
	// HasClients means that the node serves foreground requests.
	HasClients bool
	Histories  []FetchHistoryReply
	Fragments  []FetchFragmentsReply
}

// Code implements codec.Value.
func (r *FetchBatchReply) Code(c *codec.Codec) {
	c.Bool(&r.HasClients)
	codec.Slice(c, &r.Histories, (*FetchHistoryReply).Code)
	codec.Slice(c, &r.Fragments, (*FetchFragmentsReply).Code)
}

// CheckCounts returns codec.ErrMalformed unless r has a valid number of elements for request.
func (r *FetchBatchReply) CheckCounts(request *FetchBatch) error {
	isPrefix := len(r.Histories) <= len(request.Histories) && len(r.Histories) >= min(len(request.Histories), 1)
	if !isPrefix || len(r.Fragments) != len(request.Fragments) {
		return fmt.Errorf("%w: reply has %d histories and %d fragment lists, request has %d and %d",
			codec.ErrMalformed, len(r.Histories), len(r.Fragments), len(request.Histories), len(request.Fragments))
	}
	return nil
}

// ListIncomplete asks in which allocations of Groups the peer lacks history or fragments.
type ListIncomplete struct {
	Groups []cluster.GroupID
}

// GetKind implements Request.
func (*ListIncomplete) GetKind() Kind { return KindListIncomplete }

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

// GetKind implements Request.
func (*FetchDigest) GetKind() Kind { return KindFetchDigest }

// Code implements codec.Value.
func (m *FetchDigest) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Version)
}

// FetchDigestReply has StatusBehind if the version is not committed, or is pruned,
// and StatusJoining from a member that may not vote.
type FetchDigestReply struct {
	Status Status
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

// RebuildStripes asks a peer to rebuild the fragments of Slot. The reply is a FetchFragmentsReply.
type RebuildStripes struct {
	Allocation cluster.AllocationID
	Slot       cluster.Slot
	Stripes    []StripeName
}

// GetKind implements Request.
func (*RebuildStripes) GetKind() Kind { return KindRebuildStripes }

// Code implements codec.Value.
func (m *RebuildStripes) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	codec.Uint(c, &m.Slot)
	codec.LimitedSlice(c, &m.Stripes, MaxRebuiltStripes, (*StripeName).Code)
}
