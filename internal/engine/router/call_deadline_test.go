package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func startGoClient(t *testing.T) (*testbed, *nodetest.Cluster) {
	b, c := newTestbedWithGateways(t, 0), nodetest.NewCluster(t, 1)
	config := b.router.config
	config.Environment, config.Self = c.NewClient(testAllocation).Environment, wire.Home{}
	b.clock, b.router = c.Clock, New(config)
	return b, c
}

// readAndWrite runs readCount reads and then a write, under one deadline.
func readAndWrite(b *testbed, c *nodetest.Cluster, readCount int) (err error) {
	write := makeTestWrite()
	write.Deadline = c.Clock.GetElapsed() + RefusalTimeout
	options := coordinator.ReadOptions{Query: history.Query{Kind: history.QueryState}, Deadline: write.Deadline}
	for range readCount {
		isDone := false
		b.router.GetCoordinator(testAllocation).Read(options, func(_ *coordinator.ReadResult, cause error) { isDone, err = true, cause })
		if c.Clock.AdvanceUntil(time.Minute, func() bool { return isDone }); err != nil {
			return err
		}
	}
	_, err = b.commitWrite(write)
	return err
}

func TestSlowReadLeavesWriteItsTime(t *testing.T) {
	b, c := startGoClient(t)
	c.ExtraLatency = 600 * time.Millisecond
	for _, node := range c.Nodes {
		node.Pause()
		c.Clock.AfterFunc(deadline.Timeout-100*time.Millisecond, node.Resume)
	}
	require.NoError(t, readAndWrite(b, c, 1))
}

func TestReadsOutlastTheTimeoutBesideAWriteQuorum(t *testing.T) {
	b, c := startGoClient(t)
	c.ExtraLatency = 500 * time.Millisecond
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool { return to > cluster.WriteQuorum }
	require.NoError(t, readAndWrite(b, c, 20))
}

func TestShortReadsDoNotDelayRefusal(t *testing.T) {
	for readCount := range 20 {
		b, c := startGoClient(t)
		c.ExtraLatency = 500 * time.Millisecond
		c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool { return to > cluster.DataCount }
		startedAt := c.Clock.GetElapsed()
		require.ErrorIs(t, readAndWrite(b, c, readCount), wire.ErrUnavailable)
		require.Less(t, c.Clock.GetElapsed()-startedAt, 5*time.Second, "%d reads", readCount)
	}
}

// startSlowHome returns a gateway with real members, whose home refuses each of refusalCount attempts with cause after latency.
func startSlowHome(t *testing.T, latency time.Duration, cause error, refusalCount int) (*testbed, *nodetest.Cluster) {
	b, c := newTestbedWithGateways(t, 1), nodetest.NewCluster(t, 1)
	config := b.router.config
	config.Environment = c.NewClient(testAllocation).Environment
	b.clock, b.router = c.Clock, New(config)
	// The home is named as the holder, so the write returns to it whatever the rendezvous order.
	refusal := wire.WriteReply{Attempt: wire.Attempt{Err: cause, Holder: b.getHome(0)}}
	b.gateways[0] = fakeGateway{writeLatency: latency, replies: slices.Repeat([]wire.WriteReply{refusal}, refusalCount)}
	return b, c
}

func TestLostBallotsDoNotEndWriteBesideAQuorum(t *testing.T) {
	for _, cause := range []error{wire.ErrUnconfirmed, wire.ErrContended} {
		for _, latency := range []time.Duration{time.Second, 3 * time.Second, RefusalTimeout - time.Millisecond} {
			b, _ := startSlowHome(t, latency, cause, 6)
			b.requireCommit()
			require.Greater(t, b.getRequest(0, 6).Timeout, deadline.Timeout, "cause=%v latency=%v", cause, latency)
		}
	}
}

func TestLostBallotDoesNotDelayRefusal(t *testing.T) {
	b, c := startSlowHome(t, 3*time.Second, wire.ErrUnconfirmed, 1)
	lostAt := c.Clock.GetElapsed() + 2*time.Second
	c.Clock.AfterFunc(2*time.Second, func() {
		b.gateways[0].lacksQuorum = true
		for node := range cluster.NodeID(4) {
			c.Nodes[node+1].Pause()
		}
	})
	_, err := b.commitWrite(makeTestWrite())
	require.ErrorIs(t, err, wire.ErrUnavailable)
	require.InDelta(t, RefusalTimeout, c.Clock.GetElapsed()-lostAt, float64(minAttemptTimeout+checkInterval))
}

// startLongWaitAtHome returns a gateway whose home keeps a write, as beside members that catch up, and then stops answering.
func startLongWaitAtHome(t *testing.T, waitDuration time.Duration) (*testbed, *nodetest.Cluster) {
	b, c := startSlowHome(t, time.Hour, nil, 0)
	c.Clock.AfterFunc(waitDuration, func() { b.gateways[0].probeLatency = hungLatency })
	return b, c
}

func TestBypassAfterALongWaitLeavesWriteItsTime(t *testing.T) {
	for _, waitDuration := range []time.Duration{RefusalTimeout - 200*time.Millisecond, 2 * RefusalTimeout} {
		b, c := startLongWaitAtHome(t, waitDuration)
		c.ExtraLatency = 2 * minAttemptTimeout
		require.Greater(t, b.requireCommit(), waitDuration)
	}
}

func TestBypassDoesNotDelayRefusal(t *testing.T) {
	b, c := startLongWaitAtHome(t, 3*time.Second)
	for node := range cluster.NodeID(4) {
		c.Nodes[node+1].Pause()
	}
	b.requireFailureInTime(makeTestWrite(), wire.ErrOutcomeUnknown)
}
