package router

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// updateGateways changes each fake gateway while calls may be in progress.
func (b *testbed) updateGateways(update func(rank int, gateway *fakeGateway)) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for rank := range b.gateways {
		update(rank, &b.gateways[rank])
	}
}

// injectDelay makes each tick of the monitor late by the returned variable, and gives the peers peerDelay.
func (b *testbed) injectDelay(delay, peerDelay time.Duration) *atomic.Int64 {
	injected := new(atomic.Int64)
	injected.Store(int64(delay))
	b.router.monitor.sleep = func(interval time.Duration) { time.Sleep(interval + time.Duration(injected.Load())) }
	b.updateGateways(func(_ int, gateway *fakeGateway) { gateway.report.delay = peerDelay })
	return injected
}

// runUntilDeclining keeps the gateway active until its state is expected, and returns the time that took, at most a minute.
func (b *testbed) runUntilDeclining(expected bool) time.Duration {
	start := time.Now()
	for time.Since(start) < time.Minute && b.router.monitor.getRemainingDecline() > 0 != expected {
		b.router.monitor.recordActivity()
		time.Sleep(tickInterval)
	}
	return time.Since(start)
}

// becomeHome makes the router the first gateway in the rendezvous order.
func (b *testbed) becomeHome() { b.router.config.Self = b.order[0] }

func TestSlowGatewayDeclinesAndForwardsItsOwnWrites(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.becomeHome()
		delay := b.injectDelay(20*time.Millisecond, time.Millisecond)
		require.Less(b.t, b.runUntilDeclining(true), time.Second)
		b.requireCommit()
		b.requireRequestCounts(0, 1, 0)
		require.Equal(b.t, &report{}, b.router.makeReport(&reportRequest{}))

		delay.Store(int64(6 * time.Millisecond))
		require.Equal(b.t, time.Minute, b.runUntilDeclining(false), "half of the threshold extends a decline")
		delay.Store(0)
		require.InDelta(b.t, minDeclinePeriod, b.runUntilDeclining(false), float64(time.Second))

		delay.Store(int64(20 * time.Millisecond))
		b.runUntilDeclining(true)
		require.Greater(b.t, b.router.monitor.getRemainingDecline(), minDeclinePeriod, "a recurrence lengthens the period")
	})
}

func TestGatewayThatIsNotFarSlowerThanItsPeersRemainsAHome(t *testing.T) {
	for delay, peerDelay := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 40 * time.Millisecond,
		8 * time.Millisecond:   time.Microsecond,
		50 * time.Millisecond:  0,
	} {
		runTestbed(t, func(b *testbed) {
			b.injectDelay(delay, peerDelay)
			require.Equal(b.t, time.Minute, b.runUntilDeclining(true), "delay %v, peer delay %v", delay, peerDelay)
		})
	}
}

// reachDeclinerLimit makes the first gateways decline for duration.
func (b *testbed) reachDeclinerLimit(duration time.Duration) {
	for _, gateway := range b.order[:minDeclinerLimit] {
		b.router.getLiveness(home{gateway: gateway}).recordReply(b.router.getElapsed(), homeState{remainingDecline: duration})
	}
}

func TestDeclinesDoNotCascade(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.reachDeclinerLimit(30 * time.Second)
		b.injectDelay(20*time.Millisecond, time.Millisecond)
		require.InDelta(b.t, 30*time.Second, b.runUntilDeclining(true), float64(time.Second), "the decline waits for the end of another")
	})
}

func TestSinglePauseCausesNoDecline(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		delay := b.injectDelay(3*time.Second, time.Millisecond)
		time.AfterFunc(time.Second, func() { delay.Store(0) })
		require.Equal(b.t, time.Minute, b.runUntilDeclining(true))
	})
}

// fakeMembers is a group of which reachableCount members answer.
type fakeMembers struct {
	wire.Transport
	reachableCount atomic.Uint32
}

