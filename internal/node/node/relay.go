package node

import (
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// serveRelayHistory runs on a worker, and locks the replica for one batch at a time, like a catch-up from a peer.
func (n *Node) serveRelayHistory(request *wire.RelayHistory, rights history.Rights, responder Responder) wire.Status {
	responder, isAdmitted := n.deferralBudget.reserveBytes(responder, wire.CountBytes(request.Batches))
	if !isAdmitted {
		return wire.StatusNotReady
	}
	n.diskQueue(TaskClass{Priority: PriorityRepair}, func() {
		responder.Reply(&wire.StatusReply{Status: n.copyRelayedBatches(request, rights)})
	})
	return wire.StatusOK
}

func (n *Node) copyRelayedBatches(request *wire.RelayHistory, rights history.Rights) wire.Status {
	for _, encoded := range request.Batches {
		batch, err := history.ParseBatch(encoded)
		if err == nil {
			err = host.ApplyToReplica(n, request.Allocation, wire.ErrUnavailable, func(locked *replica.Replica) error {
				return locked.CopyRelayed(batch, rights)
			})
		}
		if err != nil {
			return wire.StatusInvalid
		}
	}
	return wire.StatusOK
}
