package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// The members record the original name of a claimant, and not that it is served under a provisional one.
func TestKnownBugLaterRecoveryRenamesTheRemainingClaimant(t *testing.T) {
	first := api.CatalogEntry{Allocation: api.Allocation{ID: statetest.MakeAllocationID(10), Name: "film"}}
	remaining, adopted := first, first
	remaining.ID.Serial, adopted.Name, adopted.AdoptionCount = 11, "film-first", 1
	recoverRemainingName := func(entries ...api.CatalogEntry) string {
		s := statetest.NewStateWithRemovedMember(t, 0)
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { MergeCatalog(pending, 1, entries) })
		return s.GetAllocationByID(remaining.ID).Name
	}
	require.Equal(t, api.MakeProvisionalName(remaining.ID), recoverRemainingName(first, remaining, adopted))
	require.Equal(t, "film", recoverRemainingName(remaining, adopted), "the bug no longer shows")
	t.Skip("known bug: a later recovery gives a contested name to the claimant that no admin has adopted")
}
