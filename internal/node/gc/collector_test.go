package gc_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
)

// responsibleNode holds slot 1, which prunes group 1.
const responsibleNode = 2

type fixture struct {
	*nodetest.Cluster
	t      *testing.T
	client *nodetest.Client
}

func newFixture(t *testing.T, retention time.Duration) *fixture {
	return newFixtureInFormat(t, history.CurrentFormat, retention)
}

// newFixtureInFormat holds the cluster at the version of format, until the test clears ClusterVersions.
func newFixtureInFormat(t *testing.T, format history.Format, retention time.Duration) *fixture {
	c := nodetest.NewCluster(t, 1)
	c.ClusterVersions = map[cluster.NodeID]wire.Version{}
	for id := range c.Nodes {
		c.ClusterVersions[id] = wire.Version(format)
	}
	f := &fixture{Cluster: c, t: t, client: c.NewClient(c.CreateAllocation())}
	f.applyChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: &retention}})
	return f
}

// runInEachFormat runs test without and with the rename log.
func runInEachFormat(t *testing.T, test func(t *testing.T, format history.Format)) {
	t.Parallel()
	for _, format := range []history.Format{4, history.CurrentFormat} {
		t.Run(fmt.Sprint("format ", format), func(t *testing.T) {
			t.Parallel()
			test(t, format)
		})
	}
}

func (f *fixture) applyChange(change history.Change) {
	f.t.Helper()
	f.client.RequireApplied(f.client.MakeChange(change))
}

func (f *fixture) overwriteFile(path string, count int) {
	for i := range count {
		f.client.Put(path, fmt.Sprint("content ", i))
	}
}

func (f *fixture) countKeys(id cluster.NodeID, space kv.Space) (keyCount int) {
	for range kv.ScanPrefix(f.Nodes[id].Store, []byte{byte(space)}) {
		keyCount++
	}
	return keyCount
}

// requireFragmentCount lets duration pass, and then counts the fragments of the first node.
func (f *fixture) requireFragmentCount(duration time.Duration, expected int) {
	f.t.Helper()
	f.Clock.Advance(duration)
	require.Equal(f.t, expected, f.countKeys(1, kv.SpaceFragment))
}

func (f *fixture) getState() *history.State {
	return f.client.Read(history.Query{Kind: history.QueryState}).Answer.State
}

func (f *fixture) stageFragment(blob cluster.UniqueID, slot cluster.Slot) wire.Status {
	request := &wire.Stage{
		Allocation: f.client.Allocation, Epoch: f.Group.Epoch,
		Address: wire.FragmentAddress{Blob: blob, Slot: slot}, Fragment: erasure.Encode(blob, 0, []byte("staged"))[slot],
	}
	reply := new(wire.StatusReply)
	require.NoError(f.t, f.client.CallNode(f.Group.Members[slot].Node, request, reply))
	return reply.Status
}

func TestPrunesAfterRetentionAndBecomesIdle(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.Clock.Advance(time.Minute)
	idleTimerCount := f.Clock.CountTimers()
	f.overwriteFile("a", 500)
	f.requireFragmentCount(59*time.Second, 500)
	f.requireFragmentCount(40*time.Second, 1)
	require.Equal(t, "content 499", f.client.Get("a"))
	f.RequireConverged(20 * time.Minute)
	require.LessOrEqual(t, f.countKeys(1, kv.SpaceHistory), 2*history.RetainedRecords)
	for id := range f.Nodes {
		require.Zero(t, f.countKeys(id, kv.SpaceCollection))
	}
	require.Equal(t, idleTimerCount, f.Clock.CountTimers())
}

func TestEachVersionIsKeptForTheRetention(t *testing.T) {
	const retentionSeconds = 60
	f := newFixture(t, retentionSeconds*time.Second)
	for second := range 10 * retentionSeconds {
		f.client.Put("a", fmt.Sprint(second))
		f.Clock.Advance(time.Second)
		fragmentCount := f.countKeys(1, kv.SpaceFragment)
		require.GreaterOrEqual(t, fragmentCount, min(second+1, retentionSeconds))
		require.Less(t, fragmentCount, 2*retentionSeconds)
	}
	require.Less(t, f.RequestCounts[wire.KindCheckPrune], 25*(cluster.MemberCount-1))
}

type shiftedClock struct {
	wire.Clock
	offset time.Duration
}

func (c shiftedClock) GetWallTime() time.Time { return c.Clock.GetWallTime().Add(c.offset) }

