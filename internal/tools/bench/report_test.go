package bench

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func TestOpenLoopLatencyIncludesQueueing(t *testing.T) {
	config := newSmallConfig()
	config.Mix, config.Concurrency, config.Rate, config.Duration = Mix{Get: 1}, 1, 1000, 100*time.Millisecond
	target := newFakeStore(noDefect)
	target.delay = 5 * time.Millisecond
	report, err := newGenerator(config).run(t.Context(), target)
	require.NoError(t, err)
	statistics := report.Total.Operations["get"]
	require.InDelta(t, 100, statistics.Count, 30)
	require.Greater(t, statistics.Latency.GetMilliseconds(100), 5*float64(statistics.Count)-100)
	require.LessOrEqual(t, statistics.OperationsPerSecond, 200.0)
}

func TestErrorsCountAsMissesAndConflictsDoNot(t *testing.T) {
	config := newSmallConfig()
	config.StartTime, config.Duration, config.Window, config.Timeout = time.Now(), time.Hour, time.Hour, 30*time.Minute
	results := newRecorder(&config)
	results.recordTimed(Get, config.StartTime, config.StartTime, outcome{err: errors.New("refused")})
	results.recordTimed(Put, config.StartTime, config.StartTime, outcome{err: client.ErrConcurrentWrite})
	total := results.finishReport().Total.Operations
	require.GreaterOrEqual(t, total["get"].Latency.GetMilliseconds(50), float64(config.Timeout.Milliseconds()))
	require.Less(t, total["put"].Latency.GetMilliseconds(50), float64(config.Timeout.Milliseconds()))
	require.Equal(t, []int64{2, 1, 1}, []int64{total["all"].Count, total["all"].ErrorCount, total["all"].ConflictCount})
	require.Zero(t, total["all"].OperationsPerSecond)
}

func TestReportsMergeAfterJSONRoundTrip(t *testing.T) {
	config := newSmallConfig()
	config.GeneratorCount, config.StartTime, config.Duration, config.Window = 2, time.Now(), 90*time.Minute, time.Hour
	config.SecretKey = "secret"
	var reports []*Report
	for config.GeneratorIndex = range config.GeneratorCount {
		results := newRecorder(&config)
		results.recordTimed(Get, config.StartTime, config.StartTime, outcome{byteCount: 1 << 20})
		results.recordTimed(List, config.StartTime.Add(time.Hour), config.StartTime, outcome{err: newViolation(wrongListing, "planted")})
		encoded, err := json.Marshal(results.finishReport())
		require.NoError(t, err)
		require.NotContains(t, string(encoded), config.SecretKey)
		reports = append(reports, new(Report))
		require.NoError(t, json.Unmarshal(encoded, reports[config.GeneratorIndex]))
	}
	merged, err := MergeReports(reports)
	require.NoError(t, err)
	require.EqualValues(t, 4, merged.Total.Operations["all"].Latency.getCounts().TotalCount())
	require.InEpsilon(t, 2/config.Duration.Seconds(), merged.Total.Operations["get"].MiBPerSecond, 1e-9)
	require.EqualValues(t, 2, merged.Windows[1].Operations["list"].WrongAnswerCount)
	var text strings.Builder
	require.NoError(t, merged.WriteText(&text))
	require.Contains(t, text.String(), "wrong_listing: 2")

	_, err = MergeReports([]*Report{merged, reports[0]})
	require.ErrorContains(t, err, "repeats generator 0")
	reports[1].Generators[0].StartTime = config.StartTime.Add(time.Second)
	_, err = MergeReports(reports)
	require.ErrorContains(t, err, "differs")
	_, err = MergeReports([]*Report{{}})
	require.ErrorContains(t, err, "not a benchmark report")
}
