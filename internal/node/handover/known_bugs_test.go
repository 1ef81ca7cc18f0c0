package handover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// handoverTimeout is the time after which the controllers cancel a handover.
const handoverTimeout = 20 * time.Second

func finishesHandoverInTime(c *nodetest.Cluster) bool {
	c.ChangeGroup((*cluster.Group).BeginHandover)
	return c.Clock.AdvanceUntil(handoverTimeout, func() bool {
		return c.Nodes[successor].Node.GetCopyProgress(c.Group.ID).SyncedStopEpoch == c.Group.StopEpoch
	})
}

// Each page of 1,024 fragments takes one round trip. The high latency stands for the pages of terabytes of uploads.
func TestKnownBugFinalPassListsEveryStagedFragment(t *testing.T) {
	const pageCount, latency = 8, 2500 * time.Millisecond
	for _, stagedCount := range []int{1, pageCount * 1024} {
		c := nodetest.NewCluster(t, 1)
		client := c.NewClient(c.CreateAllocation())
		for range stagedCount {
			client.StageBlob([]byte("content"), 1<<slot)
		}
		c.StartCopy(incoming)
		c.WaitUntilCopyIsReady()
		c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
			c.ExtraLatency = 0
			if request.GetKind() == wire.KindListStaged {
				c.ExtraLatency = latency
			}
			return false
		}
		require.Equal(t, stagedCount == 1, finishesHandoverInTime(c), "staged_count=%d", stagedCount)
	}
	t.Skip("known bug: the final pass of a handover lists all staged fragments again, and can exceed its timeout")
}
