package catchup

import (
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The state digest covers the sequence of writes, and not what a member has stored since. So other members, the witnesses,
// read each page of a state transfer from their own stores at the same version, and the receiver stores it only if their digests agree.

// ComputePageDigest covers the state too.
func ComputePageDigest(reply *wire.FetchStateTransferReply) uint64 {
	return xxh3.Hash(codec.Encode(&wire.FetchStateTransferReply{State: reply.State, Page: reply.Page}))
}

// ServeFetchPageDigest does not wait for the throttle, because the source of the page has.
func (r *Replicator) ServeFetchPageDigest(request *wire.FetchPageDigest) *wire.FetchDigestReply {
	isCommitted := r.Inventory.GetEntry(request.Allocation).Version >= request.Version
	page := r.ReadTransferPage(request, func(transfer *replica.StateTransfer) bool {
		return isCommitted && transfer.AdvanceTo(request.Version, r.Store)
	})
	r.Throttle.RecordCost(scheduler.RoleSource, scheduler.MessageCost+GetPageCost(page))
	return &wire.FetchDigestReply{Status: page.Status, Digest: ComputePageDigest(page)}
}

// ReadTransferPage is stateTransferSource.readPage for the state transfer of request.Transfer, which it opens if necessary.
func (r *Replicator) ReadTransferPage(
	request *wire.FetchPageDigest, prepare func(*replica.StateTransfer) bool,
) *wire.FetchStateTransferReply {
	if !r.transfers.hasStateTransfer(request.Transfer) {
		r.openStateTransfer(request.Allocation, request.Transfer)
	}
	return r.transfers.readPage(request.Transfer, request.After, prepare)
}

// CloseTransfer releases what ReadTransferPage has opened for id.
func (r *Replicator) CloseTransfer(id cluster.UniqueID) {
	r.transfers.mutex.Lock()
	defer r.transfers.mutex.Unlock()
	r.transfers.closeStateTransfer(id)
}
