package history

import (
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// newRelocatingReplica returns an owner with an open range and the inline file "a", and the blob of that file.
func newRelocatingReplica(t *testing.T) (*testReplica, Blob) {
	r := newTestReplica(t)
	r.commitChanges(makeSpreadChange(ChangeAddLocation, testPeer, BlobRange{}), makeSpreadChange(ChangeReserveRange, testPeer, testRange))
	return r, r.commitChanges(makePut("a", "bytes")).Named[0]
}

func makeCopy(counter uint64, location cluster.AllocationID) Blob {
	return Blob{ID: makeCounterID(counter), Size: 5, Location: location}
}

func makeRelocation(path string, source, target Blob) Change {
	return Change{Kind: ChangeRelocateBlob, Source: path, Blob: source.ID, Content: Content{Size: target.Size, Staged: []Blob{target}}}
}

func TestRelocationServesEachReferenceAndChangesNoFile(t *testing.T) {
	r, original := newRelocatingReplica(t)
	expected, remote := r.runQuery(Query{Kind: QueryFile, Path: "a"}).File, makeCopy(100, testPeer)
	r.commitChanges(Change{Kind: ChangeRename, Source: "a", Path: "b"})
	r.commitChanges(Change{Kind: ChangeSettings, Settings: SettingsUpdate{ReadOnly: new(true), TotalQuotaBytes: new(int64(5))}})
	changeVersion := r.state.LastChangeVersion
	effects := requireChangeStatus(t, r, StatusOK, makeRelocation("b", original, remote))
	require.Equal(t, []Blob{original}, effects.Released)
	require.False(t, effects.Affects(&Query{Kind: QueryFile, Path: "b"}))
	require.True(t, effects.Affects(&Query{Kind: QueryCopy, Blob: original.ID}))
	require.Equal(t, changeVersion, r.state.LastChangeVersion)
	require.Equal(t, Usage{RemoteBytes: 5, RetainedBytes: 5, IsCounted: true}, r.state.Usage)
	expected.Extents[0].Blob = remote
	require.Equal(t, expected, r.runQuery(Query{Kind: QueryFile, Path: "a", AtVersion: true, Version: expected.Version}).File)
	require.True(t, IsBlobReleased(r.store, testAllocation, original.ID))
	for reference := range ScanReferences(r.store, testAllocation, nil) {
		require.Empty(t, reference.Extents)
		require.False(t, HasReference(r.store, reference.Key, original))
		require.True(t, HasReference(r.store, reference.Key, remote))
	}

	local := makeCopy(200, cluster.AllocationID{})
	require.Equal(t, []Blob{local}, requireChangeStatus(t, r, StatusOK, makeRelocation("b", remote, local)).Named)
	require.Equal(t, []cluster.UniqueID{remote.ID}, ListReleases(r.store, testAllocation)[0].Deletions[0].Spread.Blobs)
	for _, earlier := range []Blob{original, remote} {
		require.Equal(t, local, r.runQuery(Query{Kind: QueryCopy, Blob: earlier.ID}).File.Extents[0].Blob)
	}
	r.commitChanges(Change{Kind: ChangeSettings, Settings: SettingsUpdate{ReadOnly: new(false)}}, makeDelete("b"))
	require.Equal(t, []Blob{local}, r.commitChanges(makePrune(math.MaxUint64)).Released)
	require.Equal(t, Usage{IsCounted: true}, r.state.Usage)
	require.Zero(t, r.state.Relocation.CopyCount)
}

func TestOutdatedRelocationPublishesNoCopy(t *testing.T) {
	r, original := newRelocatingReplica(t)
	winner, localLoser := makeCopy(100, testPeer), makeCopy(200, cluster.AllocationID{})
	r.commitChanges(makeRelocation("a", original, winner))
	effects := r.commitChanges(makeRelocation("a", original, winner), makeRelocation("a", original, makeCopy(101, testPeer)),
		makeRelocation("a", original, localLoser), makeRelocation("a", winner, Blob{ID: makeCounterID(102), Size: 4, Location: testPeer}),
		makeDelete("a"), makeRelocation("a", winner, makeCopy(103, testPeer)), makeSpreadChange(ChangeSealRange, testPeer, testRange))
	require.Equal(t, []cluster.UniqueID{localLoser.ID}, collectIDs(effects.Released))
	require.Equal(t, []cluster.UniqueID{winner.ID}, ListReleases(r.store, testAllocation)[0].Deletions[0].Spread.Blobs)

	staged := makeCopy(300, cluster.AllocationID{})
	r.commitChanges(makeRemotePut("b", staged.ID, staged.Location))
	r.commitChanges(makeRelocation("b", staged, makeCopy(301, cluster.AllocationID{})))
	require.Len(t, r.commitChanges(Change{Kind: ChangeAbortBlob, Blob: staged.ID}).Released, 1, "a delayed fragment may have arrived")
}

func TestWriterNamesNoCopyAndNoBlobWithAnotherSize(t *testing.T) {
	r, original := newRelocatingReplica(t)
	r.commitChanges(makeRelocation("a", original, makeCopy(100, testPeer)), makeRemotePut("b", makeCounterID(101), testPeer))
	requireChangeStatus(t, r, StatusBlobAborted, makeRemotePut("c", makeCounterID(100), testPeer))
	truncated := makeRemotePut("c", makeCounterID(101), testPeer)
	truncated.Content.Size, truncated.Content.Staged[0].Size = 4, 4
	requireChangeStatus(t, r, StatusBlobAborted, truncated)
	for _, kind := range []ChangeKind{ChangeRelocateBlob, ChangeReserveCopies, ChangeSetShortage} {
		require.False(t, Rights{IsUser: true}.Permits(&Operation{Changes: []Change{{Kind: kind}}}))
	}
}

func TestReplicaWithoutARecordOfARelocationIsIncomplete(t *testing.T) {
	for index := range 2 {
		r, original := newRelocatingReplica(t)
		remote := makeCopy(100, testPeer)
		r.commitChanges(makeRelocation("a", original, remote))
		r.store.Write([]kv.Mutation{{Key: keyBuilder{testAllocation}.makeBlobKey([]Blob{original, remote}[index].ID)}})
		require.ErrorContains(t, CheckCompleteness(r.store, testAllocation, &r.state), "relocated blobs")
	}
}

func TestSharedCopyIsCompleteAndSucceedsAKeptFile(t *testing.T) {
	r, _ := newRelocatingReplica(t)
	original, local := r.commitChanges(makePut("a", "later")).Named[0], makeCopy(200, cluster.AllocationID{})
	r.commitChanges(Change{Kind: ChangeCopy, Source: "a", Path: "b"}, makeRelocation("a", original, local))
	r.commitChanges(Change{Kind: ChangePrune, Version: math.MaxUint64, Prune: &PruneOptions{KeepsReplaced: true}})
	require.NoError(t, CheckCompleteness(r.store, testAllocation, &r.state))
	require.Equal(t, []Blob{local}, slices.Collect(ScanSuccessorBlobs(r.store, testAllocation, &r.state)))
	require.True(t, IsBlobShared(r.store, testAllocation, local.ID))
	require.False(t, HasRecordedReferences(r.store, testAllocation, original.ID), "a scrub would rebuild the original")
}

func TestCopyOfAHiddenBlobIsNotNamed(t *testing.T) {
	r, _ := newRelocatingReplica(t)
	guessable := makeCopy(200, cluster.AllocationID{})
	guessable.ID.Sequence = 1
	r.commitChanges(makeRemotePut("b", guessable.ID, guessable.Location))
	r.commitChanges(makeRelocation("b", guessable, makeCopy(100, testPeer)), makeDelete("b"))
	for oldestVersion, expected := range map[uint64]Status{0: StatusOK, r.state.Head.Version: StatusNotFound} {
		query := &Query{Kind: QueryCopy, Blob: guessable.ID, OldestVersion: oldestVersion}
		require.Equal(t, expected, AnswerQuery(r.store, testAllocation, &r.state, query).Status)
	}
}
