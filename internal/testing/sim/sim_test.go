// A schedule runs on one goroutine, so the race detector would only slow it down.
//go:build !race

package sim

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	// quickScheduleCount is the subset that every test run executes. It reaches every mark.
	quickScheduleCount = 2000
	// groupScheduleDivisor reduces the number of schedules with several groups, which take longer.
	groupScheduleDivisor = 10
	// heapBytesPerWorker replaces the proportional GC target, under which the small live heap would be collected constantly.
	heapBytesPerWorker = 96 << 20
)

var (
	firstSeed        = flag.Uint64("first-seed", 1, "seed of the first schedule")
	scheduleCount    = flag.Uint64("schedules", quickScheduleCount, "number of schedules, with consecutive seeds")
	failureLimit     = flag.Int("failures", 1, "number of failed schedules after which the run stops")
	requiresCoverage = flag.Bool("require-coverage", true,
		"fail if a run of at least the default length leaves a branch of interest unreached")
	isTracing = flag.Bool("trace-schedule", false, "print the trace of the schedule of -first-seed, and run no other")
)

// runSchedules runs the schedules on all cores.
func runSchedules(scheduleCount uint64, groupCount int) (coverage Coverage, failures []error) {
	workerCount := runtime.GOMAXPROCS(0)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(workerCount) * heapBytesPerWorker))
	var (
		startedCount atomic.Uint64
		mutex        sync.Mutex
		workers      sync.WaitGroup
	)
	for range workerCount {
		workers.Go(func() {
			for index := startedCount.Add(1) - 1; index < scheduleCount; index = startedCount.Add(1) - 1 {
				var reached Coverage
				err := Run(*firstSeed+index, groupCount, &reached, nil)
				mutex.Lock()
				coverage.AddCounts(&reached)
				if err != nil {
					failures = append(failures, err)
					if len(failures) >= *failureLimit {
						startedCount.Store(scheduleCount)
					}
				}
				mutex.Unlock()
			}
		})
	}
	workers.Wait()
	return coverage, failures
}

func TestSchedules(t *testing.T) { checkSchedules(t, *scheduleCount, 1) }

func TestSeveralGroups(t *testing.T) { checkSchedules(t, *scheduleCount/groupScheduleDivisor, 3) }

func checkSchedules(t *testing.T, count uint64, groupCount int) {
	t.Helper()
	if *isTracing {
		require.NoError(t, Run(*firstSeed, groupCount, new(Coverage), os.Stdout))
		return
	}
	startedAt := time.Now()
	coverage, failures := runSchedules(count, groupCount)
	if len(failures) > 0 {
		t.Fatalf("%v\nreplay: go test ./internal/testing/sim -run %s -trace-schedule -first-seed SEED", errors.Join(failures...), t.Name())
	}
	t.Logf("%d schedules from seed %d passed in %v on %d cores:\n%v",
		count, *firstSeed, time.Since(startedAt), runtime.GOMAXPROCS(0), &coverage)
	if *requiresCoverage && *scheduleCount >= quickScheduleCount {
		require.Empty(t, coverage.ListUnreached(groupCount))
	}
}

func TestSeedReplaysExactly(t *testing.T) {
	for seed := range uint64(30) {
		var first, second bytes.Buffer
		var traced, untraced Coverage
		groupCount := 1 + countTrue(seed%5 == 0)
		require.NoError(t, Run(seed, groupCount, &traced, &first))
		require.NoError(t, Run(seed, groupCount, new(Coverage), &second))
		require.NoError(t, Run(seed, groupCount, &untraced, nil))
		require.True(t, bytes.Equal(first.Bytes(), second.Bytes()), "two runs of seed %d have different traces", seed)
		require.Equal(t, untraced, traced, "tracing changes the schedule of seed %d", seed)
	}
}
