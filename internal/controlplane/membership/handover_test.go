package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

const (
	movedSlot     = 9
	predecessorID = 10
	successorID   = 11
)

// newMoveStep is newStep with a copy of the last slot to node 11, which reports progress.
func newMoveStep(progress api.CopyReport) (*Step, *health.GroupEvidence) {
	step, evidence := newStep()
	evidence.Group.Incoming = cluster.SlotHolder{Node: successorID, Slot: movedSlot}
	evidence.Incoming = &api.GroupReport{Epoch: 1, Copy: progress}
	return step, evidence
}

// planGroup returns the group after the step, and makes it the input of the next one.
func (s *Step) planGroup() cluster.Group {
	s.planner = nil
	s.Plan()
	group := s.View.Groups[1]
	if updated := s.Updated[1]; updated != nil {
		*group = *updated
	}
	for _, report := range s.Evidence.Groups[1].Members {
		if report != nil {
			report.Epoch = group.Epoch
		}
	}
	return *group
}

func (s *Step) removeSpareNodes(kept ...cluster.NodeID) {
	for id := cluster.NodeID(cluster.MemberCount + 1); id <= 15; id++ {
		s.View.Nodes[id].State = cluster.NodeRemoved
	}
	for _, id := range kept {
		s.View.Nodes[id].State = cluster.NodeActive
	}
}

func TestHandoverBeginsOnlyAfterTheCopy(t *testing.T) {
	for name, test := range map[string]struct {
		isReady, hasNoReport bool
		downSlots            cluster.SlotSet
		hasBegun             bool
	}{
		"no report":        {hasNoReport: true},
		"not ready":        {},
		"two others down":  {isReady: true, downSlots: 0b11},
		"predecessor down": {isReady: true, downSlots: 1 << movedSlot},
		"one other down":   {isReady: true, downSlots: 0b1, hasBegun: true},
	} {
		step, evidence := newMoveStep(api.CopyReport{IsReady: test.isReady})
		if test.hasNoReport {
			evidence.Incoming = nil
		}
		for slot := range test.downSlots.All() {
			step.stopMember(slot, false)
		}
		group := step.planGroup()
		require.Equal(t, test.hasBegun, group.IsHandingOver(), name)
		require.Equal(t, cluster.Epoch(1), group.Epoch, name)
	}
}

func TestUnreachableNodeDoesNotTakeOver(t *testing.T) {
	step, _ := newMoveStep(api.CopyReport{IsReady: true})
	step.Unreachable = map[cluster.NodeID]bool{successorID: true}
	require.Zero(t, step.planGroup().StopEpoch)
	step.Unreachable = nil
	require.NotZero(t, step.planGroup().StopEpoch)
}

func TestHandoverCompletesOnlyWithItsOwnSyncedState(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{IsReady: true, SyncedStopEpoch: 1})
	evidence.Group.Epoch = 2
	evidence.Group.BeginHandover()
	require.Equal(t, cluster.Epoch(2), step.planGroup().Epoch, "the state is from an earlier handover")

	for slot := range cluster.Slot(4) {
		step.stopMember(slot, false)
	}
	evidence.Incoming.Copy.SyncedStopEpoch = 2
	group := step.planGroup()
	require.Equal(t, cluster.Member{Node: successorID, JoinEpoch: 1, HandoverEpoch: 3}, group.Members[movedSlot])
	require.Equal(t, cluster.Group{ID: 1, Epoch: 3, Members: group.Members}, group, "no slot is joining, and no former member remains")
}

func TestHandoverIsCanceledInFavorOfThePredecessor(t *testing.T) {
	for name, injectFault := range map[string]func(*Step){
		"successor down":     func(s *Step) { s.View.Nodes[successorID].Up = false },
		"successor draining": func(s *Step) { s.View.Nodes[successorID].State = cluster.NodeDraining },
		"successor removed":  func(s *Step) { s.Failed[successorID] = true },
		"timeout":            func(s *Step) { s.timedOut = map[cluster.GroupID]bool{1: true} },
	} {
		step, evidence := newMoveStep(api.CopyReport{})
		evidence.Group.BeginHandover()
		injectFault(step)
		group := step.planGroup()
		require.False(t, group.IsHandingOver(), name)
		require.Equal(t, cluster.Member{Node: predecessorID, JoinEpoch: 1, HandoverEpoch: 2}, group.Members[movedSlot], name)
	}
}

func TestEachHandoverHasItsOwnTimeout(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{})
	r, start := &Timers{}, time.Now()
	evidence.Group.BeginHandover()
	require.False(t, r.updateHandoverPeriods(step.View, start)[1])
	require.True(t, r.updateHandoverPeriods(step.View, start.Add(handoverTimeout))[1])
	evidence.Group.CancelHandover()
	evidence.Group.BeginHandover()
	require.False(t, r.updateHandoverPeriods(step.View, start.Add(handoverTimeout))[1])
}

func TestStoppedMemberDoesNotCountAsAVoterForAReplacement(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{})
	evidence.Group.BeginHandover()
	for slot := range cluster.Slot(4) {
		step.stopMember(slot, true)
	}
	require.Zero(t, step.planGroup().Joining)
}

