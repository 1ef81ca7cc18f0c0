package handover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// An early handover would stop the predecessor for the whole copy.
func TestCopyIsNotReadyWhileItLacksData(t *testing.T) {
	for name, isDropped := range map[string]func(wire.Request) bool{
		"history": func(wire.Request) bool { return true },
		"fragments": func(request wire.Request) bool {
			batch, isBatch := request.(*wire.FetchBatch)
			return request.GetKind() == wire.KindFetchFragments || (isBatch && len(batch.Fragments) > 0)
		},
	} {
		c := nodetest.NewCluster(t, 1)
		c.NewClient(c.CreateAllocation()).Put("file", "content")
		c.RequireConverged(time.Second)
		c.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
			return from.ID == successor && isDropped(request)
		}
		c.StartCopy(incoming)
		isReady := func() bool { return c.Nodes[successor].Node.GetCopyProgress(c.Group.ID).IsReady }
		require.False(t, c.Clock.AdvanceUntil(time.Minute, isReady), name)
		c.DropRequest = nil
		c.WaitUntilCopyIsReady()
	}
}
