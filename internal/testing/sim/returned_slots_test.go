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
)

var returnScheduleCount = flag.Uint64("return-schedules", 40, "number of schedules of TestFormerMembersTakeTheirSlotsBack")

// runReturnSchedule replaces a member during writes, begins its return, and continues under the faults of a usual schedule.
func (s *simulation) runReturnSchedule() (hasReturned bool) {
	s.cacheCapacity, s.returnsSlots = 1, true
	s.startCluster(1)
	g, slot := s.groups[0], cluster.Slot(s.random.IntN(cluster.MemberCount))
	runWrites := func() {
		for range 1 + s.random.IntN(5) {
			g.startWrite()
			s.clock.Advance(s.drawDuration(time.Millisecond, 400*time.Millisecond))
		}
	}
	runWrites()
	former := g.getMember(slot)
	former.isIsolated = true
	g.admitMember(g.drawSpareMachine(slot))
	runWrites()
	g.advanceHandover()
	s.runFaultPhase()
	hasReturned = g.getMember(slot) == former
	g.runFinalPhase()
	return hasReturned
}

func TestFormerMembersTakeTheirSlotsBack(t *testing.T) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	returnCount := 0
	for index := range *returnScheduleCount {
		runSchedule := func(s *simulation) { returnCount += countTrue(s.runReturnSchedule()) }
		if err := runSimulation(*firstSeed+index, new(Coverage), trace, runSchedule); err != nil {
			t.Error(err)
		}
	}
	t.Logf("the former member has its slot again in %d of %d schedules", returnCount, *returnScheduleCount)
	require.NotZero(t, returnCount)
}
