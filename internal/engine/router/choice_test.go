package router

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

func TestHungHomeIsBypassedWithTheSameOperationAndRegainsItsWrites(t *testing.T) {
	b := newTestbed(t)
	b.requireCommit()
	b.gateways[0] = hungGateway
	require.Equal(t, 48*time.Millisecond, b.requireCommit())
	require.Equal(t, b.getOperation(0, 0), b.getOperation(1, 0))
	require.False(t, b.gateways[1].requests[0].MayRefuseVersion)
	require.Zero(t, b.requireCommit(), "a suspected gateway costs no further time")
	b.requireRequestCounts(1, 2, 0)

	b.clock.Advance(hungLatency)
	require.Equal(t, 48*time.Millisecond, b.requireCommit(), "a long pause does not raise the timeout")
	b.requireRequestCounts(2, 3, 0)
}

func TestFirstContactAllowsTimeForTheHandshake(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0] = hungGateway
	require.Equal(t, 256*time.Millisecond, b.requireCommit())
}

func TestSlowWriteOfAResponsiveHomeIsNotBypassed(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0] = fakeGateway{writeLatency: 3 * time.Second, probeLatency: 10 * time.Millisecond}
	b.requireCommit()
	b.requireRequestCounts(1, 0, 0)
	require.Less(t, b.gateways[0].probeCount, 25, "the probes back off")
}

func TestOverloadedHomeIsBypassedOnlyOnce(t *testing.T) {
	b := newTestbed(t)
	b.requireCommit()
	b.gateways[0] = fakeGateway{writeLatency: 300 * time.Millisecond, probeLatency: 200 * time.Millisecond}
	for range 50 {
		b.requireCommit()
		b.clock.Advance(300 * time.Millisecond)
	}
	b.requireRequestCounts(50, 1, 0)
}

func TestManyHungHomesLeaveTimeForTheLocalCoordinator(t *testing.T) {
	b := newTestbedWithGateways(t, 35)
	for rank := range b.gateways {
		b.gateways[rank] = hungGateway
	}
	b.router.Commit(makeTestWrite(), func(history.Result, error) {})
	b.clock.Advance(2 * time.Second)
	require.True(t, b.hasLocalAttempt)
}

func makeRedirection(holder wire.Home) wire.WriteReply {
	return wire.WriteReply{Attempt: wire.Attempt{Err: wire.ErrContended, Holder: holder}}
}

func TestWritesFollowTheNamedHolderWhileOthersUseItToo(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{makeRedirection(b.getHome(2))}
	shared := wire.WriteReply{Attempt: wire.Attempt{Result: history.Result{Version: 100}}}
	b.gateways[2].replies = []wire.WriteReply{shared, shared, shared}
	for range 4 {
		require.Zero(t, b.requireCommit())
		b.clock.Advance(idlePeriod * 3 / 4)
	}
	b.requireRequestCounts(1, 0, 4)
	b.requireCommit()
	b.requireRequestCounts(2, 0, 4)
}

func TestWritesFollowTheNamedHolderWhileItIsSlow(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{makeRedirection(b.getHome(2))}
	b.gateways[2].writeLatency = 3 * idlePeriod
	b.router.Commit(makeTestWrite(), func(history.Result, error) {})
	b.clock.Advance(2 * idlePeriod)
	b.requireCommit()
	b.requireRequestCounts(1, 0, 2)
	b.clock.Advance(idlePeriod)
	b.requireCommit()
	b.requireRequestCounts(2, 0, 2)
}

// makeObservedWrite returns a write, and access to the submission of its latest attempt.
func makeObservedWrite() (write Write, getSubmission func() *coordinator.Submission) {
	var latest *coordinator.Submission
	write = makeTestWrite()
	write.Confirm = func(submission *coordinator.Submission, _ time.Duration, done func(error)) func() {
		latest = submission
		done(nil)
		return func() {}
	}
	return write, func() *coordinator.Submission { return latest }
}

func TestHolderThatMembersHearIsDisplacedOnlyAfterALastingSuspicion(t *testing.T) {
	b := newTestbed(t)
	b.requireCommit()
	b.gateways[0] = hungGateway
	b.gateways[1].replies = slices.Repeat([]wire.WriteReply{makeRedirection(b.getHome(0))}, 1000)
	write, getSubmission := makeObservedWrite()
	b.router.Commit(write, func(history.Result, error) {})
	isDisplaced := func(request *wire.WriteRequest) bool { return request.Displaced == b.getHome(0) }
	b.clock.Advance(maxProbeLatency)
	require.False(t, slices.ContainsFunc(b.gateways[1].requests, isDisplaced))
	require.Less(t, len(b.gateways[1].requests), 2*int(maxProbeLatency/checkInterval), "the detours are paced")
	require.False(t, b.hasLocalAttempt)
	b.clock.Advance(100 * time.Millisecond)
	require.Equal(t, b.getHome(0), getSubmission().Displaced)
	require.False(t, slices.ContainsFunc(b.gateways[1].requests, isDisplaced), "the holder may not reach another gateway")
	require.True(t, b.hasLocalAttempt, "the testbed has no member")
}

func TestHomeWithoutAQuorumIsDisplacedForThatAllocation(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{makeRefusal(wire.ErrUnavailable)}
	b.requireCommit()
	require.True(t, b.getRequest(0, 0).FailsWithoutQuorum)
	require.Equal(t, b.getHome(0), b.getRequest(1, 0).Displaced)
	b.requireCommit()
	b.requireRequestCounts(1, 2, 0)
	require.False(t, b.router.getPeer(b.getHome(0)).isSuspected())
}

