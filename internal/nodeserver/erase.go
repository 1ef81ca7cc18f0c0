package nodeserver

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/kv"
	"github.com/picoleta/ostraka/internal/protocol"
)

// erasureRetryDelay outlasts the reads that are parked on a replica.
const erasureRetryDelay = 200 * time.Millisecond

// eraseLeftGroups deletes the replicas of each group that has left the node's map.
// The controllers keep a former member in the map until its group is back at 10 of 10.
func (s *server) eraseLeftGroups(ctx context.Context) {
	for _, id := range listStoredGroups(s.disk.store) {
		if s.node.HasLeft(id) {
			s.eraseGroup(ctx, id)
		}
	}
}

func (s *server) eraseGroup(ctx context.Context, id cluster.GroupID) {
	slots := map[cluster.AllocationID]cluster.Slot{}
	snapshot := s.disk.store.NewSnapshot()
	for allocation, header := range protocol.ScanReplicas(snapshot, id) {
		slots[allocation] = header.Slot
	}
	snapshot.Close()
	for allocation, slot := range slots {
		for ctx.Err() == nil && !s.node.EraseReplica(allocation, slot) {
			time.Sleep(erasureRetryDelay)
		}
	}
	if ctx.Err() == nil {
		s.config.Logger.Info("erased the replicas of a group that the node has left", "group", id, "replica_count", len(slots))
	}
}

// listStoredGroups takes one seek for each group.
func listStoredGroups(store kv.Store) (ids []cluster.GroupID) {
	snapshot := store.NewSnapshot()
	defer snapshot.Close()
	key := []byte{byte(kv.SpaceReplica)}
	iterator := snapshot.NewIterator(key, kv.GetPrefixEnd(key))
	defer iterator.Close()
	for iterator.SeekGE(key) {
		id := cluster.ParseAllocationKey(iterator.Key()[1:]).Group
		ids, key = append(ids, id), kv.MakeKey(kv.SpaceReplica, cluster.AllocationID{Group: id + 1}, 0)
	}
	return ids
}