func TestWallClocksDoNotAffectExpiry(t *testing.T) {
	for _, offset := range []time.Duration{-20 * 8760 * time.Hour, 20 * 8760 * time.Hour} {
		f := newFixture(t, time.Minute)
		f.client.Environment.Clock = shiftedClock{f.client.Process, offset}
		f.overwriteFile("a", 3)
		f.requireFragmentCount(59*time.Second, 3)
		f.requireFragmentCount(40*time.Second, 1)
		require.WithinDuration(t, f.Clock.GetWallTime(), time.Unix(0, f.getState().Time), time.Minute)
	}
}

func TestAgesSurviveRestarts(t *testing.T) {
	f := newFixture(t, history.DefaultRetention)
	f.overwriteFile("a", 2)
	for range 23 {
		f.requireFragmentCount(time.Hour+time.Minute, 2)
		f.RestartNodes(responsibleNode)
	}
	f.requireFragmentCount(2*time.Hour, 1)
}

func TestMemberWithAnotherEpochPermitsNoPrune(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.overwriteFile("a", 2)
	f.Clock.Advance(time.Second)
	for epoch, expectedVersion := range map[cluster.Epoch]uint64{0: 0, 1: 3, 2: 0} {
		reply := new(wire.CheckPruneReply)
		request := &wire.CheckPrune{Allocation: f.client.Allocation, Epoch: epoch, Version: 3}
		f.Nodes[responsibleNode].Call(1, wire.ClassRepair, request, reply, func(err error) { require.NoError(t, err) })
		f.Clock.Advance(time.Second)
		require.Equal(t, expectedVersion, reply.Committed, "epoch %d", epoch)
	}
}

func TestMemberThatReturnsToItsSlotAbortsItsStagedBlobs(t *testing.T) {
	f := newFixture(t, time.Hour)
	require.Equal(t, wire.StatusOK, f.stageFragment(f.client.Environment.IDs.NewID(), 0))
	f.ReplaceMember(0, 11, memstore.New(memstore.SyncManual))
	f.requireFragmentCount(10*time.Minute, 1)
	group := *f.Group
	group.Epoch++
	group.Members[0] = cluster.Member{Node: 1, JoinEpoch: group.Epoch}
	f.Group = &group
	f.requireFragmentCount(gc.DefaultStagingTimeout, 0)
}

func (f *fixture) loseFile(path string) {
	blob := f.client.GetBlob(path)
	f.Clock.Advance(10 * time.Millisecond)
	for id := cluster.NodeID(6); id <= cluster.MemberCount; id++ {
		f.Nodes[id].Node.WithReplica(f.client.Allocation, func(locked *replica.Replica) {
			address := wire.FragmentAddress{Blob: blob.ID, Slot: locked.GetHeader().Slot}
			f.Nodes[id].Store.Write([]kv.Mutation{{Key: replica.MakeFragmentKey(f.client.Allocation, address)}})
			locked.RequestReplacement(blob, 0)
		})
	}
}

func TestLostFileBlocksOnlyItsOwnVersions(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("lost", "content")
	f.loseFile("lost")
	f.overwriteFile("a", 3)
	f.requireFragmentCount(time.Minute, 2)
}

func TestLostFileBlocksUntilTheTimeout(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Timeouts.LostFile = time.Hour
	f.RestartNodes(responsibleNode)
	f.overwriteFile("lost", 2)
	f.loseFile("lost")
	f.overwriteFile("a", 3)
	f.requireFragmentCount(59*time.Minute, 3)
	f.requireFragmentCount(2*time.Minute, 2)
}

func TestLostFileKeepsItsEarlierVersionByDefault(t *testing.T) {
	f := newFixture(t, time.Second)
	f.overwriteFile("lost", 2)
	f.loseFile("lost")
	f.requireFragmentCount(time.Minute, 2)
	// The uptime is stored, so a restart can skip a year.
	responsible := f.Nodes[responsibleNode]
	responsible.Node.GetCollector().Flush()
	gc.AddStoredUptime(responsible.Store, 365*24*time.Hour)
	responsible.Store.Sync()
	f.RestartNodes(responsibleNode)
	f.requireFragmentCount(time.Minute, 2)
	f.applyChange(history.Change{Kind: history.ChangeDelete, Path: "lost"})
	f.requireFragmentCount(time.Minute, 0)
}

