package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// wrongClock adds an offset to each of a process's two clocks.
type wrongClock struct {
	wire.Clock
	wallOffset, elapsedOffset time.Duration
}

func (c *wrongClock) GetWallTime() time.Time    { return c.Clock.GetWallTime().Add(c.wallOffset) }
func (c *wrongClock) GetElapsed() time.Duration { return c.Clock.GetElapsed() + c.elapsedOffset }

func installWrongClock(process *nodetest.Process, wallOffset time.Duration) *wrongClock {
	clock := &wrongClock{Clock: process, wallOffset: wallOffset}
	process.Environment.Clock = clock
	return clock
}

// requireTrueTime saves a file, and requires that its modification time is right.
func requireTrueTime(t *testing.T, c *nodetest.Cluster, client *nodetest.Client) {
	t.Helper()
	c.Clock.Advance(2 * time.Second)
	client.Put("file", "content")
	require.WithinDuration(t, c.Clock.GetWallTime(), time.Unix(0, client.Read(fileQuery).Answer.File.Time), 10*time.Millisecond)
}

func TestWriterWithAWrongClockSetsTheMembersTime(t *testing.T) {
	for _, offset := range []time.Duration{time.Second, 20 * time.Minute, -20 * time.Minute, 20 * 8760 * time.Hour} {
		c, client := startCluster(t)
		clock := installWrongClock(client.Process, offset)
		requireTrueTime(t, c, client)
		requireTrueTime(t, c, client)
		clock.wallOffset = -offset
		requireTrueTime(t, c, client)
		requireTrueTime(t, c, c.NewClient(client.Allocation))
	}
}

func TestThreeMembersWithWrongClocksSetNoTime(t *testing.T) {
	for _, offset := range []time.Duration{20 * time.Minute, -20 * time.Minute} {
		c, client := startCluster(t)
		for id := range cluster.NodeID(3) {
			installWrongClock(c.Nodes[id+1].Process, offset)
		}
		c.KillNodes(8, 9, 10)
		installWrongClock(client.Process, offset)
		requireTrueTime(t, c, client)
	}
}

func TestWriterThatWasSuspendedSetsTheMembersTime(t *testing.T) {
	c, client := startCluster(t)
	clock := installWrongClock(client.Process, 0)
	requireTrueTime(t, c, client)
	c.Clock.Advance(time.Minute)
	clock.elapsedOffset = -time.Minute
	requireTrueTime(t, c, client)
}

func TestTimeReturnsFromTheFuture(t *testing.T) {
	c, client := startCluster(t)
	var clocks []*wrongClock
	for _, member := range c.Group.Members {
		clocks = append(clocks, installWrongClock(c.Nodes[member.Node].Process, 20*time.Minute))
	}
	client.Put("file", "from the future")
	for _, clock := range clocks {
		clock.wallOffset = 0
	}
	requireTrueTime(t, c, c.NewClient(client.Allocation))
}
