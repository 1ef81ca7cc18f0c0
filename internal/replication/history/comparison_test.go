package history

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// comparedVersion is the machine's and the model's state at one version.
type comparedVersion struct {
	reader  kv.Reader
	state   State
	model   *model
	effects *Effects
}

// TestMachineMatchesModel extends, commits and undoes a tail at random, as a member does.
func TestMachineMatchesModel(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newTestReplica(t)
			g := newGenerator(seed, r)
			if g.usesMounts = seed >= 14; seed >= 8 && seed < 17 {
				g.snapshotVersions = []uint64{0}
			}
			// chain[0] is committed.
			chain := []comparedVersion{{reader: r.store, model: newModel()}}
			for range 250 {
				chain = append(chain, compareBatch(t, g, chain[len(chain)-1]))
				if g.drawOneIn(8) {
					chain = chain[:1+g.random.IntN(len(chain))]
				}
				for len(chain) > 1 && !g.drawOneIn(3) {
					chain = chain[1:]
					r.commitEffects(chain[0].effects)
					chain[0].reader = r.store
					if len(chain) > 1 {
						chain[1].effects.Writes.SetBase(r.store)
					}
				}
			}
			requireNoLeakedKeys(t, r)
		})
	}
}

func compareBatch(t *testing.T, g *generator, parent comparedVersion) comparedVersion {
	batch := g.replica.sealBatch(parent.state.Head, g.generateOperations(&parent.state)...)
	effects := g.replica.machine.Apply(parent.reader, parent.state, batch)
	child := comparedVersion{reader: effects.Writes, state: effects.State, model: parent.model.clone(), effects: effects}
	require.Equal(t, effects.Outcome, NewMachine(testAllocation).Apply(parent.reader, parent.state, batch).Outcome,
		"the cache changed the outcome")

	for i, expected := range child.model.applyBatch(batch) {
		actual := effects.Outcome.Results[i]
		actual = Result{Status: actual.Status, Version: actual.Version, Duplicate: actual.Duplicate, Superseded: actual.Superseded}
		require.Equal(t, expected, actual, "operation %+v", &batch.Operations[i])
	}
	require.Equal(t, child.model.getUsedBytes(), child.state.GetUsedBytes())
	require.EqualValues(t, len(child.model.files), child.state.FileCount)
	require.EqualValues(t, len(child.model.uploads), child.state.UploadCount)
	compareBlobs(t, batch, parent, child)
	compareHiddenBlobs(t, child)
	require.NoError(t, CheckCompleteness(child.reader, testAllocation, &child.state))
	require.Zero(t, ComputeUsageCorrection(child.reader, testAllocation, &child.state))

	queries := []Query{{Kind: QueryList}, {Kind: QueryList, AtVersion: true, Version: child.state.Horizon}}
	for range 6 {
		queries = append(queries, g.generateQuery(&child.state))
	}
	for _, version := range slices.Concat(parent.model.listPinnedVersions(), child.model.listPinnedVersions()) {
		queries = append(queries, Query{Kind: QueryList, AtVersion: true, Version: version},
			Query{Kind: QueryFile, Path: g.generatePath(), AtVersion: true, Version: version})
	}
	for _, query := range queries {
		answer := runQuery(t, child.reader, &child.state, query)
		clearIdentities(t, answer)
		require.Equal(t, child.model.answerQuery(query), answer, "query %+v", query)
		answer.Version--
		if !effects.Affects(&query) {
			require.Equal(t, parent.model.answerQuery(query), answer, "unaffected query %+v", query)
		}
	}
	return child
}

// clearIdentities removes the fields that the model lacks, after checking that each file of one version has its own ID.
func clearIdentities(t *testing.T, answer *Answer) {
	isUsed := map[uint64]bool{0: true}
	clearIdentity := func(file *File) {
		require.False(t, isUsed[file.ID], "file ID %d", file.ID)
		require.NotZero(t, file.ContentVersion)
		isUsed[file.ID] = true
		file.ID, file.ContentVersion = 0, 0
	}
	if answer.File != nil {
		clearIdentity(answer.File)
	}
	for index := range answer.Entries {
		if entry := &answer.Entries[index]; !entry.IsPrefix {
			clearIdentity(&entry.File)
		}
	}
}

// compareBlobs checks that a blob is released exactly when it loses its last reference, and again only by an abort.
func compareBlobs(t *testing.T, batch *SealedBatch, parent, child comparedVersion) {
	before, after := parent.model.collectReferences(), child.model.collectReferences()
	scanned := map[cluster.UniqueID]bool{}
	for blob, isCurrent := range ScanBlobs(child.reader, testAllocation) {
		scanned[blob.ID] = scanned[blob.ID] || isCurrent
	}
	require.Equal(t, after, scanned)

	candidates := maps.Clone(before)
	for id := range child.model.usedBlobs {
		if !parent.model.usedBlobs[id] {
			candidates[id] = true
		}
	}
	for _, blob := range batch.InlineBlobs {
		candidates[blob.ID] = true
	}
	var expectedNamed, expectedReleased []cluster.UniqueID
	for id := range candidates {
		_, wasReferenced := before[id]
		if _, isReferenced := after[id]; !isReferenced {
			expectedReleased = append(expectedReleased, id)
		} else if !wasReferenced {
			expectedNamed = append(expectedNamed, id)
		}
	}
	require.ElementsMatch(t, expectedNamed, collectIDs(child.effects.Named))

	isAborted := func(id cluster.UniqueID) bool { return slices.Contains(child.model.aborted, id) }
	released := collectIDs(child.effects.Released)
	require.Subset(t, released, child.model.aborted)
	require.ElementsMatch(t, slices.DeleteFunc(expectedReleased, isAborted), slices.DeleteFunc(released, isAborted))
}

func collectIDs(blobs []Blob) (ids []cluster.UniqueID) {
	for _, blob := range blobs {
		ids = append(ids, blob.ID)
	}
	return ids
}

// requireNoLeakedKeys removes all content. Only the latest records and the abort records may remain.
func requireNoLeakedKeys(t *testing.T, r *testReplica) {
	for _, upload := range r.runQuery(Query{Kind: QueryUploads}).Uploads {
		r.commitChanges(Change{Kind: ChangeAbortUpload, Path: upload.Path, Upload: upload.ID})
	}
	for _, held := range r.runQuery(Query{Kind: QueryLocks, LastFileID: math.MaxUint64}).Locks {
		held.Ranges = nil
		r.commitChanges(Change{Kind: ChangeSetLock, Path: held.Path, Lock: &held})
	}
	for _, snapshot := range r.listSnapshotNames() {
		r.commitChanges(makeSnapshotDeletion(snapshot))
	}
	r.commitChanges(Change{Kind: ChangeDeletePrefix, IgnoreAbsent: true})
	r.commitChanges(makePrune(math.MaxUint64))
	require.False(t, r.state.HasPrunableData())
	r.time += int64(TombstoneLifetime) + 1
	for range r.countKeys(kv.SpaceOld)/minSweptTombstones + 1 {
		r.commitChanges(makePrune(math.MaxUint64))
	}
	require.Zero(t, r.countKeys(kv.SpaceFile)+r.countKeys(kv.SpaceOld)+r.countKeys(kv.SpaceUpload))
	require.Equal(t, RetainedRecords, r.countKeys(kv.SpaceHistory))
	for _, value := range kv.ScanPrefix(r.store, kv.MakeKey(kv.SpaceBlob, testAllocation, 0)) {
		var record blobRecord
		decodeStored(value, &record)
		require.Equal(t, blobRecord{isStaged: true}, record)
	}
}
