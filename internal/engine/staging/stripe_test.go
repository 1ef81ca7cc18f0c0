package staging

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestMembersLearnOfAnIncompleteStripeAtOnce(t *testing.T) {
	c := nodetest.NewCluster(t, 1)
	client := c.NewClient(c.CreateAllocation())
	c.KillNodes(1, 2, 3)
	var blob cluster.UniqueID
	content := make([]byte, erasure.StripeSize)
	upload := NewStager(client.Environment).StartUpload(client.Allocation, MaxBlobStripes, new(deadline.Deadline))
	upload.AddStripe(len(content), func(stripe *Stripe, err error) {
		require.NoError(t, err)
		blob = stripe.Blob
		stripe.Send(new(erasure.Encode(blob, 0, content)), func() {})
	})
	c.Clock.Advance(20 * time.Millisecond)
	c.RestartNodes(1, 2, 3)
	require.EqualValues(t, 0b111, c.Nodes[10].Node.FindIncompleteStaging(c.Group.ID))
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return c.Nodes[10].Node.FindIncompleteStaging(c.Group.ID) == 0 }))
	for slot := range cluster.AllSlots.All() {
		client.RequireFragments(slot, history.Blob{ID: blob, Size: erasure.StripeSize}, content)
	}
}
