package recovery

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A recovery begins whenever the state may lack changes: after a restore from a backup or a sole survivor, or when a node
// shows a position that the state does not include. Every node then submits its records, which are merged. A group is
// confirmed once DataCount of its members have been heard: any later epoch that decided a write had as many voters, so one
// of them would have named it. The recovery ends when all groups are confirmed. journal/controller-recovery.md has the reasons.
// Nothing is confirmed while the unreported nodes could be a write quorum, because some of the heard disks may be old.
//
// An admin may force the cluster to go on meanwhile. That confirms no group with fewer members: it could serve nothing, and
// its record may be outdated. It stays as it is until its members return, or until the admin discards it.

// The gaps exceed what a lost history can have issued beyond the last values that a node has seen.
const (
	RestoredSerialGap = 1 << 32
	RestoredIDGap     = 100_000
	RestoredEpochGap  = 1000
	// maxForcedIDLeap leaves 32 bits room for over 1,000 forces.
	maxForcedIDLeap = 2_000_000
)

// CheckConfirmed refuses a request that depends on the group's members or allocations while a recovery may still change them.
func CheckConfirmed(h *state.Header, group *cluster.Group) error {
	if h.IsConfirmed(group) {
		return nil
	}
	if h.IsRecovering() {
		return state.ErrRecovering
	}
	return api.NewError(api.ErrUnavailable,
		"the controllers' recovery has heard fewer than %d members of group %d; `ostraka status` has the next step", cluster.DataCount, group.ID)
}

// CheckEpochMayRise refuses a change of a record that may be outdated. With a higher epoch, it would prevail in a recovery.
func CheckEpochMayRise(h *state.Header, group *cluster.Group) error {
	if h.IsIncomplete && slices.Contains(h.UnreportedGroups, group.ID) {
		return api.NewError(api.ErrUnavailable,
			"fewer than %d members of group %d have called since the controllers started; `ostraka status` has the next step",
			cluster.DataCount, group.ID)
	}
	return CheckConfirmed(h, group)
}

// Begin takes the highest ChangeSerial that the lost history is known to have reached.
// The time separates two recoveries from one image, and only orders them.
func Begin(t *state.Transaction, lostSerial uint64) {
	h := &t.Header
	nextSerial := max(max(h.ChangeSerial, lostSerial)+RestoredSerialGap, uint64(max(time.Now().UnixMicro(), 0)))
	h.Restorations = append(slices.Clip(h.Restorations), state.Restoration{SurvivingSerial: h.ChangeSerial, NextSerial: nextSerial})
	h.ChangeSerial, h.VerifiedTerm = nextSerial, 0
	assignProofsToRecovery(h)
	skipIDs(h, getCounters(h))
	if !h.IsRecovering() {
		h.Recovery = state.RecoveryProgress{StartedAt: state.GetTimestamp(), IsActive: true}
	}
	t.Planner = nil
	t.PutHeader()
}

func getCounters(h *state.Header) api.Counters {
	return api.Counters{Node: h.LastNodeID, Gateway: h.LastGatewayID, Group: h.LastGroupID, Scrub: h.Maintenance.ScrubSerial}
}

// GetCounters lets no map of an unfinished recovery lower the NodeCount that a node has recorded.
func GetCounters(s *state.State) api.Counters {
	counters := getCounters(&s.Header)
	counters.NodeCount = s.CountExpectedNodes() + len(s.RemovedNodes)
	return counters
}

// skipIDs keeps the controllers from issuing an ID that a lost history had issued up to lost, or shortly after it.
func skipIDs(h *state.Header, lost api.Counters) {
	h.LastNodeID = max(h.LastNodeID, lost.Node+RestoredIDGap)
	h.LastGatewayID = max(h.LastGatewayID, lost.Gateway+RestoredIDGap)
	h.LastGroupID = max(h.LastGroupID, lost.Group+RestoredIDGap)
	h.Maintenance.ScrubSerial = max(h.Maintenance.ScrubSerial, lost.Scrub)
}

// SkipRandomIDs separates the IDs of two forced recoveries from one state, which may have heard no common node.
func SkipRandomIDs(h *state.Header) {
	gap := RestoredIDGap + rand.Uint32N(maxForcedIDLeap)
	h.LastNodeID += cluster.NodeID(gap)
	h.LastGatewayID += cluster.GatewayID(gap)
	h.LastGroupID += cluster.GroupID(gap)
}

// IsHeard reports whether the node has submitted records that could name a lost change.
func IsHeard(s *state.State, id cluster.NodeID) bool {
	submitted := s.GetReceipt(id)
	return submitted != nil && !submitted.IsEmptyDisk
}

// IsHeardOn reports whether the node would have named a later record of the group. One that has seen later maps and
// has no record at all had left the group, and has forgotten that with its previous disk.
func IsHeardOn(s *state.State, id cluster.NodeID, group *cluster.Group) bool {
	if !IsHeard(s, id) {
		return false
	}
	submitted := s.GetReceipt(id)
	// No later record of such a group exists on any node, so waiting would not find one.
	isAccepted := s.Header.Recovery.IsForced && slices.Contains(submitted.UnrecordedGroups, group.ID)
	return slices.Contains(submitted.Groups, group.ID) || group.Serial >= submitted.UnseenSerial || isAccepted
}

