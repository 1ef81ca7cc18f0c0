package rpc

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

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

func TestKnownBugSilentBulkConnectionIsNotRedialedBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	f := startConfiguredFixture(t, serveEcho, ServerConfig{}, PoolConfig[string]{CallTimeout: defaultCallTimeout / backgroundTimeoutFactor})
	f.openDroppingConnection(wire.ClassBulk)
	require.ErrorContains(t, receiveValue(t, f.startCallInClass(wire.ClassBulk)), "nothing received", "the bug no longer shows")
	t.Skip("known bug: a transfer waits for 15 s on a bulk connection that drops packets, although a new connection would work")
}
