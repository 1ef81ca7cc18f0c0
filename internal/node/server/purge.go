package server

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/rpc"
)

const purgePollInterval = 100 * time.Millisecond

// synchronizeGroup copies the group's catalog, and passes its tombstones to the collector.
func (s *server) synchronizeGroup(ctx context.Context, group cluster.GroupID) error {
	if err := s.catalog.synchronizeGroup(ctx, s.control, group); err != nil {
		return err
	}
	s.observeTombstones(group)
	return nil
}

// groupComposition changes whenever a deleted allocation of the group may have lost a voter.
type groupComposition struct {
	epoch        cluster.Epoch
	removedCount int
}

// observeMemberChanges passes the tombstones of each changed group to the collector again, and returns the new compositions.
// A new member purges at its start, so the others must too. Otherwise their digests would differ until the catalog changes.
func (s *server) observeMemberChanges(earlier map[cluster.GroupID]groupComposition) map[cluster.GroupID]groupComposition {
	clusterMap, compositions := s.control.GetMap(), map[cluster.GroupID]groupComposition{}
	for id, group := range clusterMap.Groups {
		composition := groupComposition{epoch: group.Epoch}
		for _, member := range group.Members {
			if clusterMap.IsRemoved(member.Node) {
				composition.removedCount++
			}
		}
		if previous, isKnown := earlier[id]; isKnown && previous != composition {
			s.observeTombstones(id)
		}
		compositions[id] = composition
	}
	return compositions
}

func (s *server) observeTombstones(group cluster.GroupID) {
	snapshot := s.disk.store.NewSnapshot()
	defer snapshot.Close()
	for id, entry := range readStoredEntries(snapshot, group) {
		if entry.IsDeleted {
			s.node.GetCollector().ObserveTombstone(id)
		}
	}
}

// serveAwaitPurge is only for those who may delete an allocation.
func (s *sender) serveAwaitPurge(payload []byte, responder rpc.Responder) {
	reply := func(status wire.Status) { responder.Reply(&wire.StatusReply{Status: status}) }
	var request wire.AwaitPurge
	if codec.DecodeVersion(payload, &request, s.version) != nil {
		reply(wire.StatusInvalid)
		return
	}
	s.startAuthorization(func(ctx context.Context) wire.Status {
		id, control := request.Allocation, s.server.control
		if control.AuthorizePeer(ctx, s.peer, id, api.AccessWrite) != nil || control.GetCachedRights(s.peer, id).IsUser {
			return wire.StatusDenied
		}
		return s.server.waitForPurge(ctx, id)
	}, reply)
}

// waitForPurge lists the catalog repeatedly, because the node's controller may lag behind the one that stored the tombstone.
func (s *server) waitForPurge(ctx context.Context, id cluster.AllocationID) wire.Status {
	for {
		var isPurged bool
		s.gate.run(func() {
			if isPurged = replica.IsPurgeFinished(s.disk.store, id); !isPurged {
				_ = s.synchronizeGroup(ctx, id.Group) // The loop repeats it.
			}
		})
		if isPurged {
			return wire.StatusOK
		}
		if !wait.Sleep(ctx, purgePollInterval) {
			return wire.StatusNotReady
		}
	}
}
