package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestStripeIsRequestedAgainAfterItsConnectionsAreReplaced(t *testing.T) {
	client, isDone := newScenario(t).newClient(), false
	request := StripeRequest{Allocation: testAllocation, Class: wire.ClassBulk}
	FetchStripe(client.env, request, func(*erasure.Fragments, error) { isDone = true })
	client.advanceClock(2500 * time.Millisecond)
	for _, message := range client.takeMessages(wire.KindFetchFragments, allMembers) {
		message.done(wire.ErrConnectionReplaced)
	}
	client.advanceClock(2 * maxHedgeInterval)
	require.False(t, isDone)
	require.NotEmpty(t, client.takeMessages(wire.KindFetchFragments, allMembers))
	client.advanceClock(stallTimeout - 2500*time.Millisecond)
	require.True(t, isDone, "a replacement is no progress")
}

// busyTransport has other calls to each node, which end a millisecond after their start.
type busyTransport struct{ *testClient }

func (busyTransport) GetProgressTime(_ cluster.NodeID, sentAt time.Duration) time.Duration {
	return sentAt + time.Millisecond
}

// A path that drops only large packets admits each new connection.
func TestRepeatedReplacementsDoNotProlongAStripe(t *testing.T) {
	client, isDone := newScenario(t).newClient(), false
	client.env.Transport = busyTransport{client}
	request := StripeRequest{Allocation: testAllocation, Class: wire.ClassBulk}
	FetchStripe(client.env, request, func(*erasure.Fragments, error) { isDone = true })
	for range 3 {
		client.advanceClock(2 * time.Second)
		for _, message := range client.takeMessages(wire.KindFetchFragments, allMembers) {
			message.done(wire.ErrConnectionReplaced)
		}
	}
	require.True(t, isDone)
}
