package gc_test

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/gc"
	"github.com/picoleta/ostraka/internal/node/repair"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/nodetest"
	"github.com/picoleta/ostraka/internal/testing/virtualtime"
)

func (f *fixture) setRetention(retention time.Duration) {
	f.applyChange(history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: &retention}})
}

func isFragmentFetch(_ *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
	batch, isBatch := request.(*wire.FetchBatch)
	return (isBatch && len(batch.Fragments) > 0) || request.GetKind() == wire.KindRebuildStripes
}

func TestPruneWithOutdatedRetentionIsRefused(t *testing.T) {
	f := newFixture(t, 20*time.Second)
	f.overwriteFile("a", 2)
	f.Clock.Advance(time.Second)
	f.Nodes[responsibleNode].Node.GetRepairer().SetMaintenance(cluster.Maintenance{IsRepairPaused: true})
	f.IsDisconnected = func(from *nodetest.Process, to cluster.NodeID) bool { return !from.IsNode() && to == responsibleNode }
	f.setRetention(time.Hour)
	f.requireFragmentCount(50*time.Minute, 2)
	f.requireFragmentCount(30*time.Minute, 1)
}

func TestRefusedPruneDecidesTheAbandonedChangeOfTheRetention(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.overwriteFile("a", 2)
	f.Clock.Advance(time.Second)
	// The pruner waits for this member's reply, while the other nine accept a change whose writer crashes.
	f.Nodes[10].Pause()
	require.True(t, f.Clock.AdvanceUntil(2*time.Minute, func() bool { return f.RequestCounts[wire.KindCheckPrune] > 0 }))
	f.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, request wire.Request) bool {
		if !from.IsNode() && request.GetKind() == wire.KindAccept {
			from.Kill()
		}
		return false
	}
	change := history.Change{Kind: history.ChangeSettings, Settings: history.SettingsUpdate{Retention: new(time.Second)}}
	f.client.Coordinator.Submit(f.client.MakeChange(change), func(history.Result, error) {})
	f.Clock.Advance(200 * time.Millisecond)
	require.EqualValues(t, 1, f.Inspect(1, f.client.Allocation).TentativeBatches)
	f.Nodes[10].Resume()
	f.requireFragmentCount(time.Minute, 1)
}

func TestRefusedPruneDoesNotDelayWritesOfItsBatch(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.overwriteFile("a", 2)
	prune := f.client.MakeChange(history.Change{Kind: history.ChangePrune, Version: 3})
	prune.Operation.MarkExpiry(3)
	f.setRetention(2 * time.Hour)
	startTime := f.Clock.GetElapsed()
	var pruneErr error
	f.client.Coordinator.Submit(prune, func(_ history.Result, err error) { pruneErr = err })
	f.client.Put("b", "content")
	require.Error(t, pruneErr)
	require.Less(t, f.Clock.GetElapsed()-startTime, 100*time.Millisecond)
	f.requireFragmentCount(time.Minute, 3)
}

func TestEachLostFileHasItsOwnTimeout(t *testing.T) {
	for _, paths := range [][2]string{{"a", "b"}, {"b", "a"}} {
		f := newFixture(t, time.Minute)
		f.Collection.Timeouts.LostFile = time.Hour
		f.RestartNodes(responsibleNode)
		f.client.Put("a", "old")
		f.client.Put("b", "old")
		version := f.getState().Head.Version
		for _, path := range paths {
			f.client.Put(path, "new")
			f.loseFile(path)
			f.Clock.Advance(55 * time.Minute)
			f.requireEarlierContent(path, version, "old")
		}
		f.requireFragmentCount(10*time.Minute, 2)
	}
}

func TestFileWhoseStripesLackDifferentMembersIsNotLost(t *testing.T) {
	f := newFixture(t, time.Second)
	f.Collection.Timeouts.LostFile = time.Second
	f.RestartNodes(responsibleNode)
	f.Clock.Advance(time.Second)
	f.client.Put("a", "old")
	f.DropRequest = isFragmentFetch
	blobs := []history.Blob{
		f.client.StageBlob([]byte("first"), cluster.AllSlots&^0b1110), f.client.StageBlob([]byte("other"), cluster.AllSlots&^0b110000),
	}
	f.applyChange(history.Change{Kind: history.ChangePut, Path: "a", Content: history.Content{Size: 10, Staged: blobs}})
	f.requireFragmentCount(5*time.Minute, 3)
}

// fillMembers includes the member that prunes, and the first one to which it delegates.
func (f *fixture) fillMembers(level kv.SpaceLevel) {
	for _, id := range []cluster.NodeID{responsibleNode, responsibleNode + 1, 9} {
		f.Nodes[id].Store.SetSpaceLevel(level)
	}
}

func TestFullMembersDoNotBlockPruning(t *testing.T) {
	for _, level := range []kv.SpaceLevel{kv.SpaceReserved, kv.SpaceExhausted} {
		f := newFixture(t, time.Second)
		f.client.Put("a", "old")
		f.fillMembers(level)
		f.overwriteFile("a", 3)
		f.requireFragmentCount(time.Minute, 1)
	}
}

