package rpc

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestFullSocketDoesNotDelayOtherPeers(t *testing.T) {
	handler, resume := newBlockingHandler(t)
	defer resume()
	f := startFixture(t, handler)
	// Each request is small enough for a shared writer, and together they exceed the kernel's buffers.
	request := &testMessage{kind: 1, data: make([]byte, chunkSize/2)}
	for range 1000 {
		f.pool.Send("paused", wire.ClassForeground, request)
		require.NoError(t, f.callServer(nil))
	}
}

// Each reply is the only outstanding one, so its caller writes it until the kernel's buffers are full.
func TestLoneRepliesToAClientThatDoesNotReadNeitherBlockNorReorder(t *testing.T) {
	const replyCount = 1000
	handler, responders := newDeferringHandler()
	s := startFixture(t, handler).dialStream()
	makeReply := func(callID uint64) *testMessage {
		return &testMessage{data: bytes.Repeat([]byte{byte(callID)}, chunkSize/2)}
	}
	sentCount := uint64(0)
	for hasBacklog := false; !hasBacklog; {
		sentCount++
		require.Less(t, sentCount, uint64(replyCount), "the kernel's buffers never filled")
		writeFrame(t, s, header{frameType: frameRequest, code: 1, callID: sentCount}, &testMessage{})
		responder := receiveValue(t, responders)
		// Until the handler has returned, the reader writes the reply, and a full socket blocks it on purpose.
		waitUntil(t, func() bool {
			responder.connection.mutex.Lock()
			defer responder.connection.mutex.Unlock()
			return responder.connection.inlineCallID == 0
		})
		responder.Reply(makeReply(sentCount))
		responder.connection.mutex.Lock()
		hasBacklog = responder.connection.queue.byteCount > 4*chunkSize
		responder.connection.mutex.Unlock()
	}

	for callID := uint64(1); callID <= sentCount; callID++ {
		h, payload, err := readFrameAfterNotices(s)
		require.NoError(t, err)
		require.Equal(t, callID, h.callID)
		require.Equal(t, codec.Encode(makeReply(callID)), payload)
	}
}
