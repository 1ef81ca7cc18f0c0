package server

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

// serveNaming stores the name of a new allocation. Only those who may create one may send it.
func (s *sender) serveNaming(payload []byte, responder rpc.Responder) {
	reply := func(status wire.Status) { responder.Reply(&wire.StatusReply{Status: status}) }
	var request wire.NameAllocation
	err := codec.DecodeVersion(payload, &request, s.version)
	createdAt := time.UnixMilli(request.CreatedAt).UTC()
	if err != nil || api.ValidateAllocationName(request.Name) != nil || createdAt.Year() < 0 || createdAt.Year() > 9999 {
		reply(wire.StatusInvalid)
		return
	}
	id, client := request.Allocation, s.server.control
	storeName := func() {
		if client.GetCachedRights(s.peer, id).IsUser {
			reply(wire.StatusDenied)
			return
		}
		entry := api.CatalogEntry{Allocation: api.Allocation{Name: request.Name, ID: id, CreatedAt: createdAt}}
		entry.PredecessorSerial = request.PredecessorSerial
		s.server.catalog.storeEntry(entry, func() { reply(wire.StatusOK) })
	}
	if mayQueueNaming(s, id) && !s.server.node.HasLeft(id.Group) {
		s.server.diskQueue(node.TaskClass{Allocation: id, Kind: request.GetKind()}, storeName)
		return
	}
	s.startAuthorization(func(ctx context.Context) wire.Status { return s.waitForNamingAdmission(ctx, id) }, func(status wire.Status) {
		if status == wire.StatusOK {
			storeName()
		} else {
			reply(status)
		}
	})
}

// mayQueueNaming is false for a user, because no budget bounds the requests in the disk queue. The authorization denies it instead.
func mayQueueNaming(sender node.Sender, id cluster.AllocationID) bool {
	return sender.HasCachedGrant(id, wire.AccessWrite) && !sender.GetRights(id).IsUser
}

// waitForNamingAdmission also waits for the allocation's group to be in the map, because a name can be
// recovered only with the group's record.
func (s *sender) waitForNamingAdmission(ctx context.Context, id cluster.AllocationID) wire.Status {
	client := s.server.control
	if client.AuthorizePeer(ctx, s.peer, id, api.AccessWrite) != nil || client.GetCachedRights(s.peer, id).IsUser {
		return wire.StatusDenied
	}
	for {
		_, replaced := client.WatchMap()
		if !s.server.node.HasLeft(id.Group) {
			return wire.StatusOK
		}
		client.RequestRefresh()
		select {
		case <-replaced:
		case <-ctx.Done():
			return wire.StatusNotMember
		}
	}
}

func (s *server) getID() cluster.NodeID { return cluster.NodeID(s.credentials.Self.ID) }
