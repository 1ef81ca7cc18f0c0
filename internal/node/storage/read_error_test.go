package storage

import (
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// uncachedFragmentCount fragments give the index more blocks than Open reads.
const uncachedFragmentCount = 2000

var replicaKey = []byte{byte(kv.SpaceReplica)}

// injectReadErrors fails each operation that only reads with EIO, if shouldFail returns true for its path.
func injectReadErrors(filesystem vfs.FS, shouldFail func(path string) bool) vfs.FS {
	return errorfs.Wrap(filesystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// A directory is opened only to sync it.
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && operation.Kind != errorfs.OpOpenDir && shouldFail(operation.Path) {
			return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
		}
		return nil
	}))
}

// readAllFiles returns the content of each file below path.
func readAllFiles(t *testing.T, filesystem vfs.FS, path string) map[string]string {
	contents := map[string]string{}
	names, err := filesystem.List(path)
	require.NoError(t, err)
	for _, name := range names {
		info, err := filesystem.Stat(filesystem.PathJoin(path, name))
		require.NoError(t, err)
		switch {
		case info.IsDir():
			contents[name] = fmt.Sprint(readAllFiles(t, filesystem, filesystem.PathJoin(path, name)))
		case name != lockFileName:
			content, err := (&directory{fs: filesystem, path: path}).readFile(name)
			require.NoError(t, err)
			contents[name] = string(content)
		}
	}
	return contents
}

// makeStoreImage returns a crashed store that has a checkpoint and a log to replay.
func makeStoreImage(t *testing.T, fragmentCount int) (*crashableFS, kvtest.Model) {
	filesystem, model := newCrashableFS(), kvtest.Model{}
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, model, fragmentCount, 700)
	require.NoError(t, store.Checkpoint())
	writeFragments(store, model, 30, 700)
	return filesystem.cutPower(0, 0), model
}

func TestReadErrorAtStartIsNotLostState(t *testing.T) {
	image, model := makeStoreImage(t, 60)
	require.NoError(t, (&directory{fs: image, path: testPath}).markSuspect(syscall.EIO))
	expectedFiles := readAllFiles(t, image, testPath)
	for failedIndex := int64(1); ; failedIndex++ {
		var readCount atomic.Int64
		options := newTestOptions(injectReadErrors(image, func(string) bool { return readCount.Add(1) == failedIndex }), manualLimits)
		value, err := Inspect(testPath, options, replicaKey)
		require.NotErrorIs(t, err, ErrLostState, "read %d", failedIndex)
		require.Equal(t, expectedFiles, readAllFiles(t, image, testPath), "read %d", failedIndex)
		if err == nil {
			require.Equal(t, model[string(replicaKey)], string(value), "read %d", failedIndex)
		}
		if readCount.Load() < failedIndex {
			require.NoError(t, err)
			break
		}
	}
}

func TestReadErrorDuringOpenLosesNothing(t *testing.T) {
	original, model := makeStoreImage(t, 60)
	for failedIndex, isReached := int64(1), true; isReached; failedIndex++ {
		var readCount atomic.Int64
		image := original.cutPower(0, 0)
		options := newTestOptions(injectReadErrors(image, func(string) bool { return readCount.Add(1) == failedIndex }), manualLimits)
		if store, err := Open(testPath, options); err == nil {
			isReached = readCount.Swap(failedIndex) >= failedIndex
			require.NoError(t, store.Close())
		}
		reopened := openTestStore(t, newTestOptions(image.cutPower(0, 0), manualLimits))
		require.Equal(t, model, kvtest.LoadModel(t, reopened), "read %d", failedIndex)
	}
}

func TestShortReadErrorOfTheIndexOnlyDelaysReads(t *testing.T) {
	image, model := makeStoreImage(t, uncachedFragmentCount)
	var pendingErrorCount atomic.Int64
	options := newTestOptions(injectReadErrors(image, func(path string) bool {
		return strings.HasSuffix(path, ".sst") && pendingErrorCount.Add(-1) >= 0
	}), manualLimits)
	options.limits.readRetryTimeout = time.Minute
	store := openTestStore(t, options)
	pendingErrorCount.Store(2)
	require.Equal(t, model, kvtest.LoadModel(t, store))
	require.Negative(t, pendingErrorCount.Load())
}

