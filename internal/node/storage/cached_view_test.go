package storage

import (
	"fmt"
	"runtime/debug"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/colddisk"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

const coldKeyCount = 2000

func makeColdKey(index int) []byte { return fmt.Appendf(nil, "%c%08d", kv.SpaceOld, index) }

// writeColdTables overwrites and deletes keys in three tables of many blocks, and reopens the store with empty caches.
func writeColdTables(t *testing.T, filesystem vfs.FS, path string) (*Store, kvtest.Model) {
	options, model, generator := newTestOptions(filesystem, manualLimits), kvtest.Model{}, kvtest.NewGenerator(1)
	// A background job would read the tables concurrently, or replace them with cached ones.
	options.DisablesIndexJobs = true
	store, err := Open(path, options)
	require.NoError(t, err)
	writeFragments(store, model, 1, 1000)
	for step := 1; step <= 3; step++ {
		var mutations []kv.Mutation
		for index := 0; index < coldKeyCount; index += step {
			mutation := kv.Mutation{Key: makeColdKey(index)}
			if step < 3 {
				mutation.Value = generator.GenerateBytes(200)
			}
			mutations = append(mutations, mutation)
		}
		model.Apply(mutations)
		store.Write(mutations)
		require.NoError(t, store.Checkpoint())
	}
	require.NoError(t, store.Close())
	store, err = Open(path, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	// The first use of a table may wait for its metadata.
	store.Get(makeColdKey(0))
	_, err = store.index.countEntries()
	require.NoError(t, err)
	return store, model
}

func listColdReads(t *testing.T, model kvtest.Model) map[string]func(kv.Store) {
	key := makeColdKey(coldKeyCount/2 + 1)
	scanKeys := func(reader kv.Reader) {
		count := 0
		for key, value := range kv.ScanPrefix(reader, []byte{byte(kv.SpaceOld)}) {
			require.Equal(t, []byte(model[string(key)]), value)
			count++
		}
		require.Equal(t, len(model)-2, count)
	}
	return map[string]func(kv.Store){
		"Get":  func(store kv.Store) { require.Equal(t, []byte(model[string(key)]), store.Get(key)) },
		"Scan": func(store kv.Store) { scanKeys(store) },
		"Snapshot": func(store kv.Store) {
			snapshot := store.NewSnapshot()
			defer snapshot.Close()
			require.Equal(t, []byte(model[string(key)]), snapshot.Get(key))
			scanKeys(snapshot)
		},
		"Fragment": func(store kv.Store) {
			fragment, err := store.ReadFragment(makeFragmentKey(0))
			require.NoError(t, err)
			require.Equal(t, []byte(model[string(makeFragmentKey(0))]), fragment)
		},
	}
}

func TestCachedViewMissesUntilADryRunHasRead(t *testing.T) {
	for name := range listColdReads(t, nil) {
		t.Run(name, func(t *testing.T) {
			store, model := writeColdTables(t, colddisk.New(vfs.NewMem(), func(string) {}), testPath)
			read := listColdReads(t, model)[name]
			require.False(t, kv.TryCached(func() { read(store.GetCachedView()) }))
			require.False(t, debug.SetPanicOnFault(false), "the goroutine still reports misses")
			kv.RunDry(store, read)
			require.True(t, kv.TryCached(func() { read(store.GetCachedView()) }))
		})
	}
}

// Pebble would make the second reader of a block wait for the first.
func TestCachedViewDoesNotWaitForAnotherReaderOfItsBlock(t *testing.T) {
	var isHolding atomic.Bool
	held, released := make(chan struct{}), make(chan struct{})
	store, model := writeColdTables(t, colddisk.New(vfs.NewMem(), func(path string) {
		if strings.HasSuffix(path, ".sst") && isHolding.Swap(false) {
			close(held)
			<-released
		}
	}), testPath)
	read := listColdReads(t, model)["Get"]
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(released)
	isHolding.Store(true)
	readers.Go(func() { read(store) })
	<-held
	results := make(chan bool, 1)
	readers.Go(func() { results <- kv.TryCached(func() { read(store.GetCachedView()) }) })
	require.Eventually(t, func() bool { return len(results) == 1 }, testTimeout/6, pollInterval)
	require.False(t, <-results)
}

func TestDryRunChangesNothing(t *testing.T) {
	store, key := openTestStore(t, newTestOptions(vfs.NewMem(), manualLimits)), makeColdKey(0)
	kv.RunDry(store, func(view kv.Store) {
		view.Write([]kv.Mutation{{Key: key, Value: []byte{1}}})
		require.Equal(t, []byte{1}, view.Get(key))
	})
	require.Nil(t, store.Get(key))
}
