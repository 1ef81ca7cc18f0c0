package coordinator_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// certifiedContent is too large for one round, so its recovery takes three.
var certifiedContent = strings.Repeat("c", 200<<10)

func startSlowCluster(t *testing.T, roundTime time.Duration, downNodes ...cluster.NodeID) (*nodetest.Cluster, *nodetest.Client) {
	c := nodetest.NewCluster(t, 1)
	writer := c.NewClient(c.CreateAllocation())
	c.KillNodes(downNodes...)
	writer.Put("file", "first")
	c.ExtraLatency = roundTime
	return c, writer
}

// readFile returns the duration and the error of a read by a new client.
func readFile(t *testing.T, c *nodetest.Cluster, allocation cluster.AllocationID) (duration time.Duration, readErr error) {
	startedAt := c.Clock.GetElapsed()
	isDone, options := false, coordinator.ReadOptions{Query: history.Query{Kind: history.QueryFile, Path: "file"}, WithData: true}
	c.NewClient(allocation).Coordinator.Read(options, func(_ *coordinator.ReadResult, err error) { isDone, readErr = true, err })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	return c.Clock.GetElapsed() - startedAt, readErr
}

// startWrites returns halfway through the first Accept of an endless sequence of puts.
func startWrites(t *testing.T, c *nodetest.Cluster, writer *nodetest.Client, content string) {
	var submitNextPut func(history.Result, error)
	submitNextPut = func(_ history.Result, err error) {
		require.NoError(t, err)
		writer.Coordinator.Submit(writer.MakePut("file", content), submitNextPut)
	}
	submitNextPut(history.Result{}, nil)
	c.Clock.Advance(c.ExtraLatency / 2)
}

func TestReadWaitsForAWriterWithSlowRounds(t *testing.T) {
	for roundTime, downNodes := range map[time.Duration][]cluster.NodeID{
		600 * time.Millisecond: {1, 2, 3}, 1500 * time.Millisecond: {1, 2, 3}, time.Second: nil, 2 * time.Second: nil, 3 * time.Second: nil,
	} {
		c, writer := startSlowCluster(t, roundTime, downNodes...)
		prepareCount := c.RequestCounts[wire.KindPrepare]
		startWrites(t, c, writer, "second")
		_, err := readFile(t, c, writer.Allocation)
		require.NoError(t, err, "roundTime=%v", roundTime)
		require.Equal(t, prepareCount, c.RequestCounts[wire.KindPrepare], "roundTime=%v", roundTime)
	}
}

func TestReadOutlastsItsRecoveryWithSlowRounds(t *testing.T) {
	c, writer := startSlowCluster(t, 800*time.Millisecond, 1, 2, 3)
	startWrites(t, c, writer, "second")
	writer.Kill()
	_, err := readFile(t, c, writer.Allocation)
	require.NoError(t, err)
}

func TestSlowRoundsDoNotDelayTheRefusalOfAReadWithoutAWriteQuorum(t *testing.T) {
	c, writer := startSlowCluster(t, time.Second)
	startWrites(t, c, writer, "second")
	writer.Kill()
	c.KillNodes(1, 2, 3, 4)
	duration, err := readFile(t, c, writer.Allocation)
	require.ErrorContains(t, err, "undecided")
	require.Less(t, duration, 4200*time.Millisecond)
}

// See journal/bugs/read-beside-slow-rounds.md.
func TestKnownBugRecoveriesPreemptEachOtherIfEachRoundTakesSeconds(t *testing.T) {
	c, writer := startSlowCluster(t, 1500*time.Millisecond, 1, 2, 3)
	startWrites(t, c, writer, certifiedContent)
	writer.Kill()
	_, err := readFile(t, c, writer.Allocation)
	require.ErrorIs(t, err, wire.ErrUnavailable, "the bug no longer shows")
	t.Skip("known bug: with rounds of 1.5 s, the members' recoveries of a dead writer's batch preempt each other, and a read of it fails")
}

// Only the reader recovers, so nothing preempts it. See journal/bugs/read-beside-slow-rounds.md.
func TestKnownBugReadTimesOutDuringItsRecoveryWithRoundsOfTwoSeconds(t *testing.T) {
	for roundTime, expectedErr := range map[time.Duration]error{1500 * time.Millisecond: nil, 2 * time.Second: wire.ErrUnavailable} {
		c, writer := startSlowCluster(t, roundTime, 1, 2, 3)
		c.DropRequest = func(sender *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
			return request.GetKind() == wire.KindPrepare && sender.ID != 0
		}
		startWrites(t, c, writer, certifiedContent)
		writer.Kill()
		_, err := readFile(t, c, writer.Allocation)
		require.ErrorIs(t, err, expectedErr, "roundTime=%v", roundTime)
	}
	t.Skip("known bug: with rounds of 2 s, a read of a dead writer's file times out before its own recovery ends")
}
