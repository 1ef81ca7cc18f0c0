package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestSlotMovesOnlyIfItsMemberLacksBothFragmentsAndSpace(t *testing.T) {
	for _, isFull := range []bool{false, true} {
		for missingCount := range 2 {
			step, evidence := newStep()
			step.full = map[cluster.NodeID]bool{4: isFull}
			require.Equal(t, isFull, len(step.listUnsettledGroups()) == 1)
			if isFull {
				evidence.lowOnSpace.Add(3)
			}
			evidence.members[3].MissingFragments = missingCount
			step.plan()
			require.Equal(t, isFull && missingCount > 0, len(step.updated) == 1, "isFull=%v missingCount=%d", isFull, missingCount)
		}
	}
}

func TestStalledMemberHandsOverOnlyToACompleteSuccessor(t *testing.T) {
	for missingCount := range 2 {
		step, evidence := newStep()
		evidence.group.Incoming = cluster.SlotHolder{Node: 11, Slot: 3}
		evidence.lowOnSpace.Add(3)
		evidence.members[3].MissingFragments = 5
		evidence.incoming = &api.GroupReport{Epoch: 1, MissingFragments: missingCount, Copy: api.CopyReport{IsReady: true}}
		step.plan()
		require.Equal(t, missingCount == 0, step.updated[1] != nil && step.updated[1].IsHandingOver())
	}
}

func TestStalledMemberKeepsItsSlotIfEachSpareWorsensTheSpread(t *testing.T) {
	step, evidence := newStep()
	evidence.lowOnSpace.Add(3)
	evidence.members[3].MissingFragments = 1
	step.view.nodes[4].FailureDomain = "rack-2"
	step.plan()
	require.Empty(t, step.updated)
	step.view.nodes[13].FailureDomain = "rack-2"
	require.Equal(t, cluster.SlotHolder{Node: 13, Slot: 3}, step.planGroup().Incoming)
}

func TestFullMemberThatCannotFinishJoiningHandsOverIfOthersAreComplete(t *testing.T) {
	for _, state := range []cluster.NodeState{cluster.NodeActive, cluster.NodeDraining} {
		for _, incompleteCount := range []int{0, 4} {
			step, evidence := newStep()
			step.view.nodes[10].State = state
			evidence.group.Incoming, evidence.group.Members[9].JoinEpoch = cluster.SlotHolder{Node: 11, Slot: 9}, 2
			evidence.group.Joining.Add(9)
			evidence.lowOnSpace.Add(9)
			evidence.members[9].Lagging, evidence.members[9].Joining = 1, 1
			for _, report := range evidence.members[:incompleteCount] {
				report.MissingFragments = 1
			}
			evidence.incoming = &api.GroupReport{Epoch: 1, Copy: api.CopyReport{IsReady: true}}
			step.plan()
			require.Equal(t, incompleteCount == 0, step.updated[1] != nil && step.updated[1].IsHandingOver(), "state=%v", state)
		}
	}
}

func TestDrainWithOnlyUnreachableSparesIsReportedAsBlocked(t *testing.T) {
	step, evidence := newStep()
	waits := &membershipWaits{view: step.view, evidence: step.evidence}
	waits.reachability.failuresByGateway = map[string]map[cluster.NodeID]bool{"g0": {11: true, 12: true, 13: true, 14: true, 15: true}}
	require.Equal(t, "a spare node is reachable", waits.findSpareWait(evidence.group, evidence.summarize()).cause)
}
