package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// maxGroupQueryAge far exceeds the interval at which a node asks about a group whose data it keeps.
const maxGroupQueryAge = 10 * time.Minute

// lookUpGroup tells a node what became of a group that is not in its map.
func (c *controller) lookUpGroup(ctx context.Context, from caller, query *api.GroupQuery) (*api.GroupVerdict, error) {
	if err := c.mirror.Synchronize(ctx); err != nil {
		return nil, err
	}
	c.mirror.Mutex.RLock()
	defer c.mirror.Mutex.RUnlock()
	s := c.mirror.State
	if err := cmp.Or(checkPosition(s, from, query.Position), s.CheckVerified(), recovery.CheckGroupIsConfirmed(s, query.Group)); err != nil {
		return nil, err
	}
	c.queriedGroups.Store(query.Group, time.Now())
	// The group's record is no evidence for an erasure, and must not replace the node's own.
	if group := s.Groups[query.Group]; group != nil && len(group.ConflictingNodes) > 0 {
		return &api.GroupVerdict{}, nil
	}
	verdict := &api.GroupVerdict{IsDeleted: s.DeletedGroups[query.Group] != nil, Group: s.Groups[query.Group]}
	discardedEpoch, isDiscarded := s.Header.DiscardedEpochs[query.Group]
	verdict.IsDiscarded = isDiscarded && discardedEpoch == membership.GetEpoch(verdict.Group)
	verdict.DeletedAllocations = slices.Collect(maps.Keys(s.Tombstones[query.Group]))
	if verdict.Group != nil {
		for _, id := range verdict.Group.GetNodes() {
			verdict.Nodes = append(verdict.Nodes, s.Nodes[id])
		}
	}
	return verdict, nil
}

// DiscardGroup is an admin's decision on data that nodes store, and that the controllers do not know or cannot confirm.
// Of a group that is in use, it discards only the data outside the current members.
func (c *controller) discardGroup(ctx context.Context, _ caller, id *cluster.GroupID) (*api.Empty, error) {
	queryTime, isQueried := c.queriedGroups.Load(*id)
	isQueried = isQueried && time.Since(queryTime.(time.Time)) < maxGroupQueryAge
	return &api.Empty{}, c.writer.Write(ctx, func(t *state.Transaction) error { return membership.DiscardGroup(t, *id, isQueried) })
}

// addNodeDelta completes a delta that is about to be sent.
func addNodeDelta(s *state.State, delta *api.MapDelta, from caller) {
	if from.kind != nodes {
		return
	}
	id := cluster.NodeID(from.ID)
	// A node that has forgotten a group must not vote on an outdated record, or offer it to the next recovery as its own.
	// A conflicting node would erase its replicas if the record gave it another slot.
	isWithheld := func(group *cluster.Group) bool {
		isForgotten := !s.Header.IsConfirmed(group) && !recovery.IsHeardOn(s, id, group)
		return isForgotten || recovery.AwaitsVerdict(&s.Header, id, group) || slices.Contains(group.ConflictingNodes, from.Name)
	}
	delta.Groups = slices.DeleteFunc(delta.Groups, isWithheld)
	extra := &api.NodeDelta{
		Origin: s.Header.Origin, Counters: recovery.GetCounters(s),
		Disks: map[cluster.NodeID]api.DiskPosition{}, CatalogDigests: s.ListCatalogDigests(id),
		ReductionCounts: map[string]uint64{},
	}
	for peer := range s.GetPeers(id) {
		if disk := s.Disks[peer]; disk != nil && s.RemovedNodes[peer] == nil {
			extra.Disks[peer] = *disk
		}
	}
	maps.DeleteFunc(extra.CatalogDigests, func(group cluster.GroupID, _ uint64) bool { return isWithheld(s.Groups[group]) })
	addRevocations := func(record *state.KeyRecord) bool {
		if record.IsRevoked {
			extra.RevokedKeys = append(extra.RevokedKeys, record.ID)
		} else if record.ReductionCount > 0 {
			extra.ReductionCounts[record.ID] = record.ReductionCount
		}
		return true
	}
	if delta.ClearCaches {
		s.Keys.Ascend(addRevocations)
	}
	for _, keyID := range delta.ChangedKeys {
		addRevocations(s.GetKeyRecord(keyID))
	}
	delta.ForNode = extra
}
