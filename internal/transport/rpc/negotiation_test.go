package rpc

import (
	"context"
	"crypto/tls"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// growingMessage has one byte for each version from 2, whose value is that version.
type growingMessage struct{ fields [3]uint8 }

func (*growingMessage) GetKind() wire.Kind { return 0 }

func (m *growingMessage) Code(c *codec.Codec) {
	for index := range m.fields {
		if c.HasVersion(wire.Version(2 + index)) {
			codec.Uint(c, &m.fields[index])
		}
	}
}

func makeBuild(minVersion, maxVersion wire.Version) cluster.Build {
	return cluster.Build{Release: "9.9.9", MinVersion: minVersion, MaxVersion: maxVersion}
}

func serveGrowingMessage(_ wire.Kind, payload []byte, responder Responder) {
	if err := codec.DecodeVersion(payload, new(growingMessage), responder.GetVersion()); err != nil {
		responder.Fail(err)
		return
	}
	responder.Reply(&growingMessage{[3]uint8{2, 3, 4}})
}

func TestConnectionUsesTheHighestCommonVersion(t *testing.T) {
	for _, test := range []struct {
		client, server cluster.Build
		expected       [3]uint8
	}{
		{makeBuild(2, 4), makeBuild(2, 2), [3]uint8{2}},
		{makeBuild(2, 4), makeBuild(2, 3), [3]uint8{2, 3}},
		{makeBuild(2, 3), makeBuild(2, 4), [3]uint8{2, 3}},
		{makeBuild(2, 4), makeBuild(3, 5), [3]uint8{2, 3, 4}},
	} {
		mayAdmit := make(chan struct{})
		accept := func(context.Context, tls.ConnectionState, wire.TrafficClass) (Handler, error) {
			<-mayAdmit
			return serveGrowingMessage, nil
		}
		f := startConfiguredFixture(t, nil, ServerConfig{build: test.server, Accept: accept}, PoolConfig[string]{Build: test.client})
		var early, late growingMessage
		// This request is encoded before the version is known.
		result := f.startCall(&growingMessage{[3]uint8{2, 3, 4}}, &early)
		close(mayAdmit)
		require.NoError(t, receiveValue(t, result), "%v", test)
		require.NoError(t, receiveValue(t, f.startCall(&growingMessage{[3]uint8{2, 3, 4}}, &late)), "%v", test)
		require.Equal(t, test.expected, early.fields)
		require.Equal(t, test.expected, late.fields)
	}
}

func TestRefusalNamesBothVersions(t *testing.T) {
	for expected, client := range map[string]cluster.Build{"wire version 2": makeBuild(1, 2), "wire version 6": makeBuild(5, 6)} {
		f := startConfiguredFixture(t, serveEcho, ServerConfig{build: makeBuild(3, 4)}, PoolConfig[string]{Build: client})
		err := f.callServer(nil)
		require.ErrorIs(t, err, wire.ErrNotSent)
		require.ErrorContains(t, err, "the server is release 9.9.9 (wire versions 3 to 4), and the client asks for "+expected)
		require.Zero(t, f.acceptedCount.Load())
	}
}

func TestClientWithoutAProtocolIsRefused(t *testing.T) {
	f := startFixture(t, serveEcho)
	connection, err := tls.Dial("tcp", *f.address.Load(), f.tlsConfig)
	require.NoError(t, err)
	defer connection.Close()
	received, _ := io.ReadAll(connection) // The server closes without a TLS alert.
	require.Contains(t, string(received), "incompatible version")
	require.Zero(t, f.acceptedCount.Load())
}
