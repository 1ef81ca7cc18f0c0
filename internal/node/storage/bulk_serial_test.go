package storage

import (
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// runStore opens the store, calls use, and closes it.
func runStore(t *testing.T, options Options, use func(*Store)) {
	store, err := Open(testPath, options)
	require.NoError(t, err)
	use(store)
	require.NoError(t, store.Close())
}

// moveSegmentsToBulkDevice is the operator's step of a node that gains flash.
func moveSegmentsToBulkDevice(options Options) error {
	options.BulkDirectory = testBulkPath
	paths := ListDirectories(testPath, options)
	bulk, main := &directory{fs: options.FS, path: paths[0]}, &directory{fs: options.FS, path: testPath}
	names, err := options.FS.List(main.getPath(segmentDirectoryName))
	for _, name := range names {
		if err == nil {
			err = options.FS.Rename(main.getPath(segmentDirectoryName, name), bulk.getPath(segmentDirectoryName, name))
		}
	}
	for _, d := range []*directory{bulk, main} {
		if err == nil {
			err = d.syncDirectory(d.getPath(segmentDirectoryName))
		}
	}
	return err
}

// createStoreWithMovedLog returns the options of a closed store, whose only log segment is on the bulk device.
func createStoreWithMovedLog(t *testing.T, filesystem vfs.FS, model kvtest.Model) Options {
	options := newBulkOptions(t, filesystem, manualLimits)
	runStore(t, options, func(store *Store) { writeFragments(store, model, 1, 100) })
	require.NoError(t, moveSegmentsToBulkDevice(options))
	return options
}

func TestOldBulkDeviceWithTheLastLogSegmentIsLostState(t *testing.T) {
	filesystem, model := newCrashableFS(), kvtest.Model{}
	options := createStoreWithMovedLog(t, filesystem, model)
	images := []vfs.FS{filesystem.cutPower(0, 0)}
	store := openTestStore(t, options)
	require.Equal(t, firstLogSegment, address(store.GetSyncedPosition()).getSegment(), "only a write may rotate the log")
	images = append(images, filesystem.cutPower(0, 0))
	// The first write is the only one that the bulk device takes.
	for _, count := range []int{1, 40} {
		writeFragments(store, model, count, 1000)
		current := filesystem.cutPower(0, 0)
		for _, image := range images {
			requireRefusedOpen(t, newBulkOptions(t, combineDevices(t, current, image), manualLimits), ErrLostState)
		}
		require.Equal(t, model, kvtest.LoadModel(t, openTestStore(t, newBulkOptions(t, current, manualLimits))))
	}
}

func TestPowerCutWhileTheLogLeavesTheBulkDeviceLosesNothing(t *testing.T) {
	filesystem, model := newCrashableFS(), kvtest.Model{}
	options := createStoreWithMovedLog(t, filesystem, model)
	var images []*crashableFS
	options.FS = interceptWrites(filesystem, func(operation errorfs.Op) error {
		if !strings.Contains(operation.Path, indexDirectoryName) {
			images = append(images, filesystem.cutPower(0, 0), filesystem.cutPower(100, 0))
		}
		return nil
	})
	store := openTestStore(t, options)
	key := []byte{byte(kv.SpaceNode)}
	kvtest.WaitForSync(store, store.Write([]kv.Mutation{{Key: key, Value: key}}))
	require.NotEmpty(t, images)
	for _, image := range images {
		runStore(t, newBulkOptions(t, image, manualLimits), func(recovered *Store) {
			recovered.Write([]kv.Mutation{{Key: key}})
			require.Equal(t, model, kvtest.LoadModel(t, recovered))
		})
	}
}

// An earlier release has left the serials equal in this state.
func TestLogSegmentOnTheBulkDeviceMustHoldItsLiveBytes(t *testing.T) {
	options := newBulkOptions(t, vfs.NewMem(), manualLimits)
	var bulk *device
	runStore(t, options, func(store *Store) {
		writeFragments(store, kvtest.Model{}, 40, 1000)
		bulk = store.bulk
	})
	require.NoError(t, moveSegmentsToBulkDevice(options))
	runStore(t, options, func(*Store) {})
	require.NoError(t, bulk.writeFile(options.FS.PathJoin(segmentDirectoryName, firstLogSegment.getFileName()), "earlier content"))
	requireRefusedOpen(t, options, ErrLostState)
}

// A start reuses the IDs of removed packs, which such a device may still have.
func TestBulkDeviceFromBeforeTheLastStartIsLostState(t *testing.T) {
	filesystem := newCrashableFS()
	options := newBulkOptions(t, filesystem, manualLimits)
	runStore(t, options, func(store *Store) { writeFragments(store, kvtest.Model{}, 1, 100) })
	image := filesystem.cutPower(0, 0)
	runStore(t, options, func(*Store) {})
	requireRefusedOpen(t, newBulkOptions(t, combineDevices(t, filesystem, image), manualLimits), ErrLostState)
}

func TestMainDeviceFromBeforeTheBulkDeviceOwnsItsSegments(t *testing.T) {
	filesystem := newCrashableFS()
	runStore(t, newTestOptions(filesystem, manualLimits), func(store *Store) { writeFragments(store, kvtest.Model{}, 1, 100) })
	image := filesystem.cutPower(0, 0)
	createStoreWithMovedLog(t, filesystem, kvtest.Model{})
	options := newBulkOptions(t, combineDevices(t, image, filesystem), manualLimits)
	requireRefusedOpen(t, options, ErrLostState)
	unownedPath, err := FindUnownedBulkDirectory([]string{testPath}, options)
	require.NoError(t, err)
	require.Empty(t, unownedPath)
}

func TestStoreOpensOnAFullBulkDeviceButNotOnAReadOnlyOne(t *testing.T) {
	filesystem, model := vfs.NewMem(), kvtest.Model{}
	options := newBulkOptions(t, filesystem, manualLimits)
	runStore(t, options, func(store *Store) { writeFragments(store, model, 1, 100) })
	failCreations := func(err error) vfs.FS {
		return interceptWrites(filesystem, func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, testBulkPath) {
				return err
			}
			return nil
		})
	}
	options.FS = failCreations(syscall.EROFS)
	_, err := Open(testPath, options)
	require.ErrorIs(t, err, syscall.EROFS)
	require.False(t, IsDamage(err))
	options.FS = failCreations(syscall.ENOSPC)
	require.Equal(t, model, kvtest.LoadModel(t, openTestStore(t, options)))
}

// A rebuild starts a new store at the same paths, and then deletes the previous one.
func TestKnownBugBulkDeviceFromBeforeARebuildIsNotSalvaged(t *testing.T) {
	previous, rebuilt := collectBulkImages(t)[2], collectBulkImages(t)[2]
	options := newBulkOptions(t, combineDevices(t, rebuilt, previous), manualLimits)
	unownedPath, err := FindUnownedBulkDirectory([]string{testPath}, options)
	require.NoError(t, err)
	require.NotEmpty(t, unownedPath, "the bug is fixed: expect ErrLostState, and remove the known issue")
	requireRefusedOpen(t, options, ErrBulkAbsent)
}
