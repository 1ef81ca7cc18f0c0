package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestRestartedServerIsUsedAtItsNewAddress(t *testing.T) {
	handler, responders := newDeferringHandler()
	f := startFixture(t, handler)
	require.Equal(t, wire.HealthUp, f.pool.GetHealth("server"))
	result := f.startCall(&testMessage{kind: 1}, &testMessage{})
	responder := receiveValue(t, responders)

	f.stopServer()
	responder.Reply(&testMessage{})
	err := receiveValue(t, result)
	require.Error(t, err)
	require.NotErrorIs(t, err, wire.ErrNotSent)
	require.Equal(t, wire.HealthDown, f.pool.GetHealth("server"))
	require.ErrorIs(t, f.callServer(nil), wire.ErrNotSent)

	f.startServer(serveEcho, ServerConfig{})
	f.waitForHealth(wire.HealthUp)
	require.NoError(t, f.callServer(nil))
}

func TestCallWaitsForTheDialAfterAnOldFailure(t *testing.T) {
	f := startFixture(t, serveEcho)
	f.stopServer()
	require.Error(t, f.callServer(nil))
	f.startServer(serveEcho, ServerConfig{})
	time.Sleep(failureLifetime)
	require.NoError(t, f.callServer(nil))
}

func TestRedialsAreRateLimited(t *testing.T) {
	var dialCount atomic.Int64
	pool := NewPool(PoolConfig[int]{Resolve: func(int) (string, *tls.Config, error) {
		dialCount.Add(1)
		return "", nil, errors.New("unknown node")
	}})
	defer pool.Close()
	start := time.Now()
	waitUntil(t, func() bool {
		pool.Send(1, wire.ClassForeground, &testMessage{})
		pool.GetHealth(1)
		return dialCount.Load() >= 4
	})
	require.GreaterOrEqual(t, time.Since(start), 3*minRedialDelay)
}

func TestPausedServerIsSlowUntilItResumes(t *testing.T) {
	handler, resume := newBlockingHandler(t)
	f := startFixture(t, handler)
	require.NoError(t, f.callServer(nil))
	result := f.startCall(&testMessage{kind: 1}, &testMessage{})
	f.waitForHealth(wire.HealthSlow)
	resume()
	require.NoError(t, receiveValue(t, result))
	f.waitForHealth(wire.HealthUp)
}

func TestStallOfRepairIsRememberedAndLeavesTheHealthUp(t *testing.T) {
	handler, resume := newBlockingHandler(t)
	f := startFixture(t, handler)
	require.False(t, f.pool.HasRepairStalled("server"))
	result := make(chan error, 1)
	f.pool.Call("server", wire.ClassRepair, &testMessage{kind: 1}, &testMessage{}, func(err error) { result <- err })
	waitUntil(t, func() bool { return f.pool.HasRepairStalled("server") })
	resume()
	require.NoError(t, receiveValue(t, result))
	require.True(t, f.pool.HasRepairStalled("server"))
	require.Equal(t, wire.HealthUp, f.pool.GetHealth("server"))
}

func TestSilentServerBecomesDown(t *testing.T) {
	handler, _ := newBlockingHandler(t)
	f := startConfiguredFixture(t, handler, ServerConfig{}, PoolConfig[string]{CallTimeout: 2 * time.Second})
	require.NoError(t, f.callServer(nil))
	require.ErrorIs(t, receiveValue(t, f.startCall(&testMessage{kind: 1}, &testMessage{})), ErrTimeout)
	waitUntil(t, func() bool { return f.pool.getPeer("server").failure.Load() != nil })
}

