package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestRefusalReachesTheCaller(t *testing.T) {
	for _, cause := range []error{fmt.Errorf("key is revoked: %w", wire.ErrPermission), errors.New("controllers are unreachable")} {
		accept := func(_ context.Context, state tls.ConnectionState, _ wire.TrafficClass) (Handler, error) {
			return nil, fmt.Errorf("%d certificate: %w", len(state.PeerCertificates), cause)
		}
		f := startConfiguredFixture(t, nil, ServerConfig{Accept: accept}, PoolConfig[string]{})
		for range 2 { // The second call fails without a dial.
			err := f.callServer(nil)
			require.ErrorIs(t, err, wire.ErrNotSent)
			require.ErrorContains(t, err, "1 certificate: "+cause.Error())
			require.Equal(t, errors.Is(cause, wire.ErrPermission), errors.Is(err, wire.ErrPermission))
		}
	}
}

func TestUntrustedClientCertificateIsAPermissionError(t *testing.T) {
	f := startFixture(t, serveEcho)
	f.tlsConfig.Certificates = newTLSConfig(t).Certificates
	require.ErrorIs(t, f.callServer(nil), wire.ErrPermission)
	require.Zero(t, f.acceptedCount.Load())
}

func TestHandshakeTimeoutClosesASilentConnection(t *testing.T) {
	f := startConfiguredFixture(t, serveEcho, ServerConfig{HandshakeTimeout: 20 * time.Millisecond}, PoolConfig[string]{})
	connection, err := net.Dial("tcp", *f.address.Load())
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestIdleClientThatIgnoresDrainIsClosed(t *testing.T) {
	f := startConfiguredFixture(t, serveEcho, ServerConfig{IdleTimeout: 10 * time.Millisecond}, PoolConfig[string]{})
	f.dialStream()
	waitUntil(t, func() bool { return f.openCount.Load() == 0 })
}

func TestMalformedFrameEndsOnlyItsConnection(t *testing.T) {
	f := startFixture(t, serveEcho)
	for name, frame := range map[string][headerSize]byte{
		"unknown type": {0, 0, 0, 0, 99},
		"server frame": {0, 0, 0, 0, byte(frameReply)},
		"oversized":    {255, 255, 255, 255, byte(frameRequest)},
	} {
		s := f.dialStream()
		_, err := s.tls.Write(frame[:])
		require.NoError(t, err, name)
		h, payload, err := readFrameAfterNotices(s)
		require.NoError(t, err, name)
		require.ErrorIs(t, decodeError(h, payload), codec.ErrMalformed, name)
		_, _, err = readFrameAfterNotices(s)
		require.Error(t, err, name)
		require.NoError(t, f.callServer(nil), name)
	}
}

func TestUndecodableRequestFailsOnlyItsCall(t *testing.T) {
	f := startFixture(t, serveEcho)
	require.ErrorIs(t, receiveValue(t, f.startCall(&wire.Inspect{}, &testMessage{})), codec.ErrMalformed)
	require.NoError(t, f.callServer(nil))
	require.EqualValues(t, 1, f.acceptedCount.Load())
}

// settleDelay gives a server that lacks a limit the time to exceed it.
const settleDelay = 200 * time.Millisecond

func TestServerStopsReadingWhileRepliesAreUnread(t *testing.T) {
	const requestCount = 200
	var servedCount atomic.Int64
	reply := &testMessage{data: make([]byte, 256<<10)}
	f := startFixture(t, func(_ wire.Kind, _ []byte, responder Responder) {
		servedCount.Add(1)
		responder.Reply(reply)
	})
	s := f.dialStream()
	for index := range uint64(requestCount) {
		writeFrame(t, s, header{frameType: frameRequest, callID: index + 1}, nil)
	}
	time.Sleep(settleDelay)
	require.Less(t, servedCount.Load(), int64(requestCount/2))
	for index := range uint64(requestCount) {
		h, _, err := readFrameAfterNotices(s)
		require.NoError(t, err)
		require.Equal(t, header{frameType: frameReply, callID: index + 1}, h)
	}
}

func TestDeferredRepliesToAClientThatDoesNotReadAreBounded(t *testing.T) {
	const requestCount = 150
	handler, responders := newDeferringHandler()
	s := startFixture(t, handler).dialStream()
	var waiting []Responder
	for index := range uint64(requestCount) {
		writeFrame(t, s, header{frameType: frameRequest, code: 1, callID: index + 1}, nil)
		waiting = append(waiting, receiveValue(t, responders))
	}
	reply := &testMessage{data: make([]byte, 1<<20)}
	for _, responder := range waiting {
		responder.Reply(reply)
	}
	var lastErr error
	for range requestCount {
		h, payload, err := readFrameAfterNotices(s)
		require.NoError(t, err)
		if h.frameType == frameError {
			lastErr = decodeError(h, payload)
		}
	}
	require.ErrorIs(t, lastErr, ErrOverloaded)
}

func TestRequestsInProgressAreLimited(t *testing.T) {
	handler, responders := newDeferringHandler()
	s := startFixture(t, handler).dialStream()
	for index := range uint64(maxActiveRequests + 10) {
		writeFrame(t, s, header{frameType: frameRequest, code: 1, callID: index + 1}, nil)
	}
	waitUntil(t, func() bool { return len(responders) >= maxActiveRequests })
	time.Sleep(settleDelay)
	require.Equal(t, maxActiveRequests, len(responders))
	for range maxActiveRequests + 10 {
		receiveValue(t, responders).Reply(nil)
	}
}

func TestConnectionBeyondTheLimitIsClosed(t *testing.T) {
	f := startConfiguredFixture(t, serveEcho, ServerConfig{MaxConnections: 1}, PoolConfig[string]{})
	first := f.dialStream()
	waitUntil(t, func() bool { return f.openCount.Load() == 1 })
	require.ErrorIs(t, f.callServer(nil), wire.ErrNotSent)
	first.close()
	waitUntil(t, func() bool { return f.callServer(nil) == nil })
}
