package rpc

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestDrainWaitsForRepliesUntilItsTimeout(t *testing.T) {
	responders := make(chan Responder, 2)
	f := startFixture(t, func(_ wire.Kind, _ []byte, responder Responder) { responders <- responder })
	results := make(chan error, 2)
	for range 2 {
		f.pool.Call("peer", wire.ClassForeground, &testMessage{}, &testMessage{}, func(err error) { results <- err })
	}
	answered, _ := <-responders, <-responders
	context.AfterFunc(f.server.accepting, func() {
		time.Sleep(10 * time.Millisecond)
		answered.Reply(&testMessage{})
	})
	f.server.Drain()
	require.NoError(t, <-results)
	require.Error(t, <-results)
}
