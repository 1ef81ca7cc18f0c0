package history

import (
	"crypto/md5"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// The serial ends in 0xff, so the end of a key prefix carries into the allocation's ID.
var testAllocation = cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 0xff}

// testReplica commits each batch at once.
type testReplica struct {
	t       testing.TB
	store   *memstore.Store
	machine *Machine
	state   State
	ids     *cluster.IDSource
	// time is that of the next batch.
	time int64
}

func newTestReplica(t testing.TB) *testReplica {
	return &testReplica{
		t: t, store: memstore.New(memstore.SyncAutomatic), machine: NewMachine(testAllocation), ids: cluster.NewIDSource(func() uint64 {
			return 7
		}),
	}
}

// newOperation returns an operation of a writer that has seen the current version.
func (r *testReplica) newOperation(changes ...Change) Operation {
	return Operation{
		ID: r.ids.NewID(), KnownVersion: r.state.Head.Version, BaseVersion: r.state.Head.Version, Author: "author", Changes: changes,
	}
}

// sealBatch returns the child of parent, as a member would parse it.
func (r *testReplica) sealBatch(parent Head, operations ...Operation) *SealedBatch {
	return r.sealBatchWithIDs(parent, r.ids.NewID, operations...)
}

func (r *testReplica) sealBatchWithIDs(parent Head, newBlobID func() cluster.UniqueID, operations ...Operation) *SealedBatch {
	batch := Batch{Format: CurrentFormat, Version: parent.Version + 1, Parent: parent.Hash, ID: r.ids.NewID(), Time: r.time}
	for _, operation := range operations {
		operation.AssignInlineBlobs(newBlobID)
		require.LessOrEqual(r.t, len(codec.Encode(&operation)), operation.GetEncodedSize())
		batch.Operations = append(batch.Operations, operation)
	}
	parsed, err := ParseBatch(batch.Seal().Encoded)
	require.NoError(r.t, err)
	return parsed
}

func (r *testReplica) evaluateBatch(operations ...Operation) *Effects {
	return r.machine.Apply(r.store, r.state, r.sealBatch(r.state.Head, operations...))
}

func (r *testReplica) commitEffects(effects *Effects) {
	r.store.Write(effects.Writes.AppendMutations(nil))
	r.state = effects.State
}

func (r *testReplica) commitBatch(operations ...Operation) *Effects {
	effects := r.evaluateBatch(operations...)
	r.commitEffects(effects)
	return effects
}

func (r *testReplica) commitOperation(operation Operation) Result {
	return r.commitBatch(operation).Outcome.Results[0]
}

// commitChanges commits one operation, which must succeed.
func (r *testReplica) commitChanges(changes ...Change) *Effects {
	r.t.Helper()
	effects := r.commitBatch(r.newOperation(changes...))
	require.Equal(r.t, StatusOK, effects.Outcome.Results[0].Status)
	return effects
}

func (r *testReplica) commitEmptyBatches(count int) {
	for range count {
		r.commitBatch()
	}
}

func (r *testReplica) runQuery(query Query) *Answer {
	return runQuery(r.t, r.store, &r.state, query)
}

// runQuery passes the query and the answer through their encodings.
func runQuery(t testing.TB, reader kv.Reader, state *State, query Query) *Answer {
	var decodedQuery Query
	require.NoError(t, codec.Decode(codec.Encode(&query), &decodedQuery))
	require.NoError(t, decodedQuery.Validate())
	answer := new(Answer)
	require.NoError(t, codec.Decode(codec.Encode(AnswerQuery(reader, testAllocation, state, &decodedQuery)), answer))
	return answer
}

func (r *testReplica) getFile(path string) *File {
	return r.runQuery(Query{Kind: QueryFile, Path: path}).File
}

func (r *testReplica) listPaths(query Query) (paths []string) {
	query.Kind = QueryList
	for _, entry := range r.runQuery(query).Entries {
		paths = append(paths, entry.Path)
	}
	return paths
}

func (r *testReplica) countKeys(space kv.Space) (count int) {
	for range kv.ScanPrefix(r.store, kv.MakeKey(space, testAllocation, 0)) {
		count++
	}
	return count
}

func makeID(sequence uint64) cluster.UniqueID { return cluster.UniqueID{Origin: 1, Sequence: sequence} }

func makeETag(data string) ETag { return ETag{MD5: md5.Sum([]byte(data))} }

func makeInlineContent(data string) Content {
	return Content{Size: int64(len(data)), ETag: makeETag(data), Digest: sha256.Sum256([]byte(data))}
}

func makeStagedContent(sequence uint64, size int64) Content {
	id := makeID(sequence)
	return Content{Size: size, ETag: makeETag(id.String()), Staged: []Blob{{ID: id, Size: size}}}
}

func makePut(path, data string) Change {
	return Change{Kind: ChangePut, Path: path, Content: makeInlineContent(data)}
}

func makeDelete(path string) Change { return Change{Kind: ChangeDelete, Path: path} }

func makeSettings(update SettingsUpdate) Change {
	return Change{Kind: ChangeSettings, Settings: update}
}

func makePrune(version uint64) Change { return Change{Kind: ChangePrune, Version: version} }

func collectStatuses(effects *Effects) (statuses []Status) {
	for _, result := range effects.Outcome.Results {
		statuses = append(statuses, result.Status)
	}
	return statuses
}

// countingReader counts the calls that reach the store.
type countingReader struct {
	kv.Reader
	getCount, iteratorCount, stepCount int
}

func (r *countingReader) Get(key []byte) []byte {
	r.getCount++
	return r.Reader.Get(key)
}

func (r *countingReader) NewIterator(lower, upper []byte) kv.Iterator {
	r.iteratorCount++
	return countingIterator{r.Reader.NewIterator(lower, upper), r}
}

type countingIterator struct {
	kv.Iterator
	reader *countingReader
}

func (i countingIterator) Next() bool {
	i.reader.stepCount++
	return i.Iterator.Next()
}
