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

// droppingWriter discards its input once isDropping is set, like a firewall that has lost the state of a connection.
type droppingWriter struct {
	io.Writer
	isDropping atomic.Bool
}

func (w *droppingWriter) Write(data []byte) (int, error) {
	if w.isDropping.Load() {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func (f *fixture) startCallInClass(class wire.TrafficClass) <-chan error {
	result := make(chan error, 1)
	f.pool.Call("server", class, &testMessage{}, &testMessage{}, func(err error) { result <- err })
	return result
}

// openDroppingConnection leaves the pool with a connection of class that carries no further request.
func (f *fixture) openDroppingConnection(class wire.TrafficClass) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	defer listener.Close()
	serverAddress := f.address.Swap(new(listener.Addr().String()))
	defer f.address.Store(serverAddress)
	result := f.startCallInClass(class)
	clientSocket, err := listener.Accept()
	require.NoError(f.t, err)
	f.t.Cleanup(func() { clientSocket.Close() })
	serverSocket, err := net.Dial("tcp", *serverAddress)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { serverSocket.Close() })
	requests := &droppingWriter{Writer: serverSocket}
	go func() { _, _ = io.Copy(requests, clientSocket) }()
	go func() { _, _ = io.Copy(clientSocket, serverSocket) }()
	require.NoError(f.t, receiveValue(f.t, result))
	requests.isDropping.Store(true)
}

func TestSilentForegroundConnectionClosesIdleOnes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, serveEcho)
	f.openDroppingConnection(wire.ClassBulk)
	f.openDroppingConnection(wire.ClassForeground)
	require.Error(t, f.callServer(nil))
	f.waitForHealth(wire.HealthUp)
	require.NoError(t, receiveValue(t, f.startCallInClass(wire.ClassBulk)))
}

func TestSilentConnectionIsReplacedBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, serveEcho)
	f.openDroppingConnection(wire.ClassForeground)
	require.ErrorContains(t, f.callServer(nil), "a new one works")
	require.NoError(t, f.callServer(nil), "the peer must not count as down")
}

func TestSilentBulkConnectionIsReplacedBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, serveEcho)
	f.openDroppingConnection(wire.ClassBulk)
	require.ErrorIs(t, receiveValue(t, f.startCallInClass(wire.ClassBulk)), wire.ErrConnectionReplaced)
	require.NoError(t, receiveValue(t, f.startCallInClass(wire.ClassBulk)), "the peer must not count as down")
}

func TestServerAnnouncesEachPauseOfItsInput(t *testing.T) {
	handler, responders := newDeferringHandler()
	s := startFixture(t, handler).dialStream()
	const requestSize, requestCount = maxActiveRequestBytes / 8, 8
	// This request frees too little to end the pause.
	writeFrame(t, s, header{frameType: frameRequest, code: 1, callID: 1}, nil)
	for index := range uint64(requestCount) {
		writeFrame(t, s, header{frameType: frameRequest, code: 1, callID: index + 2}, &testMessage{data: make([]byte, requestSize)})
	}
	waitUntil(t, func() bool { return len(responders) > requestCount })
	receiveValue(t, responders).Reply(nil)
	reply, _, err := readFrameAfterNotices(s)
	require.NoError(t, err)
	require.EqualValues(t, 1, reply.callID)
	notice, _, err := s.readFrame()
	require.NoError(t, err)
	require.Equal(t, header{frameType: frameReply}, header{frameType: notice.frameType, callID: notice.callID})

	time.Sleep(settleDelay)
	receiveValue(t, responders).Reply(nil)
	for noticeCount := 0; notice.callID == 0; noticeCount++ {
		require.LessOrEqual(t, noticeCount, int(maxBusyTime/noticeInterval), "the write of a notice must not prompt another")
		notice, _, err = s.readFrame()
		require.NoError(t, err)
	}
}
