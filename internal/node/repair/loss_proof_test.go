package repair_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// namesFileWithin lets time pass until node 1 names a file, or for timeout.
func namesFileWithin(c *nodetest.Cluster, timeout time.Duration) bool {
	return c.Clock.AdvanceUntil(timeout, func() bool { return len(getRepairer(c, 1).GetUnrebuildableFiles()) > 0 })
}

func listStalledOperations(c *nodetest.Cluster, id cluster.NodeID) (operations []string) {
	for _, stall := range getRepairer(c, id).ListStalls() {
		operations = append(operations, stall.Operation)
	}
	return operations
}

func TestLostFileIsNamedOnceItsHoldersAreRemoved(t *testing.T) {
	for name, example := range map[string]struct {
		holders    []cluster.NodeID
		isReplaced bool
	}{"Replaced": {[]cluster.NodeID{4, 5}, true}, "WithoutSpareNodes": {[]cluster.NodeID{4, 5, 6, 7}, false}} {
		t.Run(name, func(t *testing.T) {
			c, client := startCluster(t)
			c.KillNodes(1, 2, 3)
			client.Put("lost", "content")
			c.Clock.Advance(time.Second)
			c.KillNodes(example.holders...)
			c.RestartNodes(1, 2, 3)
			for _, id := range example.holders {
				if example.isReplaced {
					c.ReplaceMember(cluster.Slot(id-1), id+10, memstore.New(memstore.SyncManual))
				}
			}
			require.False(t, namesFileWithin(c, time.Minute), "the holders may return")
			require.Equal(t, []string{"rebuild"}, listStalledOperations(c, 1))

			c.RemovedNodes = example.holders
			require.True(t, namesFileWithin(c, time.Minute))
			expected := []rebuild.UnrebuildableFile{{Allocation: client.Allocation, Path: "lost"}}
			require.Equal(t, expected, getRepairer(c, 1).GetUnrebuildableFiles())
		})
	}
}

func TestScrubEndsOnlyOnceALostFileIsNamed(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(1, 2, 3)
	client.Put("lost", "content")
	c.Clock.Advance(time.Second)
	c.KillNodes(4, 5)
	c.RestartNodes(1, 2, 3)
	c.Clock.Advance(time.Minute)
	c.RemovedNodes = []cluster.NodeID{4, 5}
	runScrub(t, c, 1, 1)
	require.Len(t, getRepairer(c, 1).GetUnrebuildableFiles(), 1)
}

func TestReleasedFileIsNotNamedByAMemberThatLags(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "earlier")
	blob := client.GetBlob("file")
	c.RequireConverged(time.Second)
	// Node 1 can fetch fragments, but no history.
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, request wire.Request) bool {
		batch, isBatch := request.(*wire.FetchBatch)
		kind := request.GetKind()
		fetchesHistory := kind == wire.KindFetchHistory || (isBatch && len(batch.Histories) > 0)
		return (from.ID == 1 && fetchesHistory) || (from == client.Process && to == 1)
	}
	client.Put("file", "current")
	version := client.Read(history.Query{Kind: history.QueryState}).Answer.State.Head.Version
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: version, WorkLimit: 1 << 16}))
	corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: blob.ID})
	getRepairer(c, 1).SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
	require.False(t, namesFileWithin(c, 3*time.Minute))
	require.Equal(t, 1, c.GetStatus(1).MissingFragmentCount)

	c.DropRequest = nil
	require.False(t, namesFileWithin(c, time.Minute))
	c.RequireConverged(0)
}

// The peers of a node with an old map have erased their fragments, because other nodes now hold them.
func TestNodesThatLeftTheGroupProveNoLoss(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	address := wire.FragmentAddress{Blob: client.GetBlob("file").ID}
	c.RequireConverged(time.Second)
	c.Nodes[1].StaleGroup = c.Group
	for slot := cluster.Slot(5); slot < cluster.MemberCount; slot++ {
		previous := c.Nodes[c.Group.Members[slot].Node]
		c.ReplaceMember(slot, previous.ID+10, memstore.New(memstore.SyncManual))
		c.Clock.Advance(10 * time.Second)
		key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: address.Blob, Slot: slot})
		previous.Store.Write([]kv.Mutation{{Key: key}})
	}
	corruptFragment(t, c, client.Allocation, address)
	runScrub(t, c, 1, 1)
	require.False(t, namesFileWithin(c, time.Minute))
	require.Equal(t, 1, c.GetStatus(1).MissingFragmentCount)
}

func TestFragmentOnAnIncomingNodeIsNotLost(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	blob := client.GetBlob("file")
	c.StartCopy(cluster.SlotHolder{Node: 11, Slot: 4})
	c.RequireConverged(3 * time.Second)
	for slot := range cluster.Slot(5) {
		key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID, Slot: slot})
		require.True(t, c.Nodes[cluster.NodeID(slot+1)].Store.DamageFragment(key))
	}
	runScrub(t, c, 1, 1)
	require.False(t, namesFileWithin(c, time.Minute))
	client.RequireFragments(0, blob, []byte("content"))
}

func TestRollbackWithoutAQuorumIsReported(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, _ wire.Request) bool {
		return from == client.Process && to > 3
	}
	client.Coordinator.Submit(client.MakePut("file", "abandoned"), func(history.Result, error) {})
	c.Clock.Advance(10 * time.Millisecond)
	client.Kill()
	c.KillNodes(6, 7, 8, 9, 10)
	c.Clock.Advance(time.Minute)
	require.Equal(t, []string{"rollback"}, listStalledOperations(c, 1))

	c.RestartNodes(6, 7, 8, 9, 10)
	c.RequireConverged(20 * time.Second)
	require.Empty(t, listStalledOperations(c, 1))
}

func TestWritesThatAMemberCoordinatesThrottleRepair(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	coordinator := coordinator.NewCoordinator(c.Nodes[2].Environment, client.Allocation, coordinator.Options{})
	getShareAfter := func(start func(done func(error))) float64 {
		c.RequireConverged(time.Second)
		isDone := false
		start(func(err error) { isDone = err == nil })
		require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool { return isDone }))
		c.Clock.Advance(10 * time.Millisecond)
		return getRepairer(c, 1).GetBacklog().Share
	}
	require.Zero(t, getShareAfter(coordinator.Recover), "a recovery is repair's own work")
	require.Positive(t, getShareAfter(func(done func(error)) {
		coordinator.Submit(client.MakePut("file", "forwarded"), func(_ history.Result, err error) { done(err) })
	}))
}

func TestLostFileIsNoLongerCurrentAfterItsRenameAndDeletion(t *testing.T) {
	c, client := startCluster(t)
	c.KillNodes(1, 2, 3)
	client.Put("lost", "content")
	c.Clock.Advance(time.Second)
	c.RestartNodes(1, 2, 3)
	c.KillNodes(4, 5)
	c.RemovedNodes = []cluster.NodeID{4, 5}
	listCurrentPaths := func(change history.Change) (paths []string) {
		client.RequireApplied(client.MakeChange(change))
		c.Clock.Advance(time.Hour)
		files := getRepairer(c, 1).GetUnrebuildableFiles()
		require.NotEmpty(t, files)
		for _, file := range files {
			if file.Kind == history.ReferenceCurrent {
				paths = append(paths, file.Path)
			}
		}
		return paths
	}
	require.Equal(t, []string{"renamed"}, listCurrentPaths(history.Change{Kind: history.ChangeRename, Source: "lost", Path: "renamed"}))
	require.Empty(t, listCurrentPaths(history.Change{Kind: history.ChangeDelete, Path: "renamed"}))
}
