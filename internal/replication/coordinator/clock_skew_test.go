package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// commitBackdatedPut takes the steps of the engine for a put that waited for a lookup while another one replaced its file.
func commitBackdatedPut(t *testing.T, slowClockCount cluster.NodeID) history.Status {
	c := nodetest.NewCluster(t, 1)
	for id := cluster.NodeID(1); id <= slowClockCount; id++ {
		c.Nodes[id].Environment.Clock = steppedClock{c.Nodes[id].Environment.Clock, time.Minute}
	}
	delayed := c.NewClient(c.CreateAllocation())
	c.Clock.Advance(2 * time.Minute)
	startedAt := c.Clock.GetElapsed()
	c.Clock.Advance(time.Second)
	c.NewClient(delayed.Allocation).Put("file", "concurrent")

	var startTime int64
	delayed.Coordinator.ReadGroupTime(startedAt, func(groupTime int64, _ error) { startTime = groupTime })
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return startTime != 0 }))
	put := delayed.MakePut("file", "delayed")
	put.Operation.BaseVersion = delayed.Read(history.Query{Kind: history.QueryVersionAtTime, Time: startTime}).Answer.FoundVersion
	put.BaseVersionFixed = true
	var decided *history.Result
	delayed.Coordinator.Submit(put, func(result history.Result, err error) {
		require.NoError(t, err)
		decided = &result
	})
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return decided != nil }))
	return decided.Status
}

// An earlier start time gives false conflicts instead: TestGroupTimeIsNoEarlierThanMedianOfAnyQuorum.
func TestKnownBugClockSkewHidesConflictOfDelayedWrite(t *testing.T) {
	require.Equal(t, history.StatusConflict, commitBackdatedPut(t, 3))
	require.Equal(t, history.StatusOK, commitBackdatedPut(t, 6), "if this is a conflict, the bug is fixed")
	t.Skip("known bug: if over three members' clocks differ, a write that waited for a lookup replaces a later save within that skew")
}
