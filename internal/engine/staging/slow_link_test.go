package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// unevenLink gives all of its bandwidth to the connection of node 10, until transferEnd.
type unevenLink struct {
	*nodetest.Process
	transferEnd time.Duration
	callError   error
}

func (l unevenLink) GetProgressTime(node cluster.NodeID, _ time.Duration) time.Duration {
	if node != cluster.MemberCount {
		return 0
	}
	return min(l.GetElapsed(), l.transferEnd)
}

// Call completes nothing, and fails each request to the first four nodes with callError, unless that is nil.
func (l unevenLink) Call(node cluster.NodeID, _ wire.TrafficClass, _ wire.Request, _ codec.Value, done func(error)) {
	if l.callError != nil && node <= toleratedFailures+1 {
		l.AfterFunc(time.Millisecond, func() { done(l.callError) })
	}
}

func TestStripeWaitsWhileAnyFragmentAdvances(t *testing.T) {
	const transferDuration = 30 * time.Second
	for name, test := range map[string]struct {
		callError        error
		killedNodes      []cluster.NodeID
		expectedDuration time.Duration
	}{
		"starved connections": {nil, nil, transferDuration + deadline.Timeout},
		"closed connections":  {wire.ErrNotSent, nil, transferDuration + deadline.Timeout},
		"dead nodes":          {wire.ErrNotSent, []cluster.NodeID{1, 2, 3, 4}, refusalDelay},
	} {
		c := nodetest.NewCluster(t, 1)
		client := c.NewClient(c.CreateAllocation())
		c.KillNodes(test.killedNodes...)
		c.Clock.Advance(deadline.Timeout)
		startedAt, hasEnded := c.Clock.GetElapsed(), false
		client.Environment.Transport = unevenLink{client.Process, startedAt + transferDuration, test.callError}
		content := make([]byte, erasure.StripeSize)
		upload := NewStager(client.Environment).StartUpload(client.Allocation, MaxBlobStripes, new(deadline.Deadline))
		upload.AddStripe(len(content), func(stripe *Stripe, err error) {
			require.NoError(t, err)
			stripe.Send(new(erasure.Encode(stripe.Blob, 0, content)), func() { hasEnded = true })
		})
		require.True(t, c.Clock.AdvanceUntil(2*transferDuration, func() bool { return hasEnded }), name)
		require.InDelta(t, test.expectedDuration, c.Clock.GetElapsed()-startedAt, float64(2*retryInterval), name)
	}
}
