package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestVolatileSuccessorLosesItsCopy(t *testing.T) {
	for _, stopEpoch := range []cluster.Epoch{0, 1} {
		step, evidence := newMoveStep(api.CopyReport{IsReady: true, SyncedStopEpoch: stopEpoch})
		evidence.group.StopEpoch, evidence.incoming.IsVolatile = stopEpoch, true
		group := step.planGroup()
		require.Zero(t, group.Incoming)
		require.EqualValues(t, predecessorID, group.Members[movedSlot].Node)
	}
}

func TestNoHandoverBeginsToAFullNode(t *testing.T) {
	step, _ := newMoveStep(api.CopyReport{IsReady: true})
	step.evidence.first.reports[successorID] = timedReport{NodeReport: &api.NodeReport{IsLowOnSpace: true}}
	r, now := &reconciler{controller: &controller{replaceAfter: time.Hour}, periods: map[cluster.NodeID]livenessPeriod{}}, time.Now()
	require.Equal(t, map[cluster.NodeID]bool{successorID: true}, r.updateOverfilledNodes(step.evidence, now))
	require.Zero(t, step.planGroup().Incoming)
	require.Len(t, r.updateOverfilledNodes(step.evidence, now.Add(time.Minute)), 1)
	require.Empty(t, r.updateOverfilledNodes(step.evidence, now.Add(time.Hour)))
}

func TestFullNodeTakesOnlyAVacantSlotAndAVolatileOneNone(t *testing.T) {
	newUnfitStep := func() *membershipStep {
		step, _ := newStep()
		step.unfit = unfitNodes{map[cluster.NodeID]bool{11: true, 12: true, 13: true}, map[cluster.NodeID]bool{14: true, 15: true}}
		return step
	}
	step := newUnfitStep()
	step.shouldRebalance, step.settled = true, map[cluster.NodeID]bool{11: true, 14: true}
	step.view.nodes[11].FailureDomain, step.view.nodes[14].FailureDomain = "rack-1", "rack-2"
	require.Zero(t, step.planGroup().Incoming, "rebalancing")
	step.view.nodes[1].State = cluster.NodeDraining
	require.Zero(t, step.planGroup().Incoming, "drain")
	step.stopMember(0, true)
	require.EqualValues(t, 14, step.planGroup().Members[0].Node)

	step = newUnfitStep()
	step.unfit.lowOnSpace[15] = false
	step.stopMember(0, true)
	step.plan()
	require.True(t, step.hasChosenNode())
	require.EqualValues(t, 15, step.updated[1].Members[0].Node)
}
