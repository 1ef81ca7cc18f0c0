package repair_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/scrub"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

func scrubNode(c *nodetest.Cluster, id cluster.NodeID) scrub.Status {
	repairer := c.Nodes[id].Node.GetRepairer()
	repairer.SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
	c.Clock.Advance(time.Minute)
	return repairer.GetScrubStatus()
}

func TestScrubReadsTheStripesOfACopiedRangeOnce(t *testing.T) {
	const stripeCount = 4
	c, client := startCluster(t)
	client.PutStaged("source", make([]byte, stripeCount*erasure.StripeSize), cluster.AllSlots)
	upload := client.Environment.IDs.NewID()
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeCreateUpload, Path: "copy", Upload: upload}))
	client.RequireApplied(client.MakeChange(history.Change{
		Kind: history.ChangeCopyPart, Path: "copy", Upload: upload, PartNumber: 1, Source: "source",
		Offset: 2*erasure.StripeSize - 1, Length: 2,
	}))
	c.Clock.Advance(time.Second)
	require.EqualValues(t, stripeCount, scrubNode(c, 1).CheckedCount)
}

func TestScrubCoversUploadThatIsCompletedDuringThePass(t *testing.T) {
	const fileCount = 1000
	c, client := startCluster(t)
	c.RepairOptions.FixedShare = 0.001
	c.RestartNodes(1)
	c.Clock.Advance(2 * time.Second)
	upload, part := client.Environment.IDs.NewID(), client.MakePut("a", "part")
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeCreateUpload, Path: "a", Upload: upload}))
	change := &part.Operation.Changes[0]
	change.Kind, change.Upload, change.PartNumber = history.ChangePutPart, upload, 1
	client.RequireApplied(part)
	for index := range fileCount {
		client.Put(fmt.Sprint("b", index), "content")
	}
	c.Clock.Advance(time.Second)
	repairer := c.Nodes[1].Node.GetRepairer()
	repairer.SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return repairer.GetScrubStatus().CheckedCount > 0 }))
	client.RequireApplied(client.MakeChange(history.Change{
		Kind: history.ChangeCompleteUpload, Path: "a", Upload: upload, Parts: []history.CompletedPart{{Number: 1, ETag: change.Content.ETag}},
	}))
	require.True(t, repairer.GetScrubStatus().IsRunning)
	require.EqualValues(t, fileCount+1, scrubNode(c, 1).CheckedCount)
}

func TestBacklogCountsStalledFragmentsAndUnverifiedGroups(t *testing.T) {
	c, client := startCluster(t)
	dropKinds(c, wire.KindFetchBatch, wire.KindCompare)
	client.PutStaged("file", []byte("content"), cluster.AllSlots&^1)
	c.Clock.Advance(2 * time.Minute)
	require.EqualValues(t, 1, c.Nodes[1].Node.GetRepairer().GetBacklog().StalledFragmentCount)
	c.RestartNodes(2)
	require.Equal(t, 1, c.Nodes[2].Node.GetRepairer().GetBacklog().UnverifiedGroupCount)
}

func TestCopyWithoutSourcesIsNotFinished(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.Clock.Advance(time.Second)
	c.StartCopy(cluster.SlotHolder{Node: 11, Slot: 0})
	require.True(t, c.Clock.AdvanceUntil(time.Second, func() bool {
		return c.GetStatus(11).MissingFragmentCount > 0 && !c.GetStatus(11).IsUnverified
	}))
	c.KillNodes(1, 2, 3, 4, 5)
	c.Clock.Advance(10 * time.Second)
	require.False(t, c.Nodes[11].Node.GetRepairer().HasFinishedCopy(c.Group))
}

func TestNodeThatIsDownWhenItsFirstScrubIsDueScrubsAtItsStart(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.Clock.Advance(time.Second)
	c.RepairOptions.ScrubInterval = time.Hour
	c.RestartNodes(1)
	c.Nodes[1].Node.GetRepairer().StoreInitialState()
	c.Nodes[1].Store.Sync()
	c.KillNodes(1)
	c.Clock.Advance(time.Hour)
	c.RestartNodes(1)
	c.Clock.Advance(time.Second)
	require.EqualValues(t, 1, c.Nodes[1].Node.GetRepairer().GetScrubStatus().CheckedCount)
}

func TestScrubAwaitsItsRepairsAfterARestart(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.NewClient(c.CreateAllocation()).Put("file", "content")
	key := replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: client.GetBlob("file").ID})
	c.Clock.Advance(time.Second)
	c.Nodes[1].Store.Write([]kv.Mutation{{Key: key}})
	c.Clock.Advance(5 * time.Second)
	c.Nodes[1].Node.GetRepairer().SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
	c.Clock.Advance(50 * time.Millisecond)
	c.RestartNodes(1)
	repairer := c.Nodes[1].Node.GetRepairer()
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return !repairer.GetScrubStatus().IsRunning }))
	require.EqualValues(t, 1, repairer.GetScrubStatus().DamagedCount)
	require.NotNil(t, c.Nodes[1].Store.Get(key))
}

// cachingStore returns intact fragments until a read passes its cache.
type cachingStore struct{ *memstore.Store }

func (s cachingStore) ReadFragmentFromDisk(key []byte) ([]byte, error) {
	s.CorruptFragment(key)
	return s.ReadFragment(key)
}

func TestScrubReadsPastTheCache(t *testing.T) {
	c, client := startCluster(t)
	client.Put("file", "content")
	c.RequireConverged(time.Second)
	getRepairer(c, 1).Store = cachingStore{c.Nodes[1].Store}
	require.EqualValues(t, 1, runScrub(t, c, 1, 1).DamagedCount)
	client.RequireFragments(0, client.GetBlob("file"), []byte("content"))
}

