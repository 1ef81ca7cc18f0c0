package history

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

var (
	testPeer  = cluster.AllocationID{Group: 77, CreationEpoch: 1, Serial: 1}
	otherPeer = cluster.AllocationID{Group: 78, CreationEpoch: 1, Serial: 2}
	testRange = BlobRange{First: 100, Count: 10}
)

func makeSpreadChange(kind ChangeKind, peer cluster.AllocationID, counters BlobRange, blobs ...cluster.UniqueID) Change {
	return Change{Kind: kind, Spread: &SpreadChange{Peer: peer, Range: counters, Blobs: blobs}}
}

func makeCounterID(counter uint64) cluster.UniqueID {
	return cluster.UniqueID{Origin: counter, Sequence: 7}
}

func makeRemotePut(path string, id cluster.UniqueID, location cluster.AllocationID) Change {
	return Change{Kind: ChangePut, Path: path, Content: Content{Size: 5, Staged: []Blob{{ID: id, Size: 5, Location: location}}}}
}

func makeStore(owner cluster.AllocationID, counter uint64) Change {
	change := makeSpreadChange(ChangeStoreBlobs, owner, BlobRange{})
	change.Content = Content{Size: 5, Staged: []Blob{{ID: makeCounterID(counter), Size: 5}}}
	return change
}

func requireChangeStatus(t *testing.T, r *testReplica, expected Status, change Change) *Effects {
	t.Helper()
	effects := r.commitBatch(r.newOperation(change))
	require.Equal(t, expected, effects.Outcome.Results[0].Status)
	require.NoError(t, CheckCompleteness(r.store, testAllocation, &r.state))
	return effects
}

func TestOwnerPublishesOnlyReservedBlobs(t *testing.T) {
	r := newTestReplica(t)
	requireChangeStatus(t, r, StatusNotFound, makeSpreadChange(ChangeReserveRange, testPeer, testRange))
	r.commitChanges(makeSpreadChange(ChangeAddLocation, testPeer, BlobRange{}), makeSpreadChange(ChangeReserveRange, testPeer, testRange))
	for _, overlapping := range []BlobRange{{First: 91, Count: 10}, {First: 109, Count: 1}, {First: 90, Count: 100}} {
		requireChangeStatus(t, r, StatusConflict, makeSpreadChange(ChangeReserveRange, testPeer, overlapping))
	}
	requireChangeStatus(t, r, StatusBlobAborted, makeRemotePut("a", makeCounterID(99), testPeer))
	requireChangeStatus(t, r, StatusBlobAborted, makeRemotePut("a", makeCounterID(110), testPeer))
	requireChangeStatus(t, r, StatusBlobAborted, makeRemotePut("a", makeCounterID(100), otherPeer))
	require.Empty(t, requireChangeStatus(t, r, StatusOK, makeRemotePut("a", makeCounterID(100), testPeer)).Named)
	require.Equal(t, Usage{RemoteBytes: 5, IsCounted: true}, r.state.Usage)
	_, isInline := r.runQuery(Query{Kind: QueryFile, Path: "a"}).GetInlineBlob()
	require.False(t, isInline)
	requireChangeStatus(t, r, StatusBlobAborted, makeRemotePut("b", makeCounterID(100), cluster.AllocationID{}))
	requireChangeStatus(t, r, StatusBlobAborted, makeRemotePut("b", cluster.UniqueID{Origin: 100, Sequence: 8}, testPeer))

	seal, isFound := FindIdleRange(r.store, testAllocation, r.state.Head.Version)
	require.True(t, isFound)
	r.commitChanges(seal)
	requireChangeStatus(t, r, StatusBlobAborted, makeRemotePut("b", makeCounterID(101), testPeer))
	requireChangeStatus(t, r, StatusConflict, makeSpreadChange(ChangeReserveRange, testPeer, testRange))
}

func TestOwnerQueuesSealedRangesAndReleasedBlobs(t *testing.T) {
	r, first, last := newTestReplica(t), makeCounterID(100), makeCounterID(109)
	r.commitChanges(makeSpreadChange(ChangeAddLocation, testPeer, BlobRange{}), makeSpreadChange(ChangeReserveRange, testPeer, testRange))
	r.commitChanges(makeRemotePut("a", first, testPeer), makeRemotePut("b", last, testPeer), Change{Kind: ChangeCopy, Source: "b", Path: "c"})
	r.commitChanges(makeDelete("a"), makeDelete("b"))
	require.Empty(t, ListReleases(r.store, testAllocation))
	require.Empty(t, r.commitChanges(makePrune(math.MaxUint64), makeSpreadChange(ChangeSealRange, testPeer, testRange)).Released)
	releases := ListReleases(r.store, testAllocation)
	require.Len(t, releases, 1)
	require.Equal(t, testPeer, releases[0].Location)
	require.Equal(t, []Change{
		makeSpreadChange(ChangeCloseRange, testAllocation, testRange, last),
		makeSpreadChange(ChangeDeleteBlobs, testAllocation, BlobRange{}, first),
	}, releases[0].Deletions)
	r.commitChanges(append(releases[0].Finishes, releases[0].Finishes...)...)
	require.Equal(t, SpreadState{LocationCount: 1, RangeCount: 1}, r.state.Spread)
}

func TestDataAllocationRefusesLateAndForeignChanges(t *testing.T) {
	r := newTestReplica(t)
	requireChangeStatus(t, r, StatusNotFound, makeStore(testPeer, 100))
	r.commitChanges(makeSpreadChange(ChangeSetOwner, testPeer, BlobRange{}))
	requireChangeStatus(t, r, StatusConflict, makeSpreadChange(ChangeSetOwner, otherPeer, BlobRange{}))
	for _, counter := range []uint64{99, 100, 101, 109, 110} {
		require.Len(t, r.commitChanges(makeStore(testPeer, counter), makeStore(testPeer, counter)).Named, 1)
	}
	path := MakeBlobPath(makeCounterID(100))
	for _, change := range []Change{
		makeDelete(path), makePut(path, "other"), makeSpreadChange(ChangeDeleteBlobs, otherPeer, BlobRange{}, makeCounterID(100)),
		makeSpreadChange(ChangeCloseRange, otherPeer, testRange),
	} {
		requireChangeStatus(t, r, StatusNotFound, change)
	}

	effects := requireChangeStatus(t, r, StatusOK, makeSpreadChange(ChangeCloseRange, testPeer, testRange, makeCounterID(101)))
	require.Equal(t, []cluster.UniqueID{makeCounterID(100), makeCounterID(109)}, collectIDs(effects.Released))
	r.commitChanges(makeSpreadChange(ChangeDeleteBlobs, testPeer, BlobRange{}, makeCounterID(99), makeCounterID(200)))
	for _, counter := range []uint64{99, 105, 200} {
		requireChangeStatus(t, r, StatusBlobAborted, makeStore(testPeer, counter))
	}
	require.EqualValues(t, 2, r.state.FileCount)
	require.Equal(t, Usage{StoredBytes: 10, IsCounted: true}, r.state.Usage)
}

func TestUserMayOnlyReserveSealAndStore(t *testing.T) {
	for kind := ChangeCorrectUsage; kind <= ChangeCloseRange; kind++ {
		expected := kind == ChangeReserveRange || kind == ChangeSealRange || kind == ChangeStoreBlobs
		require.Equal(t, expected, Rights{IsUser: true}.Permits(&Operation{Changes: []Change{{Kind: kind}}}), "%v", kind)
	}
}
