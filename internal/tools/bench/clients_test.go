package bench

import (
	"context"
	"encoding/json"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

// newFakeRun returns a run whose users have logged in to target.
func newFakeRun(base Config, config ClientsConfig, target store) *clientsRun {
	base.StartTime, base.Window = time.Now(), time.Hour
	config.StartUpTime = time.Hour
	g := newBareGenerator(base)
	run := newClientsRun(g, &config, &clientsSetUp{file: keyFile{Keys: make([]storedKey, config.ClientCount)}})
	run.recorder = newClientsRecorder(&g.config, &config)
	for _, u := range run.users {
		u.store = target
	}
	return run
}

func newSmallClientsConfig() ClientsConfig {
	config := NewClientsConfig()
	config.ClientCount = 6
	return config
}

func performTasks(t *testing.T, run *clientsRun, count int, frameShare float64) *ClientsReport {
	for range count {
		caller, drawn := run.drawTask(frameShare, time.Now())
		run.performTask(t.Context(), caller, drawn)
	}
	return run.recorder.report
}

func TestClientsCheckTheirAnswers(t *testing.T) {
	for _, planted := range []defect{noDefect, returnsOldVersion, ignoresDelete, losesFile} {
		report := performTasks(t, newFakeRun(newSmallConfig(), newSmallClientsConfig(), newFakeStore(planted)), 3000, 0.01)
		require.Empty(t, report.ErrorExamples)
		require.Equal(t, planted == noDefect, report.CheckAnswers() == nil, "defect %q: %v", planted, report.WrongAnswerExamples)
		require.Positive(t, report.Phases[0].SumWindows().GetCount("get_frame"))
	}
}

func TestGeneratorsDivideClientsOverAllocationsByZipf(t *testing.T) {
	base, config := newSmallConfig(), newSmallClientsConfig()
	base.AllocationCount, base.GeneratorCount, config.ClientCount = 80_000, 7, 30_000
	userCounts, totalCount := map[uint32]int{}, 0
	for base.GeneratorIndex = range base.GeneratorCount {
		for _, u := range newFakeRun(base, config, nil).users {
			userCounts[u.directory.allocation]++
			totalCount++
		}
	}
	require.Equal(t, config.ClientCount, totalCount)
	// The weights of 80,000 ranks add up to 12.53.
	require.InEpsilon(t, 30_000/12.53, userCounts[0], 0.1)
	require.InEpsilon(t, 30_000/12.53/1.99, userCounts[1], 0.1)
}

func TestIdleClientsGetNoOperation(t *testing.T) {
	config := newSmallClientsConfig()
	config.IdleShare, config.IdleTime = 0.5, time.Minute
	run := newFakeRun(newSmallConfig(), config, nil)
	for index, u := range run.users {
		u.idleOffset = float64(index%2) / 2
	}
	for offset, expectedParity := range map[time.Duration]int{time.Second: 1, 59 * time.Second: 1, 61 * time.Second: 0, 121 * time.Second: 1} {
		for range 100 {
			require.Equal(t, expectedParity, slices.Index(run.users, run.drawActiveUser(run.base.StartTime.Add(offset)))%2)
		}
	}
}

func TestClientsReportsMergeThroughJSON(t *testing.T) {
	base, config := newSmallConfig(), newSmallClientsConfig()
	base.GeneratorCount, base.StartTime, base.Window = 2, time.Now().Add(-time.Hour), 4*time.Second
	var merged, decoded ClientsReport
	for base.GeneratorIndex = range base.GeneratorCount {
		recorder := newClientsRecorder(&base, &config)
		saved := task{"put", Put, location{}, base.StartTime.Add(19 * time.Second)}
		traced := &trace{steps: map[string]time.Duration{"accept": time.Second}, isForwarded: base.GeneratorIndex == 1}
		recorder.recordTask(saved, outcome{}, traced)
		recorder.recordTask(saved, outcome{err: client.ErrUnavailable}, new(trace))
		recorder.recordRequests(saved, map[string]int64{"accept": 10})
		encoded, err := json.Marshal(recorder.report)
		require.NoError(t, err)
		decoded = ClientsReport{}
		require.NoError(t, json.Unmarshal(encoded, &decoded))
		require.NoError(t, merged.Merge(&decoded))
	}
	require.ErrorContains(t, merged.Merge(&decoded), "repeats generator 1")
	decoded.RunID = "other"
	require.ErrorContains(t, merged.Merge(&decoded), "run ID")

	preload := merged.Phases[1]
	lastWindow := preload.Windows[2]
	require.Equal(t, []float64{18, 2}, []float64{lastWindow.StartSeconds, lastWindow.DurationSeconds})
	require.Equal(t, []int64{4, 3, 1},
		[]int64{lastWindow.GetCount("put"), lastWindow.GetCount(SeriesDirectSave), lastWindow.GetCount(SeriesHomeSave)})
	require.Zero(t, lastWindow.Operations["put"].OperationsPerSecond, "the saves ended after the last phase")
	require.EqualValues(t, 2, merged.ErrorCount)
	require.Equal(t, map[string]int64{"in the 3 busiest allocations: " + client.ErrUnavailable.Error(): 2}, preload.ErrorCounts)
	var text strings.Builder
	require.NoError(t, merged.WriteText(&text))
	require.Contains(t, text.String(), "| 2 | accept 5.00 |")
	require.Contains(t, text.String(), "| preload | put_via_home | 100% | slowest | 0.0 | 100% | accept 1000 |")
}

func TestProfileSelectsBucketsByPercentile(t *testing.T) {
	profile := Profile{10: {Count: 30, RoundCount: 1}, 20: {Count: 69, RoundCount: 2}, 30: {Count: 1, RoundCount: 4}}
	require.EqualValues(t, 2, profile.SumPercentiles(40, 60).RoundCount)
	require.EqualValues(t, 4, profile.SumPercentiles(99, 100).RoundCount)
	require.EqualValues(t, 100, profile.SumPercentiles(0, 100).Count)
}

func TestPhasesSyntax(t *testing.T) {
	var phases, reparsed Phases
	require.NoError(t, phases.Set("healthy:1m:25000, frames:20s:0.5:0.02"))
	require.Equal(t, Phases{{"healthy", time.Minute, 25000, 0}, {"frames", 20 * time.Second, 0.5, 0.02}}, phases)
	require.NoError(t, reparsed.Set(phases.String()))
	require.Equal(t, phases, reparsed)
	for _, invalid := range []string{"", "a:1s", ":1s:1", "a|b:1s:1", "a:0s:1", "a:1:1", "a:1s:-1", "a:1s:NaN", "a:1s:1:2", "a:1s:1:0:0"} {
		require.Error(t, phases.Set(invalid), invalid)
	}
}

// listenForEchoes returns the address of a server that answers, or else of one that only accepts connections.
func listenForEchoes(t *testing.T, isAnswering bool) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	if isAnswering {
		go ServeEchoes(listener)
	}
	return listener.Addr().String()
}

func TestEchoWaitsForExactlyItsQuorum(t *testing.T) {
	var addresses []string
	for index := range 10 {
		addresses = append(addresses, listenForEchoes(t, index < 7))
	}
	prober, err := dialEchoServers(t.Context(), addresses)
	require.NoError(t, err)
	defer prober.close()
	require.NoError(t, prober.performRounds(t.Context(), []echoRound{{7, 10}, {7, 10}}))
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	require.Error(t, prober.performRounds(ctx, []echoRound{{8, 10}}))
}
