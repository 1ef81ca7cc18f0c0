package gateway

import (
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConnectionBeyondTheLimitIsClosed(t *testing.T) {
	observeState := limitConnections(1)
	openConnection := func() (isAdmitted bool) {
		connection, peer := net.Pipe()
		defer peer.Close()
		go func() { _, _ = io.Copy(io.Discard, peer) }()
		observeState(connection, http.StateNew)
		_, err := connection.Write([]byte{0})
		return err == nil
	}
	require.True(t, openConnection())
	require.False(t, openConnection())
	for range 2 {
		observeState(nil, http.StateClosed)
	}
	require.True(t, openConnection())
}
