package node

import "github.com/picoleta/ostraka/internal/replication/wire"

// serveCheckStripes holds the replica's lock only to open its inventory.
func (n *Node) serveCheckStripes(request *wire.CheckStripes, responder Responder) wire.Status {
	entry, status := n.lockReplica(request.Allocation, request.Epoch)
	if status != wire.StatusOK {
		return status
	}
	if entry.group.Epoch > request.Epoch {
		// The sender would count members that have been replaced.
		n.unlockReplica(entry)
		return wire.StatusNotMember
	}
	if request.Decided.Version > entry.replica.GetCommitted().Version {
		n.commitOrCatchUp(entry, request.Decided)
	}
	inventory := entry.replica.OpenInventory()
	n.unlockReplica(entry)
	if inventory == nil {
		return wire.StatusNotReady
	}
	reply := inventory.CheckStripes(request)
	inventory.Close()
	n.store.AfterSync(inventory.SyncPosition, func() { responder.Reply(reply) })
	return wire.StatusOK
}
