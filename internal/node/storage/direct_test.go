package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// Small frames leave cached zeros after the end of the log, and bulk frames bypass the cache.
func TestBulkAndSmallFramesAlternateOnRealFilesystem(t *testing.T) {
	path, options := t.TempDir(), newTestOptions(vfs.Default, defaultLimits)
	store, err := Open(path, options)
	require.NoError(t, err)
	generator := kvtest.NewGenerator(1)
	var fragments [][]byte
	checkFragments := func() {
		for index, expected := range fragments {
			actual, err := store.ReadFragment(makeFragmentKey(index))
			require.NoError(t, err)
			require.Equal(t, expected, actual, "fragment %d", index)
		}
	}
	for index, size := range []int{bulkSize, 100, 60_000, 60_000, bulkSize + 1, 1 << 20, 7, 5 << 20, bulkSize} {
		fragments = append(fragments, generator.GenerateBytes(size))
		kvtest.WaitForSync(store, store.Write([]kv.Mutation{{Key: makeFragmentKey(index), Value: fragments[index]}}))
		checkFragments()
	}
	require.NoError(t, store.Close())
	store, err = Open(path, options)
	require.NoError(t, err)
	checkFragments()
	require.NoError(t, store.Close())
}
