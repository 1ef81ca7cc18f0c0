package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

const longBatchDuration = 2 * host.ForegroundPeerTimeout

// slowReplicas needs longBatchDuration for each new batch, in which all other timers fire.
type slowReplicas struct {
	host.Replicas
	cluster *nodetest.Cluster
	// startTimes has an element for each new batch.
	startTimes []time.Duration
}

func (r *slowReplicas) RetryOnReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool {
	hasCommitted := false
	isMember := r.Replicas.RetryOnReplica(allocation, func(locked *replica.Replica) {
		startVersion := locked.GetCommitted().Version
		use(locked)
		hasCommitted = locked.GetCommitted().Version > startVersion
	})
	if hasCommitted {
		r.startTimes = append(r.startTimes, r.cluster.Clock.GetElapsed())
		r.cluster.Clock.Advance(longBatchDuration)
	}
	return isMember
}

func TestCatchUpLeavesTheLockToRequestsAfterEachLongBatch(t *testing.T) {
	const batchCount = 20
	c, client := startCluster(t)
	client.Put("first", "content")
	c.RequireConverged(time.Minute)
	member := c.Nodes[10]
	member.Node.GetRepairer().SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return !from.IsNode() && to == member.ID }
	putFilesWithMetadata(client, batchCount)
	c.Clock.Advance(time.Second)

	replicas, node := &slowReplicas{Replicas: member.Node, cluster: c}, member.Node.GetRepairer().Host
	config := repair.Config{Node: node.Node, Environment: node.Environment, Store: node.Store, Catalog: node.Catalog, Logger: node.Logger}
	repairer, fetchCount, endedCount := repair.New(config, replicas), c.RequestCounts[wire.KindFetchHistory], 0
	for _, isUrgent := range []bool{true, false} {
		repairer.CatchUpThen(client.Allocation, 1+batchCount, isUrgent, func() { endedCount++ })
	}
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return endedCount == 2 }))
	require.Len(t, replicas.startTimes, batchCount)
	for index := 1; index < batchCount; index++ {
		require.Greater(t, replicas.startTimes[index]-replicas.startTimes[index-1], longBatchDuration, "batch %d", index)
	}
	require.Equal(t, fetchCount+1, c.RequestCounts[wire.KindFetchHistory], "a page that is being stored has not timed out")
}
