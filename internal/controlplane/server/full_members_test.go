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
