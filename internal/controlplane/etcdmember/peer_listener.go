package etcdmember

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/picoleta/ostraka/internal/base/resource"
)

// peerListener has the timeouts of rafthttp.NewListener, which stops accepting for good at its first error.
type peerListener struct {
	*net.TCPListener
}

func listenForPeers(address string, tlsInfo transport.TLSInfo) (net.Listener, error) {
	tlsConfig, err := tlsInfo.ServerConfig()
	if err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, fmt.Errorf("listen for the other controllers: %w", err)
	}
	return newPeerListener(listener.(*net.TCPListener), tlsConfig), nil
}

func newPeerListener(listener *net.TCPListener, tlsConfig *tls.Config) net.Listener {
	return tls.NewListener(resource.LimitListener(peerListener{listener}, resource.SharePeerPort.CountDescriptors), tlsConfig)
}

func (l peerListener) Accept() (net.Conn, error) {
	connection, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	// Raft writes its streams to accepted connections, and the reading end has no timeout. Once a stream
	// whose packets are dropped has failed, Raft sends its messages over new connections.
	setAcknowledgementTimeout(connection, rafthttp.ConnWriteTimeout)
	return peerConnection{connection}, nil
}

// peerConnection ignores the error of setting a deadline, because the transfer reports a closed socket.
type peerConnection struct{ net.Conn }

func (c peerConnection) Read(buffer []byte) (int, error) {
	_ = c.SetReadDeadline(time.Now().Add(rafthttp.ConnReadTimeout))
	return c.Conn.Read(buffer)
}

func (c peerConnection) Write(data []byte) (int, error) {
	_ = c.SetWriteDeadline(time.Now().Add(rafthttp.ConnWriteTimeout))
	return c.Conn.Write(data)
}

type comparisonFlagKey struct{}

func attachComparisonFlag(ctx context.Context, _ net.Conn) context.Context {
	return context.WithValue(ctx, comparisonFlagKey{}, new(atomic.Bool))
}

// getComparisonFlag returns the connection's flag for serveEtcd.
func getComparisonFlag(ctx context.Context) *atomic.Bool {
	return ctx.Value(comparisonFlagKey{}).(*atomic.Bool)
}
