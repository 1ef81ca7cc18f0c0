package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// lateAttemptTimeout is that of an attempt which begins at the end of its write's deadline.
	lateAttemptTimeout = 500 * time.Millisecond
	readLatency        = 150 * time.Millisecond
)

// readingTransport reports the progress of members that answer each read of this process after readLatency, even if their disks hang.
type readingTransport struct{ *testClient }

func (t readingTransport) GetProgressTime(_ cluster.NodeID, sentAt time.Duration) time.Duration {
	return min(sentAt+readLatency, t.now)
}

func newReadingClient(t *testing.T) *testClient {
	client := newScenario(t).newClient()
	client.env.Transport = readingTransport{client}
	return client
}

func (c *testClient) startLateAttempt() *testWrite {
	submission := makePut("late", "content")
	submission.Timeout = lateAttemptTimeout
	return c.submit(submission)
}

// advanceWithSixMembers never delivers a request to the other four.
func (c *testClient) advanceWithSixMembers(duration time.Duration) {
	for end := c.now + duration; c.now < end; c.advanceClock(retryInterval) {
		c.deliver(wire.KindPrepare, "012345")
	}
}

func TestAnsweredReadGivesLateAttemptNoFullTimeout(t *testing.T) {
	client := newReadingClient(t)
	write := client.startLateAttempt()
	client.advanceWithSixMembers(lateAttemptTimeout + 2*readLatency)
	require.ErrorIs(t, write.err, wire.ErrUnavailable)
}

// The expiry of each late attempt starts another ballot.
func TestFurtherBallotsDoNotDelayRefusalBesideHungDisks(t *testing.T) {
	client := newReadingClient(t)
	write := client.put("x", "X")
	client.advanceWithSixMembers(2 * readLatency)
	for client.now < RefusalTimeout {
		client.startLateAttempt()
		client.advanceWithSixMembers(lateAttemptTimeout + readLatency)
	}
	require.ErrorIs(t, write.err, wire.ErrUnavailable)
}

func TestLateAttemptGetsFullTimeoutFromContinuedProgress(t *testing.T) {
	client := newScenario(t).newClient()
	client.transferring = cluster.AllSlots
	write := client.startLateAttempt()
	client.advanceClock(3 * lateAttemptTimeout)
	client.transferring = 0
	client.advanceClock(stallTimeout - 2*lateAttemptTimeout)
	client.run(allMembers)
	write.requireApplied()
}

func TestLateAttemptGetsFullTimeoutFromAQuorum(t *testing.T) {
	client := newReadingClient(t)
	write := client.startLateAttempt()
	client.advanceClock(2 * readLatency)
	client.prepare(allMembers)
	client.advanceClock(stallTimeout - lateAttemptTimeout)
	client.run(allMembers)
	write.requireApplied()
}