func TestStoreOpensWholeAfterLongReadErrorOfTheIndex(t *testing.T) {
	image, model := makeStoreImage(t, uncachedFragmentCount)
	var isFailing atomic.Bool
	filesystem := injectReadErrors(image, func(path string) bool { return isFailing.Load() && strings.HasSuffix(path, ".sst") })
	options := newTestOptions(filesystem, manualLimits)
	// The store is never closed, and Pebble would repeat a failed read of its statistics without end.
	options.DisablesIndexJobs = true
	fatalErrors := make(chan error)
	options.OnFatal = func(err error) { fatalErrors <- err }
	store, err := Open(testPath, options)
	require.NoError(t, err)
	isFailing.Store(true)
	go func() {
		kvtest.LoadModel(t, store)
		fatalErrors <- nil
	}()
	require.ErrorIs(t, <-fatalErrors, ErrUnreadable)

	image = image.cutPower(0, 0)
	require.Contains(t, readAllFiles(t, image, testPath), suspectMarkerFileName)
	_, err = Inspect(testPath, newTestOptions(image, manualLimits), replicaKey)
	require.NoError(t, err)
	require.Equal(t, model, kvtest.LoadModel(t, openTestStore(t, newTestOptions(image, manualLimits))))
	require.NotContains(t, readAllFiles(t, image, testPath), suspectMarkerFileName)
}

func TestCompactionKeepsUnreadableFragmentsAndMovesThemLater(t *testing.T) {
	image, model := makeStoreImage(t, 60)
	var isFailing atomic.Bool
	filesystem := injectReadErrors(image, func(path string) bool { return isFailing.Load() && strings.HasSuffix(path, ".log") })
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	key := makeFragmentKey(40)
	source := parseLocation(store.Get(key))

	isFailing.Store(true)
	_, err := store.ReadFragment(key)
	require.ErrorIs(t, err, kv.ErrFragmentUnreadable)
	require.NoError(t, store.Compact())
	isFailing.Store(false)
	require.Equal(t, model, kvtest.LoadModel(t, store))

	require.NoError(t, store.Compact())
	require.Nil(t, store.segments.getSegment(source.address.getSegment()))
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

// The controllers recognize an old disk by its position, which the node reads some time after it has opened the store.
func TestPositionStaysUntilTheFirstWrite(t *testing.T) {
	filesystem := newCrashableFS()
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, kvtest.Model{}, 30, 10)
	expected := store.GetSyncedPosition()
	for range 2 {
		filesystem = filesystem.cutPower(0, 0)
		store = openTestStore(t, newTestOptions(filesystem, manualLimits))
		require.NoError(t, store.Compact())
		require.Equal(t, expected, store.GetSyncedPosition())
	}
	store.Write([]kv.Mutation{{Key: replicaKey}})
	require.NoError(t, store.Compact())
	require.Greater(t, address(store.GetSyncedPosition()).getSegment(), address(expected).getSegment(), "the segment was worth a rotation")
}

func TestMigrationSurvivesACrashAtEachStep(t *testing.T) {
	original, model := makeStoreImage(t, 60)
	d := &directory{fs: original, path: testPath}
	format, err := d.loadFormat()
	require.NoError(t, err)
	require.NoError(t, d.writeFile(formatFileName, encodeFormat(oldestFormatVersion, format.salt)))
	require.NoError(t, d.syncDirectory(testPath))

	images := make(chan *crashableFS, 1000)
	store, err := Open(testPath, newTestOptions(interceptWrites(original, func(errorfs.Op) error {
		images <- original.cutPower(50, uint64(len(images)))
		return nil
	}), manualLimits))
	require.NoError(t, err)
	migrated, err := (&directory{fs: original.cutPower(0, 0), path: testPath}).loadFormat()
	require.NoError(t, err)
	require.Equal(t, storeFormat{version: formatVersion, salt: format.salt}, migrated, "the version is durable before the first write")
	require.NoError(t, store.Close())
	require.NotEmpty(t, images)
	for len(images) > 0 {
		require.Equal(t, model, kvtest.LoadModel(t, openTestStore(t, newTestOptions(<-images, manualLimits))))
	}
}