func TestOnlyTheLastAttemptWaitsForSilentMembers(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].replies = []wire.WriteReply{makeRefusal(wire.ErrUnavailable)}
	b.gateways[1].replies = b.gateways[0].replies
	write, getSubmission := makeObservedWrite()
	b.requireFailureInTime(write, wire.ErrUnavailable)
	require.True(t, b.getRequest(0, 0).FailsWithoutQuorum)
	require.True(t, b.getRequest(1, 0).FailsWithoutQuorum)
	require.True(t, b.hasLocalAttempt)
	require.False(t, getSubmission().FailsWithoutQuorum, "the nodes may be down for everyone")
}

func TestStarvedHomeIsDisplacedAndRegainsItsWrites(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].delay = minStarvedDelay
	// The second write probes the next home.
	for range 2 {
		b.requireCommit()
		b.clock.Advance(checkInterval)
	}
	b.gateways[0].delay = 0
	b.requireCommit()
	require.Equal(t, b.getHome(0), b.getRequest(1, 0).Displaced)
	b.clock.Advance(checkInterval)
	b.requireCommit()
	b.requireRequestCounts(3, 1, 0)
}

func TestOutdatedDelayDisplacesNoHome(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].delay = minStarvedDelay
	for range 5 {
		b.requireCommit()
		b.clock.Advance(starvationLifetime)
	}
	b.requireRequestCounts(5, 0, 0)
}

func TestWriteReturnsToAStarvedHomeThatMembersProtect(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].delay = minStarvedDelay
	b.gateways[1].replies = slices.Repeat([]wire.WriteReply{makeRedirection(b.getHome(0))}, 1000)
	for range 3 {
		b.requireCommit()
		b.clock.Advance(checkInterval)
	}
	b.requireRequestCounts(3, 1, 0)
}

// In release 0.1.0, each home that shed its writes made the next one slow, until none was left.
func TestDelayThatTheNextHomeSharesMovesNothing(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0].delay, b.gateways[1].delay = 40*time.Millisecond, 11*time.Millisecond
	for range 100 {
		b.requireCommit()
		b.clock.Advance(checkInterval)
	}
	// The idle third gateway is never a candidate.
	b.requireRequestCounts(100, 0, 0)
}

// lateClock fires each timer late by the next element of latenesses, and then on time.
type lateClock struct {
	*virtualtime.Clock
	latenesses []time.Duration
}

func (c *lateClock) AfterFunc(delay time.Duration, f func()) wire.Timer {
	if len(c.latenesses) > 0 {
		delay, c.latenesses = delay+c.latenesses[0], c.latenesses[1:]
	}
	return c.Clock.AfterFunc(delay, f)
}

func TestOnlyRepeatedLatenessCountsAsStarvation(t *testing.T) {
	measurePeak := func(latenesses ...time.Duration) (peak time.Duration) {
		clock := &lateClock{virtualtime.NewClock(), latenesses}
		meter := &delayMeter{clock: clock}
		for range 100 {
			meter.keepRunning(clock.GetElapsed())
			clock.Advance(checkInterval)
			peak = max(peak, meter.getDelay())
		}
		clock.Advance(2 * idlePeriod)
		require.False(t, meter.isRunning.Load(), "an idle gateway keeps waking up")
		return peak
	}
	require.Less(t, measurePeak(time.Second), minStarvedDelay)
	require.Greater(t, measurePeak(slices.Repeat([]time.Duration{22 * time.Millisecond, 0, 0, 0}, 15)...), minStarvedDelay)
}

func TestRendezvousIsBalancedAndMovesOnlyTheLostGatewaysAllocations(t *testing.T) {
	const gatewayCount, allocationCount = 8, 8000
	var gateways []cluster.Gateway
	for id := range cluster.GatewayID(gatewayCount) {
		gateways = append(gateways, cluster.Gateway{ID: id + 1, Up: true})
	}
	reduced := slices.Clone(gateways)
	reduced[0].Up = false
	homeCounts := map[cluster.GatewayID]int{}
	for serial := range uint64(allocationCount) {
		allocation := cluster.AllocationID{Serial: serial + 1}
		order := slices.Collect(rankGateways(gateways, 0, allocation))
		require.Len(t, order, gatewayCount)
		homeCounts[order[0]]++
		expected := slices.DeleteFunc(order, func(id cluster.GatewayID) bool { return id == 1 })
		require.Equal(t, expected, slices.Collect(rankGateways(reduced, 0, allocation)))
	}
	for _, gateway := range gateways {
		require.InEpsilon(t, allocationCount/gatewayCount, homeCounts[gateway.ID], 0.1)
	}
}

func TestHomeWithABrokenConnectionIsDisplacedAtOnce(t *testing.T) {
	b := newTestbed(t)
	b.clock.Advance(time.Second)
	b.gateways[0].callError = wire.ErrNotSent
	require.Zero(t, b.requireCommit())
	require.Equal(t, b.getHome(0), b.getRequest(1, 0).Displaced)
}

func TestHomeThatAnswersOnlyProbesIsDisplaced(t *testing.T) {
	b := newTestbed(t)
	b.gateways[0] = fakeGateway{writeLatency: hungLatency, health: wire.HealthSilent}
	require.InDelta(t, idlePeriod, b.requireCommit(), float64(checkInterval))
	require.Equal(t, b.getHome(0), b.getRequest(1, 0).Displaced)
}
