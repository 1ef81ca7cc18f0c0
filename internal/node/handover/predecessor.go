package handover

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// A page ends with the replica or fragment that reaches one of these limits.
	maxPageLength = 1024
	maxPageBytes  = 512 << 10
)

func (a *Agent) serveListReplicas(request *wire.ListReplicas, reply func(codec.Value)) {
	group := a.Environment.Directory.GetGroup(request.Start.Group)
	isPredecessor := group != nil && group.Incoming.Node != 0 && group.Members[group.Incoming.Slot].Node == a.Node
	switch {
	case !isPredecessor || (request.StopEpoch != 0 && request.StopEpoch != group.StopEpoch):
		a.Environment.Directory.RequestRefresh()
		reply(&wire.ListReplicasReply{Status: wire.StatusNotMember})
	case a.host.IsSalvaging():
		// The node deletes that store once it has left its groups, so the last copies of fragments could go with it.
		reply(&wire.ListReplicasReply{Status: wire.StatusNotReady, IsSalvaging: true})
	case request.StopEpoch == 0:
		reply(a.listReplicas(request.Start, group.Incoming.Slot))
	case !a.host.IsStopped(group) && a.countReachablePeers(group) < cluster.WriteQuorum:
		// The controller has checked this too, but members may have failed since.
		reply(&wire.ListReplicasReply{Status: wire.StatusNotReady})
	default:
		a.host.Stop(group.ID, request.StopEpoch, func() { reply(a.listReplicas(request.Start, group.Incoming.Slot)) })
	}
}

func (a *Agent) countReachablePeers(group *cluster.Group) (count int) {
	for _, member := range group.Members {
		if member.Node != a.Node && a.Environment.Transport.GetHealth(member.Node) != wire.HealthDown {
			count++
		}
	}
	return count
}

func (a *Agent) listReplicas(start cluster.AllocationID, slot cluster.Slot) *wire.ListReplicasReply {
	snapshot := a.Store.NewSnapshot()
	defer snapshot.Close()
	reply, byteCount := &wire.ListReplicasReply{}, 0
	for allocation, header := range replica.ScanReplicasFrom(snapshot, start) {
		if len(reply.Replicas) >= maxPageLength || byteCount >= maxPageBytes {
			reply.Next = &allocation
			break
		}
		// A replica that remains from a membership in another slot counts as empty.
		if header.Slot != slot {
			continue
		}
		listed := wire.ListedReplica{Allocation: allocation, State: replica.ReadVotingState(snapshot, allocation, header)}
		for range replica.ScanStagedFragments(snapshot, allocation, wire.FragmentAddress{}) {
			listed.HasStagedBlobs = true
			break
		}
		reply.Replicas = append(reply.Replicas, listed)
		byteCount += len(codec.Encode(&listed))
	}
	return reply
}

func (a *Agent) listStaged(request *wire.ListStaged) *wire.ListStagedReply {
	snapshot := a.Store.NewSnapshot()
	defer snapshot.Close()
	reply := &wire.ListStagedReply{}
	for address := range replica.ScanStagedFragments(snapshot, request.Allocation, request.Start) {
		if len(reply.Addresses) >= maxPageLength {
			reply.Next = &address
			break
		}
		reply.Addresses = append(reply.Addresses, address)
	}
	return reply
}
