package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestKnownBugUrgentCatchUpIsNotThrottled(t *testing.T) {
	const batchCount = 300
	measureCatchUp := func(fixedShare float64, isUrgent bool) time.Duration {
		c, client := startCluster(t)
		client.Put("file", "content")
		c.RepairOptions.FixedShare = fixedShare
		c.RestartNodes(10)
		c.RequireConverged(time.Minute)
		c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.ID == 10 || to == 10 }
		for range batchCount {
			client.Put("file", "content")
		}
		// Node 10 still receives no request, which could start another catch-up.
		c.IsDisconnected = func(_ *nodetest.Process, to cluster.NodeID) bool { return to == 10 }
		repairer, startTime, isFinished := getRepairer(c, 10), c.Clock.GetElapsed(), false
		repairer.Throttle.ObserveRequest()
		repairer.CatchUpThen(client.Allocation, batchCount, isUrgent, func() { isFinished = true })
		require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool {
			repairer.Throttle.ObserveRequest() // The throttle applies only under foreground load.
			return isFinished
		}))
		require.GreaterOrEqual(t, c.Inspect(10, client.Allocation).Committed.Version, uint64(batchCount))
		return c.Clock.GetElapsed() - startTime
	}
	require.Greater(t, measureCatchUp(0.05, false), 2*measureCatchUp(4, false))
	require.Equal(t, measureCatchUp(4, true), measureCatchUp(0.05, true), "the bug no longer shows: delete this test and its known issue")
	t.Skip("known bug: a catch-up that a client awaits ignores the repair throttle under foreground load")
}

// An installing member refuses Prepare, so no Accept shows it that a write waits.
func TestRequestExpeditesAThrottledStateTransfer(t *testing.T) {
	c, client := startCluster(t)
	pruneWithoutNode(c, client)
	for index := range 1000 {
		submission := client.MakePut(fmt.Sprint("padded", index), "content")
		submission.Operation.Changes[0].Attributes = []history.Attribute{{Key: "padding", Value: fmt.Sprintf("%5000d", index)}}
		client.RequireApplied(submission)
	}
	c.Clock.Advance(2 * time.Second)
	c.RepairOptions.FixedShare = 0.001
	c.RestartNodes(10)
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool {
		getRepairer(c, 10).Throttle.ObserveRequest()
		return c.Nodes[10].Node.IsReady() && getRepairer(c, 10).Inventory.GetEntry(client.Allocation).IsInstalling
	}))
	c.KillNodes(1, 2, 3)
	startTime := c.Clock.GetElapsed()
	client.Put("file", "content")
	require.Less(t, c.Clock.GetElapsed()-startTime, time.Second)
}
