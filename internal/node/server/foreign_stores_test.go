package server

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/storage"
)

func TestForeignStoreCountsTowardTheCapacityUntilItIsDeleted(t *testing.T) {
	const capacityBytes = 4 << 20
	store, err := storage.Open(t.TempDir(), storage.Options{Capacity: capacityBytes})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	foreignPath := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(foreignPath, "segment"), make([]byte, capacityBytes), 0o600))

	chargeForeignStores(t.Context(), store.SetForeignBytes, []string{foreignPath}, time.Millisecond)
	require.Equal(t, kv.SpaceExhausted, store.GetSpaceLevel())
	require.NoError(t, os.RemoveAll(foreignPath))
	require.Eventually(t, func() bool { return store.GetSpaceLevel() == kv.SpaceAvailable }, time.Minute, time.Millisecond)
}
