package nodeserver

import (
	"context"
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
	id, client := request.Allocation, s.server.control
	// The reply waits for no sync. The store keeps writes in order, so the sync of the first save covers the name.
	storeName := func() {
		if client.GetCachedRights(s.peer, id).IsUser {
			reply(protocol.StatusDenied)
			return
		}
		s.server.catalog.addEntry(control.CatalogEntry{Allocation: control.Allocation{Name: request.Name, ID: id, CreatedAt: createdAt}})
		reply(protocol.StatusOK)
	}
	if s.HasCachedGrant(id, node.AccessWrite) && !s.server.node.HasLeft(id.Group) {
		storeName()
		return
	}
	s.authorizations <- struct{}{}
	go func() {
		defer func() { <-s.authorizations }()
		if status := s.waitForNamingAdmission(id); status != protocol.StatusOK {
			reply(status)
			return
		}
		s.server.gate.run(storeName)
	}()
}

// waitForNamingAdmission also waits for the allocation's group to be in the map, because a name can be
// recovered only with the group's record.
func (s *sender) waitForNamingAdmission(id cluster.AllocationID) protocol.Status {
	ctx, cancel := context.WithTimeout(s.lifetime, authorizationTimeout)
	defer cancel()
	client := s.server.control
	if client.AuthorizePeer(ctx, s.peer, id, control.AccessWrite) != nil || client.GetCachedRights(s.peer, id).IsUser {
		return protocol.StatusDenied
	}
	for {
		_, replaced := client.WatchMap()
		if !s.server.node.HasLeft(id.Group) {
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
