package storage

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// A compaction moves a value that only a snapshot needs into a value block, which Pebble reads after the seek.
func TestSnapshotScanContinuesAfterMissOfValueBlock(t *testing.T) {
	const keyCount = 200
	model := kvtest.Model{}
	store := openUncompactedStore(t, model, 1, keyCount)
	snapshot := store.NewSnapshot()
	defer snapshot.Close()
	ingestRange(t, store, kvtest.Model{}, 0, keyCount, 900)
	require.NoError(t, store.index.db.Compact(t.Context(), makeColdKey(0), makeColdKey(keyCount), false))
	_, err := store.index.countEntries()
	require.NoError(t, err)
	for first := keyCount - 20; first >= 0; first -= 20 {
		requireRange(t, snapshot, model, first, keyCount)
	}
}
