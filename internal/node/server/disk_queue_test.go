package server

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
	"github.com/picoleta/ostraka/internal/transport/clock"
)

// heldStore caches nothing, and each of its fragment reads waits for one element of permits.
type heldStore struct {
	kv.Store
	permits   chan struct{}
	readCount atomic.Int32
}

func (s *heldStore) GetCachedView() kv.Store {
	return memstore.NewCachedView(s.Store, func() bool { return true })
}

func (s *heldStore) ReadFragment(key []byte) ([]byte, error) {
	s.readCount.Add(1)
	<-s.permits
	return s.Store.ReadFragment(key)
}

type countingResponder struct{ answerCount atomic.Int32 }

func (r *countingResponder) Reply(codec.Value) { r.answerCount.Add(1) }
func (r *countingResponder) Fail(error)        { r.answerCount.Add(1) }

func TestBulkConnectionIsNotReadWhileItsFetchesWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, requestCount = 32, 40
		c := nodetest.NewCluster(t, 1)
		process, store := c.Nodes[1].Process, &heldStore{Store: memstore.New(memstore.SyncAutomatic), permits: make(chan struct{})}
		config := repair.Config{Node: 1, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default()}
		target := node.Start(node.Config{Config: config, DiskQueue: newDiskQueue(new(callbackGate))})
		require.True(t, c.Clock.AdvanceUntil(time.Minute, target.IsReady))
		handleFetch, responder := newBulkFetchHandler(target, c.Nodes[2].Process), new(countingResponder)
		payload := codec.Encode(&wire.FetchFragments{Allocation: c.CreateAllocation(), Addresses: make([]wire.FragmentAddress, 1)})
		defer close(store.permits)
		go func() {
			for range requestCount {
				// The refusal of a malformed request ends its reservation too.
				handleFetch(nil, new(countingResponder))
				handleFetch(payload, responder)
			}
		}()
		for answerCount := range requestCount {
			synctest.Wait()
			require.EqualValues(t, answerCount, responder.answerCount.Load())
			require.EqualValues(t, min(answerCount+limit, requestCount), store.readCount.Load())
			store.permits <- struct{}{}
		}
		synctest.Wait()
		require.EqualValues(t, requestCount, responder.answerCount.Load())
	})
}

func TestBusyAllocationLeavesDiskWorkersToOthers(t *testing.T) {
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
		require.EqualValues(t, maxAllocationWorkers, store.readCount.Load())
		fetchOnNewConnection(c.NewClient(c.CreateAllocation()), 1)
		require.EqualValues(t, maxAllocationWorkers+1, store.readCount.Load())
	})
}

// stalledStore applies the backpressure of a log whose sync hangs: a write waits until resumed is closed.
type stalledStore struct {
	kv.Store
	isStalled bool
	resumed   chan struct{}
}

func (s *stalledStore) GetCachedView() kv.Store { return s }
func (s *stalledStore) IsLogFull(int) bool      { return s.isStalled }
func (s *stalledStore) WaitForLogCapacity(int)  { <-s.resumed }

func (s *stalledStore) Write(mutations []kv.Mutation) kv.Position {
	if s.isStalled {
		<-s.resumed
	}
	return s.Store.Write(mutations)
}

func TestFullLogStallsNeitherAConnectionNorTheReadsOfItsAllocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := nodetest.NewCluster(t, 1)
		process, store := c.Nodes[1].Process, &stalledStore{Store: memstore.New(memstore.SyncAutomatic), resumed: make(chan struct{})}
		config := repair.Config{Node: 1, Environment: process.Environment, Store: store, Catalog: process, Logger: slog.Default()}
		target := node.Start(node.Config{Config: config, DiskQueue: newDiskQueue(new(callbackGate)), Log: store})
		require.True(t, c.Clock.AdvanceUntil(time.Minute, target.IsReady))
		allocation, sender, writes, reads := c.CreateAllocation(), c.Nodes[2].Process, new(countingResponder), new(countingResponder)
		prepare := &wire.Prepare{Allocation: allocation, Ballot: cluster.Ballot{Epoch: 1}}
		for _, store.isStalled = range []bool{false, true} {
			prepare.Ballot.Counter++
			target.Handle(sender, wire.KindPrepare, codec.Encode(prepare), writes)
			synctest.Wait()
		}
		read := &wire.Read{Allocation: allocation, Query: history.Query{Kind: history.QueryFile, Path: "file"}}
		target.Handle(sender, wire.KindRead, codec.Encode(read), reads)
		synctest.Wait()
		require.Equal(t, [2]int32{1, 1}, [2]int32{writes.answerCount.Load(), reads.answerCount.Load()})
		store.isStalled = false
		close(store.resumed)
		synctest.Wait()
		require.EqualValues(t, 2, writes.answerCount.Load())
	})
}

func TestExpiredTaskIsDroppedAndOtherKindsPassItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		submit, permits := newDiskQueue(new(callbackGate)), make(chan struct{})
		defer close(permits)
		var droppedCount, writeCount atomic.Int32
		read := node.TaskClass{Kind: wire.KindRead, Deadline: clock.Clock{}.GetElapsed() + time.Second, Drop: func() { droppedCount.Add(1) }}
		for range maxAllocationWorkers + 102 {
			submit(read, func() { <-permits })
		}
		submit(node.TaskClass{Kind: wire.KindAccept}, func() { writeCount.Add(1) })
		permits <- struct{}{}
		permits <- struct{}{}
		synctest.Wait()
		require.EqualValues(t, 1, writeCount.Load())
		time.Sleep(2 * time.Second)
		require.EqualValues(t, 100, droppedCount.Load())
	})
}
