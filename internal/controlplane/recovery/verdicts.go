package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// JudgeGroup tells a node what became of a group that is not in its map.
func JudgeGroup(s *state.State, node cluster.NodeID, query *api.GroupQuery) (*api.GroupVerdict, error) {
	err := cmp.Or(CheckPosition(s, Call{Node: node}, query.Position), UseGroups.CheckState(s), CheckGroupIsConfirmed(s, query.Group))
	if err != nil {
		return nil, err
	}
	verdict := &api.GroupVerdict{IsDiscarded: slices.Contains(s.Header.Discards, makeDiscard(s, query.Group, node))}
	isSameLineage := func(lineage uint64) bool { return query.Lineage == nil || *query.Lineage == lineage }
	switch group, deleted := s.Groups[query.Group], s.DeletedGroups[query.Group]; {
	case deleted != nil && isSameLineage(deleted.Lineage):
		verdict.IsDeleted, verdict.DeletedLineage = true, deleted.Lineage
	case group != nil && isSameLineage(group.Lineage) && len(group.ConflictingNodes) == 0:
		verdict.Group = group
		for _, id := range group.GetNodes() {
			verdict.Nodes = append(verdict.Nodes, s.Nodes[id])
		}
	default:
		// Any record is no evidence for an erasure, and must not replace the node's own.
		return verdict, nil
	}
	verdict.DeletedAllocations = slices.Collect(maps.Keys(s.Tombstones[query.Group]))
	return verdict, nil
}

// makeDiscard binds a discard to the group's epoch and the node's process, so that it covers no data that the admin has not seen reported.
func makeDiscard(s *state.State, group cluster.GroupID, node cluster.NodeID) state.Discard {
	return state.Discard{
		Group: group, Epoch: cmp.Or(s.Groups[group], &cluster.Group{}).Epoch,
		Node: node, Incarnation: cmp.Or(s.Disks[node], &api.DiskPosition{}).Incarnation,
	}
}

// DiscardGroup lets the named nodes erase their data of a group in which they have no slot.
// reporters has the incarnation of each node that has just reported the group as unknown.
func DiscardGroup(t *state.Transaction, request *api.DiscardRequest, reporters map[cluster.NodeID]uint64) error {
	if err := AssumeAbsence.CheckTransaction(t); err != nil {
		return err
	}
	if len(request.Nodes) == 0 {
		return api.NewError(api.ErrInvalidArgument, "name the nodes that may erase their data of group %d", request.Group)
	}
	group := *cmp.Or(t.Groups.Get(request.Group), &cluster.Group{})
	discards := slices.DeleteFunc(slices.Clone(t.Header.Discards), func(stored state.Discard) bool {
		return stored != makeDiscard(t.Base, stored.Group, stored.Node)
	})
	for _, name := range request.Nodes {
		node, err := t.FindNode(name)
		if err != nil {
			return err
		}
		discard := makeDiscard(t.Base, request.Group, node.ID)
		incarnation, hasReported := reporters[node.ID]
		switch {
		case slices.Contains(discards, discard):
		case slices.Contains(group.GetNodes(), node.ID) && !t.IsRemoved(node.ID):
			return api.NewError(api.ErrInvalidArgument, "node %q has a slot in group %d; nothing was discarded", name, request.Group)
		case (hasReported && incarnation == discard.Incarnation) || slices.Contains(group.ConflictingNodes, name):
			discards = append(discards, discard)
		default:
			return api.NewError(api.ErrInvalidArgument, "node %q is down, or does not report group %d as unknown; nothing was discarded",
				name, request.Group)
		}
	}
	t.Header.Discards = discards
	t.PutHeader()
	resolveConflicts(t, group, request.Nodes)
	return nil
}

func resolveConflicts(t *state.Transaction, group cluster.Group, names []string) {
	isNamed := func(name string) bool { return slices.Contains(names, name) }
	if !slices.ContainsFunc(group.ConflictingNodes, isNamed) {
		return
	}
	group.ConflictingNodes = slices.DeleteFunc(slices.Clone(group.ConflictingNodes), isNamed)
	if len(group.ConflictingNodes) == 0 {
		// Without Forced, a late node cannot bring the conflict back.
		group.ConflictingNodes, group.Forced = nil, cluster.ForcedConfirmation{}
	}
	t.PutGroup(group)
}
