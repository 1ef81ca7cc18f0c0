package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// abandonTails leaves a tentative batch on every member of allocationCount new allocations.
func abandonTails(c *nodetest.Cluster, allocationCount int) {
	for range allocationCount {
		crashDuringWrite(c, c.NewClient(c.CreateAllocation()), cluster.MemberCount)
	}
}

// emptyFourDisks makes four members join allocationCount new allocations.
func emptyFourDisks(c *nodetest.Cluster, allocationCount int) {
	for range allocationCount {
		c.CreateAllocation()
	}
	for slot := range cluster.Slot(4) {
		c.ReplaceMember(slot, allNodes[slot], memstore.New(memstore.SyncManual))
	}
}

func TestCompetingRecoveriesFinishOnSlowMembers(t *testing.T) {
	const maxBallotsPerAllocation = 15
	for name, test := range map[string]struct {
		start                     func(*nodetest.Cluster, int)
		allocationCount           int
		extraLatency, serviceTime time.Duration
	}{
		"rollbacks with high latency":  {start: abandonTails, allocationCount: 9, extraLatency: 900 * time.Millisecond},
		"rollbacks with long queues":   {start: abandonTails, allocationCount: 100, serviceTime: 10 * time.Millisecond},
		"admissions with high latency": {start: emptyFourDisks, allocationCount: 9, extraLatency: 900 * time.Millisecond},
		"admissions with long queues":  {start: emptyFourDisks, allocationCount: 100, serviceTime: 10 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := nodetest.NewCluster(t, 1)
			test.start(c, test.allocationCount)
			c.ExtraLatency, c.ServiceTime = test.extraLatency, test.serviceTime
			clear(c.RequestCounts)
			c.RequireConverged(time.Minute)
			require.LessOrEqual(t, c.RequestCounts[wire.KindPrepare]/cluster.MemberCount, maxBallotsPerAllocation*test.allocationCount)
		})
	}
}

func TestManyTailsAreResolvedSoonAfterTheQuorumReturns(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	abandonTails(c, 200)
	c.KillNodes(allNodes[6:]...)
	c.Clock.Advance(time.Minute)
	c.RestartNodes(7)
	c.RequireConverged(10 * time.Second)
}

func TestLostAllocationDoesNotLimitOtherRecoveries(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	c.CreateAllocation()
	c.KillNodes(10)
	emptyFourDisks(c, 0)
	c.Clock.Advance(time.Minute)
	require.Equal(t, 1, c.GetStatus(1).JoiningCount)

	// All members vote on these later allocations. Only the joining ones hold the tails.
	for range 200 {
		crashDuringWrite(c, c.NewClient(c.CreateAllocation()), 4)
	}
	c.ExtraLatency = 100 * time.Millisecond
	c.Clock.Advance(7 * time.Second)
	require.Zero(t, c.GetStatus(1).TentativeCount)
}

func TestStalledAdmissionDoesNotDelayARollback(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	for range 20 {
		c.CreateAllocation()
	}
	// Failed recoveries limit the window of node 1 to one task.
	dropKinds(c, wire.KindPrepare)
	c.ReplaceMember(0, 1, memstore.New(memstore.SyncManual))
	c.Clock.Advance(10 * time.Second)
	repairer := getRepairer(c, 1)
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return repairer.GetBacklog().LaggingCount > 0 }),
		"an admission requests its catch-up")
	repairer.StallAdmissions()
	c.DropRequest = nil

	// Only node 1 has this tail.
	crashDuringWrite(c, c.NewClient(c.CreateAllocation()), 1)
	require.Equal(t, 1, c.GetStatus(1).TentativeCount)
	require.True(t, c.Clock.AdvanceUntil(10*time.Second, func() bool { return c.GetStatus(1).TentativeCount == 0 }))
}
