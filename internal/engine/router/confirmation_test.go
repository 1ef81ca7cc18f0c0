package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// makeConfirmedWrite returns a write whose confirmations take duration, and yield the epochs 1, 2 and so on.
func (b *testbed) makeConfirmedWrite(duration time.Duration) Write {
	write := makeTestWrite()
	var epoch cluster.Epoch
	write.Confirm = func(submission *coordinator.Submission, _ time.Duration, done func(error)) func() {
		epoch++
		submission.ConfirmedEpoch = epoch
		b.clock.AfterFunc(duration, func() { done(nil) })
		return func() {}
	}
	return write
}

func TestOutdatedConfirmationIsRepeatedUnderTheSameID(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{{Attempt: wire.Attempt{Err: wire.ErrUnconfirmed, HasUnresolvedCopy: true}, KnownVersion: 9000}}
	// A rebuild may take longer than any timeout of the write.
	_, err := b.commitWrite(b.makeConfirmedWrite(time.Hour))
	require.NoError(t, err)
	require.Equal(t, b.getOperation(0, 0), b.getOperation(0, 1))
	require.EqualValues(t, 1, b.getRequest(0, 0).ConfirmedEpoch)
	require.EqualValues(t, 2, b.getRequest(0, 1).ConfirmedEpoch)
}

func TestNextHomeGetsANewConfirmation(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0] = hungGateway
	_, err := b.commitWrite(b.makeConfirmedWrite(time.Millisecond))
	require.NoError(t, err)
	require.EqualValues(t, 2, b.getRequest(1, 0).ConfirmedEpoch)
}

func TestFailedConfirmationEndsTheWriteInTime(t *testing.T) {
	for _, hasEarlierCopy := range []bool{false, true} {
		b := newTestbed(t)
		b.gateways[0].writeLatency = 4 * time.Second
		b.gateways[0].replies = []wire.WriteReply{{Attempt: wire.Attempt{Err: wire.ErrOutcomeUnknown, HasUnresolvedCopy: true}}}
		write, hasQuorum := makeTestWrite(), hasEarlierCopy
		write.Confirm = func(_ *coordinator.Submission, timeout time.Duration, done func(error)) func() {
			if hasQuorum {
				hasQuorum = false
				done(nil)
			} else {
				b.clock.AfterFunc(timeout, func() { done(wire.ErrUnavailable) })
			}
			return func() {}
		}
		if hasEarlierCopy {
			b.requireFailureInTime(write, wire.ErrOutcomeUnknown)
			b.requireRequestCounts(1, 0, 0)
		} else {
			b.requireFailureInTime(write, wire.ErrUnavailable)
			b.requireRequestCounts(0, 0, 0)
		}
	}
}

// A copy without extents in a spread allocation yields an epoch without the answer of any member.
func TestConfirmationWithoutContactRestartsNoTimeoutAfterAFailedHome(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].writeLatency = 3750 * time.Millisecond
	b.gateways[0].replies = []wire.WriteReply{{Attempt: wire.Attempt{Err: wire.ErrOutcomeUnknown, HasUnresolvedCopy: true}}}
	b.gateways[1].lacksQuorum, b.gateways[2].lacksQuorum = true, true
	b.requireFailureInTime(b.makeConfirmedWrite(time.Millisecond), wire.ErrOutcomeUnknown)
}
