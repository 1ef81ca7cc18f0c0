package storage

import (
	"io"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

const testBulkPath = "/bulk"

func openWithBulkDevice(path string, options Options) (*Store, error) {
	options.BulkDirectory = testBulkPath
	if err := (&directory{fs: options.FS}).createDirectory(testBulkPath); err != nil {
		return nil, err
	}
	return Open(path, options)
}

func newBulkOptions(t *testing.T, filesystem vfs.FS, limits limits) Options {
	require.NoError(t, (&directory{fs: filesystem}).createDirectory(testBulkPath))
	options := newTestOptions(filesystem, limits)
	options.BulkDirectory = testBulkPath
	return options
}

func TestPowerCutAtEveryOperationOnTwoDevices(t *testing.T) {
	t.Parallel()
	t.Run("FromTheStart", func(t *testing.T) { checkPowerCutAtEveryOperation(t, openWithBulkDevice) })
	t.Run("FromTheRestart", func(t *testing.T) {
		checkPowerCutAtEveryOperation(t, func(path string, options Options) (*Store, error) {
			if _, err := options.FS.Stat(path); err != nil {
				return Open(path, options)
			}
			return openWithBulkDevice(path, options)
		})
	})
}

func TestFailureOfEveryOperationOnTwoDevices(t *testing.T) {
	checkFailureOfEveryOperation(t, openWithBulkDevice)
}

func findDevice(store *Store, index int) *device {
	return store.segments.getSegment(parseLocation(store.Get(makeFragmentKey(index))).address.getSegment()).device
}

func TestOnlyLargeFragmentsMoveToTheBulkDevice(t *testing.T) {
	store, model := openTestStore(t, newBulkOptions(t, vfs.NewMem(), manualLimits)), kvtest.Model{}
	writeFragments(store, model, 80, manualLimits.minBulkFragmentSize)
	writeFragments(store, model, 40, manualLimits.minBulkFragmentSize-1)
	require.NoError(t, store.Compact())
	for index := range 80 {
		require.Same(t, store.devices[index/40], findDevice(store, index), "fragment %d", index)
	}
	require.Equal(t, model, kvtest.LoadModel(t, store))
	require.NoError(t, store.CheckFiles())
	require.NoError(t, store.ProbeBulkDevice())
	require.NoError(t, store.options.FS.RemoveAll(store.bulk.path))
	require.Error(t, store.CheckFiles())
}

// combineDevices returns a filesystem with the main device of one image, and the bulk device of another.
func combineDevices(t *testing.T, main, bulk vfs.FS) vfs.FS {
	combined := vfs.NewMem()
	for path, source := range map[string]vfs.FS{testPath: main, testBulkPath: bulk} {
		_, err := vfs.Clone(source, combined, path, path)
		require.NoError(t, err)
	}
	return combined
}

// readSegments returns the content of each segment below path.
func readSegments(t *testing.T, filesystem vfs.FS, path string, contents map[string]string) map[string]string {
	names, _ := filesystem.List(path) // A file has no entries.
	for _, name := range names {
		child := filesystem.PathJoin(path, name)
		if _, isSegment := parseSegmentFileName(name); isSegment {
			file, err := filesystem.Open(child)
			require.NoError(t, err)
			content, err := io.ReadAll(file)
			require.NoError(t, err)
			contents[child] = string(content)
		} else if info, err := filesystem.Stat(child); err == nil && info.IsDir() {
			readSegments(t, filesystem, child, contents)
		}
	}
	return contents
}

func requireRefusedOpen(t *testing.T, options Options, expected error) {
	t.Helper()
	expectedSegments := readSegments(t, options.FS, "/", map[string]string{})
	require.NotEmpty(t, expectedSegments)
	_, err := Inspect(testPath, options, makeFragmentKey(0))
	require.ErrorIs(t, err, expected)
	_, err = Open(testPath, options)
	require.ErrorIs(t, err, expected)
	require.Equal(t, IsDamage(expected), IsDamage(err))
	require.Equal(t, expectedSegments, readSegments(t, options.FS, "/", map[string]string{}))
}

// collectBulkImages returns images of one store, between which it migrates one segment and deletes nothing.
func collectBulkImages(t *testing.T) (images []vfs.FS) {
	filesystem := newCrashableFS()
	store := openTestStore(t, newBulkOptions(t, filesystem, manualLimits))
	for index := range 3 {
		images = append(images, filesystem.cutPower(0, 0))
		store.Write([]kv.Mutation{{Key: makeFragmentKey(index), Value: make([]byte, 2*manualLimits.minSegmentSize)}})
		require.NoError(t, store.Compact())
		require.Same(t, store.bulk, findDevice(store, index))
	}
	return images
}

func TestOldDeviceIsLostStateAndKeepsItsSegments(t *testing.T) {
	images := collectBulkImages(t)
	for _, main := range images {
		for _, bulk := range images {
			if options := newBulkOptions(t, combineDevices(t, main, bulk), manualLimits); main == bulk {
				openTestStore(t, options)
			} else {
				requireRefusedOpen(t, options, ErrLostState)
			}
		}
	}
}

func TestAbsentOrExchangedDeviceIsNoDamage(t *testing.T) {
	own, other := collectBulkImages(t)[2], collectBulkImages(t)[2]
	requireRefusedOpen(t, newTestOptions(combineDevices(t, own, own), manualLimits), ErrBulkAbsent)
	for _, bulk := range []vfs.FS{vfs.NewMem(), other} {
		requireRefusedOpen(t, newBulkOptions(t, combineDevices(t, own, bulk), manualLimits), ErrBulkAbsent)
	}
	for _, main := range []vfs.FS{vfs.NewMem(), other, own} {
		path, err := FindUnownedBulkDirectory([]string{testPath}, newBulkOptions(t, combineDevices(t, main, own), manualLimits))
		require.NoError(t, err)
		require.Equal(t, main == own, path == "")
	}
}

// smallMainFS reports a main device of size bytes, of which another program has foreignBytes.
type smallMainFS struct {
	vfs.FS
	size         int64
	foreignBytes atomic.Int64
	store        atomic.Pointer[Store]
}

func (f *smallMainFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if path != testPath {
		return f.FS.GetDiskUsage(path)
	}
	freeBytes := f.size - f.foreignBytes.Load()
	if store := f.store.Load(); store != nil {
		freeBytes -= store.main.getUsedBytes()
	}
	return vfs.DiskUsage{TotalBytes: uint64(f.size), AvailBytes: uint64(max(freeBytes, 0))}, nil
}

func openWithSmallMainDevice(t *testing.T, bulkCapacity int64) (*Store, *smallMainFS) {
	filesystem := &smallMainFS{size: 4 << 20}
	filesystem.FS = interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if isWrite && strings.HasPrefix(operation.Path, testPath) && filesystem.foreignBytes.Load() >= filesystem.size {
			return syscall.ENOSPC
		}
		return nil
	})
	options := newBulkOptions(t, filesystem, smallLimits)
	options.Capacity = bulkCapacity
	filesystem.store.Store(openTestStore(t, options))
	return filesystem.store.Load(), filesystem
}

