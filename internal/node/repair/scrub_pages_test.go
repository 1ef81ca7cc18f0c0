package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scrub"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The pages have current files and earlier versions, and the damage is in the first, a middle and the last one.
func TestScrubCoversEachPageOfReferences(t *testing.T) {
	const fileCount, pageLength = 300, 70
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			c, client := startCluster(t)
			c.RepairOptions.FixedShare = 0.0005
			var keys [][]byte
			for index := range 2 * fileCount {
				path := fmt.Sprintf("%03d", index%fileCount)
				client.Put(path, "content")
				keys = append(keys, replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: client.GetBlob(path).ID}))
			}
			c.RequireConverged(time.Second)
			startNode := func() {
				c.RestartNodes(1)
				getRepairer(c, 1).MaxPageLength = pageLength
			}
			startNode()
			require.True(t, c.Nodes[1].Store.CorruptFragment(keys[fileCount]))
			require.True(t, c.Nodes[1].Store.CorruptFragment(keys[fileCount-1]))
			c.Nodes[1].Store.Write([]kv.Mutation{{Key: keys[2*fileCount-1]}})

			getRepairer(c, 1).SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
			getStatus := func() scrub.Status { return getRepairer(c, 1).GetScrubStatus() }
			require.True(t, c.Clock.AdvanceUntil(time.Hour, func() bool { return getStatus().CheckedCount > 0 }))
			require.LessOrEqual(t, getStatus().CheckedCount, uint64(pageLength))
			if restarts {
				require.True(t, c.Clock.AdvanceUntil(time.Hour, func() bool { return getStatus().CheckedCount > fileCount }))
				startNode()
			}
			require.True(t, c.Clock.AdvanceUntil(time.Hour, func() bool { return !getStatus().IsRunning }))
			require.EqualValues(t, 3, getStatus().DamagedCount)
			require.GreaterOrEqual(t, getStatus().CheckedCount, uint64(2*fileCount))
			require.LessOrEqual(t, getStatus().CheckedCount, uint64(2*fileCount+pageLength))
			if !restarts {
				require.EqualValues(t, 2*fileCount, getStatus().CheckedCount)
			}
		})
	}
}
