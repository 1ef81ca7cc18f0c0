package storage

import (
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

func TestMemtableCountsAsUsedSpace(t *testing.T) {
	const valueSize = 8 << 10
	options := newTestOptions(vfs.NewMem(), manualLimits)
	options.Capacity = 1 << 30
	store := openTestStore(t, options)
	kvtest.WaitForSync(store, store.Write([]kv.Mutation{{Key: makeColdKey(0), Value: make([]byte, valueSize)}}))
	usage := store.GetUsage()
	require.LessOrEqual(t, usage.Available, options.Capacity-usage.Used-valueSize)
	require.Less(t, 2*stallFactor*store.options.limits.memtableSize, store.main.getReserveSize())
}

func TestFullStoreReclaimsSparseDeletions(t *testing.T) {
	options := newTestOptions(vfs.NewMem(), manualLimits)
	options.Capacity, options.limits.minSegmentSize = 16<<20, 256<<10
	store, count := openTestStore(t, options), 0
	// earlyBytes are accepted while compaction already runs at full speed.
	var earlyBytes int64
	for ; store.GetSpaceLevel() < kv.SpaceReserved; count++ {
		if store.GetSpaceLevel() == kv.SpaceAvailable && store.choosePolicy(store.main).pauseFactor == 0 {
			earlyBytes += 8 << 10
		}
		if store.GetUsage().Available < options.Capacity/7 {
			require.Zero(t, store.choosePolicy(store.main).pauseFactor, "compaction must run at full speed before saves are refused")
		}
		kvtest.WaitForSync(store, store.Write([]kv.Mutation{{Key: makeFragmentKey(count), Value: make([]byte, 8<<10)}}))
	}
	require.Greater(t, earlyBytes, store.main.getReserveSize()*2/5, "compaction must have a head start on the refusals")
	usedBytes := store.GetUsage().Used
	for index := 0; index < count; index += 16 {
		store.Write([]kv.Mutation{{Key: makeFragmentKey(index)}})
	}
	require.NoError(t, store.Checkpoint())
	require.NoError(t, store.compactSegments(store.compactor, store.choosePolicy))
	require.Less(t, store.GetUsage().Used, usedBytes*96/100)
}

func TestCheckpointsContinueWhileTheIndexCannotBeCompacted(t *testing.T) {
	filesystem := vfs.NewMem()
	filesystem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 30})
	store := openTestStore(t, newTestOptions(interceptWrites(filesystem, func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isTable(operation.Path) {
			return syscall.ENOSPC
		}
		return nil
	}), smallLimits))
	require.Eventually(t, func() bool {
		store.Write([]kv.Mutation{{Key: makeColdKey(0), Value: []byte{1}}})
		return store.sampleIndexSize().Levels[0].Sublevels > maxLevel0Sublevels+2
	}, testTimeout, 10*time.Millisecond)
}

func TestCompactionContinuesPastADeletedSegmentFile(t *testing.T) {
	filesystem := vfs.NewMem()
	store := openTestStore(t, newTestOptions(filesystem, manualLimits))
	writeFragments(store, kvtest.Model{}, 200, 700)
	for index := range 200 {
		store.Write([]kv.Mutation{{Key: makeFragmentKey(index)}})
	}
	require.NoError(t, filesystem.Remove(store.directory.getSegmentPath(firstLogSegment)))
	require.NoError(t, store.Compact())
	require.Nil(t, store.segments.getSegment(firstLogSegment))
}

func TestFailedSyncOfAPackStopsTheStore(t *testing.T) {
	results := make(chan error, 2)
	options := newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".pack") {
			return syscall.EIO
		}
		return nil
	}), manualLimits)
	options.OnFatal = func(err error) { results <- err }
	store, err := Open(testPath, options)
	require.NoError(t, err)
	writeFragments(store, kvtest.Model{}, 200, 700)
	go func() {
		_ = store.Compact()
		results <- nil
	}()
	require.ErrorIs(t, <-results, syscall.EIO)
}

func TestDamagedInodeIsAnErrorOfTheDevice(t *testing.T) {
	require.ErrorIs(t, classifyReadError(&fs.PathError{Op: "stat", Err: errnoUnclean}), ErrUnreadable)
}

func TestReserveFileStaysWithinTheCapacity(t *testing.T) {
	options := newTestOptions(vfs.NewMem(), manualLimits)
	options.Capacity = 16 << 20
	store := openTestStore(t, options)
	require.NoError(t, store.directory.createReserve())
	store.SetForeignBytes(options.Capacity - reserveFileSize)
	require.NoError(t, store.Compact())
	_, err := options.FS.Stat(store.directory.getPath(reserveFileName))
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestWritesContinueAfterAFailedCompactionOfTheIndex(t *testing.T) {
	var hasFailed, isFinished atomic.Bool
	store := openTestStore(t, newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && isTable(operation.Path) && !hasFailed.Swap(true) {
			return syscall.ENOSPC
		}
		return nil
	}), smallLimits))
	store.background.Go(func() {
		for range 8 * maxLevel0Sublevels {
			store.Write([]kv.Mutation{{Key: makeColdKey(0), Value: make([]byte, smallLimits.memtableSize)}})
		}
		isFinished.Store(true)
	})
	require.Eventually(t, isFinished.Load, testTimeout, pollInterval)
	require.True(t, hasFailed.Load())
}
