package recovery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestRecoveredCatalogHasTheLatestNames(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	mergeName := func(serial uint64, name string) {
		allocation := api.Allocation{ID: statetest.MakeAllocationID(serial), Name: name, PredecessorSerial: serial - 1}
		statetest.ApplyTransaction(t, s,
			func(pending *state.Transaction) { MergeCatalogEntry(pending, api.CatalogEntry{Allocation: allocation}) })
	}
	for _, serial := range []uint64{10, 11, 10} {
		mergeName(serial, "film")
	}
	require.Equal(t, statetest.MakeAllocationID(11), s.GetAllocation("film").ID,
		"the recreated allocation needs no tombstone of its predecessor")
	mergeName(10, "adopted")
	require.Equal(t, "adopted", s.GetAllocationByID(statetest.MakeAllocationID(10)).Name)
}

func TestNoClockDecidesBetweenUnrelatedHoldersOfAName(t *testing.T) {
	for _, offset := range []time.Duration{-time.Hour, time.Hour} {
		s := statetest.NewStateWithRemovedMember(t, 0)
		first := api.Allocation{ID: statetest.MakeAllocationID(10), Name: "film", CreatedAt: time.Unix(1e9, 0)}
		second := api.Allocation{ID: statetest.MakeAllocationID(11), Name: "film", CreatedAt: first.CreatedAt.Add(offset)}
		mergeEntries := func(entries ...api.CatalogEntry) {
			statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { MergeCatalog(pending, 1, entries) })
		}
		mergeEntries(api.CatalogEntry{Allocation: first}, api.CatalogEntry{Allocation: second}, api.CatalogEntry{Allocation: first})
		_, err := LookUpName(s, "film")
		require.ErrorIs(t, err, api.ErrUnavailable)
		for _, id := range []cluster.AllocationID{first.ID, second.ID} {
			record, err := LookUpName(s, api.MakeProvisionalName(id))
			require.NoError(t, err)
			require.Equal(t, id, record.ID)
		}

		mergeEntries(api.CatalogEntry{Allocation: api.Allocation{ID: first.ID}, IsDeleted: true})
		require.Equal(t, second.ID, s.GetAllocation("film").ID)
	}
}
