package server

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

const (
	// erasureRetryDelay outlasts the reads that are parked on a replica.
	erasureRetryDelay = 200 * time.Millisecond
	// verdictRetryDelay paces the questions about a group on which the controllers have no verdict yet.
	verdictRetryDelay = 2 * time.Second

	findingUnknownGroup api.FindingKind = "unknown_group"
)

// runErasures calls eraseLeftGroups after each change of the map, until ctx ends.
func (s *server) runErasures(ctx context.Context) {
	for {
		_, replaced := s.control.WatchMap()
		var retry <-chan time.Time
		if isFinished := s.eraseLeftGroups(ctx); !isFinished {
			retry = time.After(verdictRetryDelay)
		}
		select {
		case <-ctx.Done():
			return
		case <-replaced:
		case <-retry:
		}
	}
}

// eraseLeftGroups deletes the replicas of each group that the controllers say is deleted, or goes on without this node.
// A group's absence from the map proves neither. The controllers keep a former member in a group until that is back at 10 of 10.
func (s *server) eraseLeftGroups(ctx context.Context) (isFinished bool) {
	stored := listStoredGroups(s.disk.store)
	candidates := slices.Concat(stored, s.control.ListWitnessedGroups())
	slices.Sort(candidates)
	var unknown []cluster.GroupID
	for _, id := range slices.Compact(candidates) {
		if !s.node.HasLeft(id) {
			continue
		}
		verdict, err := s.control.LookUpGroup(ctx, id)
		if err != nil {
			s.config.Logger.Debug("cannot look up a group that is not in the map", "group", id, "error", err)
			return false
		}
		if verdict.PermitsErasure(s.getID()) {
			s.catalog.eraseGroup(id)
			s.eraseGroup(ctx, id)
		} else if verdict.Group == nil && slices.Contains(stored, id) {
			unknown = append(unknown, id)
		}
	}
	s.unknownGroups.Store(&unknown)
	return len(unknown) == 0
}

func (s *server) listUnknownGroupFindings() (findings []api.Finding) {
	for _, id := range *cmp.Or(s.unknownGroups.Load(), new([]cluster.GroupID)) {
		findings = append(findings, api.Finding{
			Kind: findingUnknownGroup, Severity: api.HealthDegraded,
			Description: fmt.Sprintf("keeps data of group %d, which the controllers do not know", id),
			NextStep:    fmt.Sprintf("restore controllers that know it, or erase it with `ostraka cluster discard-group %d --force`", id),
		})
	}
	return findings
}

func (s *server) eraseGroup(ctx context.Context, id cluster.GroupID) {
	slots := map[cluster.AllocationID]cluster.Slot{}
	snapshot := s.disk.store.NewSnapshot()
	for allocation, header := range replica.ScanReplicas(snapshot, id) {
		slots[allocation] = header.Slot
	}
	snapshot.Close()
	for allocation, slot := range slots {
		for ctx.Err() == nil && !s.node.EraseReplica(allocation, slot) {
			time.Sleep(erasureRetryDelay)
		}
	}
	if ctx.Err() == nil && len(slots) > 0 {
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
