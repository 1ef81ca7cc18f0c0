package server

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func TestKnownBugOneKeyOccupiesAllForegroundDiskWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t, 1)
		process, store := c.Nodes[1].Process, &heldStore{Store: memstore.New(memstore.SyncAutomatic), permits: make(chan struct{})}
		defer close(store.permits)
		config := repair.Config{Node: 1, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default()}
		target := node.Start(node.Config{Config: config, DiskQueue: newDiskQueue(new(callbackGate))})
		require.True(t, c.Clock.AdvanceUntil(time.Minute, target.IsReady))
		fetchOnNewConnection := func(client *nodetest.Client, requestCount int) {
			handleFetch := newBulkFetchHandler(target, client.Process)
			for range requestCount {
				request := &wire.FetchFragments{Allocation: client.Allocation, Addresses: make([]wire.FragmentAddress, 1)}
				handleFetch(codec.Encode(request), new(countingResponder))
			}
			synctest.Wait()
		}
		busyClient := c.NewClient(c.CreateAllocation())
		for range foregroundWorkerCount / maxBulkFetches {
			fetchOnNewConnection(busyClient, maxBulkFetches)
		}
		require.EqualValues(t, foregroundWorkerCount, store.readCount.Load(), "the bug no longer shows: delete this test and its known issue")
		fetchOnNewConnection(c.NewClient(c.CreateAllocation()), 1)
		require.EqualValues(t, foregroundWorkerCount, store.readCount.Load(), "the bug no longer shows: delete this test and its known issue")
		store.permits <- struct{}{}
		synctest.Wait()
		require.EqualValues(t, foregroundWorkerCount+1, store.readCount.Load())
	})
	t.Skip("known bug: two connections of one key occupy all foreground disk workers, and another allocation's read waits")
}