func TestLowSpaceKeepsTheRetentionByDefault(t *testing.T) {
	f := newFixture(t, history.DefaultRetention)
	f.overwriteFile("file", 2)
	f.Nodes[7].Store.SetSpaceLevel(kv.SpaceLow)
	f.client.Put("other", "content")
	f.requireFragmentCount(10*time.Minute, 3)
}

func TestLowSpacePrunesTheOldestVersionsFirst(t *testing.T) {
	f := newFixture(t, history.DefaultRetention)
	f.Collection.Timeouts.MinRetention = 10 * time.Second
	f.RestartNodes(responsibleNode, 7)
	f.Clock.Advance(time.Second)
	f.overwriteFile("old", 2)
	f.Clock.Advance(5 * time.Hour)
	f.overwriteFile("new", 2)
	f.Nodes[7].Store.SetSpaceLevel(kv.SpaceLow)
	f.client.Put("other", "content")
	require.True(t, f.Clock.AdvanceUntil(time.Minute, func() bool { return f.countKeys(1, kv.SpaceFragment) < 5 }))
	f.Nodes[7].Store.SetSpaceLevel(kv.SpaceAvailable)
	f.requireFragmentCount(time.Hour, 4)
}

func TestStagedBlobIsAbortedOnlyWithoutRenewals(t *testing.T) {
	f := newFixture(t, time.Minute)
	blob := f.client.Environment.IDs.NewID()
	for slot := range cluster.Slot(cluster.WriteQuorum) {
		require.Equal(t, wire.StatusOK, f.stageFragment(blob, slot))
	}
	// The first three holders receive no renewal.
	for range 10 {
		for id := cluster.NodeID(4); id <= cluster.MemberCount; id++ {
			request := &wire.RenewStaging{Allocation: f.client.Allocation, Blobs: []cluster.UniqueID{blob}}
			require.NoError(t, f.client.CallNode(id, request, new(wire.RenewStagingReply)))
		}
		f.requireFragmentCount(gc.DefaultStagingTimeout/2, 1)
	}
	f.RestartNodes(4)
	f.requireFragmentCount(2*gc.DefaultStagingTimeout, 0)
	require.Zero(t, f.countKeys(7, kv.SpaceStaged))
}

func TestInlineBlobCannotBeStagedOrAborted(t *testing.T) {
	f := newFixture(t, time.Minute)
	require.Equal(t, wire.StatusInvalid, f.stageFragment(f.client.Environment.IDs.NewInlineID(), 0))
	f.client.Put("a", "content")
	abort := f.client.MakeChange(history.Change{Kind: history.ChangeAbortBlob, Blob: f.client.GetBlob("a").ID})
	require.ErrorContains(t, abort.Operation.Validate(), "is inline")
}

func TestOnlyIdleMultipartUploadsExpire(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.Collection.Timeouts.Upload = time.Hour
	f.RestartNodes(responsibleNode)
	upload := f.client.Environment.IDs.NewID()
	f.applyChange(history.Change{Kind: history.ChangeCreateUpload, Path: "idle", Upload: upload})
	f.applyChange(history.Change{Kind: history.ChangeCreateUpload, Path: "running", Upload: upload})
	for range 6 {
		f.applyChange(history.Change{Kind: history.ChangePutPart, Path: "running", Upload: upload, PartNumber: 1})
		f.Clock.Advance(50 * time.Minute)
	}
	require.EqualValues(t, 1, f.getState().UploadCount)
	f.Clock.Advance(2 * time.Hour)
	require.Zero(t, f.getState().UploadCount)
}

func TestDeletedAllocationIsCollectedOnEveryMember(t *testing.T) {
	f := newFixture(t, history.DefaultRetention)
	f.overwriteFile("a", 1500)
	require.Equal(t, wire.StatusOK, f.stageFragment(f.client.Environment.IDs.NewID(), 9))
	f.KillNodes(10)
	f.overwriteFile("b", 50)
	f.applyChange(history.Change{Kind: history.ChangeDeleteAllocation})
	f.Clock.Advance(time.Second + 30*time.Millisecond)
	f.RestartNodes(1)
	f.Clock.Advance(time.Minute)
	f.RestartNodes(10)
	f.RequireConverged(time.Minute)
	for id := range f.Nodes {
		for _, space := range []kv.Space{kv.SpaceFragment, kv.SpaceStaged, kv.SpaceMissing, kv.SpaceFile, kv.SpaceOld} {
			require.Zero(t, f.countKeys(id, space), "node ID %d, space %c", id, space)
		}
		require.LessOrEqual(t, f.countKeys(id, kv.SpaceHistory), history.RetainedRecords)
	}
}
