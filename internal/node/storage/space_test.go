package storage

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

func TestIdleStoreReclaimsMetadataRecords(t *testing.T) {
	const count, size = 1000, 700
	store, model := openTestStore(t, newTestOptions(vfs.NewMem(), smallLimits)), kvtest.Model{}
	writeFragments(store, model, count, size)
	require.Eventually(t, func() bool {
		// The zero fill after the end of the log holds no records. Its length depends on the time of the last rotation.
		_, end := store.log.getPendingRange()
		active := store.segments.getSegment(end.getSegment())
		return active != nil && store.main.segmentBytes.Load()-max(active.size.Load()-end.getOffset(), 0) < count*size*11/10
	}, testTimeout, pollInterval)
	require.Less(t, store.main.segmentBytes.Load(), int64(count*size*13/10), "the zero fill ends with the segment")
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

func TestBulkDataIsWrittenOnce(t *testing.T) {
	const count, size = 20, 256 << 10
	var writeCount atomic.Int64
	limits := manualLimits
	limits.minSegmentSize = 1 << 20
	store := openTestStore(t, newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt {
			writeCount.Add(1)
		}
		return nil
	}), limits))
	writeFragments(store, kvtest.Model{}, count, size)
	require.NoError(t, store.Compact())
	require.EqualValues(t, 2*count, writeCount.Load(), "expected one frame and one seal for each fragment")
}

func TestCapacityLevelsRecoverAfterDeletes(t *testing.T) {
	options := newTestOptions(vfs.NewMem(), smallLimits)
	options.Capacity = 4 << 20
	store := openTestStore(t, options)
	seenLevels, count := map[kv.SpaceLevel]bool{}, 0
	// A running round counts as free space, so these writes, which ignore the level, could skip one.
	store.compactor.mutex.Lock()
	for ; !seenLevels[kv.SpaceReserved] && !seenLevels[kv.SpaceExhausted]; count++ {
		kvtest.WaitForSync(store, store.Write([]kv.Mutation{{Key: makeFragmentKey(count), Value: make([]byte, 10<<10)}}))
		seenLevels[store.GetSpaceLevel()] = true
	}
	store.compactor.mutex.Unlock()
	require.Equal(t, map[kv.SpaceLevel]bool{kv.SpaceAvailable: true, kv.SpaceLow: true, kv.SpaceReserved: true}, seenLevels)

	// Every segment keeps live fragments, so only compaction frees space.
	for index := 0; index < count; index += 2 {
		store.Write([]kv.Mutation{{Key: makeFragmentKey(index)}})
	}
	require.Eventually(t, func() bool { return store.GetSpaceLevel() == kv.SpaceAvailable }, testTimeout, pollInterval)
	require.Len(t, kvtest.LoadModel(t, store), count/2)
}

func TestSpaceLevelFollowsFilesystem(t *testing.T) {
	filesystem := vfs.NewMem()
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	for available, expected := range map[uint64]kv.SpaceLevel{1 << 30: kv.SpaceReserved, 3 << 30: kv.SpaceLow, 5 << 30: kv.SpaceAvailable} {
		filesystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: available})
		require.Eventually(t, func() bool { return store.GetSpaceLevel() == expected }, testTimeout, pollInterval)
	}
}

func TestFullDiskStallsWritesUntilSpaceReturns(t *testing.T) {
	var isFull atomic.Bool
	var refusedCount atomic.Int64
	store, model := openTestStore(t, newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
			refusedCount.Add(1)
			return syscall.ENOSPC
		}
		return nil
	}), smallLimits)), kvtest.Model{}
	writeFragments(store, model, 3, 700)

	isFull.Store(true)
	position := kvtest.ApplyWrites(store, model, kvtest.NewGenerator(1), 2)
	require.Eventually(t, func() bool { return refusedCount.Load() > 0 }, testTimeout, pollInterval)
	require.Less(t, store.GetSyncedPosition(), position)
	require.Equal(t, model, kvtest.LoadModel(t, store))

	isFull.Store(false)
	kvtest.WaitForSync(store, position)
}

func TestReserveFileAllowsRestartOnFullDisk(t *testing.T) {
	filesystem, model := newCrashableFS(), kvtest.Model{}
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, model, 10, 256<<10)
	require.NoError(t, store.Compact())
	image, reservePath := filesystem.cutPower(100, 0), store.directory.getPath(reserveFileName)
	_, err := image.Stat(reservePath)
	require.NoError(t, err)

	store = openTestStore(t, newTestOptions(interceptWrites(image, func(operation errorfs.Op) error {
		if _, err := image.Stat(reservePath); err == nil && operation.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}), manualLimits))
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

// A delete or an overwrite between the copy of a fragment and the change of its location must win.
func TestRelocationYieldsToConcurrentWrites(t *testing.T) {
	for name, isCheckpointed := range map[string]bool{"InMemtable": false, "InIndex": true} {
		t.Run(name, func(t *testing.T) {
			var onPackSync atomic.Pointer[func()]
			filesystem, model := vfs.NewMem(), kvtest.Model{}
			store := openTestStore(t, newTestOptions(interceptWrites(filesystem, func(operation errorfs.Op) error {
				if id, _ := parseSegmentFileName(filesystem.PathBase(operation.Path)); id.isPack() && operation.Kind == errorfs.OpFileSyncData {
					if hook := onPackSync.Swap(nil); hook != nil {
						(*hook)()
					}
				}
				return nil
			}), manualLimits))
			writeFragments(store, model, 24, 700)
			onPackSync.Store(new(func() {
				mutations := []kv.Mutation{{Key: makeFragmentKey(0)}, {Key: makeFragmentKey(1), Value: []byte("new")}}
				store.Write(mutations)
				model.Apply(mutations)
				if isCheckpointed {
					require.NoError(t, store.Checkpoint())
				}
			}))
			require.NoError(t, store.Compact())
			require.Nil(t, onPackSync.Load())
			require.Nil(t, store.segments.getSegment(firstLogSegment))
			require.Equal(t, model, kvtest.LoadModel(t, store))
			requireExactLiveBytes(t, store)
		})
	}
}

func TestReadFragmentFollowsRelocation(t *testing.T) {
	store, model := openTestStore(t, newTestOptions(vfs.NewMem(), manualLimits)), kvtest.Model{}
	writeFragments(store, model, 200, 700)
	finished := make(chan error)
	go func() { finished <- store.Compact() }()
	for {
		require.Equal(t, model, kvtest.LoadModel(t, store))
		select {
		case err := <-finished:
			require.NoError(t, err)
			return
		default:
		}
	}
}
