package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

const (
	// erasureStepDelay leaves most of the store's time to the other replicas.
	erasureStepDelay = 10 * time.Millisecond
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

// eraseLeftGroups deletes the replicas of each group that the controllers say is deleted, or goes on without this node,
// as far as checkRelease confirms it. A group's absence from the map proves nothing.
func (s *server) eraseLeftGroups(ctx context.Context) (isFinished bool) {
	stored := listStoredGroups(s.disk.store)
	candidates := slices.Concat(stored, s.control.ListRecordedGroups())
	slices.Sort(candidates)
	var unknown []cluster.GroupID
	unproven := unprovenRollbacks{}
	isFinished = true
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
			err = s.eraseGroup(ctx, id, verdict)
		} else if verdict.Group == nil && slices.Contains(stored, id) {
			err = rebuild.ErrHistoryUnknown
		}
		since := s.getUnprovenRollbacks()[id]
		switch {
		case errors.Is(err, rebuild.ErrRollbackUnproven):
			unproven[id] = cmp.Or(since, time.Now())
		case errors.Is(err, rebuild.ErrHistoryUnknown):
			unknown = append(unknown, id)
		case err != nil && !since.IsZero():
			unproven[id] = since
		}
		if err != nil {
			s.config.Logger.Debug("keeping replicas of a group that the node has left", "group", id, "error", err)
			isFinished = false
		}
	}
	s.unknownGroups.Store(&unknown)
	s.unprovenRollbacks.Store(&unproven)
	return isFinished
}

func (s *server) describeUnknownGroups(ids []cluster.GroupID) (findings []api.Finding) {
	for _, id := range ids {
		findings = append(findings, api.Finding{
			Kind: findingUnknownGroup, Severity: api.HealthDegraded,
			Description: fmt.Sprintf("keeps data of group %d, which the controllers do not know, or the group's members lack", id),
			NextStep: fmt.Sprintf("restore controllers that know it, or erase it with `ostraka cluster discard-group %d %s --force`", id,
				s.config.Name),
		})
	}
	return findings
}

// eraseGroup stops at the first replica that must stay, unless its rollback is unproven. The
// others would mostly wait for the same cause.
func (s *server) eraseGroup(ctx context.Context, id cluster.GroupID, verdict *api.GroupVerdict) error {
	checker := s.newReleaseChecker(verdict)
	defer checker.close()
	checker.acceptsUnprovenRollback = s.getUnprovenRollbacks().hasExpired(id, time.Now())
	var unprovenErr error
	headers := map[cluster.AllocationID]*replica.Header{}
	snapshot := s.disk.store.NewSnapshot()
	maps.Insert(headers, replica.ScanReplicas(snapshot, id))
	snapshot.Close()
	for allocation, header := range headers {
		if err := checker.checkReplica(ctx, allocation, header); errors.Is(err, rebuild.ErrRollbackUnproven) {
			unprovenErr = err
			continue
		} else if err != nil {
			return err
		}
		for !s.node.EraseReplica(allocation, header.Slot) {
			if !wait.Sleep(ctx, erasureStepDelay) {
				return ctx.Err()
			}
		}
	}
	if unprovenErr != nil || !s.node.HasLeft(id) {
		return unprovenErr
	}
	s.catalog.eraseGroup(id)
	if len(headers) > 0 {
		s.config.Logger.Info("erased the replicas of a group that the node has left", "group", id, "replica_count", len(headers))
	}
	return nil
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
