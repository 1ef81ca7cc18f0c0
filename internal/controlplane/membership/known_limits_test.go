package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestKnownBugStoredConflictFreezesItsGroup(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	conflicting, repaired := *s.Groups[1], *s.Groups[1]
	conflicting.ConflictingNodes = []string{"spare"}
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { pending.PutGroup(conflicting) })
	repaired.AdmitMember(cluster.SlotHolder{Node: 1, Slot: 0})
	s.Header.VerifiedTerm = s.StartTerm
	step := Step{View: s.CopyTopology(), Updated: map[cluster.GroupID]*cluster.Group{1: &repaired}}
	require.NoError(t, step.StoreConfirmed(state.NewTransaction(s, nil)))
	require.Empty(t, step.Updated, "the bug no longer shows")
	t.Skip("known bug: no member of a group changes while it has a conflict that the format 2 release stored")
}

func TestKnownBugNoNodeProbesANodeWithoutASlot(t *testing.T) {
	step, _ := newStep()
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id := range step.View.Nodes {
		requests[id] = &api.ReportRequest{}
	}
	health.AssignProbes(step.View, requests)
	for _, request := range requests {
		require.False(t, slices.Contains(request.ProbeTargets, cluster.MemberCount+1), "the bug no longer shows")
	}
	t.Skip("known bug: without a gateway, an unreachable node is found only after it has got a slot")
}
