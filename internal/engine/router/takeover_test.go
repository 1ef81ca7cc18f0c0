package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestPreemptedSubstituteReturnsTheWriteToTheHome(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.requireCommit()
		b.gateways[0] = fakeGateway{writeLatency: 100 * time.Millisecond, probeLatency: 40 * time.Millisecond}
		b.gateways[1].replies = []writeReply{{attempt: attempt{err: wire.ErrContended, hasUnresolvedCopy: true}}}
		b.requireCommit()
		b.requireRequestCounts(2, 1, 0)
		require.True(b.t, b.gateways[1].requests[0].IsSubstitute)
		require.False(b.t, b.gateways[0].requests[1].IsSubstitute)
		require.Equal(b.t, b.getOperation(0, 0), b.getOperation(0, 1))
	})
}

func TestFormerHomeThatKeepsLosingReturnsTheWriteToTheNextHome(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].replies = []writeReply{
			{attempt: attempt{err: wire.ErrContended, hasUnresolvedCopy: true}},
			{attempt: attempt{err: errDeclined}},
		}
		b.requireCommit()
		b.requireRequestCounts(2, 1, 0)
		require.False(b.t, b.gateways[1].requests[0].IsSubstitute)
		require.Equal(b.t, b.getOperation(0, 0), b.getOperation(1, 0))
	})
}

func TestSubstituteThatKeepsLosingLimitsItsTakeovers(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		entry, submission, takeoverCount := b.router.config.Coordinators.GetEntry(testAllocation), new(coordinator.Submission), 0
		for range 1000 {
			time.Sleep(time.Millisecond)
			if b.router.admitSubmission(entry, submission, true) {
				takeoverCount++
				b.router.recordSubmissionError(entry, b.router.getElapsed(), wire.ErrContended)
			}
		}
		require.Equal(b.t, 6, takeoverCount)
		require.True(b.t, b.router.admitSubmission(entry, submission, false), "a home never refuses")
		require.Equal(b.t, homePreemptionLimit, submission.PreemptionLimit)
		require.Greater(b.t, submission.PreemptionLimit, preemptionLimit, "a home has a limit, which exceeds that of a substitute")
	})
}
