package server

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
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

// stalledStore applies the backpressure of a log whose sync hangs: a write waits until resumed is closed.
type stalledStore struct {
	kv.Store
	isStalled bool
	resumed   chan struct{}
}

func (s *stalledStore) GetCachedView() kv.Store { return s }

func (s *stalledStore) Write(mutations []kv.Mutation) kv.Position {
	if s.isStalled {
		<-s.resumed
	}
	return s.Store.Write(mutations)
}

func TestKnownBugBackpressureOfTheLogStallsAConnectionReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t, 1)
		process, store := c.Nodes[1].Process, &stalledStore{Store: memstore.New(memstore.SyncAutomatic), resumed: make(chan struct{})}
		config := repair.Config{Node: 1, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default()}
		target := node.Start(node.Config{Config: config})
		require.True(t, c.Clock.AdvanceUntil(time.Minute, target.IsReady))
		payload := codec.Encode(&wire.Prepare{Allocation: c.CreateAllocation(), Ballot: cluster.Ballot{Epoch: 1, Counter: 1}})
		store.isStalled = true
		defer close(store.resumed)
		handled := make(chan bool, 1)
		go func() {
			handled <- target.Handle(c.Nodes[2].Process, wire.KindPrepare, payload, new(countingResponder))
		}()
		synctest.Wait()
		require.Empty(t, handled, "the bug no longer shows: delete this test and its known issue")
	})
	t.Skip("known bug: while the log is full, a write stalls the reader of its connection, and so that connection's reads")
}
