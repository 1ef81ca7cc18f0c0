// Package http1 is a strict HTTP/1.1 server (RFC 9112) that needs one read and one write for a small request.
//
// Unlike net/http, it has no header maps, and starts no goroutine, timer or context for a request. Most responses
// declare their length. Large bodies pass directly between the socket and the handler's buffers. See journal/http-server.md.
package http1

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/picoleta/ostraka/internal/transport/netio"
)

// Handler serves one request. It must not use request or response after it returns.
// ctx ends with the connection, not with the request, and a disconnect shows only in a read, a write or Request.HasPeerClosed.
type Handler func(ctx context.Context, request *Request, response *Response)

// Config configures Serve. Only AddRefusalHeaders, TLS and ShutdownDelay may be zero.
type Config struct {
	Handler Handler
	// AddRefusalHeaders prepares the response to a request that is too malformed for Handler.
	AddRefusalHeaders func(*Response)
	TLS               *tls.Config
	// MaxConnections is the count beyond which new connections are closed.
	MaxConnections int
	// StallTimeout bounds a TLS handshake, a whole request header, and the transfer of each 256 KiB of a body.
	StallTimeout time.Duration
	// IdleTimeout bounds the wait for a further request. It is rounded up to a multiple of StallTimeout.
	IdleTimeout time.Duration
	// ShutdownDelay is how long the server keeps serving after its context ends. Meanwhile each response closes
	// its connection, because closing an idle connection fails a request that is in transit.
	ShutdownDelay time.Duration
	// ShutdownTimeout ends the remaining requests after ShutdownDelay, once none has advanced for this long.
	ShutdownTimeout time.Duration
	Logger          *slog.Logger
}

type server struct {
	Config
	// isDraining is set when ShutdownDelay begins, and isClosing when it ends.
	isDraining, isClosing atomic.Bool
	// hasProgress is set whenever a connection moves its deadline.
	hasProgress atomic.Bool
	// logLimiter keeps peers from producing a log line for each connection.
	logLimiter *rate.Limiter
	goroutines sync.WaitGroup
	pauses     pauseDetector

	mutex         sync.Mutex
	connections   map[*connection]struct{}
	acceptedCount uint64
}

// Serve accepts connections until ctx ends or listener fails, and then shuts down. It closes listener.
func Serve(ctx context.Context, listener net.Listener, config Config) error {
	s := &server{Config: config, logLimiter: rate.NewLimiter(1, 20), connections: map[*connection]struct{}{}}
	lifetime, abort := context.WithCancel(context.WithoutCancel(ctx))
	defer abort()
	defer listener.Close()
	go s.pauses.watchProcess(lifetime)
	stop := context.AfterFunc(ctx, func() {
		s.isDraining.Store(true)
		time.AfterFunc(s.ShutdownDelay, func() { listener.Close() })
	})
	err := netio.AcceptConnections(listener,
		func(socket net.Conn) { s.startConnection(lifetime, socket) },
		func(err error) { s.logWarning("cannot accept a connection", "error", err) })
	if stop() {
		return fmt.Errorf("accept a connection: %w", err)
	}
	s.waitForRequests()
	return nil
}

func (s *server) startConnection(lifetime context.Context, socket net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) >= s.MaxConnections {
		socket.Close()
		return
	}
	c := newConnection(s, socket)
	s.acceptedCount++
	c.number, c.acceptTime = s.acceptedCount, time.Now()
	s.connections[c] = struct{}{}
	s.goroutines.Go(func() {
		c.serveRequests(lifetime)
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.connections, c)
	})
}

// waitForRequests closes the idle connections, and waits for the others while they advance.
func (s *server) waitForRequests() {
	s.isClosing.Store(true)
	s.mutex.Lock()
	for c := range s.connections {
		c.closeIfIdle()
	}
	s.mutex.Unlock()
	isFinished := make(chan struct{})
	go func() {
		s.goroutines.Wait()
		close(isFinished)
	}()
	s.hasProgress.Store(true)
	for s.hasProgress.Swap(false) {
		select {
		case <-isFinished:
			return
		case <-time.After(s.ShutdownTimeout):
		}
	}
	s.Logger.Warn("aborting requests that made no progress during the shutdown timeout", "timeout", s.ShutdownTimeout)
}

func (s *server) logWarning(message string, attributes ...any) {
	if s.logLimiter.Allow() {
		s.Logger.Warn(message, attributes...)
	}
}