// HasHeardRevocations is false while a key or a gateway that the state accepts may be revoked.
func HasHeardRevocations(s *state.State) bool {
	if !s.Header.IsRecovering() {
		return s.IsVerified()
	}
	return countHeardNodes(s) >= s.CountRequiredVerifiers()
}

func countHeardNodes(s *state.State) (heardCount int) {
	for id := range s.Receipts {
		if IsHeard(s, id) && s.RemovedNodes[id] == nil {
			heardCount++
		}
	}
	return heardCount
}

// countRecoveryQuorum returns how many nodes a recovery must hear before it confirms anything.
func countRecoveryQuorum(s *state.State) int {
	return max(s.CountRequiredVerifiers(), s.CountExpectedNodes()-MaxUnreportedNodes)
}

// HasHeardQuorum reports whether enough members have been heard to confirm the group.
func HasHeardQuorum(s *state.State, group *cluster.Group) bool {
	return len(listUnreportedMembers(s, group)) <= cluster.MemberCount-cluster.DataCount
}

// listUnreportedMembers includes the removed members: a drained one may have left a group that lives on with others.
func listUnreportedMembers(s *state.State, group *cluster.Group) (names []string) {
	for _, member := range group.Members {
		if !IsHeardOn(s, member.Node, group) {
			names = append(names, s.Nodes[member.Node].Name)
		}
	}
	return names
}

func listUnconfirmedGroups(s *state.State) []*cluster.Group {
	return slices.DeleteFunc(slices.Collect(maps.Values(s.Groups)), s.Header.IsConfirmed)
}

// CheckDiskCanBeJudged delays the verdict on a disk until the node's peers have been heard, because an old disk would
// match an equally old record.
func CheckDiskCanBeJudged(t *state.Transaction, id cluster.NodeID) error {
	if t.Header.IsRecovering() && !hasHeardPeers(t, id) {
		return state.ErrRecovering
	}
	return t.Base.CheckVerified()
}

// hasHeardPeers is false for a node without a group, because it may have one that only unreported nodes know.
func hasHeardPeers(t *state.Transaction, id cluster.NodeID) bool {
	return len(t.Base.GroupsByNode[id]) > 0 && CheckGroupsAreConfirmed(t, id) == nil
}

// CheckGroupsAreConfirmed must precede a change of the epochs of the node's groups.
func CheckGroupsAreConfirmed(t *state.Transaction, id cluster.NodeID) error {
	for group := range t.Groups.Scan(t.Base.GroupsByNode[id]) {
		if err := CheckEpochMayRise(&t.Header, group); err != nil && slices.Contains(group.GetNodes(), id) {
			return err
		}
	}
	return nil
}

// Advance confirms the groups that it may, and ends the recovery if none is left.
func Advance(t *state.Transaction) {
	// The witnesses in the base say nothing about a merge that is pending in this batch.
	if !t.Header.Recovery.IsActive || t.Header.GetRecoverySerial() != t.Base.Header.GetRecoverySerial() {
		return
	}
	if t.Header.IsRecovering() && countHeardNodes(t.Base) < countRecoveryQuorum(t.Base) {
		return
	}
	isFinished := true
	for _, group := range slices.Collect(t.Groups.Scan(t.Base.Groups)) {
		if t.Header.IsConfirmed(group) {
			continue
		}
		// Thousands of groups exceed one transaction, so the next step confirms the rest.
		if group == t.Base.Groups[group.ID] && HasHeardQuorum(t.Base, group) && t.ByteCount < state.MaxBatchBytes {
			confirmGroup(t, group)
		} else {
			isFinished = false
		}
	}
	RestoreOriginalNames(t)
	if isFinished {
		t.Header.Recovery.IsActive, t.Header.IsIncomplete, t.Header.ProvisionalProofs = false, false, nil
		RemoveSupersededNodes(t)
		t.PutHeader()
	}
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
	// Under release 0.1.0, a node left a group without keeping a record. It must not vote as if it had only missed writes.
	hasLeft := group.Serial == 0 && IsHeard(t.Base, id) && !IsHeardOn(t.Base, id, group)
	// Lost state and a removal change each record that the state has at that time, so it lacked this one.
	return hasLeft || group.Serial < GetLostStateSerial(t, id) || (t.IsRemoved(id) && !group.Joining.Has(slot))
}

// CheckGroupIsConfirmed is CheckConfirmed for a group that a recovery may have yet to find.
func CheckGroupIsConfirmed(s *state.State, id cluster.GroupID) error {
	if group := s.Groups[id]; group != nil {
		return CheckConfirmed(&s.Header, group)
	}
	if s.Header.IsRecovering() {
		return state.ErrRecovering
	}
	return nil
}
