package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestCopySucceedsWithLaggingMemberWithoutPeers(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.ID == 1 && to != 1 }
	c.KillNodes(1)
	client.Put("source", "content")
	c.Clock.Advance(2 * time.Second)
	c.RestartNodes(1)
	c.KillNodes(2, 3, 4)
	c.Clock.Advance(2 * time.Second)

	r := router.New(router.Config{
		Environment: client.Environment, ListGateways: func() []cluster.Gateway { return nil }, CoordinatorCapacity: 1,
	})
	copying := client.MakeChange(history.Change{Kind: history.ChangeCopy, Source: "source", Path: "target"})
	write, isDone := router.Write{Allocation: client.Allocation, Submission: *copying}, false
	NewStager(client.Environment).Commit(r, write, func(_ history.Result, err error) {
		require.NoError(t, err)
		isDone = true
	})
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }))
	require.Equal(t, "content", client.Get("target"))
}
