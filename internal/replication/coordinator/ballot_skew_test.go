package coordinator_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// steppedClock is behind its Clock by step.
type steppedClock struct {
	wire.Clock
	step time.Duration
}

func (s steppedClock) GetWallTime() time.Time { return s.Clock.GetWallTime().Add(-s.step) }

func TestKnownBugHighestBallotBlocksMembersWithSlowClocks(t *testing.T) {
	const skew = time.Minute
	c := nodetest.NewCluster(t, 1)
	modified := c.NewClient(c.CreateAllocation())
	ballot := cluster.Ballot{Epoch: c.Group.Epoch, Counter: wire.GetMaxCounter(c.Clock)}
	for id := cluster.NodeID(1); id <= cluster.MemberCount; id++ {
		if id > cluster.DataCount {
			c.Nodes[id].Environment.Clock = steppedClock{c.Nodes[id].Environment.Clock, skew}
		}
		require.NoError(t, modified.CallNode(id, &wire.Prepare{Allocation: modified.Allocation, Ballot: ballot}, new(wire.PrepareReply)))
	}
	writer := c.NewClient(modified.Allocation)
	require.Error(t, submitPut(t, c, writer), "if the write succeeds, the bug is fixed")
	c.Clock.Advance(skew)
	writer.Put("file", "content")
	t.Skip("known bug: after a modified client's highest ballot, writes fail for the skew of four members' clocks")
}
