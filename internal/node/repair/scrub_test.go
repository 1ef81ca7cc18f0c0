package repair_test

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/rebuild"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/node/scrub"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func getRepairer(c *nodetest.Cluster, id cluster.NodeID) *repair.Repairer {
	return c.Nodes[id].Node.GetRepairer()
}

func waitForScrub(t *testing.T, c *nodetest.Cluster, id cluster.NodeID, serial uint64) scrub.Status {
	t.Helper()
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool {
		status := getRepairer(c, id).GetScrubStatus()
		return status.Serial == serial && !status.IsRunning
	}))
	return getRepairer(c, id).GetScrubStatus()
}

func runScrub(t *testing.T, c *nodetest.Cluster, id cluster.NodeID, serial uint64) scrub.Status {
	t.Helper()
	getRepairer(c, id).SetMaintenance(cluster.Maintenance{ScrubSerial: serial})
	return waitForScrub(t, c, id, serial)
}

func TestScrubReplacesDamagedAndAbsentFragments(t *testing.T) {
	c, client := startCluster(t)
	content := makeContent(8 * erasure.StripeSize)
	large := client.PutStaged("large", content, cluster.AllSlots)
	client.Put("file", "earlier")
	earlier := client.GetBlob("file")
	client.Put("file", "current")
	current := client.GetBlob("file")
	c.RequireConverged(time.Second)

	corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: large.ID, Stripe: 7})
	store := c.Nodes[1].Store
	require.True(t, store.DamageFragment(replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: earlier.ID})))
	store.Write([]kv.Mutation{{Key: replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: current.ID})}})

	require.Equal(t, scrub.Status{Serial: 1, CheckedCount: 10, DamagedCount: 3}, runScrub(t, c, 1, 1))
	client.RequireFragments(0, large, content)
	client.RequireFragments(0, earlier, []byte("earlier"))
	client.RequireFragments(0, current, []byte("current"))
	require.Equal(t, scrub.Status{Serial: 2, CheckedCount: 10}, runScrub(t, c, 1, 2))
}

func TestScrubResumesAfterRestart(t *testing.T) {
	const fileCount = 1000
	c, client := startCluster(t)
	for i := range fileCount {
		client.Put(fmt.Sprint("file", i), "content")
	}
	c.RepairOptions.FixedShare = 0.002
	c.RequireConverged(time.Second)
	c.RestartNodes(1)
	getRepairer(c, 1).SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
	c.Clock.Advance(5 * time.Second)
	before := getRepairer(c, 1).GetScrubStatus()
	require.True(t, before.IsRunning)

	c.RestartNodes(1)
	require.Greater(t, getRepairer(c, 1).GetScrubStatus().CheckedCount, before.CheckedCount/2)
	require.Equal(t, scrub.Status{Serial: 1, CheckedCount: fileCount}, waitForScrub(t, c, 1, 1))
}

func TestBackgroundScrubRunsAtItsInterval(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	blob := client.GetBlob("file")
	c.RequireConverged(time.Second)
	c.RepairOptions.ScrubInterval = time.Minute
	c.RestartNodes(1)
	for range 3 {
		corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: blob.ID})
		c.RequireConverged(time.Minute + 3*time.Second)
		client.RequireFragments(0, blob, []byte("content"))
	}
}

func TestOnlyProvablyLostFilesAreNamed(t *testing.T) {
	c, client := startCluster(t)
	client.Put("lost", "content")
	blob := client.GetBlob("lost")
	c.RequireConverged(time.Second)
	for slot := range cluster.Slot(4) {
		corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: blob.ID, Slot: slot})
	}
	// Five fragments are reachable, and the sixth may be on the member that is down.
	c.KillNodes(10)
	runScrub(t, c, 1, 1)
	require.Empty(t, getRepairer(c, 1).GetUnrebuildableFiles())

	// Peers also lack a blob that a later batch has released, so a check of their versions must precede the name.
	hasCheckedVersions := false
	c.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		hasCheckedVersions = hasCheckedVersions || (from.ID == 1 && request.GetKind() == wire.KindInspect)
		return false
	}
	corruptFragment(t, c, client.Allocation, wire.FragmentAddress{Blob: blob.ID, Slot: 4})
	require.True(t, c.Clock.AdvanceUntil(20*time.Second, func() bool { return len(getRepairer(c, 1).GetUnrebuildableFiles()) > 0 }))
	require.True(t, hasCheckedVersions)
	require.Equal(t, []rebuild.UnrebuildableFile{{Allocation: client.Allocation, Path: "lost"}}, getRepairer(c, 1).GetUnrebuildableFiles())

	client.Put("lost", "again")
	c.Clock.Advance(20 * time.Second)
	expected := rebuild.UnrebuildableFile{Allocation: client.Allocation, Path: "lost", Kind: history.ReferenceSuperseded}
	require.Equal(t, []rebuild.UnrebuildableFile{expected}, getRepairer(c, 1).GetUnrebuildableFiles())
}

