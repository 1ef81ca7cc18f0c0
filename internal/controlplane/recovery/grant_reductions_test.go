package recovery

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

func TestOnlyALaterReductionWithdrawsGrants(t *testing.T) {
	s := state.NewState()
	for _, id := range []string{"current", "outdated"} {
		s.ApplyKey(&state.KeyRecord{Key: api.Key{ID: id, Grants: []api.Grant{{Name: "film", Access: api.AccessRead}}, ReductionCount: 1}})
	}
	change := state.NewTransaction(s, nil)
	MergeRevocations(change, &api.Revocations{ReductionCounts: map[string]uint64{"current": 1, "outdated": 2, "unknown": 1}})
	require.Len(t, change.Keys.Get("current").Grants, 1)
	require.Empty(t, change.Keys.Get("outdated").Grants)
	require.Nil(t, change.Keys.Get("unknown"))
	s.ApplyKey(change.Keys.Get("outdated"))
	findings := listWithdrawnGrantFindings(s)
	require.Len(t, findings, 1)
	require.Contains(t, findings[0].Description, "withdrawn: film:read")
}
