package storage

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/colddisk"
	"github.com/picoleta/ostraka/internal/testing/harddisk"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

const fullFragmentSize = 256<<10 + 8

func listBlobKeys(blob, stripeCount int) (keys [][]byte) {
	for stripe := range stripeCount {
		keys = append(keys, fmt.Appendf(nil, "%c%04d-%04d", kv.SpaceFragment, blob, stripe))
	}
	return keys
}

// writeInterleavedBlobs stores the fragments of concurrent uploads, and closes their log segment.
func writeInterleavedBlobs(t *testing.T, store *Store, blobCount, stripeCount int) kvtest.Model {
	// Each fragment has its own offset in random, because generating all of them is slow under the race detector.
	model, random := kvtest.Model{}, kvtest.NewGenerator(1).GenerateBytes(fullFragmentSize+blobCount*stripeCount)
	for stripe := range stripeCount {
		for blob := range blobCount {
			mutations := []kv.Mutation{{Key: listBlobKeys(blob, stripeCount)[stripe], Value: random[len(model):][:fullFragmentSize]}}
			model.Apply(mutations)
			store.Write(mutations)
		}
	}
	require.NoError(t, store.Checkpoint())
	_, end := store.log.getPendingRange()
	require.NoError(t, store.log.rotatePast(end.getSegment()))
	return model
}

func openOnHardDisk(t *testing.T) (*Store, *harddisk.FS) {
	// MemFS would keep each segment in one buffer, whose growth stalls the process under the race detector.
	disk, limits := harddisk.NewFS(&sparseFS{FS: vfs.NewMem()}, testBulkPath), manualLimits
	limits.minSegmentSize = maxSegmentSize
	options := newBulkOptions(t, disk, limits)
	options.VerifyFragment = func(_, _ []byte) bool { return true }
	return openTestStore(t, options), disk
}

func getBusyRate(byteCount int64, work harddisk.Counters) float64 {
	return float64(byteCount) / work.BusyTime.Seconds()
}

func TestMigrationWritesLongRunsInKeyOrder(t *testing.T) {
	const blobCount, stripeCount = 32, 8
	store, disk := openOnHardDisk(t)
	model := writeInterleavedBlobs(t, store, blobCount, stripeCount)
	migration := disk.MeasureWork(func() { require.NoError(t, store.Compact()) })
	t.Logf("migration: %+v", migration)
	require.Greater(t, migration.WrittenBytes, int64(blobCount*stripeCount*fullFragmentSize))
	require.Greater(t, getBusyRate(migration.WrittenBytes, migration), 160e6)

	for _, blobs := range [][]int{{20}, {3}, {9, 10, 12}} {
		var keys [][]byte
		for _, blob := range slices.Backward(blobs) {
			keys = append(keys, listBlobKeys(blob, stripeCount)...)
		}
		work := disk.MeasureWork(func() {
			view := kv.PreloadFragments(store, keys, kv.PriorityForeground, math.MaxInt)
			for _, key := range keys {
				fragment, err := view.ReadFragment(key)
				require.NoError(t, err)
				require.True(t, model[string(key)] == string(fragment), "key %q", key)
			}
		})
		// The gap of one blob takes longer than a seek.
		require.EqualValues(t, []int{(len(blobs) + 1) / 2, len(keys)}, []int{int(work.ReadSeekCount), int(work.ReadCount)}, blobs)
	}
}

func TestPreloadStopsAtItsLimitAndSharesNoBuffer(t *testing.T) {
	store, disk := openOnHardDisk(t)
	writeInterleavedBlobs(t, store, 1, 8)
	require.NoError(t, store.Compact())
	keys := append([][]byte{makeFragmentKey(99)}, listBlobKeys(0, 8)...)
	var view kv.Store
	work := disk.MeasureWork(func() { view = kv.PreloadFragments(store, keys, kv.PriorityRepair, 3*fullFragmentSize) })
	require.EqualValues(t, 3*fullFragmentSize, work.ReadBytes)
	_, err := view.ReadFragment(keys[0])
	require.ErrorIs(t, err, kv.ErrFragmentAbsent)
	first, err := view.ReadFragment(keys[1])
	require.NoError(t, err)
	second, err := view.ReadFragment(keys[1])
	require.NoError(t, err)
	require.Equal(t, first, second)
	require.NotSame(t, &first[0], &second[0])

	require.Zero(t, disk.MeasureWork(func() {
		require.False(t, kv.TryCached(func() {
			_, _ = kv.PreloadFragments(store.GetCachedView(), keys, kv.PriorityForeground, math.MaxInt).ReadFragment(keys[1])
		}))
	}))
}

