package router

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestRefusalIsFinalOnlyWithoutAnEarlierCopy(t *testing.T) {
	for homeError, expected := range map[error]error{
		fmt.Errorf("%w: connection refused", wire.ErrNotSent): wire.ErrNoSpace,
		errors.New("connection reset"):                        wire.ErrOutcomeUnknown,
	} {
		b := newTestbed(t)
		b.gateways[0].callError = homeError
		b.gateways[1].replies = []wire.WriteReply{{Attempt: wire.Attempt{Err: wire.ErrNoSpace}}}
		_, err := b.commitWrite(makeTestWrite())
		require.ErrorIs(t, err, expected)
		require.NotEqual(t, errors.Is(err, wire.ErrNoSpace), errors.Is(err, wire.ErrOutcomeUnknown))
	}
}

func TestOverloadRefusalCausesNoTakeover(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{{Attempt: wire.Attempt{Err: wire.ErrOverloaded}}}
	duration, err := b.commitWrite(makeTestWrite())
	require.ErrorIs(t, err, wire.ErrUnavailable)
	require.Zero(t, duration)
	b.requireRequestCounts(1, 0, 0)
}

func TestRefusedVersionIsReplaced(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{{Attempt: wire.Attempt{Err: wire.ErrVersionBehind}, KnownVersion: 9000}}
	b.requireCommit()
	require.EqualValues(t, 9000, b.getOperation(0, 1).KnownVersion)
	require.False(t, b.gateways[0].requests[1].MayRefuseVersion)
}

func makeStaleReply() wire.WriteReply {
	return wire.WriteReply{Attempt: wire.Attempt{Result: history.Result{Status: history.StatusStale}}, KnownVersion: 9000}
}

func TestStaleOnlyCopyIsRepeatedWithANewID(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{makeStaleReply()}
	b.requireCommit()
	require.NotEqual(t, b.getOperation(0, 0).ID, b.getOperation(0, 1).ID)
	require.EqualValues(t, 9000, b.getOperation(0, 1).KnownVersion)
}

func TestStaleResultAfterAnEarlierCopyIsUnknown(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].callError = errors.New("connection reset")
	b.gateways[1].replies = []wire.WriteReply{makeStaleReply()}
	_, err := b.commitWrite(makeTestWrite())
	require.ErrorIs(t, err, wire.ErrOutcomeUnknown)
	b.requireRequestCounts(1, 1, 0)
}

func TestRepeatedWriteKeepsItsStartTimeAndBaseVersion(t *testing.T) {
	const latency = 10 * time.Millisecond
	for _, first := range []wire.Attempt{{Err: wire.ErrContended}, {Result: history.Result{Status: history.StatusBatchFull}}} {
		b, write := newTestbed(t), makeTestWrite()
		write.Submission.Operation.BaseVersion, write.Submission.BaseVersionFixed = 40, true
		b.gateways[0] = fakeGateway{writeLatency: latency, replies: []wire.WriteReply{{Attempt: first}}}
		_, err := b.commitWrite(write)
		require.NoError(t, err)
		require.Equal(t, wire.GetAge(latency, 0), b.getRequest(0, 1).Age)
		require.True(t, b.getRequest(0, 1).BaseVersionFixed)
		require.EqualValues(t, 40, b.getOperation(0, 1).BaseVersion)
	}
}

func TestHomeFindsTheConflictOfADelayedWrite(t *testing.T) {
	for _, hasLateMap := range []bool{false, true} {
		b := newTestbed(t)
		otherWriter, request := b.attachMembers(b.router.config.Self), b.makeDatedRequest()
		directory := b.router.env.Directory
		var reply *wire.WriteReply
		serveWrite := func() { b.router.ServeWrite(request, func(value codec.Value) { reply = value.(*wire.WriteReply) }) }
		if hasLateMap {
			b.router.env.Directory = b
			serveWrite()
		}
		b.clock.Advance(time.Second)
		otherWriter.Put("file", "later")
		if b.router.env.Directory = directory; !hasLateMap {
			request.Age = time.Second
			serveWrite()
		}
		require.True(t, b.clock.AdvanceUntil(time.Second, func() bool { return reply != nil }))
		require.NoError(t, reply.Err)
		require.Equal(t, history.StatusConflict, reply.Result.Status)
	}
}

func TestReportedCongestionLastsForItsPeriodAndOneAllocation(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{{}, {IsCongested: true}}
	b.requireCommit()
	require.False(t, b.router.IsHomeCongested(testAllocation))
	b.requireCommit()

	b.clock.Advance(congestionPeriod - time.Millisecond)
	b.requireCommit()
	require.True(t, b.router.IsHomeCongested(testAllocation), "a reply without congestion does not end the period")
	otherAllocation := testAllocation
	otherAllocation.Serial++
	require.False(t, b.router.IsHomeCongested(otherAllocation))

	b.clock.Advance(time.Millisecond)
	require.False(t, b.router.IsHomeCongested(testAllocation))
}

func TestDecidedRepetitionLeavesItsEarlierCopyUnresolved(t *testing.T) {
	b := newTestbed(t)
	repeated := makeStaleReply()
	repeated.HasUnresolvedCopy = true
	b.gateways[0].replies = []wire.WriteReply{repeated}
	b.requireFailureInTime(makeTestWrite(), wire.ErrOutcomeUnknown)
}

func TestKnownVersionIsFinalOnceMembersMayHoldACopy(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{{Attempt: wire.Attempt{Err: wire.ErrContended, HasUnresolvedCopy: true}, KnownVersion: 9000}}
	b.requireCommit()
	require.Equal(t, b.getOperation(0, 0), b.getOperation(0, 1))
}

