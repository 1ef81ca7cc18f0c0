package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// newStep returns one group on nodes 1 to 10, five spare nodes, and clean reports of all members.
func newStep() (*Step, *health.GroupEvidence) {
	group := &cluster.Group{ID: 1, Epoch: 1}
	evidence := &health.GroupEvidence{Group: group, Up: cluster.AllSlots}
	view := &state.Topology{
		Nodes: map[cluster.NodeID]*cluster.Node{}, Groups: map[cluster.GroupID]*cluster.Group{1: group},
		AllocationCounts: map[cluster.GroupID]int{1: 1},
	}
	for id := cluster.NodeID(1); id <= 15; id++ {
		view.Nodes[id] = &cluster.Node{ID: id, CapacityBytes: 1, Up: true}
	}
	for slot := range group.Members {
		group.Members[slot] = cluster.Member{Node: cluster.NodeID(slot + 1), JoinEpoch: 1}
		evidence.Members[slot] = &api.GroupReport{Group: 1, Epoch: 1}
	}
	return &Step{
		View: view, Failed: map[cluster.NodeID]bool{},
		Evidence: &health.Check{First: &health.Round{Reports: map[cluster.NodeID]health.TimedReport{}},
			Groups: map[cluster.GroupID]*health.GroupEvidence{1: evidence}},
	}, evidence
}

func (s *Step) stopMember(slot cluster.Slot, isPastTimeout bool) {
	evidence := s.Evidence.Groups[1]
	id := evidence.Group.Members[slot].Node
	s.View.Nodes[id].Up, s.Failed[id], evidence.Members[slot] = false, isPastTimeout, nil
	evidence.Up.Remove(slot)
}

func TestReplacementNeverMakesAFifthMemberNonVoting(t *testing.T) {
	for joiningCount := range 6 {
		for failedCount := 1; failedCount <= 5; failedCount++ {
			step, evidence := newStep()
			for slot := range cluster.Slot(joiningCount) {
				evidence.Group.Joining.Add(slot)
				evidence.Members[slot].Joining = 1
			}
			for index := range cluster.Slot(failedCount) {
				step.stopMember(9-index, true)
			}
			step.Plan()
			if joiningCount+failedCount > 4 {
				require.Empty(t, step.Updated, "%d joining, %d failed", joiningCount, failedCount)
				continue
			}
			require.Equal(t, joiningCount+failedCount, step.Updated[1].Joining.Count())
			require.Len(t, step.Updated[1].Former, failedCount)
		}
	}
}

func TestFormerMembersStayUntilAllTenAreComplete(t *testing.T) {
	for _, report := range []api.GroupReport{
		{}, {Digest: 1}, {MissingFragments: 1}, {Joining: 1, Lagging: 1}, {Tentative: 1}, {Unverified: true},
	} {
		step, evidence := newStep()
		isComplete := report.Digest == 0 && !report.Unverified && !health.HasPendingWork(&report)
		report.Epoch = 1
		evidence.Group.Former, evidence.Members[4] = []cluster.SlotHolder{{Node: 11, Slot: 4}}, &report
		step.Plan()
		require.Equal(t, isComplete, len(step.Updated) == 1, "%+v", report)
	}
}

func TestSecondRoundRequiresTheHighestBaselineVersion(t *testing.T) {
	_, evidence := newStep()
	for _, report := range evidence.Members {
		report.Active, report.Reached = api.Versions{7: 40}, api.Versions{7: 41}
	}
	require.Equal(t, cluster.AllSlots, evidence.Summarize().Complete)

	// Only this member listed the allocation as active, so its own version was the target.
	evidence.Members[0].Active, evidence.Members[0].Reached = api.Versions{7: 5}, api.Versions{7: 39}
	summary := evidence.Summarize()
	require.Equal(t, []int{9, 1}, []int{summary.Complete.Count(), summary.LaggingCount})
}

func TestEmptyGroupWithoutVotersContinuesUnderANewID(t *testing.T) {
	step, _ := newStep()
	for slot := range cluster.Slot(6) {
		step.stopMember(slot, true)
	}
	s := state.NewState()
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		for _, node := range step.View.Nodes {
			pending.PutNode(*node)
		}
		pending.PutGroup(*step.View.Groups[1])
	})
	step.View = s.CopyTopology()
	step.Plan()
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { require.NoError(t, step.store(pending)) })
	require.Nil(t, s.Groups[1])
	require.Subset(t, s.Groups[2].GetNodes(), []cluster.NodeID{7, 8, 9, 10, 11, 12, 13, 14, 15})
}

func TestRebalancingKeepsAReplacementOfTheSameStep(t *testing.T) {
	step, _ := newStep()
	step.ShouldRebalance, step.settled = true, map[cluster.NodeID]bool{11: true, 12: true}
	step.View.Nodes[11].FailureDomain, step.View.Nodes[12].FailureDomain = "rack-1", "rack-2"
	step.stopMember(0, true)
	require.Equal(t, 1, step.planGroup().Joining.Count())
}