// addFragments waits for space before each write, as the clients of a node do.
func addFragments(t *testing.T, store *Store, model kvtest.Model, count, size int) {
	generator := kvtest.NewGenerator(uint64(len(model)))
	hasSpace := func() bool { return store.GetSpaceLevel() == kv.SpaceAvailable }
	for range count {
		if store.WaitForSpace(size); !hasSpace() {
			require.Eventually(t, hasSpace, testTimeout, pollInterval)
		}
		mutations := []kv.Mutation{{Key: makeFragmentKey(len(model)), Value: generator.GenerateBytes(size)}}
		model.Apply(mutations)
		kvtest.WaitForSync(store, store.Write(mutations))
	}
}

func TestMainDeviceDoesNotLimitTheStore(t *testing.T) {
	for _, size := range []int{1900, 16 << 10} {
		store, filesystem := openWithSmallMainDevice(t, 0)
		model := kvtest.Model{}
		addFragments(t, store, model, int(2*filesystem.size)/size, size)
		require.Equal(t, model, kvtest.LoadModel(t, store))
	}
}

func TestFullMainDeviceDelaysMigrationAndLosesNothing(t *testing.T) {
	store, filesystem := openWithSmallMainDevice(t, 0)
	model := kvtest.Model{}
	store.compactor.mutex.Lock()
	addFragments(t, store, model, 100, 16<<10)
	require.NoError(t, store.Checkpoint())
	filesystem.foreignBytes.Store(filesystem.size)
	store.compactor.mutex.Unlock()
	finished := make(chan error)
	go func() { finished <- store.Compact() }()
	require.Eventually(t, func() bool {
		return store.GetSpaceLevel() == kv.SpaceExhausted && store.bulk.segmentBytes.Load() > 0
	}, testTimeout, pollInterval)
	require.Equal(t, model, kvtest.LoadModel(t, store))

	filesystem.foreignBytes.Store(0)
	if err := <-finished; err != nil {
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
	addFragments(t, store, model, 300, 16<<10)
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

func TestFullBulkDeviceRefusesOnlyFragmentsUntilDeletions(t *testing.T) {
	const capacity, size = 8 << 20, 16 << 10
	store, _ := openWithSmallMainDevice(t, capacity)
	model := kvtest.Model{}
	addFragments(t, store, model, capacity*3/4/size, size)
	store.SetForeignBytes(capacity / 4)
	require.NoError(t, store.Compact())
	require.Equal(t, kv.SpaceReserved, store.GetSpaceLevel())
	for index, count := 0, len(model); index < count; index += 2 {
		mutations := []kv.Mutation{{Key: makeFragmentKey(index)}}
		model.Apply(mutations)
		store.Write(mutations)
	}
	require.Eventually(t, func() bool { return store.bulk.getAvailableBytes() > 2*store.bulk.getReserveSize() }, testTimeout, pollInterval)
	require.Equal(t, model, kvtest.LoadModel(t, store))
}
