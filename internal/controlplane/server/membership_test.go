package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// newStep returns one group on nodes 1 to 10, five spare nodes, and clean reports of all members.
func newStep() (*membershipStep, *groupEvidence) {
	group := &cluster.Group{ID: 1, Epoch: 1}
	evidence := &groupEvidence{group: group, up: cluster.AllSlots}
	view := &topology{
		nodes: map[cluster.NodeID]*cluster.Node{}, groups: map[cluster.GroupID]*cluster.Group{1: group},
		allocationCounts: map[cluster.GroupID]int{1: 1},
	}
	for id := cluster.NodeID(1); id <= 15; id++ {
		view.nodes[id] = &cluster.Node{ID: id, CapacityBytes: 1, Up: true}
	}
	for slot := range group.Members {
		group.Members[slot] = cluster.Member{Node: cluster.NodeID(slot + 1), JoinEpoch: 1}
		evidence.members[slot] = &api.GroupReport{Group: 1, Epoch: 1}
	}
	return &membershipStep{
		view: view, failed: map[cluster.NodeID]bool{},
		evidence: &survey{first: &round{reports: map[cluster.NodeID]timedReport{}}, groups: map[cluster.GroupID]*groupEvidence{1: evidence}},
	}, evidence
}

func (s *membershipStep) stopMember(slot cluster.Slot, isPastTimeout bool) {
	evidence := s.evidence.groups[1]
	id := evidence.group.Members[slot].Node
	s.view.nodes[id].Up, s.failed[id], evidence.members[slot] = false, isPastTimeout, nil
	evidence.up.Remove(slot)
}

func TestReplacementNeverMakesAFifthMemberNonVoting(t *testing.T) {
	for joiningCount := range 6 {
		for failedCount := 1; failedCount <= 5; failedCount++ {
			step, evidence := newStep()
			for slot := range cluster.Slot(joiningCount) {
				evidence.group.Joining.Add(slot)
				evidence.members[slot].Joining = 1
			}
			for index := range cluster.Slot(failedCount) {
				step.stopMember(9-index, true)
			}
			step.plan()
			if joiningCount+failedCount > 4 {
				require.Empty(t, step.updated, "%d joining, %d failed", joiningCount, failedCount)
				continue
			}
			require.Equal(t, joiningCount+failedCount, step.updated[1].Joining.Count())
			require.Len(t, step.updated[1].Former, failedCount)
		}
	}
}

func TestFormerMembersStayUntilAllTenAreComplete(t *testing.T) {
	for _, report := range []api.GroupReport{
		{}, {Digest: 1}, {MissingFragments: 1}, {Joining: 1, Lagging: 1}, {Tentative: 1}, {Unverified: true},
	} {
		step, evidence := newStep()
		isComplete := report.Digest == 0 && !report.Unverified && !hasPendingWork(&report)
		report.Epoch = 1
		evidence.group.Former, evidence.members[4] = []cluster.SlotHolder{{Node: 11, Slot: 4}}, &report
		step.plan()
		require.Equal(t, isComplete, len(step.updated) == 1, "%+v", report)
	}
}

func TestSecondRoundRequiresTheHighestBaselineVersion(t *testing.T) {
	_, evidence := newStep()
	for _, report := range evidence.members {
		report.Active, report.Reached = api.Versions{7: 40}, api.Versions{7: 41}
	}
	require.Equal(t, cluster.AllSlots, evidence.summarize().complete)

	// Only this member listed the allocation as active, so its own version was the target.
	evidence.members[0].Active, evidence.members[0].Reached = api.Versions{7: 5}, api.Versions{7: 39}
	summary := evidence.summarize()
	require.Equal(t, []int{9, 1}, []int{summary.complete.Count(), summary.laggingCount})
}

func TestEmptyGroupWithoutVotersContinuesUnderANewID(t *testing.T) {
	step, _ := newStep()
	for slot := range cluster.Slot(6) {
		step.stopMember(slot, true)
	}
	s := newState()
	applyTransaction(t, s, func(pending *transaction) {
		for _, node := range step.view.nodes {
			pending.putNode(*node)
		}
		pending.putGroup(*step.view.groups[1])
	})
	step.view = s.copyTopology()
	step.plan()
	applyTransaction(t, s, func(pending *transaction) { require.NoError(t, step.store(pending)) })
	require.Nil(t, s.groups[1])
	require.Subset(t, s.groups[2].GetNodes(), []cluster.NodeID{7, 8, 9, 10, 11, 12, 13, 14, 15})
}

func TestRebalancingKeepsAReplacementOfTheSameStep(t *testing.T) {
	step, _ := newStep()
	step.shouldRebalance, step.settled = true, map[cluster.NodeID]bool{11: true, 12: true}
	step.view.nodes[11].FailureDomain, step.view.nodes[12].FailureDomain = "rack-1", "rack-2"
	step.stopMember(0, true)
	require.Equal(t, 1, step.planGroup().Joining.Count())
}