func TestHomesWithoutAQuorumLeadToALocalAttemptWithinFiveSeconds(t *testing.T) {
	for _, latency := range []time.Duration{0, time.Second, 2 * time.Second} {
		for _, homeError := range []error{wire.ErrUnavailable, wire.ErrOutcomeUnknown} {
			b := newTestbed(t)
			refusal := wire.WriteReply{Attempt: wire.Attempt{Err: homeError, HasUnresolvedCopy: errors.Is(homeError, wire.ErrOutcomeUnknown)}}
			b.gateways[0] = fakeGateway{writeLatency: latency, replies: []wire.WriteReply{refusal}}
			b.gateways[1] = b.gateways[0]
			b.requireFailureInTime(makeTestWrite(), homeError)
			require.True(t, b.hasLocalAttempt, "latency %v, error %v", latency, homeError)
		}
	}
}

func TestHomeThatRefusesLateLeavesTimeForAnotherAttempt(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].lacksQuorum = true
	require.Equal(t, 4*time.Second, b.requireCommit())
	b.requireRequestCounts(1, 1, 0)
}

func TestHomeThatStallsAfterARefusalLeavesTimeForALocalAttempt(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0] = fakeGateway{writeLatency: 250 * time.Millisecond, replies: []wire.WriteReply{makeRefusal(wire.ErrUnavailable)}}
	b.gateways[1].lacksQuorum = true
	b.requireFailureInTime(makeTestWrite(), wire.ErrUnavailable)
	require.True(t, b.hasLocalAttempt)
}

func TestWriteWithoutAQuorumEndsWithinFiveSecondsWhenItsHomeHangs(t *testing.T) {
	for _, hangAt := range []time.Duration{time.Second, 3 * time.Second, 4400 * time.Millisecond} {
		b := newTestbed(t)
		b.gateways[0].writeLatency = hungLatency
		b.clock.AfterFunc(hangAt, func() { b.gateways[0].probeLatency = hungLatency })
		b.gateways[1].lacksQuorum, b.gateways[2].lacksQuorum = true, true
		b.requireFailureInTime(makeTestWrite(), wire.ErrOutcomeUnknown)
		require.Len(t, b.gateways[1].requests, 1)
	}
}

func TestAttemptsEndAtTheDeadlineOfTheCall(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].lacksQuorum = true
	write := makeTestWrite()
	write.Deadline = time.Second
	duration, err := b.commitWrite(write)
	require.ErrorIs(t, err, wire.ErrUnavailable)
	require.Equal(t, time.Second, duration)
}

func TestEndlessDetoursEndAtTheDeadline(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = slices.Repeat([]wire.WriteReply{makeRedirection(b.getHome(1))}, 1000)
	b.gateways[1].replies = slices.Repeat([]wire.WriteReply{makeRedirection(b.getHome(0))}, 1000)
	b.requireFailureInTime(makeTestWrite(), errNoCoordinator)
}

func TestCancellationIsUnknownOnlyAfterSending(t *testing.T) {
	for _, isSent := range []bool{true, false} {
		b := newTestbed(t)
		b.gateways[0].writeLatency = time.Second
		write := makeTestWrite()
		if !isSent {
			write = b.makeConfirmedWrite(2 * time.Millisecond)
		}
		var results []error
		cancel := b.router.Commit(write, func(_ history.Result, err error) { results = append(results, err) })
		b.clock.Advance(time.Millisecond)
		cancel(context.Canceled)
		b.clock.Advance(time.Minute)
		require.Len(t, results, 1)
		require.ErrorIs(t, results[0], context.Canceled)
		require.Equal(t, isSent, errors.Is(results[0], wire.ErrOutcomeUnknown))
	}
}

func TestCancelledLocalAttemptIsWithdrawn(t *testing.T) {
	b := newTestbed(t)
	b.router.config.Self = b.getHome(0)
	var results []error
	cancel := b.router.Commit(makeTestWrite(), func(_ history.Result, err error) { results = append(results, err) })
	b.clock.Advance(time.Millisecond)
	require.True(t, b.hasLocalAttempt)
	cancel(context.Canceled)
	require.Len(t, results, 1)
	require.ErrorIs(t, results[0], context.Canceled)
	require.NotErrorIs(t, results[0], wire.ErrOutcomeUnknown)
	require.True(t, b.router.GetCoordinator(testAllocation).IsIdle())
}

func TestLateAttemptOnASilentConnectionEndsWithinFiveSeconds(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].lacksQuorum = true
	b.gateways[1] = fakeGateway{writeLatency: hungLatency, health: wire.HealthSilent}
	b.requireFailureInTime(makeTestWrite(), wire.ErrOutcomeUnknown)
	b.requireRequestCounts(1, 1, 0)
}

func TestStaleWriteIsRepeatedWithBackoff(t *testing.T) {
	const staleCount, latency = 20, 10 * time.Millisecond
	b := newTestbed(t)
	b.gateways[0] = fakeGateway{writeLatency: latency, replies: slices.Repeat([]wire.WriteReply{makeStaleReply()}, staleCount)}
	require.Greater(t, b.requireCommit(), 2*staleCount*latency)
}

func TestSlowContentionDoesNotUseUpTheTimeout(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0] = fakeGateway{writeLatency: 2 * time.Second, replies: slices.Repeat([]wire.WriteReply{makeRefusal(wire.ErrContended)}, 3)}
	b.requireCommit()
	require.Greater(t, b.getRequest(0, 3).Timeout, 2*time.Second)
}
