package repair

import (
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The state digest covers the sequence of writes, and not what a member has stored since. So other members, the witnesses,
// read each page of a snapshot from their own stores at the same version, and the receiver stores it only if their digests agree.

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

// GetKind implements wire.Request.
func (*FetchPageDigest) GetKind() wire.Kind { return KindFetchPageDigest }

// Code implements codec.Value.
func (m *FetchPageDigest) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	m.Transfer.Code(c)
	codec.Uint(c, &m.Version)
	c.Bytes(&m.After)
}

// computePageDigest covers the state too.
func computePageDigest(reply *FetchSnapshotReply) uint64 {
	return xxh3.Hash(codec.Encode(&FetchSnapshotReply{State: reply.State, Page: reply.Page}))
}

// serveFetchPageDigest does not wait for the throttle, because the source of the page has.
func (r *Repairer) serveFetchPageDigest(request *FetchPageDigest) *FetchDigestReply {
	isCommitted := r.inventory.getEntry(request.Allocation).version >= request.Version
	if !r.snapshots.hasSnapshot(request.Transfer) {
		r.openSnapshot(request.Allocation, request.Transfer)
	}
	page := r.snapshots.readPage(request.Transfer, request.After, func(snapshot *replica.Snapshot) bool {
		return isCommitted && snapshot.AdvanceTo(request.Version, r.Store)
	})
	r.throttle.charge(roleSource, messageCost+getPageCost(page))
	return &FetchDigestReply{Status: page.Status, Digest: computePageDigest(page)}
}
