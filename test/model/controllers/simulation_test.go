package controllers

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

var (
	firstSeed     = flag.Uint64("seed", 0, "seed of the first schedule")
	scheduleCount = flag.Uint64("schedules", 150, "number of schedules")
)

func TestRecoverySchedules(t *testing.T) {
	for offset := range *scheduleCount {
		t.Run(fmt.Sprint(*firstSeed+offset), func(t *testing.T) {
			t.Parallel()
			runSchedule(t, *firstSeed+offset)
		})
	}
}

func TestSchedulesRepeatAndReachEveryEvent(t *testing.T) {
	eventCounts := map[string]int{}
	for seed := range uint64(15) {
		first := runSchedule(t, seed)
		require.Equal(t, first.trace, runSchedule(t, seed).trace, "seed %d", seed)
		maps.Copy(eventCounts, first.eventCounts)
	}
	for phase := range recovery.PhaseCurrent + 1 {
		require.Contains(t, eventCounts, fmt.Sprint("phase ", phase))
	}
	require.Subset(t, slices.Collect(maps.Keys(eventCounts)), []string{
		"wrote", "deleted", "erased", "moved a slot", "replaced a failed member", "registered lost state", "restored an old disk",
		"restored a backup", "declared lost, unlisted=false",
	})
}
