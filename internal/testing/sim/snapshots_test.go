//go:build !race

package sim

import (
	"flag"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var snapshotScheduleCount = flag.Uint64("snapshot-schedules", 100, "number of schedules of TestSnapshotsSurviveFaults")

// runSnapshotSchedule mixes snapshots and writes for longer than the retention, and continues under the faults of a usual schedule.
func (s *simulation) runSnapshotSchedule() *allocationModel {
	s.cacheCapacity, s.snapshotRate = 1, 3
	s.startCluster(1)
	g := s.groups[0]
	c := s.newClient(g.models[0])
	c.submitWrite(c.newInlinePut(paths...), nil)
	c.submitWrite(c.newOperation(makeRetentionChange(0)), nil)
	for range 4 + s.random.IntN(16) {
		g.startWrite()
		s.clock.Advance(s.drawDuration(10*time.Millisecond, 400*time.Millisecond, 3*time.Second))
	}
	s.runFaultPhase()
	g.runFinalPhase()
	return c.model
}

func TestSnapshotsSurviveFaults(t *testing.T) {
	var trace io.Writer
	if *isTracing {
		trace = os.Stdout
	}
	pinnedCount, releaseCount, coverage := 0, 0, new(Coverage)
	runSchedule := func(s *simulation) {
		model := s.runSnapshotSchedule()
		pinnedCount += countTrue(model.getLatest().state.Snapshots.FileCount > 0)
		for index, version := range model.versions[1:] {
			releaseCount += countTrue(version.state.Snapshots.FileCount < model.versions[index].state.Snapshots.FileCount)
		}
	}
	for index := range *snapshotScheduleCount {
		if err := runSimulation(*firstSeed+index, coverage, trace, runSchedule); err != nil {
			t.Error(err)
		}
	}
	counts := map[string]int64{
		"schedules that end with pinned files": int64(pinnedCount), "releases of pinned files": int64(releaseCount),
		"rebuilt fragments": coverage[markFragmentRebuilt], "state transfers": coverage[markStateTransferInstalled],
	}
	t.Log(counts)
	for name, count := range counts {
		require.NotZero(t, count, name)
	}
}