func TestHungHandshakeIsSlowAndThenTimesOut(t *testing.T) {
	accept := func(ctx context.Context, _ tls.ConnectionState, _ wire.TrafficClass) (Handler, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	f := startConfiguredFixture(t, nil, ServerConfig{Accept: accept}, PoolConfig[string]{CallTimeout: 2 * time.Second})
	result := f.startCall(&testMessage{}, &testMessage{})
	f.waitForHealth(wire.HealthSlow)
	require.ErrorIs(t, receiveValue(t, result), ErrTimeout)
	f.waitForHealth(wire.HealthDown)
	require.ErrorIs(t, f.callServer(nil), wire.ErrNotSent)
}

func TestAnsweredPingsPreventAStall(t *testing.T) {
	var health connectionHealth
	for range 10 {
		health.recordProgress(0)
		require.False(t, health.recordInterval(time.Millisecond, minSilence, false))
		require.True(t, health.recordInterval(time.Millisecond, minSilence, false))
		require.False(t, health.isSlow())
	}
	require.False(t, health.recordInterval(time.Millisecond, minSilence, false))
	require.True(t, health.isSlow())
}

func TestPingsForAParkedCallBackOff(t *testing.T) {
	const interval = 5 * time.Millisecond
	var health connectionHealth
	pingCount, now := 0, time.Duration(0)
	for ; now < 4*time.Second; now += interval {
		if health.recordInterval(interval, minSilence, false) {
			pingCount++
			health.recordProgress(now)
			health.recordPingReply(now)
		}
	}
	require.Less(t, pingCount, 30)
	health.recordUse(now)
	for range 1 + stallIntervalCount {
		health.recordInterval(interval, minSilence, false)
	}
	require.True(t, health.isSlow(), "a new call detects a pause as quickly as the first")
}

// latencyModel feeds replies of ten peers to the estimators, on a simulated clock.
type latencyModel struct {
	statistics latencyStatistics
	peers      [10]connectionHealth
	now        time.Duration
}

func (m *latencyModel) addReplies(roundCount int, category wire.LatencyCategory, getLatency func(peerIndex int) time.Duration) {
	for range roundCount {
		m.now += 5 * time.Millisecond
		for index := range m.peers {
			now := time.Hour + m.now
			m.peers[index].recordLatency(&m.statistics, pendingCall{category: category, startedAt: now - getLatency(index)}, now)
		}
	}
}

func (m *latencyModel) listLaggingPeers() (indexes []int) {
	for index := range m.peers {
		if m.peers[index].laggingUntil.Load() != 0 {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func newLatencySource(usual, ofFirstPeer time.Duration) func(int) time.Duration {
	random := rand.New(rand.NewPCG(3, 4))
	return func(peerIndex int) time.Duration {
		if peerIndex == 0 {
			return ofFirstPeer
		}
		return usual/2 + time.Duration(random.Int64N(int64(usual)))
	}
}

func TestSlowDiskLagsAlthoughReadsAreQuick(t *testing.T) {
	var model latencyModel
	model.addReplies(10, wire.CategoryWrite, newLatencySource(time.Millisecond, 50*time.Millisecond))
	require.Empty(t, model.listLaggingPeers(), "one slow sync is not persistent")
	for range 30 {
		model.addReplies(1, wire.CategoryWrite, newLatencySource(time.Millisecond, 50*time.Millisecond))
		model.addReplies(1, wire.CategoryRead, newLatencySource(time.Millisecond, time.Millisecond))
	}
	require.Equal(t, []int{0}, model.listLaggingPeers())
	model.addReplies(300, wire.CategoryWrite, newLatencySource(time.Millisecond, time.Millisecond))
	require.Empty(t, model.listLaggingPeers())
}

func TestHedgeDelayFollowsOverloadButNotOneSlowPeer(t *testing.T) {
	var model latencyModel
	model.addReplies(500, wire.CategoryRead, newLatencySource(100*time.Microsecond, 100*time.Microsecond))
	require.Equal(t, minHedgeDelay, model.statistics.getHedgeDelay())

	model.addReplies(500, wire.CategoryRead, newLatencySource(2*time.Millisecond, 200*time.Millisecond))
	require.Less(t, model.statistics.getHedgeDelay(), 8*time.Millisecond)
	require.Equal(t, []int{0}, model.listLaggingPeers())

	model.addReplies(15, wire.CategoryRead, newLatencySource(50*time.Millisecond, 50*time.Millisecond))
	require.Greater(t, model.statistics.getHedgeDelay(), 75*time.Millisecond)
	model.addReplies(300, wire.CategoryRead, newLatencySource(50*time.Millisecond, 50*time.Millisecond))
	require.Empty(t, model.listLaggingPeers())
}
