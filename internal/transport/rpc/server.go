package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/resource"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/transport/netio"
)

const (
	// defaultServerIdleTimeout exceeds that of a pool, so the client normally closes first.
	defaultServerIdleTimeout = 5 * time.Minute
	// defaultMaxConnections lets 40,000 mounts use one allocation, each with its three traffic classes. Each takes 20 to 50 KiB.
	defaultMaxConnections = 128 << 10
	// drainTimeout is what a hung client adds to a shutdown.
	drainTimeout = time.Second
)

// Handler serves one request. It runs on the connection's reader goroutine, in arrival order,
// so while it blocks, later requests and the replies of earlier handler calls wait. It owns payload.
type Handler func(kind wire.Kind, payload []byte, responder Responder)

// ServerConfig configures a Server. A zero timeout or limit selects the default.
type ServerConfig struct {
	// TLS authenticates both sides. The server sets the ALPN names on a copy.
	TLS *tls.Config
	// Accept returns the handler of a new connection, and may block for up to HandshakeTimeout.
	// Its error reaches the client; one that wraps wire.ErrPermission stays recognizable.
	// ctx ends when the connection does.
	Accept func(ctx context.Context, state tls.ConnectionState, class wire.TrafficClass) (Handler, error)
	// HandshakeTimeout covers the TLS handshake and Accept.
	HandshakeTimeout time.Duration
	// IdleTimeout is the time without a request after which the client is asked to close.
	// After a second such period, the server closes the connection itself.
	IdleTimeout time.Duration
	// MaxConnections is the number of connections beyond which a new one is closed at once. It is at most half of the descriptor limit.
	MaxConnections int
	// Logger defaults to slog.Default.
	Logger *slog.Logger

	// build defaults to wire.GetBuild.
	build cluster.Build
}

type remoteAddressKey struct{}

// GetRemoteAddress takes the context of ServerConfig.Accept.
func GetRemoteAddress(ctx context.Context) net.Addr { return ctx.Value(remoteAddressKey{}).(net.Addr) }

// Server serves the connections of Pools.
type Server struct {
	config ServerConfig
	ctx    context.Context
	cancel context.CancelFunc
	// accepting ends at Drain or Close.
	accepting     context.Context
	stopAccepting context.CancelFunc
	// mutex orders additions to connections before the wait in Close.
	mutex           sync.Mutex
	connections     sync.WaitGroup
	connectionCount atomic.Int64
	watch           handlerWatch
	loss            lossMeter
}

// NewServer returns a server that is not listening yet.
func NewServer(config ServerConfig) *Server {
	config.build = cmp.Or(config.build, wire.GetBuild())
	config.TLS = newServerTLSConfig(config.TLS, config.build)
	config.HandshakeTimeout = cmp.Or(config.HandshakeTimeout, defaultHandshakeTimeout)
	config.IdleTimeout = cmp.Or(config.IdleTimeout, defaultServerIdleTimeout)
	config.MaxConnections = cmp.Or(config.MaxConnections, defaultMaxConnections)
	config.Logger = cmp.Or(config.Logger, slog.Default())
	ctx, cancel := context.WithCancel(context.Background())
	accepting, stopAccepting := context.WithCancel(ctx)
	return &Server{config: config, ctx: ctx, cancel: cancel, accepting: accepting, stopAccepting: stopAccepting}
}

// Serve accepts connections from a plain TCP listener. After Drain or Close, it closes listener and returns nil.
func (s *Server) Serve(listener net.Listener) error {
	defer listener.Close()
	defer context.AfterFunc(s.accepting, func() { _ = listener.Close() })()
	err := netio.AcceptConnections(listener, s.startConnection, func(err error) {
		s.config.Logger.Warn("cannot accept a connection", "address", listener.Addr(), "error", err)
	})
	if s.accepting.Err() != nil {
		return nil
	}
	return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
}

// GetQueueDelay returns the delay that the replies report.
func (s *Server) GetQueueDelay() time.Duration { return s.watch.meter.RefreshDelay(getElapsed()) }

// Drain refuses new connections, and asks each client to close after its last reply. After drainTimeout, it closes the rest.
func (s *Server) Drain() {
	s.mutex.Lock()
	s.stopAccepting()
	s.mutex.Unlock()
	defer time.AfterFunc(drainTimeout, s.cancel).Stop()
	s.connections.Wait()
	s.watch.close()
}

// Close closes all connections and waits until no Handler or Accept call runs. Later replies are dropped.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.connections.Wait()
	s.watch.close()
}

func (s *Server) startConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maxCount := min(s.config.MaxConnections, resource.ShareMainPort.CountDescriptors())
	if s.accepting.Err() != nil || s.connectionCount.Load() >= int64(maxCount) {
		_ = connection.Close()
		return
	}
	s.connectionCount.Add(1)
	s.connections.Go(func() {
		defer s.connectionCount.Add(-1)
		err := s.serveConnection(connection)
		s.config.Logger.Debug("connection ended", "client", connection.RemoteAddr(), "error", err)
	})
}

func (s *Server) serveConnection(connection net.Conn) error {
	ctx, cancel := context.WithCancel(context.WithValue(s.ctx, remoteAddressKey{}, connection.RemoteAddr()))
	defer cancel()
	c := newServerConnection(newStream(connection, s.config.TLS, tls.Server), &s.watch, cancel)
	c.loss, c.lossMeter = new(connectionLoss), &s.loss
	context.AfterFunc(ctx, c.close)
	if err := s.watch.open(); err != nil {
		return err
	}

	timeout := time.AfterFunc(s.config.HandshakeTimeout, cancel)
	handler, err := s.admitClient(ctx, c)
	timeout.Stop()
	if err != nil {
		return err
	}
	defer context.AfterFunc(s.accepting, func() {
		// Close also ends accepting. A client that received a drain frame would not mark the closed server down.
		if s.ctx.Err() == nil {
			c.requestDrain()
		}
	})()
	return c.serveRequests(handler, s.config.IdleTimeout)
}

// admitClient runs the handshake and tells the client the decision of the accept hook.
func (s *Server) admitClient(ctx context.Context, c *serverConnection) (Handler, error) {
	if err := c.stream.tls.Handshake(); err != nil {
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	state := c.stream.tls.ConnectionState()
	var handler Handler
	version, class, err := identifyProtocol(state.NegotiatedProtocol, s.config.build)
	if err == nil {
		c.setProtocol(version, class)
		handler, err = s.config.Accept(ctx, state, class)
	}
	if err != nil {
		c.sendNow(encodeError(0, err))
		return nil, err
	}
	c.sendNow(header{frameType: frameReady}, nil)
	return handler, nil
}
