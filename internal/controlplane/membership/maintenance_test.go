package membership

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

// maintenanceScenario has one group, whose first two members are in a maintenance of four hours.
type maintenanceScenario struct {
	base     *Step
	evidence *health.GroupEvidence
	timers   *Timers
	now      time.Time
}

func newMaintenanceScenario() *maintenanceScenario {
	s := &maintenanceScenario{timers: NewTimers(30 * time.Minute), now: time.Now()}
	s.base, s.evidence = newStep()
	end := s.now.Add(4 * time.Hour)
	s.base.View.MaintenanceEnds = map[cluster.NodeID]time.Time{1: end, 2: end}
	s.base.stopMember(0, false)
	s.base.stopMember(1, false)
	s.listReplacedSlots(0)
	return s
}

func (s *maintenanceScenario) listReplacedSlots(elapsed time.Duration) (slots []cluster.Slot) {
	s.now = s.now.Add(elapsed)
	step := s.timers.BeginStep(s.base.View, s.now)
	step.Evidence = &health.Check{First: s.base.Evidence.First, Groups: map[cluster.GroupID]*health.GroupEvidence{}}
	for _, group := range step.ListUnsettledGroups() {
		step.Evidence.Groups[group.ID] = s.evidence
	}
	s.timers.RecordEvidence(step, s.now)
	if step.Plan(); step.Updated[1] == nil {
		return nil
	}
	return slices.Collect(step.Updated[1].Joining.All())
}

func TestMaintenanceSuspendsReplacementsUntilItExpires(t *testing.T) {
	s := newMaintenanceScenario()
	require.Empty(t, s.listReplacedSlots(4*time.Hour-time.Second))
	require.Equal(t, []cluster.Slot{0, 1}, s.listReplacedSlots(time.Second))
}

func TestMaintenanceDoesNotProtectAGroupBelowEightCompleteMembers(t *testing.T) {
	s := newMaintenanceScenario()
	require.Empty(t, s.listReplacedSlots(time.Hour))
	for range 3 {
		s.evidence.Members[5].Unverified = true
		require.Empty(t, s.listReplacedSlots(time.Minute), "one late report ends the protection")
		s.evidence.Members[5].Unverified = false
		require.Empty(t, s.listReplacedSlots(time.Minute))
	}
	s.base.stopMember(5, false)
	require.Empty(t, s.listReplacedSlots(time.Minute))
	require.Equal(t, []cluster.Slot{0, 1}, s.listReplacedSlots(time.Minute))
}

func TestFurtherFailureIsRepairedDuringAMaintenance(t *testing.T) {
	s := newMaintenanceScenario()
	s.base.View.Nodes[2].Up, s.evidence.Members[1] = true, &api.GroupReport{Group: 1, Epoch: 1}
	s.evidence.Up.Add(1)
	s.base.stopMember(5, false)
	require.Empty(t, s.listReplacedSlots(time.Minute))
	require.Equal(t, []cluster.Slot{5}, s.listReplacedSlots(time.Hour))
}

func TestStopNeedsEightOtherCompleteMembers(t *testing.T) {
	now := time.Now()
	for name, change := range map[string]func(*Step, *health.GroupEvidence){
		"down":   func(s *Step, _ *health.GroupEvidence) { s.stopMember(5, false) },
		"behind": func(_ *Step, e *health.GroupEvidence) { e.Members[5].MissingFragments = 1 },
		"maintenance": func(s *Step, _ *health.GroupEvidence) {
			s.View.MaintenanceEnds = map[cluster.NodeID]time.Time{6: now.Add(1)}
		},
		"incoming": func(_ *Step, e *health.GroupEvidence) { e.Group.Incoming = cluster.SlotHolder{Node: 11, Slot: 5} },
	} {
		step, evidence := newStep()
		selected := map[cluster.NodeID]bool{1: true, 2: true, 11: true}
		require.True(t, JudgeStop(step.View, step.Evidence, selected, now).IsSafe, name)
		change(step, evidence)
		check := JudgeStop(step.View, step.Evidence, selected, now)
		require.False(t, check.IsSafe, name)
		require.Equal(t, 7, check.UnsafeGroups[0].RemainingCount, name)
	}
}

// newReturnStep has a former member that is back, and a replacement that lacks fragments.
func newReturnStep() (*Step, *health.GroupEvidence) {
	step, evidence := newStep()
	step.View.ClusterVersion, step.settled = maintenanceVersion, map[cluster.NodeID]bool{successorID: true}
	evidence.Group.Former = []cluster.SlotHolder{{Node: successorID, Slot: movedSlot}}
	evidence.Members[movedSlot].MissingFragments = 1000
	return step, evidence
}

func TestFormerMemberTakesItsSlotBackByAHandover(t *testing.T) {
	step, evidence := newReturnStep()
	former, joinEpoch := evidence.Group.Former[0], evidence.Group.Members[movedSlot].JoinEpoch
	group := step.planGroup()
	require.Equal(t, former, group.Incoming)
	require.Equal(t, []cluster.SlotHolder{former}, group.Former, "it must serve its fragments meanwhile")

	evidence.Incoming = &api.GroupReport{Epoch: 1, MissingFragments: 1, Copy: api.CopyReport{IsReady: true}}
	require.Zero(t, step.planGroup().StopEpoch)
	evidence.Incoming.MissingFragments = 0
	evidence.Incoming.Copy.SyncedStopEpoch = step.planGroup().StopEpoch
	require.NotZero(t, evidence.Incoming.Copy.SyncedStopEpoch)
	group = step.planGroup()
	require.Equal(t, cluster.Member{Node: successorID, JoinEpoch: joinEpoch, HandoverEpoch: 2}, group.Members[movedSlot])
	require.Empty(t, group.Former)
}

func TestSlotStaysWithItsReplacementIfTheReturnGainsNothing(t *testing.T) {
	for name, change := range map[string]func(*Step){
		"lost disk":       func(s *Step) { s.View.LostStateSerials = map[cluster.NodeID]uint64{successorID: 1} },
		"just started":    func(s *Step) { s.settled = nil },
		"draining":        func(s *Step) { s.View.Nodes[successorID].State = cluster.NodeDraining },
		"earlier version": func(s *Step) { s.View.ClusterVersion-- },
		"rebuilt":         func(s *Step) { s.Evidence.Groups[1].Members[movedSlot].MissingFragments = 0 },
		"crowded domain":  func(s *Step) { s.View.Nodes[predecessorID].FailureDomain = "other" },
	} {
		step, _ := newReturnStep()
		change(step)
		require.Zero(t, step.planGroup().Incoming, name)
	}
}
