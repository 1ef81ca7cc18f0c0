package storage

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

const (
	testPath     = "/data/node"
	testTimeout  = time.Minute
	pollInterval = 2 * time.Millisecond
)

var (
	// smallLimits make rotations, checkpoints and compactions frequent.
	smallLimits = limits{
		minSegmentSize: 32 << 10, memtableSize: 16 << 10, replaySize: 64 << 10, cacheSlotCount: 64, minBulkFragmentSize: 2000,
		lazySyncDelay: time.Millisecond, maintenanceInterval: 10 * time.Millisecond,
	}
	// manualLimits leave syncs, checkpoints and compactions to the test.
	manualLimits = limits{
		minSegmentSize: 32 << 10, memtableSize: 1 << 30, replaySize: 1 << 30, cacheSlotCount: 64, minBulkFragmentSize: 2000,
		lazySyncDelay: time.Hour, maintenanceInterval: time.Hour,
	}
)

func newTestOptions(filesystem vfs.FS, limits limits) Options {
	return Options{FS: filesystem, Logger: slog.New(slog.DiscardHandler), limits: limits}
}

// openTestStore returns a store that is closed when the test ends.
func openTestStore(t testing.TB, options Options) *Store {
	t.Helper()
	store, err := Open(testPath, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func makeFragmentKey(index int) []byte {
	return fmt.Appendf(nil, "%c%08d", kv.SpaceFragment, index)
}

// writeFragments writes and syncs count fragments, each with a metadata record.
func writeFragments(store *Store, model kvtest.Model, count, size int) {
	generator := kvtest.NewGenerator(uint64(count))
	for index := range count {
		mutations := []kv.Mutation{
			{Key: makeFragmentKey(index), Value: generator.GenerateBytes(size)},
			{Key: []byte{byte(kv.SpaceReplica)}, Value: generator.GenerateBytes(500)},
		}
		model.Apply(mutations)
		kvtest.WaitForSync(store, store.Write(mutations))
	}
}

func TestConformance(t *testing.T) {
	t.Parallel()
	for name, limits := range map[string]limits{"SmallLimits": smallLimits, "DefaultLimits": defaultLimits} {
		t.Run(name, func(t *testing.T) {
			kvtest.Run(t, func(t *testing.T) kvtest.Subject {
				filesystem := newCrashableFS()
				restart := func() kv.Store {
					filesystem = filesystem.cutPower(0, 0)
					return openTestStore(t, newTestOptions(filesystem, limits))
				}
				return kvtest.Subject{Store: restart(), Restart: restart}
			})
		})
	}
}

func TestReopenOnRealFilesystem(t *testing.T) {
	path, model, generator := t.TempDir()+"/new/directory", kvtest.Model{}, kvtest.NewGenerator(1)
	var position kv.Position
	for range 3 {
		store, err := Open(path, newTestOptions(nil, smallLimits))
		require.NoError(t, err)
		require.GreaterOrEqual(t, store.GetSyncedPosition(), position)
		require.Equal(t, model, kvtest.LoadModel(t, store))
		_, err = Open(path, Options{})
		require.ErrorContains(t, err, "another node")
		require.NotErrorIs(t, err, ErrLostState)

		position = kvtest.ApplyWrites(store, model, generator, 200)
		require.NoError(t, store.Compact())
		require.Positive(t, store.GetUsage().Available)
		require.NoError(t, store.Close())
	}
}

func TestWriteWithoutWaiterIsSyncedAndNotified(t *testing.T) {
	store := openTestStore(t, newTestOptions(vfs.NewMem(), defaultLimits))
	for range 2 {
		position := store.Write([]kv.Mutation{{Key: []byte("f"), Value: []byte("value")}})
		require.Equal(t, position, store.Write(nil))
		<-store.GetSyncNotifications()
		require.Equal(t, position, store.GetSyncedPosition())
	}
}

func TestIdleStoreCheckpointsAndStopsTimers(t *testing.T) {
	store := openTestStore(t, newTestOptions(vfs.NewMem(), smallLimits))
	writeFragments(store, kvtest.Model{}, 3, 700)
	require.Eventually(t, func() bool {
		store.mutex.Lock()
		defer store.mutex.Unlock()
		store.log.mutex.Lock()
		defer store.log.mutex.Unlock()
		return !store.isTimerArmed && !store.log.isTimerArmed && len(store.memtables) == 1 && store.memtables[0].keyCount == 0
	}, testTimeout, pollInterval)
}

// openRealStore returns a store on the operating system's filesystem, where small commits are asynchronous.
func openRealStore(t *testing.T) *Store {
	store, err := Open(t.TempDir(), newTestOptions(vfs.Default, defaultLimits))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestBlockedCallbackDoesNotStallAsynchronousCommits(t *testing.T) {
	store := openRealStore(t)
	mutations := []kv.Mutation{{Key: makeFragmentKey(0), Value: []byte("fragment")}}
	for range 2 * receiverCount {
		isBlocked, release := make(chan struct{}), make(chan struct{})
		go store.AfterSync(store.Write(mutations), func() {
			close(isBlocked)
			<-release
		})
		<-isBlocked
		for range 2 * receiverCount {
			position := store.Write(mutations)
			store.AfterSync(position, func() {})
			require.NoError(t, store.log.waitForSync(address(position)))
		}
		close(release)
		kvtest.WaitForSync(store, store.Write(mutations))
	}
}

func TestConcurrentCommitsOnRealFilesystem(t *testing.T) {
	store := openRealStore(t)
	var writers sync.WaitGroup
	for writer := range 4 {
		writers.Go(func() {
			generator, key := kvtest.NewGenerator(uint64(writer)), makeFragmentKey(writer)
			for index := range 200 {
				expected := generator.GenerateBytes(1 << (index % 19))
				position := store.Write([]kv.Mutation{{Key: key, Value: expected}})
				kvtest.WaitForSync(store, position)
				actual, err := store.ReadFragment(key)
				assert.NoError(t, err)
				assert.Equal(t, expected, actual)
				assert.GreaterOrEqual(t, store.GetSyncedPosition(), position)
			}
		})
	}
	writers.Wait()
}

func TestBlockedCallbackDoesNotStallWriters(t *testing.T) {
	store := openTestStore(t, newTestOptions(vfs.NewMem(), defaultLimits))
	mutations := []kv.Mutation{{Key: makeFragmentKey(0), Value: make([]byte, 256<<10)}}
	isBlocked, release := make(chan struct{}), make(chan struct{})
	defer close(release)
	go store.AfterSync(store.Write(mutations), func() {
		close(isBlocked)
		<-release
	})
	<-isBlocked
	for range 3 * maxPendingBulkBytes / len(mutations[0].Value) {
		store.Write(mutations)
		start, end := store.log.getPendingRange()
		require.Less(t, int(end-start), maxPendingBulkBytes+2*len(mutations[0].Value))
	}
}
