package server

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/node/node"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/replica"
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

func TestKnownBugReplacedNodeDoesNotServeItsEarlierStore(t *testing.T) {
	// Node 1 loses its store, memberID gets its slot, and node 1 then salvages its fragment.
	isServedAfterSalvage := func(memberID cluster.NodeID) bool {
		c := nodetest.NewCluster(t, 1)
		client := c.NewClient(c.CreateAllocation())
		client.Put("file", "content")
		address := wire.FragmentAddress{Blob: client.GetBlob("file").ID}
		c.RequireConverged(time.Minute)
		// Five intact fragments remain on the other nodes, so that only the salvage can supply a sixth.
		for slot := cluster.Slot(1); slot < cluster.DataCount-1; slot++ {
			key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: address.Blob, Slot: slot})
			require.True(t, c.Nodes[c.Group.Members[slot].Node].Store.CorruptFragment(key))
		}
		c.ReplaceMember(0, memberID, memstore.New(memstore.SyncManual))
		c.StartNode(1, memstore.New(memstore.SyncManual))
		c.Clock.Advance(10 * time.Second)

		v := &salvage{server: &server{node: c.Nodes[1].Node}, isOwn: true}
		v.storeFragment(client.Allocation, address, erasure.Encode(address.Blob, 0, []byte("content"))[0], true, true)
		request := &wire.FetchFragments{Allocation: client.Allocation, Addresses: []wire.FragmentAddress{address}}
		var reply wire.FetchFragmentsReply
		require.NoError(t, client.CallNode(1, request, &reply))
		require.Equal(t, wire.StatusOK, reply.Status)
		return len(reply.Fragments[0]) > 0
	}
	require.True(t, isServedAfterSalvage(1))
	require.False(t, isServedAfterSalvage(11), "the bug no longer shows: delete this test and its known issue")
	t.Skip("known bug: a node that was replaced before its salvage does not serve the sixth intact fragment of a file")
}
