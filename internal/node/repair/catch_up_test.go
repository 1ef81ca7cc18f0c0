package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// commitCountingReplicas records the largest number of versions that are committed during one acquisition of a replica's lock.
type commitCountingReplicas struct {
	host.Replicas
	maxCommitCount uint64
}

func (r *commitCountingReplicas) RetryOnReplica(allocation cluster.AllocationID, use func(*replica.Replica)) bool {
	return r.Replicas.RetryOnReplica(allocation, func(locked *replica.Replica) {
		startVersion := locked.GetCommitted().Version
		use(locked)
		r.maxCommitCount = max(r.maxCommitCount, locked.GetCommitted().Version-startVersion)
	})
}

func TestCatchUpReleasesTheLockAfterEachBatch(t *testing.T) {
	const batchCount = 20
	c, client := startCluster(t)
	client.Put("first", "content")
	c.RequireConverged(time.Minute)
	member := c.Nodes[10]
	member.Node.GetRepairer().SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return !from.IsNode() && to == member.ID }
	putFilesWithMetadata(client, batchCount)
	require.EqualValues(t, 1, c.Inspect(member.ID, client.Allocation).Committed.Version)

	replicas := &commitCountingReplicas{Replicas: member.Node}
	host := member.Node.GetRepairer().Host
	config := repair.Config{Node: host.Node, Environment: host.Environment, Store: host.Store, Catalog: host.Catalog, Logger: host.Logger}
	repair.New(config, replicas).CatchUp(client.Allocation, 1+batchCount)
	c.Clock.Advance(time.Second)
	require.GreaterOrEqual(t, c.Inspect(member.ID, client.Allocation).Committed.Version, uint64(batchCount))
	require.EqualValues(t, 1, replicas.maxCommitCount)
}
