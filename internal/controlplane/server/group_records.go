package server

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// maxGroupQueryAge far exceeds the interval at which a node asks about a group whose data it keeps.
const maxGroupQueryAge = 10 * time.Minute

// stampGroup runs for each changed record of a group, so that a recovery can order the records of one epoch.
func (t *transaction) stampGroup(group *cluster.Group) {
	group.Serial = t.getChangeSerial()
	t.header.LastGroupID = max(t.header.LastGroupID, group.ID)
}

func (t *transaction) putGroup(group cluster.Group) {
	t.groups.put(group.ID, group)
	t.planner = nil
}

// deleteGroup leaves the evidence on which nodes erase the group's replicas.
func (t *transaction) deleteGroup(id cluster.GroupID) {
	if t.deletedGroups.get(id) != nil {
		return
	}
	t.planner = nil
	stored := slices.Collect(maps.Keys(t.base.allocationsByGroup[id]))
	for _, allocation := range slices.AppendSeq(stored, maps.Keys(t.assignedNames)) {
		if allocation.Group == id {
			t.removeAllocation(allocation)
		}
	}
	if t.groups.get(id) != nil {
		t.groups.remove(id)
	}
	t.deletedGroups.put(id, id)
	t.header.LastGroupID = max(t.header.LastGroupID, id)
}

// checkGroupIsConfirmed is checkConfirmed for a group that a recovery may have yet to find.
func (s *state) checkGroupIsConfirmed(id cluster.GroupID) error {
	if group := s.groups[id]; group != nil {
		return s.header.checkConfirmed(group)
	}
	if s.header.isRecovering() {
		return errRecovering
	}
	return nil
}

// lookUpGroup tells a node what became of a group that is not in its map.
func (c *controller) lookUpGroup(ctx context.Context, from caller, query *api.GroupQuery) (*api.GroupVerdict, error) {
	if err := c.mirror.synchronize(ctx); err != nil {
		return nil, err
	}
	c.mirror.mutex.RLock()
	defer c.mirror.mutex.RUnlock()
	s := c.mirror.state
	if err := cmp.Or(s.checkPosition(from, query.Position), s.checkVerified(), s.checkGroupIsConfirmed(query.Group)); err != nil {
		return nil, err
	}
	c.queriedGroups.Store(query.Group, time.Now())
	// The group's record is no evidence for an erasure, and must not replace the node's own.
	if group := s.groups[query.Group]; group != nil && len(group.ConflictingNodes) > 0 {
		return &api.GroupVerdict{}, nil
	}
	verdict := &api.GroupVerdict{IsDeleted: s.deletedGroups[query.Group] != nil, Group: s.groups[query.Group]}
	discardedEpoch, isDiscarded := s.header.DiscardedEpochs[query.Group]
	verdict.IsDiscarded = isDiscarded && discardedEpoch == getEpoch(verdict.Group)
	verdict.DeletedAllocations = slices.Collect(maps.Keys(s.tombstones[query.Group]))
	if verdict.Group != nil {
		for _, id := range verdict.Group.GetNodes() {
			verdict.Nodes = append(verdict.Nodes, s.nodes[id])
		}
	}
	return verdict, nil
}

// getEpoch returns 0 for an absent group.
func getEpoch(group *cluster.Group) cluster.Epoch { return cmp.Or(group, &cluster.Group{}).Epoch }

// discardGroup is an admin's decision on data that nodes store, and that the controllers do not know or cannot confirm.
// Of a group that is in use, it discards only the data outside the current members.
func (c *controller) discardGroup(ctx context.Context, _ caller, id *cluster.GroupID) (*api.Empty, error) {
	queryTime, isQueried := c.queriedGroups.Load(*id)
	isQueried = isQueried && time.Since(queryTime.(time.Time)) < maxGroupQueryAge
	return &api.Empty{}, c.writer.write(ctx, func(t *transaction) error { return t.discardGroup(*id, isQueried) })
}