func TestCompactionOfHardDiskKeepsBlobsContiguous(t *testing.T) {
	const blobCount, stripeCount = 32, 8
	store, disk := openOnHardDisk(t)
	model := writeInterleavedBlobs(t, store, blobCount, stripeCount)
	require.NoError(t, store.Compact())
	store.options.limits.minSegmentSize = 1 << 20
	for blob := 0; blob < blobCount; blob += 4 {
		for _, key := range listBlobKeys(blob, stripeCount) {
			model.Apply([]kv.Mutation{{Key: key}})
			store.Write([]kv.Mutation{{Key: key}})
		}
	}
	work := disk.MeasureWork(func() { require.NoError(t, store.Compact()) })
	t.Logf("compaction: %+v", work)
	require.Greater(t, work.WrittenBytes, int64(blobCount/2*stripeCount*fullFragmentSize))
	require.Greater(t, getBusyRate(work.ReadBytes+work.WrittenBytes, work), 130e6)
	work = disk.MeasureWork(func() { store.ReadFragments(listBlobKeys(5, stripeCount), kv.PriorityForeground, math.MaxInt) })
	require.EqualValues(t, 1, work.ReadSeekCount)
	require.True(t, maps.Equal(model, kvtest.LoadModel(t, store)))
}

func TestHungHardDiskHoldsFewReadersAndStallsNothingOnFlash(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readerCount = 100
		var isHung atomic.Bool
		recovery := make(chan struct{})
		disk := colddisk.New(vfs.NewMem(), func(path string) {
			if isHung.Load() && strings.HasPrefix(path, testBulkPath) {
				<-recovery
			}
		})
		store := openTestStore(t, newBulkOptions(t, disk, manualLimits))
		writeInterleavedBlobs(t, store, 1, 1)
		writeFragments(store, kvtest.Model{}, 1, 100)
		require.NoError(t, store.Compact())
		key, results := listBlobKeys(0, 1)[0], make(chan error, 2*readerCount)

		isHung.Store(true)
		for range readerCount {
			go func() {
				_, err := store.ReadFragment(key)
				results <- err
			}()
			go func() { results <- store.ReadFragments([][]byte{key}, kv.PriorityRepair, math.MaxInt)[string(key)].Err }()
		}
		time.Sleep(2*bulkQueueLimits.stallTimeout + time.Second)
		require.GreaterOrEqual(t, len(results), 2*readerCount-bulkQueueLimits.foregroundDepth-bulkQueueLimits.backgroundDepth)
		for len(results) > 0 {
			err := <-results
			require.ErrorIs(t, err, kv.ErrDeviceBusy)
			require.False(t, kv.NeedsReplacement(err))
		}
		start := time.Now()
		_, err := store.ReadFragment(key)
		require.ErrorIs(t, err, kv.ErrDeviceBusy)
		_, err = store.ReadFragment(makeFragmentKey(0))
		require.NoError(t, err)
		writeFragments(store, kvtest.Model{}, 10, fullFragmentSize)
		require.NoError(t, store.Checkpoint())
		require.Zero(t, time.Since(start))

		close(recovery)
		synctest.Wait()
		_, err = store.ReadFragment(key)
		require.NoError(t, err)
	})
}

// misreadFS flips a bit in each read of exactly one fragment from the main device, while isFailing.
type misreadFS struct {
	vfs.FS
	isFailing atomic.Bool
}

func (f *misreadFS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err == nil && strings.HasSuffix(path, ".log") {
		file = misreadFile{file, f}
	}
	return file, err
}

type misreadFile struct {
	vfs.File
	filesystem *misreadFS
}

func (f misreadFile) ReadAt(buffer []byte, offset int64) (int, error) {
	length, err := f.File.ReadAt(buffer, offset)
	if len(buffer) == fullFragmentSize && f.filesystem.isFailing.Load() {
		buffer[0] ^= 1
	}
	return length, err
}

func TestMigrationKeepsAFragmentWhoseSecondReadDiffers(t *testing.T) {
	filesystem := &misreadFS{FS: vfs.NewMem()}
	store := openTestStore(t, newBulkOptions(t, filesystem, manualLimits))
	model := writeInterleavedBlobs(t, store, 2, 2)
	filesystem.isFailing.Store(true)
	require.NoError(t, store.Compact())
	filesystem.isFailing.Store(false)
	require.True(t, maps.Equal(model, kvtest.LoadModel(t, store)))
	require.Zero(t, store.bulk.segmentBytes.Load())
}

// The pack has several runs, of which a power cut keeps any part.
func TestPowerCutDuringALongMigrationLosesNothing(t *testing.T) {
	filesystem, limits := newCrashableFS(), manualLimits
	limits.minSegmentSize = maxSegmentSize
	var model kvtest.Model
	var isMigrating atomic.Bool
	cutCount := 0
	store := openTestStore(t, newBulkOptions(t, interceptWrites(filesystem, func(operation errorfs.Op) error {
		if isMigrating.Load() && strings.HasSuffix(operation.Path, ".pack") {
			cutCount++
			restarted, err := Open(testPath, newBulkOptions(t, filesystem.cutPower(50, uint64(cutCount)), limits))
			require.NoError(t, err)
			require.NoError(t, restarted.Compact())
			require.True(t, maps.Equal(model, kvtest.LoadModel(t, restarted)), "cut %d", cutCount)
			require.Less(t, restarted.bulk.segmentBytes.Load(), int64(len(model)+1)*fullFragmentSize, "the torn pack remains")
			require.NoError(t, restarted.Close())
		}
		return nil
	}), limits))
	model = writeInterleavedBlobs(t, store, 4, 9)
	isMigrating.Store(true)
	require.NoError(t, store.Compact())
	isMigrating.Store(false)
	require.GreaterOrEqual(t, cutCount, 5)
}
