package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

func TestVolatileSuccessorLosesItsCopy(t *testing.T) {
	for _, stopEpoch := range []cluster.Epoch{0, 1} {
		step, evidence := newMoveStep(api.CopyReport{IsReady: true, SyncedStopEpoch: stopEpoch})
		evidence.Group.StopEpoch, evidence.Incoming.IsVolatile = stopEpoch, true
		group := step.planGroup()
		require.Zero(t, group.Incoming)
		require.EqualValues(t, predecessorID, group.Members[movedSlot].Node)
	}
}

func TestNoHandoverBeginsToAFullNode(t *testing.T) {
	step, _ := newMoveStep(api.CopyReport{IsReady: true})
	step.Evidence.First.Reports[successorID] = health.TimedReport{NodeReport: &api.NodeReport{IsLowOnSpace: true}}
	r, now := NewTimers(time.Hour), time.Now()
	require.Equal(t, map[cluster.NodeID]bool{successorID: true}, r.UpdateOverfilledNodes(step.Evidence, now))
	require.Zero(t, step.planGroup().Incoming)
	require.Len(t, r.UpdateOverfilledNodes(step.Evidence, now.Add(time.Minute)), 1)
	require.Empty(t, r.UpdateOverfilledNodes(step.Evidence, now.Add(time.Hour)))
}

func TestFullNodeTakesOnlyAVacantSlotAndAVolatileOneNone(t *testing.T) {
	newIneligibleStep := func() *Step {
		step, _ := newStep()
		step.Ineligible = health.IneligibleNodes{Volatile: map[cluster.NodeID]bool{11: true, 12: true, 13: true},
			LowOnSpace: map[cluster.NodeID]bool{14: true, 15: true}}
		return step
	}
	step := newIneligibleStep()
	step.ShouldRebalance, step.settled = true, map[cluster.NodeID]bool{11: true, 14: true}
	step.View.Nodes[11].FailureDomain, step.View.Nodes[14].FailureDomain = "rack-1", "rack-2"
	require.Zero(t, step.planGroup().Incoming, "rebalancing")
	step.View.Nodes[1].State = cluster.NodeDraining
	require.Zero(t, step.planGroup().Incoming, "drain")
	step.stopMember(0, true)
	require.EqualValues(t, 14, step.planGroup().Members[0].Node)

	step = newIneligibleStep()
	step.Ineligible.LowOnSpace[15] = false
	step.stopMember(0, true)
	step.Plan()
	require.True(t, step.HasChosenNode())
	require.EqualValues(t, 15, step.Updated[1].Members[0].Node)
}
