package node

import (
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// serveCheckStripes holds the replica's lock only to open its inventory.
func (n *Node) serveCheckStripes(request *wire.CheckStripes, responder Responder, a attempt) wire.Status {
	entry, status := n.lockReplica(request.Allocation, request.Epoch, a)
	if status != wire.StatusOK {
		return status
	}
	if entry.group.Epoch > request.Epoch {
		// The sender would count members that have been replaced.
		n.unlockReplica(entry)
		return wire.StatusNotMember
	}
	if request.Decided.Version > entry.replica.GetCommitted().Version {
		n.commitWithoutWait(entry, request.Decided)
	}
	inventory := entry.replica.OpenInventory(n.getUnlockedStore(a))
	n.unlockReplica(entry)
	if inventory == nil {
		return wire.StatusNotReady
	}
	var reply *wire.CheckStripesReply
	isCached := kv.TryCached(func() { reply = inventory.CheckStripes(request) })
	inventory.Close()
	if !isCached {
		return statusDeferred
	}
	n.store.AfterSync(inventory.SyncPosition, func() { responder.Reply(reply) })
	return wire.StatusOK
}
