package handover_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestDamagedTentativeFragmentStallsNoHandover(t *testing.T) {
	for name, isAcknowledged := range map[string]bool{"acknowledged": true, "only on the predecessor": false} {
		t.Run(name, func(t *testing.T) {
			c, client := startReadyCopy(t)
			c.DropRequest = func(_ *nodetest.Process, id cluster.NodeID, request wire.Request) bool {
				return request.GetKind() == wire.KindCommit || (!isAcknowledged && request.GetKind() == wire.KindAccept && id != predecessor)
			}
			client.Coordinator.Submit(client.MakePut("file", "tentative"), func(history.Result, error) {})
			c.Clock.Advance(10 * time.Millisecond)
			client.Kill()
			c.DropRequest = nil
			require.EqualValues(t, 1, c.Inspect(predecessor, client.Allocation).TentativeBatches)
			store := c.Nodes[predecessor].Store
			for key := range kv.ScanPrefix(store.NewSnapshot(), []byte{byte(kv.SpaceFragment)}) {
				store.CorruptFragment(key)
			}
			require.True(t, finishesHandoverInTime(c))

			c.ChangeGroup((*cluster.Group).CompleteHandover)
			c.RequireConverged(time.Minute)
			expected := "content"
			if isAcknowledged {
				expected = "tentative"
			}
			c.KillNodes(7, 8, 9, 10)
			require.Equal(t, expected, c.NewClient(client.Allocation).Get("file"))
		})
	}
}
