package storage

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// The power cut follows a checkpoint of the pack's fragments, and precedes the sync of its seal.
func TestPackWithoutASealIsNotLoggedAsDamaged(t *testing.T) {
	const fragmentCount = 24
	var store *Store
	var image *crashableFS
	filesystem, model, packSyncCount := newCrashableFS(), kvtest.Model{}, 0
	deleteAndCompact := func(firstIndex, stride int) {
		for index := firstIndex; index < fragmentCount; index += stride {
			mutations := []kv.Mutation{{Key: makeFragmentKey(index)}}
			model.Apply(mutations)
			kvtest.WaitForSync(store, store.Write(mutations))
		}
		require.NoError(t, store.Compact())
	}
	store = openTestStore(t, newTestOptions(interceptWrites(filesystem, func(operation errorfs.Op) (err error) {
		if operation.Kind == errorfs.OpFileSyncData && strings.HasSuffix(operation.Path, ".pack") {
			if packSyncCount++; packSyncCount == 2 {
				err, image = store.Checkpoint(), filesystem.cutPower(0, 0)
			}
		}
		return err
	}), manualLimits))
	writeFragments(store, model, fragmentCount, 4000)
	deleteAndCompact(0, 2)
	require.NotNil(t, image)

	var log bytes.Buffer
	options := newTestOptions(image, manualLimits)
	options.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelWarn}))
	store = openTestStore(t, options)
	deleteAndCompact(1, 4)
	require.Equal(t, model, kvtest.LoadModel(t, store))
	require.NotContains(t, log.String(), "segment is damaged")
}
