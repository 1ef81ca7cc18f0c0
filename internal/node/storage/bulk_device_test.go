package storage

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// openOnRealDirectories returns a store whose devices are on one filesystem.
func openOnRealDirectories(t *testing.T) *Store {
	options := newTestOptions(nil, manualLimits)
	options.BulkDirectory = t.TempDir()
	store, err := Open(t.TempDir(), options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	return store
}

func TestUnmountedBulkDeviceKeepsItsFragmentsAndItsCapacity(t *testing.T) {
	store, model := openOnRealDirectories(t), kvtest.Model{}
	writeFragments(store, model, 1, 2*int(manualLimits.minSegmentSize))
	require.NoError(t, store.Compact())
	require.Same(t, store.bulk, findDevice(store, 0))
	expectedCapacity := store.GetUsage().Capacity

	require.NoError(t, os.Rename(store.bulk.path, store.bulk.path+".unmounted"))
	_, err := store.ReadFragment(makeFragmentKey(0))
	require.True(t, kv.MayBeIntact(err), "error: %v", err)
	require.Equal(t, expectedCapacity, store.GetUsage().Capacity)

	require.NoError(t, os.Rename(store.bulk.path+".unmounted", store.bulk.path))
	require.Equal(t, model, kvtest.LoadModel(t, store))
}

func TestLogOnTheFilesystemOfTheBulkDeviceIsCountedOnce(t *testing.T) {
	store := openOnRealDirectories(t)
	writeFragments(store, kvtest.Model{}, 10, 1000)
	require.Positive(t, store.main.logBytes.Load())
	usage := store.GetUsage()
	require.Equal(t, usage.FilesystemFree, usage.Available)
}
