package rpc

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// throttledReader passes 4 KiB each 10 ms while isThrottled is set.
type throttledReader struct {
	source      io.Reader
	isThrottled *atomic.Bool
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	if r.isThrottled.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	return r.source.Read(buffer[:min(len(buffer), 4<<10)])
}

// startThrottledRelay puts a relay for one connection in front of the server.
func (f *fixture) startThrottledRelay(throttlesRequests, throttlesReplies *atomic.Bool) {
	server, err := net.Dial("tcp", *f.address.Load())
	require.NoError(f.t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _, _ = listener.Close(), server.Close() })
	f.address.Store(new(listener.Addr().String()))
	go func() {
		client, err := listener.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go func() { _, _ = io.Copy(server, throttledReader{client, throttlesRequests}) }()
		_, _ = io.Copy(client, throttledReader{server, throttlesReplies})
	}()
}

func TestSlowTransferOutlastsCallTimeout(t *testing.T) {
	const callTimeout = 3 * time.Second
	for index, direction := range []string{"request", "reply"} {
		t.Run(direction, func(t *testing.T) {
			t.Parallel()
			f := startConfiguredFixture(t, serveEcho, ServerConfig{}, PoolConfig[string]{CallTimeout: callTimeout})
			var isThrottled [2]atomic.Bool
			isThrottled[index].Store(true)
			f.startThrottledRelay(&isThrottled[0], &isThrottled[1])
			result := f.startCall(&testMessage{data: make([]byte, 4<<20)}, &testMessage{})
			sentAt := getElapsed()
			waitUntil(t, func() bool {
				return len(result) > 0 || f.pool.GetProgressTime("server", sentAt) > sentAt+callTimeout+time.Second
			})
			isThrottled[index].Store(false)
			require.NoError(t, receiveValue(t, result))
		})
	}
}

func TestServerReportsBusyHandler(t *testing.T) {
	for requestSize, expectedCallID := range map[int]byte{10: 0, 1 << 20: 7} {
		handler, resume := newBlockingHandler(t)
		s := startFixture(t, handler).dialStream()
		writeFrame(t, s, header{frameType: frameRequest, code: uint8(wire.KindPrepare), callID: 7}, &testMessage{data: make([]byte, requestSize)})
		h, payload, err := s.readFrame()
		require.NoError(t, err)
		require.Equal(t, header{frameType: frameReply}, h)
		require.Equal(t, []byte{expectedCallID}, payload, "only the handling of a large request is progress")
		resume()
	}
}

func TestProgressOfLaterCallDoesNotCount(t *testing.T) {
	var log progressLog
	log.addEvent(time.Second, 2*time.Second)
	log.addEvent(3*time.Second, 4*time.Second)
	require.Zero(t, log.getProgressTime(time.Second/2))
	require.Equal(t, 2*time.Second, log.getProgressTime(2*time.Second))
	require.Equal(t, 4*time.Second, log.getProgressTime(3*time.Second))
}

func TestEndOfOwnPauseCountsAsProgress(t *testing.T) {
	pool := NewPool(PoolConfig[string]{})
	require.Zero(t, pool.GetProgressTime("server", 0))
	now, overdue := getElapsed(), &pool.monitors[wire.ClassBulk]
	overdue.isRunning, overdue.dueAt = true, now-minPause
	require.GreaterOrEqual(t, pool.GetProgressTime("server", 0), now)
}

// readFrameAfterNotices skips the notices that a server sends whenever a busy machine delays it.
func readFrameAfterNotices(s *stream) (header, []byte, error) {
	for {
		if h, payload, err := s.readFrame(); err != nil || h != (header{frameType: frameReply}) {
			return h, payload, err
		}
	}
}

func TestQuestionAboutContactPromptsAPing(t *testing.T) {
	f := startFixture(t, serveEcho)
	for range 2 {
		askedAt := getElapsed()
		waitUntil(t, func() bool { return f.pool.GetContactTime("server") >= askedAt })
	}
}