func TestScrubCoversFileThatIsRenamedBehindItsCursor(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			const fileCount = 1000
			c, client := startCluster(t)
			c.RepairOptions.FixedShare = 0.001
			c.RestartNodes(1)
			c.Clock.Advance(2 * time.Second)
			for index := range fileCount {
				client.Put(fmt.Sprint("b", index), "content")
			}
			client.Put("c", "content")
			blob := client.GetBlob("c")
			c.Clock.Advance(time.Second)
			require.True(t, c.Nodes[1].Store.CorruptFragment(replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID})))
			getRepairer(c, 1).SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
			require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return getRepairer(c, 1).GetScrubStatus().CheckedCount > 0 }))
			client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeRename, Source: "c", Path: "a"}))
			client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 2 * fileCount}))
			c.Clock.Advance(100 * time.Millisecond)
			require.Less(t, getRepairer(c, 1).GetScrubStatus().CheckedCount, uint64(fileCount))
			if restarts {
				c.RestartNodes(1)
			}
			require.True(t, c.Clock.AdvanceUntil(time.Hour, func() bool { return !getRepairer(c, 1).GetScrubStatus().IsRunning }))
			require.Equal(t, scrub.Status{Serial: 1, CheckedCount: fileCount + 1, DamagedCount: 1}, getRepairer(c, 1).GetScrubStatus())
			client.RequireFragments(0, blob, []byte("content"))
		})
	}
}

// Each name that the scrub has listed is renamed and pruned before the scrub reads its fragment.
func TestScrubReplacesDamageOfFilesThatAreRenamedRepeatedly(t *testing.T) {
	const fileCount, damageInterval = 1000, 10
	c, client := startCluster(t)
	c.RepairOptions.FixedShare = 0.001
	c.RestartNodes(1)
	c.Clock.Advance(2 * time.Second)
	getDirectory := func(renameCount int) string { return fmt.Sprintf("%04d/", 9999-renameCount) }
	var blobs []history.Blob
	for index := range fileCount {
		path := fmt.Sprint(getDirectory(0), index)
		client.Put(path, "content")
		if index%damageInterval == 0 {
			blobs = append(blobs, client.GetBlob(path))
		}
	}
	c.Clock.Advance(time.Second)
	for _, blob := range blobs {
		require.True(t, c.Nodes[1].Store.CorruptFragment(replica.MakeFragmentKey(client.Allocation, wire.FragmentAddress{Blob: blob.ID})))
	}
	repairer := getRepairer(c, 1)
	repairer.SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
	require.True(t, c.Clock.AdvanceUntil(time.Minute, func() bool { return repairer.GetScrubStatus().CheckedCount > 0 }))
	for renameCount := 0; repairer.GetScrubStatus().IsRunning; renameCount++ {
		require.Less(t, renameCount, 1000, "the scrub has not ended")
		client.RequireApplied(client.MakeChange(history.Change{
			Kind: history.ChangeRenamePrefix, Source: getDirectory(renameCount), Path: getDirectory(renameCount + 1),
		}))
		client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 10 * fileCount}))
		c.Clock.Advance(3 * time.Second)
	}
	require.EqualValues(t, len(blobs), repairer.GetScrubStatus().DamagedCount)
	for _, blob := range blobs {
		client.RequireFragments(0, blob, []byte("content"))
	}
}

func TestDamageOfAReleasedBlobIsNotRecorded(t *testing.T) {
	c, client := startCluster(t)
	client.Put("inline", "content")
	content := []byte("content")
	blobs := []history.Blob{client.GetBlob("inline"), client.PutStaged("staged", content, cluster.AllSlots)}
	for _, path := range []string{"inline", "staged"} {
		client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangeDelete, Path: path}))
	}
	client.RequireApplied(client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 100}))
	c.Clock.Advance(time.Second)
	// A delayed Stage stores the fragment of a released blob again.
	address := wire.FragmentAddress{Blob: blobs[1].ID}
	stage := &wire.Stage{Allocation: client.Allocation, Epoch: 1, Address: address, Fragment: erasure.Encode(address.Blob, 0, content)[0]}
	require.NoError(t, client.CallNode(1, stage, &wire.StatusReply{}))
	require.True(t, c.Nodes[1].Store.CorruptFragment(replica.MakeFragmentKey(client.Allocation, address)))
	require.True(t, c.Nodes[1].Node.WithReplica(client.Allocation, func(locked *replica.Replica) {
		for _, blob := range blobs {
			require.False(t, locked.ConfirmDamage([]byte("pruned"), blob, wire.FragmentAddress{Blob: blob.ID}))
		}
	}))
}

// Each rename retains the earlier names.
func TestScrubEndsWhileRenamesOutpaceIt(t *testing.T) {
	const fileCount, renameCount = 500, 40
	c, client := startCluster(t)
	c.RepairOptions.FixedShare = 0.001
	c.RestartNodes(1)
	c.Clock.Advance(2 * time.Second)
	getDirectory := func(index int) string { return fmt.Sprintf("%04d/", index) }
	for index := range fileCount {
		client.Put(fmt.Sprint(getDirectory(0), index), "content")
	}
	repairer := getRepairer(c, 1)
	for index := range renameCount {
		client.RequireApplied(client.MakeChange(history.Change{
			Kind: history.ChangeRenamePrefix, Source: getDirectory(index), Path: getDirectory(index + 1),
		}))
		repairer.SetMaintenance(cluster.Maintenance{ScrubSerial: 1})
		c.Clock.Advance(time.Second)
	}
	require.Equal(t, scrub.Status{Serial: 1, CheckedCount: fileCount}, repairer.GetScrubStatus())
}
