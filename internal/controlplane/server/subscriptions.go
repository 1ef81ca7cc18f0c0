package server

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// listSubscribedGroups returns the groups of the allocations, and of their data allocations. A client has those before it needs them,
// so a spread file opens while the controllers are down. A user learns nothing about an allocation without a grant.
func listSubscribedGroups(s *state.State, from caller, allocations []cluster.AllocationID) (ids []cluster.GroupID) {
	for _, allocation := range allocations {
		ids = append(ids, allocation.Group)
		if hasCurrentGrant(s, from, allocation) {
			for _, record := range s.ListDataAllocations(allocation) {
				ids = append(ids, record.ID.Group)
			}
		}
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// hasCurrentGrant does not use from.key, which can change while a poll is held.
func hasCurrentGrant(s *state.State, from caller, allocation cluster.AllocationID) bool {
	key, entry := s.GetEffectiveKey(from.Name), &api.Allocation{ID: allocation}
	if record := s.GetAllocationByID(allocation); record != nil {
		entry = &record.Allocation
	}
	return key != nil && mayRead(key, entry)
}

// changesOwnRights reports whether the change is one of the caller's key, or of one of its roles.
func (from caller) changesOwnRights(change state.Change) bool {
	return change.KeyID != "" && from.key != nil && api.DependsOnRecord(from.key, change.KeyID)
}

// listTopics returns the topics of every change that can be in the delta of a user with this subscription.
func listTopics(s *state.State, from caller, subscription *api.Subscription) []state.Topic {
	topics, allocations := []state.Topic{{}, {KeyID: from.Name}}, slices.Concat(subscription.Allocations, subscription.NewAllocations)
	for _, role := range from.key.Roles {
		topics = append(topics, state.Topic{KeyID: role.ID})
	}
	for _, id := range allocations {
		topics = append(topics, state.Topic{Allocation: id})
	}
	for _, id := range listSubscribedGroups(s, from, allocations) {
		topics = append(topics, state.Topic{Group: id})
	}
	return topics
}

// addSubscribedChanges adds the groups and nodes of the subscription that are new to the client, or have changed.
func addSubscribedChanges(s *state.State, delta *api.MapDelta, from caller, subscription *api.Subscription, changes []state.Change) {
	var nodeIDs []cluster.NodeID
	followedIDs := listSubscribedGroups(s, from, subscription.Allocations)
	groupIDs := listSubscribedGroups(s, from, subscription.NewAllocations)
	isOwned := func(data *api.Allocation) bool {
		owner, isFound := data.FindOwner()
		return isFound && slices.Contains(subscription.Allocations, owner) && hasCurrentGrant(s, from, owner)
	}
	for _, entry := range changes {
		_, isFollowed := slices.BinarySearch(followedIDs, entry.Group)
		isFollowed = isFollowed && entry.Group != 0
		switch {
		case isFollowed && s.Groups[entry.Group] == nil, entry.DeletedAllocation != nil && isOwned(entry.DeletedAllocation),
			from.changesOwnRights(entry):
			// Only a full map can drop a group, and a change of the grants can add or drop some.
			addFullMap(s, delta, from, subscription)
			return
		case isFollowed:
			groupIDs = append(groupIDs, entry.Group)
		case entry.DataAllocation != nil && isOwned(entry.DataAllocation):
			groupIDs = append(groupIDs, entry.DataAllocation.ID.Group)
		case entry.Node != 0 && slices.ContainsFunc(followedIDs, func(id cluster.GroupID) bool { return s.GroupsByNode[entry.Node][id] != nil }):
			nodeIDs = append(nodeIDs, entry.Node)
		}
	}
	addGroupsAndNodes(s, delta, groupIDs, nodeIDs)
}

// addGroupsAndNodes adds each of the groups that exists, with its nodes, and each of nodeIDs. It sorts both arguments.
func addGroupsAndNodes(s *state.State, delta *api.MapDelta, groupIDs []cluster.GroupID, nodeIDs []cluster.NodeID) {
	slices.Sort(groupIDs)
	for _, id := range slices.Compact(groupIDs) {
		if group := s.Groups[id]; group != nil {
			delta.Groups, nodeIDs = append(delta.Groups, group), append(nodeIDs, group.GetNodes()...)
		}
	}
	slices.Sort(nodeIDs)
	for _, id := range slices.Compact(nodeIDs) {
		// A recovery can learn of a group before it learns of all its nodes.
		if node := s.Nodes[id]; node != nil {
			delta.Nodes = append(delta.Nodes, node)
		}
	}
}