func (*fakeMembers) RequestRefresh() {}

func (*fakeMembers) GetGroup(cluster.GroupID) *cluster.Group {
	group := &cluster.Group{Epoch: 1}
	for slot := range group.Members {
		group.Members[slot].Node = cluster.NodeID(slot + 1)
	}
	return group
}

func (m *fakeMembers) Call(node cluster.NodeID, _ wire.TrafficClass, _ wire.Request, _ codec.Value, done func(error)) {
	if uint32(node) <= m.reachableCount.Load() {
		go done(nil)
	}
}

// removeQuorum leaves the gateway one member short of a quorum.
func (b *testbed) removeQuorum() *fakeMembers {
	members, env := new(fakeMembers), b.router.config.Environment
	members.reachableCount.Store(cluster.WriteQuorum - 1)
	env.Transport, env.Directory = members, members
	return members
}

func TestDeclinerLimitAppliesToAGatewayWithoutAQuorumOnlyIfItIsLate(t *testing.T) {
	for _, test := range []struct {
		delay                        time.Duration
		isAtLimit, isDeclineExpected bool
	}{{minSlowDelay, true, false}, {minSlowDelay - 1, true, true}, {minSlowDelay, false, true}} {
		runTestbed(t, func(b *testbed) {
			b.removeQuorum()
			b.gateways[2].report.hasQuorum = true
			if test.isAtLimit {
				b.reachDeclinerLimit(time.Minute)
			}
			b.router.monitor.delay.Store(int64(test.delay))
			b.router.monitor.compareWithPeers(&testAllocation, false)
			require.Equal(b.t, test.isDeclineExpected, b.router.monitor.getRemainingDecline() > 0, "%+v", test)
		})
	}
}

func TestGatewayWithoutAQuorumDeclinesOnlyIfAPeerHasOne(t *testing.T) {
	for _, hasPeerQuorum := range []bool{true, false} {
		runTestbed(t, func(b *testbed) {
			members := b.removeQuorum()
			b.gateways[2].report.hasQuorum = hasPeerQuorum
			b.router.monitor.recordLocalWrite(testAllocation, b.router.config.Coordinators.GetEntry(testAllocation))
			if !hasPeerQuorum {
				require.Equal(b.t, time.Minute, b.runUntilDeclining(true))
				return
			}
			require.Less(b.t, b.runUntilDeclining(true), time.Second)
			require.Equal(b.t, time.Minute, b.runUntilDeclining(false))
			members.reachableCount.Store(cluster.WriteQuorum)
			require.InDelta(b.t, minDeclinePeriod, b.runUntilDeclining(false), float64(time.Second))
		})
	}
}

func TestDecliningHomeIsAskedOnceAndRegainsItsWrites(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].remainingDecline = minDeclinePeriod
		for range 100 {
			require.Zero(b.t, b.requireCommit())
			time.Sleep(100 * time.Millisecond)
		}
		b.requireRequestCounts(1, 100, 0)
		require.True(b.t, b.gateways[1].requests[0].MayRefuseVersion, "a declined write has no copy")

		b.updateGateways(func(_ int, gateway *fakeGateway) { gateway.remainingDecline = 0 })
		time.Sleep(minDeclinePeriod)
		b.requireCommit()
		b.requireRequestCounts(2, 100, 0)
	})
}

func TestWriteAtAHomeThatBeginsToDeclineMovesWithTheSameOperation(t *testing.T) {
	runTestbed(t, func(b *testbed) {
		b.gateways[0].writeLatency = 4 * time.Second
		time.AfterFunc(500*time.Millisecond, func() {
			b.updateGateways(func(rank int, gateway *fakeGateway) {
				if rank == 0 {
					gateway.remainingDecline = minDeclinePeriod
				}
			})
		})
		require.Less(b.t, b.requireCommit(), 600*time.Millisecond)
		require.Equal(b.t, b.getOperation(0, 0), b.getOperation(1, 0))
	})
}
