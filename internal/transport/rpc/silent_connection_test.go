package rpc

import (
	"io"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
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

func TestKnownBugSilentConnectionIsNotRedialedBeforeItsTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, serveEcho)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	serverAddress := f.address.Swap(new(listener.Addr().String()))
	firstResult := f.startCall(&testMessage{}, &testMessage{})
	clientSocket, err := listener.Accept()
	require.NoError(t, err)
	defer clientSocket.Close()
	serverSocket, err := net.Dial("tcp", *serverAddress)
	require.NoError(t, err)
	defer serverSocket.Close()
	requests := &droppingWriter{Writer: serverSocket}
	go func() { _, _ = io.Copy(requests, clientSocket) }()
	go func() { _, _ = io.Copy(clientSocket, serverSocket) }()
	require.NoError(t, receiveValue(t, firstResult))

	f.address.Store(serverAddress)
	requests.isDropping.Store(true)
	require.ErrorIs(t, f.callServer(nil), ErrTimeout, "if the call ends sooner, the bug is fixed")
	t.Skip("known bug: calls wait for 5 s on a connection that drops packets, and then fail, although a new connection would work")
}
