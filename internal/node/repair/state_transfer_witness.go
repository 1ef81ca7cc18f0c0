package repair

import (
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The state digest covers the sequence of writes, and not what a member has stored since. So other members, the witnesses,
// read each page of a state transfer from their own stores at the same version, and the receiver stores it only if their digests agree.

// computePageDigest covers the state too.
func computePageDigest(reply *wire.FetchStateTransferReply) uint64 {
	return xxh3.Hash(codec.Encode(&wire.FetchStateTransferReply{State: reply.State, Page: reply.Page}))
}

// serveFetchPageDigest does not wait for the throttle, because the source of the page has.
func (r *Repairer) serveFetchPageDigest(request *wire.FetchPageDigest) *wire.FetchDigestReply {
	isCommitted := r.inventory.getEntry(request.Allocation).version >= request.Version
	page := r.readTransferPage(request, func(transfer *replica.StateTransfer) bool {
		return isCommitted && transfer.AdvanceTo(request.Version, r.Store)
	})
	r.throttle.recordCost(roleSource, messageCost+getPageCost(page))
	return &wire.FetchDigestReply{Status: page.Status, Digest: computePageDigest(page)}
}

// readTransferPage is stateTransferSource.readPage for the state transfer of request.Transfer, which it opens if necessary.
func (r *Repairer) readTransferPage(request *wire.FetchPageDigest, prepare func(*replica.StateTransfer) bool) *wire.FetchStateTransferReply {
	if !r.transfers.hasStateTransfer(request.Transfer) {
		r.openStateTransfer(request.Allocation, request.Transfer)
	}
	return r.transfers.readPage(request.Transfer, request.After, prepare)
}
