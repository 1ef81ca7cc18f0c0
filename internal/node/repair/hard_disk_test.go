package repair_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestRebuildOnHardDisksFetchesLongRunsAndStoresThemInParts(t *testing.T) {
	const stripeCount = 32
	// A share of 5 turns the throttle off, as on an idle node.
	for fixedShare, stepLengths := range map[float64][]int{5: {30, 2}, 0.1: {16, 16}} {
		t.Run(fmt.Sprint("fixedShare=", fixedShare), func(t *testing.T) {
			c, client := startCluster(t)
			content := makeContent(stripeCount * erasure.StripeSize)
			blob := client.PutStaged("large", content, cluster.AllSlots)
			c.Clock.Advance(time.Second)
			c.KillNodes(1)
			var runLengths []int
			c.DropRequest = func(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
				if batch, isBatch := request.(*wire.FetchBatch); isBatch {
					for _, fetch := range batch.Fragments {
						runLengths = append(runLengths, len(fetch.Addresses))
					}
				}
				return false
			}
			store := memstore.New(memstore.SyncManual)
			store.IsPresent, c.RepairOptions.FixedShare = true, fixedShare
			c.ReplaceMember(0, 1, store)
			c.RequireConverged(time.Minute)
			client.RequireFragments(0, blob, content)
			require.Equal(t, slices.Repeat(stepLengths[:1], cluster.DataCount), runLengths[:cluster.DataCount])
			require.Equal(t, slices.Repeat(stepLengths[1:], cluster.DataCount), runLengths[cluster.DataCount:])
			require.Less(t, store.GetLargestWriteSize(), 3*erasure.MaxFragmentSize)
		})
	}
}

// The target loses each write of a run once, and keeps each once.
func TestPowerCutAtEveryWriteOfARebuiltRunLosesNothing(t *testing.T) {
	const stripeCount = 8
	c, client := startCluster(t)
	content := makeContent(stripeCount * erasure.StripeSize)
	blob := client.PutStaged("large", content, cluster.AllSlots)
	c.Clock.Advance(time.Second)
	store := memstore.New(memstore.SyncManual)
	store.IsPresent = true
	c.ReplaceMember(0, 1, store)
	countFragments := func() (count int) {
		for range kv.ScanPrefix(store, kv.MakeKey(kv.SpaceFragment, client.Allocation, 0)) {
			count++
		}
		return count
	}
	cutCount := 0
	for storedCount := 0; storedCount < stripeCount; storedCount, cutCount = countFragments(), cutCount+1 {
		for start := c.Clock.GetElapsed(); countFragments() == storedCount; c.Clock.Advance(100 * time.Microsecond) {
			require.Less(t, c.Clock.GetElapsed()-start, time.Minute)
		}
		require.Positive(t, store.CountUnsyncedWrites())
		if cutCount%2 == 1 {
			c.KillNodes(1)
			store.Sync()
		}
		c.RestartNodes(1)
		require.EqualValues(t, stripeCount-countFragments(), getRepairer(c, 1).Inventory.GetEntry(client.Allocation).MissingFragments)
	}
	require.Equal(t, stripeCount, cutCount, "a write has two fragments")
	c.RequireConverged(time.Minute)
	client.RequireFragments(0, blob, content)
}

// The backlog is the 780 GB that each node gets when one of 15 racks is lost.
func TestRebuildAsksForMoreDiskTimeAsRedundancyFalls(t *testing.T) {
	const fragmentCount = 3_000_000
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	target := getRepairer(c, 1)
	target.SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	setBacklog := func(count int64) {
		summary := inventory.Summary{MissingFragments: uint64(count), StateDigest: target.Inventory.GetEntry(client.Allocation).StateDigest}
		summary.Committed, summary.Usage = c.Inspect(1, client.Allocation).Committed, inventory.Usage{StoredBytes: count * erasure.StripeSize}
		target.ObserveReplica(client.Allocation, &summary)
		c.Clock.Advance(time.Minute)
	}
	require.Zero(t, target.GetRequestedDiskPercent())
	setBacklog(fragmentCount)
	require.EqualValues(t, 38, target.GetRequestedDiskPercent())
	setBacklog(fragmentCount / 10)
	require.EqualValues(t, 4, target.GetRequestedDiskPercent())
	for index, expected := range []uint8{16, 61, 100} {
		c.KillNodes(cluster.NodeID(10 - index))
		c.Clock.Advance(time.Minute)
		require.Equal(t, expected, target.GetRequestedDiskPercent())
	}
}

func TestSourceGivesRepairTheHighestRecentShare(t *testing.T) {
	c, client := startCluster(t)
	c.Nodes[1].Store.IsPresent = true
	c.RestartNodes(1)
	requestShare := func(percent uint8) float64 {
		isAnswered := false
		request := &wire.FetchBatch{Fragments: []wire.FetchFragments{{Allocation: client.Allocation}}, DiskPercent: percent}
		getRepairer(c, 1).Serve(request, func(codec.Value) { isAnswered = true })
		require.False(t, isAnswered, "the request must leave the worker")
		c.Clock.Advance(6 * time.Second)
		require.True(t, isAnswered)
		return c.Nodes[1].Store.RepairShare
	}
	require.Equal(t, []float64{0.2, 0.4, 0.4, 0.2}, []float64{requestShare(20), requestShare(40), requestShare(20), requestShare(20)})
}
