package server

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.uber.org/zap"
	"golang.org/x/sys/unix"
)

func openTestPeerListener(t *testing.T) net.Listener {
	tlsInfo, err := transport.SelfCert(zap.NewNop(), t.TempDir(), []string{"127.0.0.1:0"}, 1)
	require.NoError(t, err)
	listener, err := listenForPeers("127.0.0.1:0", tlsInfo)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func acceptOwnConnection(t *testing.T, listener net.Listener) net.Conn {
	dialed, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	accepted, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return accepted
}

func TestPeerListenerOutlastsAFailedAccept(t *testing.T) {
	listener := openTestPeerListener(t).(peerListener)
	require.NoError(t, listener.SetDeadline(time.Unix(1, 0)))
	require.Error(t, getError(listener.Accept()))
	require.NoError(t, listener.SetDeadline(time.Time{}))
	acceptOwnConnection(t, listener)
}

func TestPeerConnectionTimesOutWithoutAcknowledgements(t *testing.T) {
	accepted := acceptOwnConnection(t, openTestPeerListener(t))
	raw, err := accepted.(*tls.Conn).NetConn().(peerConnection).Conn.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, raw.Control(func(descriptor uintptr) {
		milliseconds, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT)
		assert.NoError(t, err)
		assert.Equal(t, 5000, milliseconds)
	}))
}
