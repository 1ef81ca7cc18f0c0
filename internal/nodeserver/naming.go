package nodeserver

import (
	"context"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/node"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/rpc"
)

// serveNaming stores the name of a new allocation. Only those who may create one may send it.
func (s *sender) serveNaming(payload []byte, responder rpc.Responder) {
	reply := func(status protocol.Status) { responder.Reply(&protocol.StatusReply{Status: status}) }
	var request protocol.NameAllocation
	err := codec.Decode(payload, &request)
	createdAt := time.UnixMilli(request.CreatedAt).UTC()
	if err != nil || control.ValidateAllocationName(request.Name) != nil || createdAt.Year() < 0 || createdAt.Year() > 9999 {
		reply(protocol.StatusInvalid)
		return
	}
	id := request.Allocation
	// A goroutine keeps the wait for the map and the store's index off the connection's reader.
	s.authorizations <- struct{}{}
	go func() {
		defer func() { <-s.authorizations }()
		if status := s.admitNaming(id); status != protocol.StatusOK {
			reply(status)
			return
		}
		s.server.gate.run(func() {
			position := s.server.catalog.addEntry(control.CatalogEntry{Allocation: control.Allocation{Name: request.Name, ID: id, CreatedAt: createdAt}})
			s.server.disk.store.AfterSync(position, func() { reply(protocol.StatusOK) })
		})
	}()
}

// admitNaming waits for the allocation's group to be in the map, because a name can be recovered only with the group's record.
func (s *sender) admitNaming(id cluster.AllocationID) protocol.Status {
	ctx, cancel := context.WithTimeout(s.lifetime, authorizationTimeout)
	defer cancel()
	client := s.server.control
	if client.AuthorizePeer(ctx, s.peer, id, controlAccess[node.AccessWrite]) != nil || client.GetCachedRights(s.peer, id).IsUser {
		return protocol.StatusDenied
	}
	for {
		clusterMap, replaced := client.WatchMap()
		if group := clusterMap.Groups[id.Group]; group != nil && slices.Contains(group.GetNodes(), s.server.getID()) {
			return protocol.StatusOK
		}
		client.RequestRefresh()
		select {
		case <-replaced:
		case <-ctx.Done():
			return protocol.StatusNotMember
		}
	}
}

func (s *server) getID() cluster.NodeID { return cluster.NodeID(s.credentials.Self.ID) }
