package server

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/node/storage"
)

func TestStoreWithoutItsIndexIsStillTheNodesOwn(t *testing.T) {
	for prefix, isDeletionExpected := range map[string]bool{unusableStorePrefix: true, foreignStorePrefix: false} {
		d := newTestDirectory(t)
		createStore(t, d, storeDirectoryName, ownNode, 2)
		createStore(t, d, prefix+"1", ownNode, 1)
		require.NoError(t, d.inspectStores(t.Context()))
		d.deleteIndex(filepath.Join(d.path, prefix+"1"), ownNode)
		requireSelectedIncarnation(t, d, 2)
		store := &d.setAside[0]
		require.Equal(t, isDeletionExpected, storage.IsDamage(store.damage), "damage: %v", store.damage)
		require.True(t, d.isOwnStore(store, ownNode))
		segments, err := storage.ListSegmentFiles(store.path)
		require.NoError(t, err)
		require.NotEmpty(t, segments)
	}
}
