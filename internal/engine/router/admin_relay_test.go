package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// The write needs node 1, which reaches no peer, and takes the batch that it has missed from no user.
func TestUserForwardsWriteThatNeedsRelayOfAdminBatch(t *testing.T) {
	b, c := newTestbedWithGateways(t, 1), nodetest.NewCluster(t, 1)
	c.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return from.ID == 1 && to != 1 }
	c.KillNodes(1)
	admin := c.NewClient(testAllocation)
	admin.RequireApplied(admin.MakeChange(history.Change{Kind: history.ChangeSettings}))
	c.Clock.Advance(2 * time.Second)
	c.RestartNodes(1)
	c.KillNodes(2, 3, 4)

	user, config := c.NewClient(testAllocation), b.router.config
	user.LacksAdminRights = true
	config.Environment, config.Self = user.Environment, wire.Home{}
	b.clock, b.router = c.Clock, New(config)
	require.Less(t, b.requireCommit(), time.Second)
	b.requireRequestCounts(1)
}
