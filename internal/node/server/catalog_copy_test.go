package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

func TestNameIsConfirmedOnlyAfterItsSync(t *testing.T) {
	store := memstore.New(memstore.SyncManual)
	catalog := newCatalogCopy(store)
	entry := api.CatalogEntry{Allocation: api.Allocation{Name: "film", ID: cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: 1}}}
	confirmationCount := 0
	// The repetition finds the entry, which is not durable yet.
	for range 2 {
		catalog.storeEntry(entry, func() { confirmationCount++ })
	}
	require.Zero(t, confirmationCount)

	store.Sync()
	require.Equal(t, 2, confirmationCount)
	store.Crash()
	require.Equal(t, []api.CatalogEntry{entry}, catalog.listAllEntries())
}
