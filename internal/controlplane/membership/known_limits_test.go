package membership

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
)

func TestKnownBugStoredConflictFreezesItsGroup(t *testing.T) {
	step, _ := newConflictingStep()
	step.stopMember(0, true)
	step.View.Nodes[2].State, step.ShouldRebalance = cluster.NodeDraining, true
	step.Plan()
	require.Empty(t, step.Updated, "the bug no longer shows")
	t.Skip("known bug: a group with a conflict replaces only removed members")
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