// discardGroup takes whether any node has asked this leader about the group within maxGroupQueryAge.
func (t *transaction) discardGroup(id cluster.GroupID, isQueried bool) error {
	if err := t.checkCurrent(); err != nil {
		return err
	}
	switch group := t.groups.get(id); {
	case id == 0 || id > t.header.LastGroupID:
		return api.NewError(api.ErrNotFound, "group %d; the highest is %d", id, t.header.LastGroupID)
	case group == nil && !isQueried:
		// Nodes that are down may have the group's record, and would bring it back whole.
		return api.NewError(api.ErrNotFound, "group %d is unknown, and no node reports data of it", id)
	case group == nil:
		t.deleteGroup(id)
	case !t.header.isConfirmed(group):
		// Members may have returned since the admin read the status.
		if group != t.base.groups[id] || t.base.hasHeardQuorum(group) {
			return api.NewError(api.ErrInvalidArgument, "members of group %d have just been heard; see `ostraka status` again", id)
		}
		t.deleteGroup(id)
	case len(group.ConflictingNodes) > 0:
		resolved := *group
		// Without Forced, a late node cannot bring the conflict back.
		resolved.ConflictingNodes, resolved.Forced = nil, cluster.ForcedConfirmation{}
		t.putGroup(resolved)
		t.replaceGroupIfLost(id)
	case !isQueried && t.header.DiscardedEpochs[id] != group.Epoch:
		// The record would let a later former member erase its data unchecked.
		return api.NewError(api.ErrInvalidArgument, "group %d is in use, and no other node reports data of it; nothing was discarded", id)
	}
	epochs := map[cluster.GroupID]cluster.Epoch{}
	maps.Copy(epochs, t.header.DiscardedEpochs)
	epochs[id] = getEpoch(t.groups.get(id))
	t.header.DiscardedEpochs = epochs
	t.putHeader()
	return nil
}

// addNodeDelta completes a delta that is about to be sent.
func (s *state) addNodeDelta(delta *api.MapDelta, from caller) {
	if from.kind != nodes {
		return
	}
	id := cluster.NodeID(from.ID)
	// A node that has forgotten a group must not vote on an outdated record, or offer it to the next recovery as its own.
	// A conflicting node would erase its replicas if the record gave it another slot.
	isWithheld := func(group *cluster.Group) bool {
		isForgotten := !s.header.isConfirmed(group) && !s.isHeardOn(id, group)
		return isForgotten || s.header.awaitsVerdict(id, group) || slices.Contains(group.ConflictingNodes, from.Name)
	}
	delta.Groups = slices.DeleteFunc(delta.Groups, isWithheld)
	extra := &api.NodeDelta{
		Origin: s.header.Origin, Counters: s.getCounters(),
		Disks: map[cluster.NodeID]api.DiskPosition{}, CatalogDigests: s.listCatalogDigests(id),
		ReductionCounts: map[string]uint64{},
	}
	for peer := range s.getPeers(id) {
		if disk := s.disks[peer]; disk != nil && s.removedNodes[peer] == nil {
			extra.Disks[peer] = *disk
		}
	}
	maps.DeleteFunc(extra.CatalogDigests, func(group cluster.GroupID, _ uint64) bool { return isWithheld(s.groups[group]) })
	addRevocations := func(record *keyRecord) bool {
		if record.IsRevoked {
			extra.RevokedKeys = append(extra.RevokedKeys, record.ID)
		} else if record.ReductionCount > 0 {
			extra.ReductionCounts[record.ID] = record.ReductionCount
		}
		return true
	}
	if delta.ClearCaches {
		s.keys.Ascend(addRevocations)
	}
	for _, keyID := range delta.ChangedKeys {
		addRevocations(s.getKeyRecord(keyID))
	}
	delta.ForNode = extra
}

// storeConfirmed is store for the groups that may change. A lost change may have issued the next epoch of the others.
func (s *membershipStep) storeConfirmed(t *transaction) error {
	if err := t.base.checkVerified(); err != nil {
		return err
	}
	maps.DeleteFunc(s.updated, func(id cluster.GroupID, _ *cluster.Group) bool {
		// A slot that moved to a conflicting node would replace the data that the node keeps.
		return t.header.checkEpochMayRise(s.view.groups[id]) != nil || len(s.view.groups[id].ConflictingNodes) > 0
	})
	s.events = slices.DeleteFunc(s.events, func(event membershipEvent) bool { return s.updated[event.group] == nil })
	return s.store(t)
}
