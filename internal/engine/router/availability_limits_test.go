package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine/deadline"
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

// Until the seventh reply, the call cannot be told from one without a quorum, which must end within 5 s.
func TestKnownBugSlowReadLeavesWriteTooLittleTime(t *testing.T) {
	for readDuration, expected := range map[time.Duration]error{0: nil, deadline.Timeout - 100*time.Millisecond: wire.ErrUnavailable} {
		b, c := startGoClient(t)
		var callDeadline deadline.Deadline
		startedAt := c.Clock.GetElapsed()
		c.Clock.Advance(readDuration)
		callDeadline.RecordRead(startedAt, c.Clock.GetElapsed())
		c.ExtraLatency = 600 * time.Millisecond
		write := makeTestWrite()
		write.Deadline = callDeadline.GetTime(c.Clock.GetElapsed()) + RefusalTimeout - deadline.Timeout
		_, err := b.commitWrite(write)
		require.ErrorIs(t, err, expected, "read duration %v", readDuration)
	}
	t.Skip("known bug: a write with 10 slow members fails if its first read has used most of the timeout")
}

// Each read is progress. Counting all of them would leave a long healthy call too little time for its write.
func TestKnownBugShortReadsDelayRefusal(t *testing.T) {
	const readCount, readDuration = 6, 500 * time.Millisecond
	b, c := startGoClient(t)
	c.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool { return to > cluster.DataCount }
	var callDeadline deadline.Deadline
	startedAt := c.Clock.GetElapsed()
	for range readCount {
		c.Clock.Advance(readDuration)
		callDeadline.RecordRead(c.Clock.GetElapsed()-readDuration, c.Clock.GetElapsed())
	}
	write := makeTestWrite()
	write.Deadline = callDeadline.GetTime(c.Clock.GetElapsed()) + RefusalTimeout - deadline.Timeout
	_, err := b.commitWrite(write)
	require.ErrorIs(t, err, wire.ErrUnavailable)
	require.Greater(t, c.Clock.GetElapsed()-startedAt, 5*time.Second, "if the refusal is earlier, the bug is fixed")
	t.Skip("known bug: with four silent members, 3 s of short reads and the refusal of the write exceed 5 s together")
}
