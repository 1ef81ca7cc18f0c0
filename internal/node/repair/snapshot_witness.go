package repair

import (
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The state digest covers the sequence of writes, and not what a member has stored since. So other members, the witnesses,
// read each page of a snapshot from their own stores at the same version, and the receiver stores it only if their digests agree.

// computePageDigest covers the state too.
func computePageDigest(reply *wire.FetchSnapshotReply) uint64 {
	return xxh3.Hash(codec.Encode(&wire.FetchSnapshotReply{State: reply.State, Page: reply.Page}))
}

// serveFetchPageDigest does not wait for the throttle, because the source of the page has.
func (r *Repairer) serveFetchPageDigest(request *wire.FetchPageDigest) *wire.FetchDigestReply {
	isCommitted := r.inventory.getEntry(request.Allocation).version >= request.Version
	page := r.readTransferPage(request, func(snapshot *replica.Snapshot) bool {
		return isCommitted && snapshot.AdvanceTo(request.Version, r.Store)
	})
	r.throttle.recordCost(roleSource, messageCost+getPageCost(page))
	return &wire.FetchDigestReply{Status: page.Status, Digest: computePageDigest(page)}
}

// readTransferPage is snapshotSource.readPage for the snapshot of request.Transfer, which it opens if necessary.
func (r *Repairer) readTransferPage(request *wire.FetchPageDigest, prepare func(*replica.Snapshot) bool) *wire.FetchSnapshotReply {
	if !r.snapshots.hasSnapshot(request.Transfer) {
		r.openSnapshot(request.Allocation, request.Transfer)
	}
	return r.snapshots.readPage(request.Transfer, request.After, prepare)
}
