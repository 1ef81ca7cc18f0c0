//go:build !race

package sim

import (
	"flag"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

var fullMemberScheduleCount = flag.Uint64("full-member-schedules", 40, "number of schedules of TestPrunesPastFullMembers")

// runFullMemberSchedule keeps members without space for history across prunes, and then adds the faults of a usual schedule.
// It reports whether a prune has passed one of them.
func (s *simulation) runFullMemberSchedule() (hasPassed bool) {
	s.cacheCapacity = 1
	s.startCluster(1)
	s.profile = healthyProfile
	c := s.newClient(s.allocations[0])
	submitAndWait := func(o *operation, delay time.Duration) {
		c.submitWrite(o, nil)
		s.clock.Advance(delay)
	}
	submitAndWait(c.newInlinePut(paths...), time.Second)
	submitAndWait(c.newOperation(makeRetentionChange(0)), time.Second)
	fullSlots := s.groups[0].drawSlots(1, 2, 3, 3)
	for slot := range fullSlots.All() {
		s.groups[0].getMember(slot).disk.SetSpaceLevel(kv.SpaceExhausted)
		s.groups[0].getMember(slot).disk.SetExhaustedBudget(drawElement[int64](s, 1, 1, 300, 1000))
	}
	for range 2 + s.random.IntN(6) {
		delay := s.drawDuration(10*time.Millisecond, time.Second, 8*time.Second)
		if s.drawChance(3) {
			submitAndWait(c.newInlinePut(s.drawPath()), delay)
		} else {
			kind := drawElement(s, history.ChangeDelete, history.ChangeDelete, history.ChangeRename)
			submitAndWait(c.newOperation(history.Change{Kind: kind, Path: s.drawPath(), Source: s.drawPath()}), delay)
		}
		passedCount := 0
		for slot := range cluster.AllSlots.All() {
			passedCount += countTrue(s.groups[0].getMember(slot).disk.getHeader(c.model).State.Head.Version < c.model.getLatest().state.Horizon)
		}
		if passedCount > fullSlots.Count() {
			s.failf("collection: a prune has passed %d members, of which %d are full", passedCount, fullSlots.Count())
		}
		hasPassed = hasPassed || passedCount > 0
	}
	s.runFaultPhase()
	s.groups[0].runFinalPhase()
	return hasPassed
}

func TestPrunesPastFullMembers(t *testing.T) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	passedCount := 0
	for index := range *fullMemberScheduleCount {
		runSchedule := func(s *simulation) { passedCount += countTrue(s.runFullMemberSchedule()) }
		if err := runSimulation(*firstSeed+index, new(Coverage), trace, runSchedule); err != nil {
			t.Error(err)
		}
	}
	t.Logf("a prune passed a full member in %d of %d schedules", passedCount, *fullMemberScheduleCount)
	require.NotZero(t, passedCount)
}
