package rpc

import (
	"io"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestProbeFailsOnAPathThatCarriesOnlyTheHandshake(t *testing.T) {
	const jumboFrameSize = 9000
	f := startFixture(t, serveEcho)
	require.NoError(t, f.pool.Probe(t.Context(), "server"))

	server, err := net.Dial("tcp", *f.address.Load())
	require.NoError(t, err)
	relay, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer relay.Close()
	f.address.Store(new(relay.Addr().String()))
	go func() {
		defer server.Close()
		client, err := relay.Accept()
		if err != nil {
			return
		}
		defer client.Close()
		go func() { _, _ = io.Copy(client, server) }()
		_, _ = io.CopyN(server, client, jumboFrameSize)
	}()
	require.ErrorContains(t, f.pool.Probe(t.Context(), "server"), "ping of")
}
