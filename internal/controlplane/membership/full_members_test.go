package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
)

func TestSlotMovesOnlyIfItsMemberLacksBothFragmentsAndSpace(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		for missingCount := range 2 {
			step, evidence := newStep()
			step.Full = map[cluster.NodeID]bool{4: isFull}
			require.Equal(t, isFull, len(step.ListUnsettledGroups()) == 1)
			if isFull {
				evidence.LowOnSpace.Add(3)
			}
			evidence.Members[3].MissingFragments = missingCount
			step.Plan()
			require.Equal(t, isFull && missingCount > 0, len(step.Updated) == 1, "isFull=%v missingCount=%d", isFull, missingCount)
		}
	}
}

func TestStalledMemberHandsOverOnlyToACompleteSuccessor(t *testing.T) {
	for missingCount := range 2 {
		step, evidence := newStep()
		evidence.Group.Incoming = cluster.SlotHolder{Node: 11, Slot: 3}
		evidence.LowOnSpace.Add(3)
		evidence.Members[3].MissingFragments = 5
		evidence.Incoming = &api.GroupReport{Epoch: 1, MissingFragments: missingCount, Copy: api.CopyReport{IsReady: true}}
		step.Plan()
		require.Equal(t, missingCount == 0, step.Updated[1] != nil && step.Updated[1].IsHandingOver())
	}
}

func TestStalledMemberKeepsItsSlotIfEachSpareWorsensTheSpread(t *testing.T) {
	step, evidence := newStep()
	evidence.LowOnSpace.Add(3)
	evidence.Members[3].MissingFragments = 1
	step.View.Nodes[4].FailureDomain = "rack-2"
	step.Plan()
	require.Empty(t, step.Updated)
	step.View.Nodes[13].FailureDomain = "rack-2"
	require.Equal(t, cluster.SlotHolder{Node: 13, Slot: 3}, step.planGroup().Incoming)
}

func TestFullMemberThatCannotFinishJoiningHandsOverIfOthersAreComplete(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.NodeActive, cluster.NodeDraining} {
		for _, incompleteCount := range []int{0, 4} {
			step, evidence := newStep()
			step.View.Nodes[10].State = state
			evidence.Group.Incoming, evidence.Group.Members[9].JoinEpoch = cluster.SlotHolder{Node: 11, Slot: 9}, 2
			evidence.Group.Joining.Add(9)
			evidence.LowOnSpace.Add(9)
			evidence.Members[9].Lagging, evidence.Members[9].Joining = 1, 1
			for _, report := range evidence.Members[:incompleteCount] {
				report.MissingFragments = 1
			}
			evidence.Incoming = &api.GroupReport{Epoch: 1, Copy: api.CopyReport{IsReady: true}}
			step.Plan()
			require.Equal(t, incompleteCount == 0, step.Updated[1] != nil && step.Updated[1].IsHandingOver(), "state=%v", state)
		}
	}
}

func TestDrainWithOnlyUnreachableSparesIsReportedAsBlocked(t *testing.T) {
	step, evidence := newStep()
	waits := &Waits{View: step.View, Evidence: step.Evidence}
	waits.Reachability.FailuresByGateway = map[string]map[cluster.NodeID]bool{"g0": {11: true, 12: true, 13: true, 14: true, 15: true}}
	require.Equal(t, "a spare node is reachable", waits.findMoveWait(evidence, evidence.Summarize(), 0).cause)
}

func TestHandoverDoesNotStopTheSeventhMemberWithSpace(t *testing.T) {
	for lowOnSpace, expectsHandover := range map[cluster.SlotSet]bool{0b11: true, 0b111: false, 0b1111: true, 1<<movedSlot | 0b11: true} {
		step, evidence := newMoveStep(api.CopyReport{IsReady: true})
		evidence.LowOnSpace = lowOnSpace
		require.Equal(t, expectsHandover, new(step.planGroup()).IsHandingOver(), "lowOnSpace=%b", lowOnSpace)
	}
}

func TestFullMemberMovesBeforeTheSeventhMemberWithSpaceIsDrained(t *testing.T) {
	step, evidence := newMoveStep(api.CopyReport{IsReady: true})
	evidence.LowOnSpace, step.View.Nodes[predecessorID].State = 0b1110, cluster.NodeDraining
	require.Zero(t, step.planGroup().Incoming)
	require.Equal(t, cluster.Slot(1), step.planGroup().Incoming.Slot)
}

func TestDrainWaitsForANodeOnWhichTheSlotFits(t *testing.T) {
	step, evidence := newStep()
	step.View.Nodes[predecessorID].State = cluster.NodeDraining
	step.Usage = &placement.Usage{SlotBytes: map[cluster.GroupID]int64{1: 100}, UsableBytes: map[cluster.NodeID]int64{}}
	for id := range step.View.Nodes {
		step.Usage.UsableBytes[id] = 101
	}
	require.Zero(t, step.planGroup().Incoming)
	waits := &Waits{View: step.View, Evidence: step.Evidence, Usage: step.Usage}
	require.Equal(t, api.FindingMoveBlocked, waits.findMoveWait(evidence, evidence.Summarize(), 0).kind)

	step.Usage.UsableBytes[successorID] = 110
	require.EqualValues(t, successorID, step.planGroup().Incoming.Node)
}
