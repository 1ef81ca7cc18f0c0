package storage

import (
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// The filesystem still reports free space, as a sample from before another program filled it does.
func TestLogKeepsItsSegmentUntilTheNextOneHasHeadroom(t *testing.T) {
	var isFull atomic.Bool
	store, model := openTestStore(t, newTestOptions(interceptWrites(vfs.NewMem(), func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFilePreallocate && isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}), manualLimits)), kvtest.Model{}
	fragmentSize := int(store.getSegmentSize())

	isFull.Store(true)
	writeFragments(store, model, 1, fragmentSize)
	isFull.Store(false)
	require.Equal(t, firstLogSegment, store.segments.findLastID(firstLogSegment))

	writeFragments(store, model, 1, fragmentSize)
	require.Equal(t, firstLogSegment.getNext(), store.segments.findLastID(firstLogSegment))
	require.Equal(t, model, kvtest.LoadModel(t, store))
}
