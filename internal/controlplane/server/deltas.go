package server

import (
	"maps"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// buildDelta returns what the caller may see of the changes above request.Revision.
func buildDelta(s *state.State, from caller, request *api.MapRequest) *api.MapDelta {
	delta := &api.MapDelta{Branch: s.Header.Branch, Revision: s.Revision, ChangeSerial: s.Header.ChangeSerial}
	// A node gets a map only once the state has everything that the node has.
	delta.IsRecovering = s.Header.Recovery.IsActive && from.kind != nodes
	isIncluded := s.IncludesPosition(request.GetPosition())
	if request.NeedsFullMap || !isIncluded {
		delta.Replaces = new(request.GetPosition())
	}
	// A restore from a backup reuses revisions.
	isInLog := isIncluded && request.Revision >= s.Changes.StartRevision && request.ChangeSerial >= s.Header.GetRecoverySerial()
	if !isInLog || (request.NeedsFullMap && !request.HasCaches) {
		delta.ClearCaches = true
		addFullMap(s, delta, from, request.Subscription)
		return delta
	}
	changes, isFollowed := s.Changes.ListAfter(request.Revision), newGroupFilter(request.Subscription)
	addInvalidations(delta, from, changes)
	// The loaded part of the log lacks deletions, earlier headers, and the groups that a node has left.
	precedesLoad := request.Revision < s.Changes.LoadRevision
	delta.ExpiresNames = precedesLoad && request.ChangeSerial < s.Header.NameRemovalSerial
	// Only a full map can drop a group.
	isDeletion := func(entry state.Change) bool {
		return entry.Group != 0 && s.Groups[entry.Group] == nil && isFollowed(entry.Group)
	}
	switch {
	case request.NeedsFullMap, delta.ExpiresNames, from.kind == nodes && precedesLoad:
		addFullMap(s, delta, from, request.Subscription)
	case from.kind == nodes:
		addChangesForNode(s, delta, from, changes)
	case slices.ContainsFunc(changes, isDeletion):
		addFullMap(s, delta, from, request.Subscription)
	default:
		addChangesForClient(s, delta, request.Subscription, changes)
	}
	if !delta.IsFull {
		addSharedChanges(s, delta, from, changes)
	}
	return delta
}

// newGroupFilter returns whether the client's map covers a group. subscription may be nil.
func newGroupFilter(subscription *api.Subscription) func(cluster.GroupID) bool {
	return func(id cluster.GroupID) bool { return subscription == nil || slices.Contains(subscription.Groups, id) }
}

// addSharedChanges adds those that do not depend on the caller's groups.
func addSharedChanges(s *state.State, delta *api.MapDelta, from caller, changes []state.Change) {
	for _, entry := range changes {
		switch {
		case entry.IsMaintenance && from.kind == nodes:
			delta.Maintenance = new(s.Header.Maintenance)
		case entry.IsClusterVersion:
			delta.ClusterVersion = s.Header.ClusterVersion
		case entry.Gateway != 0:
			delta.Gateways = append(delta.Gateways, *s.Gateways[entry.Gateway])
		case entry.ReplacedKey != nil:
			delta.ReplacedKeys = append(delta.ReplacedKeys, entry.ReplacedKey)
		}
	}
}

func addChangesForClient(s *state.State, delta *api.MapDelta, subscription *api.Subscription, changes []state.Change) {
	var nodeIDs []cluster.NodeID
	var groupIDs []cluster.GroupID
	isFollowed := newGroupFilter(subscription)
	for _, entry := range changes {
		hasNode := func(id cluster.GroupID) bool { return s.GroupsByNode[entry.Node][id] != nil }
		if entry.Group != 0 && isFollowed(entry.Group) {
			groupIDs = append(groupIDs, entry.Group)
		} else if entry.Node != 0 && (subscription == nil || slices.ContainsFunc(subscription.Groups, hasNode)) {
			nodeIDs = append(nodeIDs, entry.Node)
		}
	}
	if subscription != nil {
		groupIDs = append(groupIDs, subscription.NewGroups...)
	}
	addRecords(s, delta, groupIDs, nodeIDs)
}

// addRecords adds each of the groups that exists, with its nodes, and each of nodeIDs. It sorts both arguments.
func addRecords(s *state.State, delta *api.MapDelta, groupIDs []cluster.GroupID, nodeIDs []cluster.NodeID) {
	slices.Sort(groupIDs)
	for _, id := range slices.Compact(groupIDs) {
		if group := s.Groups[id]; group != nil {
			delta.Groups, nodeIDs = append(delta.Groups, group), append(nodeIDs, group.GetNodes()...)
		}
	}
	slices.Sort(nodeIDs)
	for _, id := range slices.Compact(nodeIDs) {
		delta.Nodes = append(delta.Nodes, s.Nodes[id])
	}
}

func addFullMap(s *state.State, delta *api.MapDelta, from caller, subscription *api.Subscription) {
	delta.IsFull, delta.ClusterVersion = true, s.Header.ClusterVersion
	for _, gateway := range s.Gateways {
		delta.Gateways = append(delta.Gateways, *gateway)
	}
	for key := range s.ReplacedKeys {
		delta.ReplacedKeys = append(delta.ReplacedKeys, []byte(key))
	}
	switch {
	case from.kind == nodes:
		delta.Maintenance = new(s.Header.Maintenance)
		delta.Nodes = slices.Collect(maps.Values(s.GetPeers(cluster.NodeID(from.ID))))
		delta.Groups = slices.Collect(maps.Values(s.GroupsByNode[cluster.NodeID(from.ID)]))
	case subscription != nil:
		addRecords(s, delta, slices.Concat(subscription.Groups, subscription.NewGroups), nil)
	default:
		delta.Nodes, delta.Groups = slices.Collect(maps.Values(s.Nodes)), slices.Collect(maps.Values(s.Groups))
	}
}

// addChangesForNode resends the node's small map when one of its groups changes, which also drops groups that it has left.
// A new group only adds to the map, except in a recovery, which may have to withhold it.
func addChangesForNode(s *state.State, delta *api.MapDelta, from caller, changes []state.Change) {
	var nodeIDs []cluster.NodeID
	var groupIDs []cluster.GroupID
	id := cluster.NodeID(from.ID)
	getPeers := sync.OnceValue(func() map[cluster.NodeID]*cluster.Node { return s.GetPeers(id) })
	for _, entry := range changes {
		switch {
		case entry.Node != 0 && getPeers()[entry.Node] != nil:
			nodeIDs = append(nodeIDs, entry.Node)
		case !slices.Contains(entry.GroupNodes, id):
		case entry.IsNewGroup && !s.Header.Recovery.IsActive:
			groupIDs = append(groupIDs, entry.Group)
		default:
			addFullMap(s, delta, from, nil)
			return
		}
	}
	addRecords(s, delta, groupIDs, nodeIDs)
}

func addInvalidations(delta *api.MapDelta, from caller, changes []state.Change) {
	for _, entry := range changes {
		switch deleted := entry.DeletedAllocation; {
		case entry.KeyID != "" && from.kind != users:
			delta.ChangedKeys = append(delta.ChangedKeys, entry.KeyID)
		case entry.KeyID != "" && (entry.KeyID == from.Name || (from.key != nil && api.IsAffectedByChange(from.key, entry.KeyID))):
			// The user may have cached an allocation whose deletion it no longer sees.
			delta.ClearCaches = true
		case deleted != nil && from.kind != nodes && (from.kind != users || from.key.Allows(deleted.ID, api.AccessRead)):
			delta.DeletedAllocations = append(delta.DeletedAllocations, deleted.Name)
		}
	}
}
