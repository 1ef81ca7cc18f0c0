package recovery

import (
	"math/rand/v2"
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

func TestAdoptionOfAContestedNameIsRecoveredFromItsLink(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	first := api.CatalogEntry{Allocation: api.Allocation{ID: statetest.MakeAllocationID(10), Name: "film"}}
	second, adopted := first, first
	second.ID.Serial, adopted.OverruledSerials = 11, []uint64{11}
	for _, entry := range []api.CatalogEntry{first, second, adopted, first, second} {
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { MergeCatalogEntry(pending, entry) })
	}
	record, err := LookUpName(s, "film")
	require.NoError(t, err)
	require.Equal(t, first.ID, record.ID)
}

func TestLatestAdoptionAmongThreeClaimantsIsRecoveredInAnyOrder(t *testing.T) {
	makeEntry := func(serial, predecessorSerial uint64, overruledSerials ...uint64) api.CatalogEntry {
		allocation := api.Allocation{ID: statetest.MakeAllocationID(serial), Name: "film", PredecessorSerial: predecessorSerial}
		return api.CatalogEntry{Allocation: allocation, OverruledSerials: overruledSerials}
	}
	for name, testCase := range map[string]struct {
		adoptions      []api.CatalogEntry
		expectedSerial uint64
	}{
		"one adoption":          {[]api.CatalogEntry{makeEntry(11, 0, 10, 12)}, 11},
		"adopted predecessor":   {[]api.CatalogEntry{makeEntry(10, 0, 11, 12)}, 10},
		"second adoption":       {[]api.CatalogEntry{makeEntry(10, 0, 11), makeEntry(11, 0, 10, 11, 12)}, 11},
		"unknown claimant":      {[]api.CatalogEntry{makeEntry(11, 0, 10)}, 0},
		"conflicting adoptions": {[]api.CatalogEntry{makeEntry(10, 0, 11, 12), makeEntry(11, 0, 10, 12)}, 0},
	} {
		entries := append([]api.CatalogEntry{makeEntry(10, 0), makeEntry(11, 0), makeEntry(12, 10)}, testCase.adoptions...)
		for seed := range uint64(100) {
			s := statetest.NewStateWithRemovedMember(t, 0)
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(entries)) {
				statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { MergeCatalogEntry(pending, entries[index]) })
			}
			record, err := LookUpName(s, "film")
			if testCase.expectedSerial == 0 {
				require.ErrorIs(t, err, api.ErrUnavailable, "%s, seed %d", name, seed)
				continue
			}
			require.NoError(t, err, "%s, seed %d", name, seed)
			require.Equal(t, testCase.expectedSerial, record.ID.Serial, "%s, seed %d", name, seed)
		}
	}
}

func TestLatestNameOfAnAdoptedAllocationIsRecoveredInAnyOrder(t *testing.T) {
	id := statetest.MakeAllocationID(10)
	names := []string{"film", "film-old", "archive"}
	for seed := range uint64(20) {
		s := statetest.NewStateWithRemovedMember(t, 0)
		for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(names)) {
			entry := api.CatalogEntry{Allocation: api.Allocation{ID: id, Name: names[index]}, AdoptionCount: uint64(index)}
			statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { MergeCatalogEntry(pending, entry) })
		}
		require.Equal(t, "archive", s.GetAllocationByID(id).Name, "seed %d", seed)
		require.Nil(t, s.GetAllocation("film"), "seed %d", seed)
	}
}
