package recovery

import (
	"cmp"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A group is confirmed once its record is known to be the latest. Any later epoch that decided a write had DataCount voters
// from this one, so one of any DataCount heard members would have named it, unless its disk is old.

// earlyConfirmationCount members confirm a group while a recovery lacks its quorum. They include 4 such voters, so 3 may have old disks.
const earlyConfirmationCount = 8

// confirmationRule has the evidence that all groups share.
type confirmationRule struct {
	state     *state.State
	hasQuorum bool
	// hasAllNodes means that every node is heard or lost, so that no further record can arrive.
	hasAllNodes bool
}

func newConfirmationRule(s *state.State, h *state.Header) confirmationRule {
	hasQuorum := h.Recovery.HasQuorum && !h.IsIncomplete
	return confirmationRule{s, hasQuorum, hasQuorum && len(listUnreportedNodes(s))+countUnlistedNodes(s) == 0}
}

func (r confirmationRule) mayConfirm(group *cluster.Group) bool {
	heardCount := cluster.MemberCount - len(listUnreportedMembers(r.state, group))
	if !r.hasQuorum {
		return heardCount >= earlyConfirmationCount
	}
	return heardCount >= cluster.DataCount || (r.hasAllNodes && len(listUnrecordedHolders(r.state, group)) == 0)
}

// isHeardOn reports whether the node would have named a later record of the group. One that has seen later maps and
// has no record at all had left the group, and has forgotten that with its previous disk.
func isHeardOn(s *state.State, id cluster.NodeID, group *cluster.Group) bool {
	receipt := s.GetReceipt(id)
	return isHeard(s, id) && (slices.Contains(receipt.Groups, group.ID) || group.Serial >= receipt.UnseenSerial) &&
		!slices.Contains(receipt.DemotedGroups, group.ID) && !slices.Contains(group.ConflictingNodes, s.Nodes[id].Name)
}

// listUnreportedMembers includes the removed members: a drained one may have left a group that lives on with others.
func listUnreportedMembers(s *state.State, group *cluster.Group) (names []string) {
	for _, member := range group.Members {
		if !isHeardOn(s, member.Node, group) {
			names = append(names, s.Nodes[member.Node].Name)
		}
	}
	return names
}

// listUnrecordedHolders returns the nodes outside group that got data of it under release 0.1.0, by a record that is lost.
func listUnrecordedHolders(s *state.State, group *cluster.Group) (names []string) {
	for id, node := range s.Nodes {
		if isExpected(s, id) && hasOnlyData(s, id, group) && !slices.Contains(group.GetNodes(), id) {
			names = append(names, node.Name)
		}
	}
	return names
}

func hasOnlyData(s *state.State, id cluster.NodeID, group *cluster.Group) bool {
	return isHeard(s, id) && slices.Contains(s.GetReceipt(id).UnrecordedGroups, group.ID)
}

func confirmGroup(t *state.Transaction, group *cluster.Group) {
	// Members that were not heard may have promised a lost epoch that decided nothing.
	confirmed := *group
	confirmed.CancelHandover()
	confirmed.Epoch += RestoredEpochGap
	for slot, member := range group.Members {
		if mustRejoin(t, group, cluster.Slot(slot)) {
			confirmed.AdmitMember(cluster.SlotHolder{Node: member.Node, Slot: cluster.Slot(slot)})
		}
	}
	t.PutGroup(confirmed)
}

// mustRejoin reports whether an unconfirmed record gives the member of slot a vote that it has lost.
func mustRejoin(t *state.Transaction, group *cluster.Group, slot cluster.Slot) bool {
	id := group.Members[slot].Node
	// A node that has left the group must not vote as if it had only missed writes.
	hasLeft := isHeard(t.Base, id) && !isHeardOn(t.Base, id, group) && !hasOnlyData(t.Base, id, group)
	// Lost state and a removal change each record that the state has at that time, so it lacked this one.
	return hasLeft || group.Serial < GetLostStateSerial(t, id) || (t.IsRemoved(id) && !group.Joining.Has(slot))
}

// CheckConfirmed refuses a request that depends on the group's members or allocations while a recovery may still change them.
func CheckConfirmed(h *state.Header, group *cluster.Group) error {
	if h.IsConfirmed(group) {
		return nil
	}
	return api.NewError(api.ErrUnavailable,
		"the controllers are recovering their state from the nodes, and have yet to confirm group %d; `ostraka status` has the next step",
		group.ID)
}

// CheckGroupIsConfirmed is CheckConfirmed for a group that a recovery may have yet to find.
func CheckGroupIsConfirmed(s *state.State, id cluster.GroupID) error {
	if group := s.Groups[id]; group != nil {
		return CheckConfirmed(&s.Header, group)
	}
	if s.Header.Recovery.IsActive {
		return PhaseCollecting.newRefusal()
	}
	return nil
}

// CheckEpochMayRise refuses a change of a record that may be outdated. With a higher epoch, it would prevail in a recovery.
func CheckEpochMayRise(t *state.Transaction, group *cluster.Group) error {
	if t.Header.IsIncomplete && slices.Contains(t.Header.UnreportedGroups, group.ID) {
		return api.NewError(api.ErrUnavailable,
			"fewer than %d members of group %d have called with their disks since the controllers started; `ostraka status` has the next step",
			cluster.DataCount, group.ID)
	}
	return cmp.Or(UseGroups.CheckTransaction(t), CheckConfirmed(&t.Header, group))
}

// CheckGroupsAreConfirmed must precede a change of the epochs of the node's groups.
func CheckGroupsAreConfirmed(t *state.Transaction, id cluster.NodeID) error {
	for group := range t.Groups.Scan(t.Base.GroupsByNode[id]) {
		if err := CheckEpochMayRise(t, group); err != nil && slices.Contains(group.GetNodes(), id) {
			return err
		}
	}
	return nil
}

// CheckDiskCanBeJudged delays the verdict on a disk until peers of the node have been heard, because an old disk would
// match an equally old record. A node without a group may have one that only unreported nodes know.
func CheckDiskCanBeJudged(t *state.Transaction, id cluster.NodeID) error {
	groups := slices.Collect(maps.Values(t.Base.GroupsByNode[id]))
	if isCollecting(&t.Header) && !slices.ContainsFunc(groups, t.Header.IsConfirmed) {
		return PhaseCollecting.newRefusal()
	}
	return UseGroups.CheckTransaction(t)
}
