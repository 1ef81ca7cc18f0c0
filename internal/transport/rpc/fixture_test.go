package rpc

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// testTimeout only keeps a failing test from hanging.
const testTimeout = 30 * time.Second

type testMessage struct {
	kind wire.Kind
	data []byte
}

func (m *testMessage) GetKind() wire.Kind  { return m.kind }
func (m *testMessage) Code(c *codec.Codec) { c.Bytes(&m.data) }

func serveEcho(_ wire.Kind, payload []byte, responder Responder) {
	var message testMessage
	if err := codec.Decode(payload, &message); err != nil {
		responder.Fail(err)
		return
	}
	responder.Reply(&message)
}

// newTLSConfig returns a configuration for both sides that trusts only its own certificate.
func newTLSConfig(t testing.TB) *tls.Config {
	publicKey, privateKey, err := ed25519.GenerateKey(rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{NotAfter: time.Now().Add(time.Hour), IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	roots := x509.NewCertPool()
	roots.AddCert(certificate)
	return &tls.Config{
		Certificates: []tls.Certificate{{Certificate: [][]byte{encoded}, PrivateKey: privateKey}},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// fixture is a server on the loopback interface and a pool that resolves every key to it.
type fixture struct {
	t         testing.TB
	tlsConfig *tls.Config
	server    *Server
	pool      *Pool[string]
	address   atomic.Pointer[string]
	// acceptedCount counts all admitted connections, and openCount those that have not ended.
	acceptedCount, openCount atomic.Int64
}

func startFixture(t testing.TB, handler Handler) *fixture {
	return startConfiguredFixture(t, handler, ServerConfig{}, PoolConfig[string]{})
}

func startConfiguredFixture(t testing.TB, handler Handler, serverConfig ServerConfig, poolConfig PoolConfig[string]) *fixture {
	f := &fixture{t: t, tlsConfig: newTLSConfig(t)}
	f.startServer(handler, serverConfig)
	poolConfig.Resolve = func(string) (string, *tls.Config, error) { return *f.address.Load(), f.tlsConfig, nil }
	f.pool = NewPool(poolConfig)
	t.Cleanup(f.pool.Close)
	return f
}

// startServer listens on a new port, to which the pool resolves from then on.
func (f *fixture) startServer(handler Handler, config ServerConfig) {
	config.TLS = f.tlsConfig
	if config.Accept == nil {
		config.Accept = func(ctx context.Context, _ tls.ConnectionState, _ wire.TrafficClass) (Handler, error) {
			f.acceptedCount.Add(1)
			f.openCount.Add(1)
			context.AfterFunc(ctx, func() { f.openCount.Add(-1) })
			return handler, nil
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	server := NewServer(config)
	f.server = server
	f.address.Store(new(listener.Addr().String()))
	result := make(chan error, 1)
	go func() { result <- server.Serve(listener) }()
	f.t.Cleanup(func() {
		server.Close()
		require.NoError(f.t, <-result)
	})
}

// stopServer closes the server and its connections. Later dials reach a listener of the
// test that closes each connection, because another process could take the freed port.
func (f *fixture) stopServer() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(f.t, err)
	f.t.Cleanup(func() { listener.Close() })
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Close()
		}
	}()
	f.address.Store(new(listener.Addr().String()))
	f.server.Close()
}

func (f *fixture) startCall(request wire.Request, reply codec.Value) <-chan error {
	result := make(chan error, 1)
	f.pool.Call("server", wire.ClassForeground, request, reply, func(err error) { result <- err })
	return result
}

func (f *fixture) callServer(data []byte) error {
	return receiveValue(f.t, f.startCall(&testMessage{data: data}, &testMessage{}))
}

func (f *fixture) waitForHealth(expected wire.Health) {
	waitUntil(f.t, func() bool { return f.pool.GetHealth("server") == expected })
}

// dialStream returns an admitted connection on which the test exchanges frames itself.
func (f *fixture) dialStream() *stream {
	s, err := f.pool.getPeer("server").dial(f.t.Context(), wire.ClassForeground)
	require.NoError(f.t, err)
	require.NoError(f.t, s.socket.SetDeadline(time.Now().Add(testTimeout)))
	return s
}

func writeFrame(t testing.TB, s *stream, h header, value codec.Value) {
	frame, err := appendFrame(nil, h, value, wire.MaxVersion)
	require.NoError(t, err)
	_, err = s.tls.Write(frame)
	require.NoError(t, err)
}

func waitUntil(t testing.TB, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, testTimeout, time.Millisecond)
}

func receiveValue[T any](t testing.TB, channel <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-channel:
	case <-time.After(testTimeout):
		require.FailNow(t, "no value was received", "timeout %v", testTimeout)
	}
	return value
}

// newBlockingHandler returns a handler that stops the reader, like a paused process, for a request with kind 1.
func newBlockingHandler(t testing.TB) (handler Handler, resume func()) {
	ctx, resume := context.WithCancel(t.Context())
	return func(kind wire.Kind, payload []byte, responder Responder) {
		if kind == 1 {
			<-ctx.Done()
		}
		serveEcho(kind, payload, responder)
	}, resume
}

// newDeferringHandler returns a handler that passes the responder of a request with kind 1 to the test.
func newDeferringHandler() (Handler, <-chan Responder) {
	responders := make(chan Responder, 2*maxActiveRequests)
	return func(kind wire.Kind, payload []byte, responder Responder) {
		if kind == 1 {
			responders <- responder
		} else {
			serveEcho(kind, payload, responder)
		}
	}, responders
}