func TestPruneWaitsForSuccessorThatFullMembersCannotStore(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("a", "old")
	f.Clock.Advance(time.Second)
	replicatedVersion := f.getState().Head.Version
	f.fillMembers(kv.SpaceExhausted)
	f.client.Put("a", strings.Repeat("x", 120_000))
	f.Clock.Advance(5 * time.Minute)
	f.requireEarlierContent("a", replicatedVersion, "old")
	f.fillMembers(kv.SpaceAvailable)
	f.requireFragmentCount(5*time.Minute, 1)
}

func TestUploadExpiresAfterRestartWithoutUploads(t *testing.T) {
	f := newFixture(t, history.DefaultRetention)
	f.Collection.Timeouts.Upload = time.Hour
	f.overwriteFile("a", 2)
	upload := f.client.Environment.IDs.NewID()
	f.applyChange(history.Change{Kind: history.ChangeCreateUpload, Path: "aborted", Upload: upload})
	f.applyChange(history.Change{Kind: history.ChangeAbortUpload, Path: "aborted", Upload: upload})
	f.Clock.Advance(2 * time.Minute)
	f.RestartNodes(responsibleNode)
	f.applyChange(history.Change{Kind: history.ChangeCreateUpload, Path: "idle", Upload: upload})
	f.Clock.Advance(3 * time.Hour)
	require.Zero(t, f.getState().UploadCount)
}

func TestRunningPartKeepsItsUploadAcrossRestart(t *testing.T) {
	f := newFixture(t, time.Minute)
	f.Collection.Timeouts.Upload = 5 * time.Minute
	f.RestartNodes(responsibleNode)
	f.Clock.Advance(time.Second)
	f.applyChange(history.Change{Kind: history.ChangeCreateUpload, Path: "a", Upload: f.client.Environment.IDs.NewID()})
	f.client.StageBlob([]byte("part"), cluster.AllSlots)
	f.Clock.Advance(15 * time.Minute)
	f.RestartNodes(responsibleNode)
	f.Clock.Advance(15 * time.Minute)
	require.EqualValues(t, 1, f.getState().UploadCount)
}

// timerRunningStore lets the due timers run before each scan of a snapshot, as other goroutines would.
type timerRunningStore struct {
	kv.Store
	clock *virtualtime.Clock
}

type timerRunningSnapshot struct {
	kv.Snapshot
	clock *virtualtime.Clock
}

func (s timerRunningStore) NewSnapshot() kv.Snapshot {
	return timerRunningSnapshot{s.Store.NewSnapshot(), s.clock}
}

func (s timerRunningSnapshot) NewIterator(lower, upper []byte) kv.Iterator {
	s.clock.Advance(time.Millisecond)
	return s.Snapshot.NewIterator(lower, upper)
}

func TestAgesSurviveTimersThatRunDuringTheStart(t *testing.T) {
	f := newFixture(t, time.Hour)
	f.overwriteFile("a", 2)
	f.Clock.Advance(55 * time.Minute)
	responsible := f.Nodes[responsibleNode]
	config := repair.Config{
		Node: responsibleNode, Environment: responsible.Environment, Store: timerRunningStore{responsible.Store, f.Clock},
		Catalog: responsible.Process, Logger: slog.Default(),
	}
	collector := gc.New(config, gc.Options{}, responsible.Node, responsible.Node.GetRepairer())
	collector.Start()
	collector.Flush()
	responsible.Store.Sync()
	f.RestartNodes(responsibleNode)
	f.requireFragmentCount(30*time.Minute, 1)
}

func TestPruneKeepsTheBatchesThatAnIncomingNodeLacks(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("a", "content")
	f.StartCopy(cluster.SlotHolder{Node: 11, Slot: 5})
	f.WaitUntilCopyIsReady()
	f.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, _ wire.Request) bool { return from.ID == 11 }
	f.overwriteFile("a", 3*history.RetainedRecords)
	f.Clock.Advance(time.Minute)
	f.DropRequest = nil
	f.HandOverSlot()
	require.Zero(t, f.RequestCounts[wire.KindFetchStateTransfer])
	f.requireFragmentCount(time.Minute, 1)
}

func TestStalledIncomingNodeDelaysPruningOnlyUntilTheTimeout(t *testing.T) {
	f := newFixture(t, time.Second)
	f.client.Put("a", "content")
	f.StartCopy(cluster.SlotHolder{Node: 11, Slot: 5})
	f.WaitUntilCopyIsReady()
	f.DropRequest = func(from *nodetest.Process, _ cluster.NodeID, _ wire.Request) bool { return from.ID == 11 }
	f.client.Put("a", "other")
	f.requireFragmentCount(59*time.Minute, 2)
	f.requireFragmentCount(2*time.Minute, 1)
}
