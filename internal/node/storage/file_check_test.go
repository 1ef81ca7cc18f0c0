package storage

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

func TestOnlyASegmentThatAnotherProgramDeletedIsMissing(t *testing.T) {
	store := openTestStore(t, newTestOptions(vfs.NewMem(), smallLimits))
	for range 50 {
		writeFragments(store, kvtest.Model{}, 100, 700)
		require.NoError(t, store.CheckFiles(), "the compactor deletes segments meanwhile")
	}
	store = openTestStore(t, newTestOptions(vfs.NewMem(), manualLimits))
	_, end := store.log.getPendingRange()
	require.NoError(t, store.directory.fs.Remove(store.directory.getSegmentPath(end.getSegment())))
	require.ErrorContains(t, store.CheckFiles(), end.getSegment().getFileName())
}

func TestFailedCompactionIsReportedUntilOneSucceeds(t *testing.T) {
	var isFailing atomic.Bool
	isFailing.Store(true)
	filesystem := interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpRemove && strings.Contains(operation.Path, segmentDirectoryName) {
			return syscall.EACCES
		}
		return nil
	})
	store := openTestStore(t, newTestOptions(filesystem, smallLimits))
	writeUntil := func(hasFailed bool) {
		require.Eventually(t, func() bool {
			writeFragments(store, kvtest.Model{}, 100, 700)
			return (store.GetCompactionError() != nil) == hasFailed
		}, testTimeout, pollInterval)
	}
	writeUntil(true)
	isFailing.Store(false)
	writeUntil(false)
}

func TestProbeFailsOnlyForAFailedDevice(t *testing.T) {
	for cause, isFailure := range map[error]bool{syscall.EIO: true, syscall.EROFS: true, syscall.ENOSPC: false, syscall.EACCES: false} {
		store := openTestStore(t, newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
			if strings.HasSuffix(operation.Path, probeFileName) {
				return cause
			}
			return nil
		}), manualLimits))
		require.Equal(t, isFailure, store.ProbeDevice() != nil, "%v", cause)
	}
}

func TestFailedOpenIsReportedUntilItSucceeds(t *testing.T) {
	image, _ := makeStoreImage(t, 60)
	var isFailing atomic.Bool
	filesystem := injectReadErrors(image, func(path string) bool { return isFailing.Load() && strings.HasSuffix(path, ".log") })
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	key := makeFragmentKey(40)
	require.NoError(t, store.segments.getSegment(parseLocation(store.Get(key)).address.getSegment()).closeFile(false))

	isFailing.Store(true)
	_, err := store.ReadFragment(key)
	require.Error(t, err)
	require.ErrorIs(t, store.CheckFiles(), syscall.EIO)
	isFailing.Store(false)
	require.NoError(t, store.CheckFiles())
}
