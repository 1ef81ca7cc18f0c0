//go:build !race

package sim

import (
	"flag"
	"io"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/history"
)

var absentMemberScheduleCount = flag.Uint64("absent-member-schedules", 60, "number of schedules of TestPrunesBesideAbsentMembers")

// runAbsentMemberSchedule writes while changing sets of members are cut off for longer than the retention, and then adds
// the faults of a usual schedule. It reports whether a prune has kept a file.
func (s *simulation) runAbsentMemberSchedule() (hasKept bool) {
	s.cacheCapacity = 1
	s.startCluster(1)
	g := s.groups[0]
	c := s.newClient(g.models[0])
	c.submitWrite(c.newInlinePut(paths...), nil)
	c.submitWrite(c.newOperation(makeRetentionChange(0)), nil)
	s.profile.otherOperationRate = 2
	for range 2 + s.random.IntN(4) {
		absent := g.drawSlots(1, 2, 3, 3, 3)
		g.setIsolation(absent, true)
		for range 1 + s.random.IntN(4) {
			if s.drawChance(3) {
				c.submitWrite(c.newOperation(history.Change{Kind: history.ChangeRename, Source: s.drawPath(), Path: s.drawPath()}), nil)
			}
			g.startWrite()
			s.clock.Advance(s.drawDuration(10*time.Millisecond, 400*time.Millisecond, 7*time.Second))
		}
		g.setIsolation(absent, false)
		s.clock.Advance(s.drawDuration(0, 0, 3*time.Second))
	}
	s.runFaultPhase()
	g.runFinalPhase()
	return slices.ContainsFunc(c.model.versions, func(version modelVersion) bool { return version.state.KeptFileCount > 0 })
}

func TestPrunesBesideAbsentMembers(t *testing.T) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	keptCount, coverage := 0, new(Coverage)
	for index := range *absentMemberScheduleCount {
		runSchedule := func(s *simulation) { keptCount += countTrue(s.runAbsentMemberSchedule()) }
		if err := runSimulation(*firstSeed+index, coverage, trace, runSchedule); err != nil {
			t.Error(err)
		}
	}
	t.Logf("%d of %d schedules kept a file, and %d files were released", keptCount, *absentMemberScheduleCount, coverage[markFileExpired])
	require.NotZero(t, keptCount)
}