// divergeReplica removes a file from the state of one member, and changes its digest as a wrong Apply would.
func divergeReplica(t *testing.T, c *nodetest.Cluster, id cluster.NodeID, allocation cluster.AllocationID) {
	store, key, header := c.Nodes[id].Store, kv.MakeKey(kv.SpaceReplica, allocation, 0), &replica.Header{}
	require.NoError(t, codec.Decode(store.Get(key), header))
	header.State.Digest++
	store.Write([]kv.Mutation{{Key: key, Value: codec.Encode(header)}, {Key: append(kv.MakeKey(kv.SpaceFile, allocation, 0), "file"...)}})
	// The restart must not check the replica, so that only the audit can find it.
	c.Nodes[id].Node.GetRepairer().StoreInitialState()
	store.Sync()
	c.RestartNodes(id)
}

func requireFileOnMember(t *testing.T, c *nodetest.Cluster, id cluster.NodeID, allocation cluster.AllocationID) {
	require.NotNil(t, c.Nodes[id].Store.Get(append(kv.MakeKey(kv.SpaceFile, allocation, 0), "file"...)), "node ID %d", id)
}

func TestDivergedMemberHeals(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	expected := c.Inspect(2, client.Allocation)
	divergeReplica(t, c, 1, client.Allocation)
	require.NotEqual(t, c.GetStatus(2).Digest, c.GetStatus(1).Digest)
	c.RequireConverged(time.Second)
	require.Equal(t, expected, c.Inspect(1, client.Allocation))
	requireFileOnMember(t, c, 1, client.Allocation)
}

func TestDivergedMemberWithUndecidedTailHeals(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	c.DropRequest = func(from *nodetest.Process, to cluster.NodeID, _ wire.Request) bool {
		return !from.IsNode() && to != 1
	}
	client.Coordinator.Submit(client.MakePut("abandoned", "content"), func(history.Result, error) {})
	c.Clock.Advance(5 * time.Millisecond)
	client.Kill()
	c.DropRequest = nil
	require.EqualValues(t, 1, c.Inspect(1, client.Allocation).TentativeBatches)

	divergeReplica(t, c, 1, client.Allocation)
	c.RequireConverged(time.Second)
	requireFileOnMember(t, c, 1, client.Allocation)
	require.Empty(t, c.NewClient(client.Allocation).Get("abandoned"))
}

func TestDivergenceWithoutMajorityDiscardsNothing(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	c.KillNodes(7, 8, 9, 10)
	divergeReplica(t, c, 1, client.Allocation)
	c.Clock.Advance(10 * time.Second)
	require.Zero(t, c.RequestCounts[wire.KindFetchStateTransfer])
	c.RestartNodes(7)
	c.RequireConverged(10 * time.Second)
	requireFileOnMember(t, c, 1, client.Allocation)
}

// A lack of file descriptors or a wrong file owner can affect all members at once.
func TestTemporaryReadErrorDiscardsNothing(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	blob := client.GetBlob("file")
	c.RequireConverged(time.Second)
	for _, member := range c.Group.Members {
		c.Nodes[member.Node].Store.SetReadError(syscall.EMFILE)
	}
	for slot, member := range c.Group.Members {
		read := &wire.Read{
			Allocation: client.Allocation, Query: history.Query{Kind: history.QueryFile, Path: "file"}, WithAnswer: true, WithFragment: true,
		}
		require.NoError(t, client.CallNode(member.Node, read, new(wire.ReadReply)))
		require.Zero(t, runScrub(t, c, member.Node, 1).DamagedCount)
		// StatusOK without a fragment would tell a rebuild that the file is lost.
		fetch := &wire.FetchFragments{Allocation: client.Allocation, Addresses: []wire.FragmentAddress{{Blob: blob.ID, Slot: cluster.Slot(slot)}}}
		require.Equal(t, wire.StatusNotReady, getRepairer(c, member.Node).ReadFragments(fetch).Status)
	}
	for _, member := range c.Group.Members {
		c.Nodes[member.Node].Store.SetReadError(nil)
	}
	c.RequireConverged(0)
	require.Equal(t, "content", client.Get("file"))
}
