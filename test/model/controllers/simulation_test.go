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

// Late in a random schedule, few groups have the 10 running members that hideCreation needs.
func TestHiddenCreationIsNotDenied(t *testing.T) {
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed)
			for range seed % 3 {
				s.createAllocation()
			}
			// A creation fails if it draws an existing name.
			for attempt := 0; attempt < 20 && s.eventCounts["hid a creation"] == 0; attempt++ {
				s.hideCreation()
			}
			require.Contains(t, s.eventCounts, "hid a creation")
			s.checkConvergence()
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
		"restored a backup", "revoked", "hid a revocation", "declared lost, unlisted=false",
	})
}
