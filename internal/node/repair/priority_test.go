package repair_test

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// recordRebuildTimes returns the time of node 10's first request for each blob.
func recordRebuildTimes(c *nodetest.Cluster) map[cluster.UniqueID]time.Duration {
	times := map[cluster.UniqueID]time.Duration{}
	observeFetches(c, func(from, _ cluster.NodeID, fetch *wire.FetchFragments) {
		for _, address := range fetch.Addresses {
			if from == 10 && times[address.Blob] == 0 {
				times[address.Blob] = c.Clock.GetElapsed()
			}
		}
	})
	return times
}

func TestRebuildOrder(t *testing.T) {
	const allocationCount = 400
	c, _ := startCluster(t)
	// The ranks are: current with 8 survivors, current with 9, and retained.
	ranks := map[cluster.UniqueID]int{}
	c.KillNodes(10)
	for i := range allocationCount {
		client := c.NewClient(c.CreateAllocation())
		client.Put("file", "earlier")
		ranks[client.GetBlob("file").ID] = 2
		// The last allocations, which a queue in order of arrival would serve last, also miss node 9.
		rank := 1
		if i >= allocationCount*3/4 {
			rank = 0
			c.KillNodes(9)
		}
		client.Put("file", "current")
		ranks[client.GetBlob("file").ID] = rank
		c.Clock.Advance(time.Millisecond)
		client.Kill()
	}
	c.RepairOptions.FixedShare = 0.01
	c.RestartNodes(9, 10)
	getRepairer(c, 9).SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	times := recordRebuildTimes(c)
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return getRepairer(c, 10).GetBacklog().LaggingCount > 0 }))
	// The order applies to the work that is known, and whose grace period has passed.
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return getRepairer(c, 10).GetBacklog().LaggingCount == 0 }))
	start := c.Clock.GetElapsed() + 200*time.Millisecond
	c.Clock.Advance(20 * time.Second)
	require.Len(t, times, len(ranks))

	// The requests of one burst have one time.
	blobs := slices.SortedFunc(maps.Keys(times), func(a, b cluster.UniqueID) int {
		return cmp.Or(cmp.Compare(times[a], times[b]), ranks[a]-ranks[b])
	})
	var actual []int
	for _, blob := range blobs {
		if times[blob] >= start {
			actual = append(actual, ranks[blob])
		}
	}
	require.Equal(t, []int{0, 1, 2}, slices.Compact(actual))
}

func TestRebuildOrderHoldsUntilTheBacklogEnds(t *testing.T) {
	const allocationCount = 40
	c, _ := startCluster(t)
	var blobs []cluster.UniqueID
	c.KillNodes(10)
	for index := range allocationCount {
		if index == allocationCount/2 {
			c.KillNodes(9)
		}
		client := c.NewClient(c.CreateAllocation())
		blobs = append(blobs, client.PutStaged("file", make([]byte, 512<<10), 0b111111111>>(2*index/allocationCount)).ID)
		c.Clock.Advance(100 * time.Millisecond)
		client.Kill()
	}
	c.RepairOptions.FixedShare = 0.01
	c.RestartNodes(9, 10)
	getRepairer(c, 9).SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	times := recordRebuildTimes(c)
	// The second pause outlasts the ranking's interval, with a backlog that is too short for a new ranking.
	for _, rebuiltCount := range []int{10, allocationCount} {
		getRepairer(c, 10).SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
		c.Clock.Advance(20 * time.Second)
		getRepairer(c, 10).SetMaintenance(cluster.Maintenance{})
		require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return len(times) >= rebuiltCount }))
	}
	compareTimes := func(a, b cluster.UniqueID) int { return cmp.Compare(times[a], times[b]) }
	withNineSurvivors, withEightSurvivors := blobs[:allocationCount/2], blobs[allocationCount/2:]
	require.LessOrEqual(t, times[slices.MaxFunc(withEightSurvivors, compareTimes)], times[slices.MinFunc(withNineSurvivors, compareTimes)])
}

func TestReleasedAndDeletedDataIsNotRebuilt(t *testing.T) {
	c, pruned := startCluster(t)
	deleted := c.NewClient(c.CreateAllocation())
	c.KillNodes(10)
	for i := range 100 {
		pruned.Put("file", fmt.Sprint(i))
	}
	pruned.RequireApplied(pruned.MakeChange(history.Change{Kind: history.ChangePrune, Version: 10}))
	deleted.Put("file", "content")
	deleted.RequireApplied(deleted.MakeChange(history.Change{Kind: history.ChangeDeleteAllocation}))

	times := recordRebuildTimes(c)
	c.RepairOptions.FixedShare = 0.01
	c.RestartNodes(10)
	c.RequireConverged(10 * time.Second)
	require.Len(t, times, 91)
}

// runReader keeps every node loaded until the test ends.
func runReader(c *nodetest.Cluster, client *nodetest.Client) {
	for _, id := range allNodes {
		client.Send(id, wire.ClassForeground, &wire.FetchFragments{Allocation: client.Allocation})
	}
	c.Clock.AfterFunc(50*time.Millisecond, func() { runReader(c, client) })
}

func measureRepairTime(t *testing.T, isLoaded bool) time.Duration {
	c, client := startCluster(t)
	c.KillNodes(10)
	for i := range 1500 {
		client.Put(fmt.Sprint("file", i), "content")
	}
	c.Clock.Advance(time.Second)
	if isLoaded {
		runReader(c, client)
	}
	c.RestartNodes(10)
	start, expected := c.Clock.GetElapsed(), c.GetStatus(1)
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return c.GetStatus(10) == expected }))
	return c.Clock.GetElapsed() - start
}

func TestOnlyLoadThrottlesRepair(t *testing.T) {
	require.Less(t, 2*measureRepairTime(t, false), measureRepairTime(t, true), "virtual time")
}

func TestRequestsForManyAllocationsShareMessages(t *testing.T) {
	const allocationCount = 500
	c, _ := startCluster(t)
	c.KillNodes(10)
	for range allocationCount {
		c.NewClient(c.CreateAllocation()).Put("file", "content")
	}
	c.Clock.Advance(time.Second)
	c.RestartNodes(10)
	c.RequireConverged(time.Second)
	// Separate messages would be 7 for each allocation.
	require.Less(t, c.RequestCounts[wire.KindFetchBatch], allocationCount/2)
}
