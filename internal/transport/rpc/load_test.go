package rpc

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestSlowPeerHasOneUnansweredPing(t *testing.T) {
	handler, resume := newBlockingHandler(t)
	f := startFixture(t, handler)
	result := f.startCall(&testMessage{kind: wire.KindPrepare}, &testMessage{})
	connection := f.pool.getPeer("server").connections[wire.ClassForeground].Load()
	for range 10 {
		connection.sendPing()
	}
	require.Equal(t, 2, countPendingCalls(connection))
	resume()
	require.NoError(t, receiveValue(t, result))
}

func TestRepliesReportTheDelayOfManyClients(t *testing.T) {
	const clientCount, handlingTime = 100, 50 * time.Millisecond
	f := startFixture(t, func(kind wire.Kind, payload []byte, responder Responder) {
		responder.RecordFlow(overload.Flow{})
		time.Sleep(handlingTime)
		serveEcho(kind, payload, responder)
	})
	require.NoError(t, f.callServer(nil))
	require.False(t, f.pool.GetLoadTracker().HasLoad(getElapsed()), "one client is no load")

	streams := make([]*stream, clientCount)
	for index := range streams {
		streams[index] = f.dialStream()
	}
	waitUntil(t, func() bool {
		for _, s := range streams {
			writeFrame(t, s, header{frameType: frameRequest, code: uint8(wire.KindRead)}, &testMessage{})
		}
		require.NoError(t, f.callServer(nil))
		report := f.pool.GetLoadTracker().GetPeer("server").GetReport(getElapsed())
		return report.Delay >= handlingTime/2 && report.Interval > 0
	})
}

func TestReportedDelayPostponesTheDetectionOfSilence(t *testing.T) {
	pool, report := NewPool(PoolConfig[string]{}), overload.Report{Delay: 200 * time.Millisecond}
	pool.getPeer("loaded").load.RecordReport(report.Encode(), getElapsed()+time.Hour)
	waitUntil(t, func() bool { return pool.latency.getLateThreshold(wire.CategoryRead) == report.GetAllowance() })

	connection := newClientConnection(pool.getPeer("other"), wire.ClassForeground)
	connection.stream, connection.monitored = new(stream), true
	connection.queue.hasWriter = true
	connection.sendPing()
	var silence time.Duration
	for ; !connection.health.isSilent.Load(); silence += 50 * time.Millisecond {
		connection.checkProgress(getElapsed(), 50*time.Millisecond)
	}
	require.Equal(t, minSilence+report.GetAllowance(), silence)
	require.False(t, connection.hasTrialDial)
}

func TestOnlySuccessesAllowManyTrialDials(t *testing.T) {
	budget := trialBudget{peerCount: 10}
	countTrials := func(now time.Duration) (count int) {
		for budget.tryAcquire(now, time.Second) {
			count++
		}
		return count
	}
	require.Equal(t, 2, countTrials(time.Minute))
	require.Equal(t, 1, countTrials(time.Minute+time.Second))
	for range 3 {
		budget.recordSuccess()
	}
	require.Equal(t, 6, countTrials(time.Minute+time.Second))
	require.Equal(t, 2, countTrials(time.Hour))
}
