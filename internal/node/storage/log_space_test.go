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

func TestUnsyncedWritesTakeSpaceOfTheMainDevice(t *testing.T) {
	const size = 1 << 20
	limits := manualLimits
	limits.minBulkFragmentSize = 2 * size
	store := openTestStore(t, newBulkOptions(t, &smallMainFS{FS: vfs.NewMem(), size: 1 << 30}, limits))
	expectedBytes := store.main.getAvailableBytes() - size
	position := store.Write([]kv.Mutation{{Key: makeFragmentKey(0), Value: make([]byte, size)}})
	require.Less(t, store.GetSyncedPosition(), position)
	require.Less(t, store.main.getAvailableBytes(), expectedBytes)
	kvtest.WaitForSync(store, position)
	require.Zero(t, store.log.unsyncedBytes.Load())
}

// The filesystem still reports free space, as a sample from before another program filled it does.
func TestSparseSegmentStaysActiveUntilTheNextOneHasHeadroom(t *testing.T) {
	var isFull atomic.Bool
	store, model := openTestStore(t, newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFilePreallocate && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}), manualLimits)), kvtest.Model{}
	writeFragments(store, model, 30, 10)

	isFull.Store(true)
	require.NoError(t, store.Compact())
	require.Equal(t, firstLogSegment, store.segments.findLastID(firstLogSegment))

	isFull.Store(false)
	require.NoError(t, store.Compact())
	require.Equal(t, firstLogSegment.getNext(), store.segments.findLastID(firstLogSegment))
	require.Equal(t, model, kvtest.LoadModel(t, store))
}
