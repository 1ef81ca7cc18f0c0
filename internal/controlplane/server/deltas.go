package server

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// buildDelta returns what the caller may see of the changes above request.Revision.
func buildDelta(s *state.State, from caller, request *api.MapRequest) *api.MapDelta {
	delta := &api.MapDelta{Branch: s.Header.Branch, Revision: s.Revision, ChangeSerial: s.Header.ChangeSerial}
	// A node gets a map only once the state has everything that the node has.
	delta.IsRecovering = s.Header.Recovery.IsActive && from.kind != nodes
	subscription, isIncluded := request.Subscription, s.IncludesPosition(request.GetPosition())
	delta.IsSubscribed = subscription != nil
	if request.NeedsFullMap || !isIncluded {
		delta.Replaces = new(request.GetPosition())
	}
	// A restore from a backup reuses revisions.
	isInLog := isIncluded && request.Revision >= s.Changes.StartRevision && request.ChangeSerial >= s.Header.GetRecoverySerial()
	if !isInLog || (request.NeedsFullMap && !request.HasCaches) {
		delta.ClearCaches = true
		addFullMap(s, delta, from, subscription)
		return delta
	}
	changes := s.Changes.ListAfter(request.Revision)
	addInvalidations(s, delta, from, changes)
	switch {
	case request.NeedsFullMap:
		addFullMap(s, delta, from, subscription)
	case from.kind == nodes:
		addChangesForNode(s, delta, from, changes)
	case subscription != nil:
		addSubscribedChanges(s, delta, from, subscription, changes)
	default:
		addChangesOfWholeMap(s, delta, from, changes)
	}
	if !delta.IsFull {
		addSharedChanges(s, delta, from, changes)
	}
	return delta
}

// addSharedChanges adds those that do not depend on the caller's groups.
func addSharedChanges(s *state.State, delta *api.MapDelta, from caller, changes []state.Change) {
	for _, entry := range changes {
		switch {
		case entry.IsMaintenance && from.kind == nodes:
			delta.Maintenance = new(s.Header.Maintenance)
		case entry.IsClusterVersion:
			delta.ClusterVersion = s.Header.ClusterVersion
		case s.Gateways[entry.Gateway] != nil:
			delta.Gateways = append(delta.Gateways, *s.Gateways[entry.Gateway])
		case entry.ReplacedKey != nil:
			delta.ReplacedKeys = append(delta.ReplacedKeys, entry.ReplacedKey)
		}
	}
}

func addChangesOfWholeMap(s *state.State, delta *api.MapDelta, from caller, changes []state.Change) {
	// Only a full map can drop a group.
	if slices.ContainsFunc(changes, func(entry state.Change) bool { return entry.Group != 0 && s.Groups[entry.Group] == nil }) {
		addFullMap(s, delta, from, nil)
		return
	}
	for _, entry := range changes {
		if s.Nodes[entry.Node] != nil {
			delta.Nodes = append(delta.Nodes, s.Nodes[entry.Node])
		} else if entry.Group != 0 {
			delta.Groups = append(delta.Groups, s.Groups[entry.Group])
		}
	}
}

// addFullMap takes a nil subscription for a node, and for the whole map.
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
		addGroupsAndNodes(s, delta, listSubscribedGroups(s, from, slices.Concat(subscription.Allocations, subscription.NewAllocations)), nil)
	default:
		delta.Nodes, delta.Groups = slices.Collect(maps.Values(s.Nodes)), slices.Collect(maps.Values(s.Groups))
	}
}

// addChangesForNode resends the node's small map when one of its groups changes, which also drops groups that it has left.
func addChangesForNode(s *state.State, delta *api.MapDelta, from caller, changes []state.Change) {
	id := cluster.NodeID(from.ID)
	if slices.ContainsFunc(changes, func(entry state.Change) bool { return slices.Contains(entry.GroupNodes, id) }) {
		addFullMap(s, delta, from, nil)
		return
	}
	if !slices.ContainsFunc(changes, func(entry state.Change) bool { return entry.Node != 0 }) {
		return
	}
	peers := s.GetPeers(id)
	for _, entry := range changes {
		if peer := peers[entry.Node]; peer != nil {
			delta.Nodes = append(delta.Nodes, peer)
		}
	}
}

func addInvalidations(s *state.State, delta *api.MapDelta, from caller, changes []state.Change) {
	for _, entry := range changes {
		if former := entry.DeletedAllocation; former != nil && from.kind&(nodes|gateways) != 0 && s.GetAllocationByID(former.ID) != nil {
			delta.HasRenames = true
		}
		switch deleted := entry.DeletedAllocation; {
		case entry.KeyID != "" && from.kind != users:
			delta.ChangedKeys = append(delta.ChangedKeys, entry.KeyID)
		case from.changesOwnRights(entry):
			// The user may have cached an allocation whose deletion it no longer sees.
			delta.ClearCaches = true
		case deleted != nil && from.kind != nodes && (from.kind != users || mayRead(from.key, deleted)):
			delta.DeletedAllocations = append(delta.DeletedAllocations, deleted.Name)
		}
	}
}
