package router

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// makeConfirmedWrite returns a write whose confirmations take duration, and yield the epochs 1, 2 and so on.
func makeConfirmedWrite(duration time.Duration) Write {
	write, confirmed := makeTestWrite(), new(coordinator.Submission)
	write.Confirm = func(_ context.Context, submission *coordinator.Submission, _ time.Duration) error {
		time.Sleep(duration)
		confirmed.ConfirmedEpoch++
		submission.ConfirmedEpoch = confirmed.ConfirmedEpoch
		return nil
	}
	return write
}

func TestOutdatedConfirmationIsRepeatedUnderTheSameID(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].replies = []writeReply{{attempt: attempt{err: wire.ErrUnconfirmed, hasUnresolvedCopy: true}, knownVersion: 9000}}
		// A rebuild may take longer than any timeout of the write.
		_, err := b.router.Commit(b.t.Context(), makeConfirmedWrite(time.Hour))
		require.NoError(b.t, err)
		require.Equal(b.t, b.getOperation(0, 0), b.getOperation(0, 1))
		require.EqualValues(b.t, 1, b.gateways[0].requests[0].Submission.ConfirmedEpoch)
		require.EqualValues(b.t, 2, b.gateways[0].requests[1].Submission.ConfirmedEpoch)
	})
}

func TestSubstituteGetsANewConfirmation(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0] = hungGateway
		_, err := b.router.Commit(b.t.Context(), makeConfirmedWrite(time.Millisecond))
		require.NoError(b.t, err)
		require.EqualValues(b.t, 2, b.gateways[1].requests[0].Submission.ConfirmedEpoch)
	})
}

func TestFailedConfirmationEndsTheWriteInTime(t *testing.T) {
	for _, hasEarlierCopy := range []bool{false, true} {
		runTestbed(t, func(b *testbed) {
			b.gateways[0].writeLatency = 4 * time.Second
			b.gateways[0].replies = []writeReply{{attempt: attempt{err: wire.ErrOutcomeUnknown, hasUnresolvedCopy: true}}}
			write, hasQuorum := makeTestWrite(), hasEarlierCopy
			write.Confirm = func(_ context.Context, _ *coordinator.Submission, timeout time.Duration) error {
				if hasQuorum {
					hasQuorum = false
					return nil
				}
				time.Sleep(timeout)
				return wire.ErrUnavailable
			}
			_, err := b.router.Commit(b.t.Context(), write)
			require.LessOrEqual(b.t, b.router.getElapsed(), refusalTimeout)
			if hasEarlierCopy {
				require.ErrorIs(b.t, err, wire.ErrOutcomeUnknown)
				b.requireRequestCounts(1, 0, 0)
			} else {
				require.ErrorIs(b.t, err, wire.ErrUnavailable)
				b.requireRequestCounts(0, 0, 0)
			}
		})
	}
}
