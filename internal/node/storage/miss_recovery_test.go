package storage

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/colddisk"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// ingestRange adds one table with the keys from first up to end, and the same to model. A valueSize of 0 deletes them.
// Tables whose ranges are disjoint share a level, as the outputs of a compaction do.
func ingestRange(t *testing.T, store *Store, model kvtest.Model, first, end, valueSize int) {
	generator := kvtest.NewGenerator(uint64(first*end + valueSize))
	require.NoError(t, store.index.ingestTable(func(add func(key, value []byte)) {
		for index := first; index < end; index++ {
			mutation := kv.Mutation{Key: makeColdKey(index)}
			if valueSize > 0 {
				mutation.Value = generator.GenerateBytes(valueSize)
			}
			model.Apply([]kv.Mutation{mutation})
			add(mutation.Key, mutation.Value)
		}
	}))
}

// openUncompactedStore returns a store whose compactions keep each deleted key.
func openUncompactedStore(t *testing.T, model kvtest.Model, tableCount, tableLength int) *Store {
	store, err := Open(t.TempDir(), newTestOptions(colddisk.New(vfs.Default, func(string) {}), manualLimits))
	require.NoError(t, err)
	for table := range tableCount {
		ingestRange(t, store, model, table*tableLength, (table+1)*tableLength, 1000)
	}
	// This opens the tables, which never misses.
	_, err = store.index.countEntries()
	require.NoError(t, err)
	snapshot := store.NewSnapshot()
	t.Cleanup(func() {
		snapshot.Close()
		require.NoError(t, store.Close())
	})
	return store
}

func requireRange(t *testing.T, reader kv.Reader, model kvtest.Model, first, end int) {
	expected, actual := kvtest.Model{}, kvtest.Model{}
	for index := first; index < end; index++ {
		if value, isPresent := model[string(makeColdKey(index))]; isPresent {
			expected[string(makeColdKey(index))] = value
		}
	}
	for key, value := range kv.ScanRange(reader, makeColdKey(first), makeColdKey(end)) {
		actual.Apply([]kv.Mutation{{Key: key, Value: value}})
	}
	require.Equal(t, expected, actual)
}

// One step skips more than maxMissCount blocks. Each repetition returns to the first table from a miss in the second.
func TestBlockingScanSkipsDeletedKeysAcrossColdTables(t *testing.T) {
	// The offset decides at which repetition the step first reaches the second table.
	for offset := 1; offset <= 13; offset += 4 {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			model := kvtest.Model{}
			store := openUncompactedStore(t, model, 2, 200)
			ingestRange(t, store, model, 200-offset, 390, 0)
			require.NotPanics(t, func() { requireRange(t, store, model, 199-offset, 400) })
		})
	}
}

// A miss that Pebble dropped, or that left an iterator at a wrong position, would show as an absent or an overwritten value.
func TestReadsWithMissesAgreeWithModel(t *testing.T) {
	const tableCount, tableLength, keyCount = 10, 300, 3000
	model, random := kvtest.Model{}, rand.New(rand.NewPCG(1, 2))
	store := openUncompactedStore(t, model, tableCount, tableLength)
	missCount := 0
	for range 30 {
		first := random.IntN(keyCount)
		ingestRange(t, store, model, first, min(first+1+random.IntN(tableLength), keyCount), 500*random.IntN(2))
		for range 5 {
			first := random.IntN(keyCount)
			end := first + 1 + random.IntN(tableLength)
			readKeys := func(view kv.Store) {
				snapshot, key := view.NewSnapshot(), makeColdKey(end)
				defer snapshot.Close()
				require.Equal(t, model[string(key)], string(snapshot.Get(key)))
				requireRange(t, view, model, first, end)
			}
			if !kv.TryCached(func() { readKeys(store.GetCachedView()) }) {
				missCount++
			}
			readKeys(store)
		}
	}
	require.Greater(t, missCount, 20)
}
