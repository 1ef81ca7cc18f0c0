package etcdmember

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func acceptOwnConnection(t *testing.T, listener net.Listener) net.Conn {
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return accepted
}

func TestPeerListenerOutlastsAFailedAccept(t *testing.T) {
	socket := listenOnLoopback(t).(*net.TCPListener)
	listener := newPeerListener(socket, &tls.Config{})
	require.NoError(t, socket.SetDeadline(time.Unix(1, 0)))
	require.Error(t, getError(listener.Accept()))
	require.NoError(t, socket.SetDeadline(time.Time{}))
	acceptOwnConnection(t, listener)
}

func TestPeerConnectionTimesOutWithoutAcknowledgements(t *testing.T) {
	accepted := acceptOwnConnection(t, peerListener{listenOnLoopback(t).(*net.TCPListener)})
	raw, err := accepted.(peerConnection).Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		milliseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		assert.NoError(t, err)
		assert.Equal(t, 5000, milliseconds)
	}))
}