func TestSuccessorOfALostPredecessorJoins(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{})
	evidence.Group.BeginHandover()
	step.stopMember(movedSlot, true)
	group := step.planGroup()
	require.Equal(t, cluster.Member{Node: successorID, JoinEpoch: 2}, group.Members[movedSlot])
	require.False(t, group.IsHandingOver())
	require.Zero(t, group.Incoming)
}

func TestFormerMemberFillsAVacantSlot(t *testing.T) {
	const formerID, formerSlot = 11, 0
	for name, test := range map[string]struct {
		failedSlot           cluster.Slot
		isOwnSlotIncomplete  bool
		expectedFailedMember cluster.NodeID
	}{
		"its own slot":                   {failedSlot: formerSlot, expectedFailedMember: formerID},
		"another slot":                   {failedSlot: 1, expectedFailedMember: formerID},
		"its fragments are still needed": {failedSlot: 1, isOwnSlotIncomplete: true, expectedFailedMember: 2},
	} {
		step, evidence := newStep()
		step.removeSpareNodes(formerID)
		evidence.Group.Former = []cluster.SlotHolder{{Node: formerID, Slot: formerSlot}}
		if test.isOwnSlotIncomplete {
			evidence.Members[formerSlot].MissingFragments = 1
		}
		step.stopMember(test.failedSlot, true)
		if group := step.planGroup(); group.Epoch == 1 {
			step.planGroup()
		}
		require.Equal(t, test.expectedFailedMember, evidence.Group.Members[test.failedSlot].Node, name)
	}
}

func TestVacantSlotTakesTheIncomingNode(t *testing.T) {
	step, _ := newMoveStep(api.CopyReport{IsReady: true})
	step.removeSpareNodes(successorID)
	step.View.Nodes[predecessorID].State = cluster.NodeDraining
	step.stopMember(0, true)
	step.stopMember(1, true)
	step.planGroup()
	require.Equal(t, cluster.NodeID(successorID), step.planGroup().Members[0].Node)
}

func TestLeavingFormerMemberDoesNotWaitForOtherSlots(t *testing.T) {
	for state, expectedCount := range map[cluster.NodeState]int{cluster.NodeActive: 1, cluster.NodeDraining: 0, cluster.NodeRemoved: 0} {
		step, evidence := newStep()
		evidence.Group.Former, step.View.Nodes[11].State = []cluster.SlotHolder{{Node: 11, Slot: 4}}, state
		step.stopMember(0, false)
		require.Len(t, step.planGroup().Former, expectedCount, state)
	}
}

func TestLostDiskEndsAHandover(t *testing.T) {
	for lost, expected := range map[cluster.NodeID]cluster.Member{
		1:           {Node: 1, JoinEpoch: 6},
		successorID: {Node: 1, JoinEpoch: 5, HandoverEpoch: 6},
	} {
		s := statetest.NewStateWithRemovedMember(t, 0)
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			group := *pending.Groups.Get(1)
			group.Incoming = cluster.SlotHolder{Node: successorID, Slot: 0}
			group.BeginHandover()
			pending.PutNode(cluster.Node{ID: successorID, CapacityBytes: 1, Up: true})
			pending.Groups.Put(group.ID, group)
		})
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { raiseEpochs(pending, lost, readmitNode) })
		require.False(t, s.Groups[1].IsHandingOver())
		require.Equal(t, expected, s.Groups[1].Members[0])
	}
}

func TestGroupWithoutAllocationsNeedsNoVotersForAReplacement(t *testing.T) {
	step, _ := newStep()
	step.View.AllocationCounts[1] = 0
	for slot := range cluster.Slot(5) {
		step.stopMember(slot, true)
	}
	require.Equal(t, 5, step.planGroup().Joining.Count())
}

func TestStepIsNotStoredForAGroupThatHasGainedItsFirstAllocation(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	step := &Step{View: s.CopyTopology()}
	replaced := *step.View.Groups[1]
	replaced.AdmitMember(cluster.SlotHolder{Node: 1, Slot: 0})
	step.Updated, step.View.AllocationCounts[1] = map[cluster.GroupID]*cluster.Group{1: &replaced}, 0
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { require.NoError(t, step.store(pending)) })
	require.Zero(t, s.Groups[1].Joining)
}

func TestRebalancingKeepsAMemberThatLacksFragments(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{IsReady: true})
	evidence.Members[movedSlot].MissingFragments = 1
	require.Zero(t, step.planGroup().StopEpoch)
	step.View.Nodes[1].State = cluster.NodeDraining
	require.Zero(t, step.planGroup().Incoming, "the blocked move yields to a drain")
}

func TestDrainKeepsAMemberWhosePreviousDiskMayHaveMissingFragments(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{IsReady: true})
	step.View.Nodes[predecessorID].State, evidence.Members[movedSlot] = cluster.NodeDraining, nil
	evidence.Group.Members[movedSlot].JoinEpoch, evidence.Incoming.MissingFragments = 2, 1
	require.Zero(t, step.planGroup().StopEpoch)
	evidence.Incoming.MissingFragments = 0
	require.NotZero(t, step.planGroup().StopEpoch)
}

func TestDrainNeedsNoReportOfThePredecessor(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{IsReady: true})
	step.View.Nodes[predecessorID].State, evidence.Members[movedSlot] = cluster.NodeDraining, nil
	evidence.Up.Remove(movedSlot)
	require.NotZero(t, step.planGroup().StopEpoch)
}
