package recovery

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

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

// Each case adopts one of three claimants of "film". A recovery then merges the entries of all stages in any order.
func TestAdoptionIsRecoveredInAnyOrder(t *testing.T) {
	listNames := func(s *state.State) map[uint64]string {
		names := map[uint64]string{}
		for id, record := range s.AllocationsByGroup[statetest.MakeAllocationID(0).Group] {
			names[id.Serial] = record.Name
		}
		return names
	}
	for _, name := range []string{"film", "film-first"} {
		var entries []api.CatalogEntry
		for serial := range uint64(3) {
			entries = append(entries, api.CatalogEntry{Allocation: api.Allocation{ID: statetest.MakeAllocationID(10 + serial), Name: "film"}})
		}
		decided := statetest.NewStateWithRemovedMember(t, 0)
		for _, change := range []func(*state.Transaction){
			func(pending *state.Transaction) { MergeCatalog(pending, 1, entries) },
			func(pending *state.Transaction) {
				AdoptAllocation(pending, pending.FindAllocation(entries[0].ID), name)
			},
		} {
			statetest.ApplyTransaction(t, decided, change)
			for _, original := range entries[:3] {
				entries = append(entries, decided.GetAllocationByID(original.ID).MakeCatalogEntry())
			}
		}
		require.Equal(t, entries[0].ID, decided.GetAllocation(name).ID)
		for seed := range uint64(200) {
			s := statetest.NewStateWithRemovedMember(t, 0)
			for _, index := range rand.New(rand.NewPCG(seed, 0)).Perm(len(entries)) {
				statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { MergeCatalogEntry(pending, entries[index]) })
			}
			statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { settleName(pending, "film") })
			require.Equal(t, listNames(decided), listNames(s), "name %q, seed %d", name, seed)
			require.Len(t, s.ListDisplaced("film"), 2)
		}
	}
}

func TestNodesOfEarlierReleasesHaveTheFingerprintOfAnEntryWithoutAnAdoption(t *testing.T) {
	entry := api.CatalogEntry{Allocation: api.Allocation{ID: statetest.MakeAllocationID(10)}}
	for _, length := range []int{0, 4, 63, 255} {
		entry.Name = strings.Repeat("a", length)
		require.Equal(t, xxh3.Hash(append(entry.ID.AppendKey(nil), entry.Name...)), entry.GetFingerprint())
	}
}
