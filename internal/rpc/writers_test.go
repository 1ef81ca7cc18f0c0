package rpc

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/protocol"
)

func TestFullSocketDoesNotDelayOtherPeers(t *testing.T) {
	handler, resume := newBlockingHandler(t)
	defer resume()
	f := startFixture(t, handler)
	// Each request is small enough for a shared writer, and together they exceed the kernel's buffers.
	request := &testMessage{kind: 1, data: make([]byte, chunkSize/2)}
	for range 1000 {
		f.pool.Send("paused", protocol.ClassForeground, request)
		require.NoError(t, f.callServer(nil))
	}
}
