package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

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
