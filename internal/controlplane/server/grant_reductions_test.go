package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestEachLossOfAccessIsAReduction(t *testing.T) {
	// Each key permits more than those before it.
	keys := []api.Key{
		{},
		{Grants: []api.Grant{{Access: api.AccessRead}}},
		{Grants: []api.Grant{{Access: api.AccessWrite}}},
		{Grants: []api.Grant{{Access: api.AccessWrite}}, History: true},
	}
	for previous := range keys {
		for updated := range keys {
			require.Equal(t, updated < previous, isAccessReduced(&keys[previous], &keys[updated]), "from %d to %d", previous, updated)
		}
	}
}

func TestOnlyALaterReductionWithdrawsGrants(t *testing.T) {
	s := newState()
	for _, id := range []string{"current", "outdated"} {
		s.applyKey(&keyRecord{Key: api.Key{ID: id, Grants: []api.Grant{{Access: api.AccessRead}}}, ReductionCount: 1})
	}
	change := newTransaction(s, nil)
	change.mergeRevocations(&api.Revocations{ReductionCounts: map[string]uint64{"current": 1, "outdated": 2, "unknown": 1}}, "")
	require.Len(t, change.keys.get("current").Grants, 1)
	require.Empty(t, change.keys.get("outdated").Grants)
	require.Nil(t, change.keys.get("unknown"))
}
