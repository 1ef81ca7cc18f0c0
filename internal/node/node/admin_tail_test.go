package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// Only a member can complete the batch, and each recovery of a waiting reader preempts that member's.
func TestUsersReadBesideUndecidedAdminBatch(t *testing.T) {
	for name, impair := range map[string]func(*nodetest.Cluster){
		"paused-member": func(c *nodetest.Cluster) { c.Nodes[cluster.MemberCount].Pause() },
		"slow-members":  func(c *nodetest.Cluster) { c.ExtraLatency, c.ServiceTime = 250*time.Millisecond, 10*time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			for seed := range uint64(20) {
				c := nodetest.NewCluster(t, seed)
				admin := c.NewClient(c.CreateAllocation())
				accept, _ := makeAccept(admin, history.Head{}, history.Change{Kind: history.ChangeSettings})
				accept.Certified = 1
				for id := range cluster.NodeID(cluster.DataCount) {
					require.NoError(t, admin.CallNode(id+1, accept, new(wire.AcceptReply)))
				}
				impair(c)
				requireReadsByUsers(t, c, admin.Allocation)
			}
		})
	}
}

func requireReadsByUsers(t *testing.T, c *nodetest.Cluster, allocation cluster.AllocationID) {
	pendingCount := 4
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}, WithCurrentVersion: true}
	for range pendingCount {
		user := c.NewClient(allocation)
		user.LacksAdminRights = true
		user.Coordinator.Read(options, func(_ *coordinator.ReadResult, err error) {
			require.NoError(t, err)
			pendingCount--
		})
	}
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return pendingCount == 0 }))
}
