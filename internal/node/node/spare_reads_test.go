package node_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestBusyHardDisksReplaceASilentMemberOnlyAfterADelay(t *testing.T) {
	for _, length := range []int{rangeSize, erasure.StripeSize} {
		for _, isBusy := range []bool{false, true} {
			f, isDone := newStripeFixture(t), false
			for _, member := range f.Nodes {
				member.Store.HasBusyHardDisk = isBusy
			}
			f.DropRequest = func(_ *nodetest.Process, to cluster.NodeID, _ wire.Request) bool { return to == 1 }
			content, start := erasure.NewRange(f.blob.ID, 0, erasure.StripeSize, 0, length), f.Clock.GetElapsed()
			request := coordinator.StripeRequest{Allocation: f.client.Allocation, Range: content, Class: wire.ClassBulk}
			coordinator.FetchStripe(f.client.Environment, request, func(err error) { isDone = err == nil })
			require.True(t, f.Clock.AdvanceUntil(time.Second, func() bool { return isDone }))
			f.requireContent(content, 0, length)
			require.Equal(t, isBusy, f.Clock.GetElapsed()-start >= 500*time.Millisecond)
		}
	}
}
