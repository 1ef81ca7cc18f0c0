package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

func TestReplacedGroupLeavesEveryMap(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 4)
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		membership.DeleteAllocation(pending, statetest.MakeAllocationID(1))
		membership.DeleteAllocation(pending, statetest.MakeAllocationID(2))
	})
	node := caller{kind: nodes}
	node.ID = 1
	for _, from := range []caller{node, {kind: gateways}} {
		// Revision 0 also covers the group's earlier change.
		for revision := range s.Revision {
			delta := buildDelta(s, from, &api.MapRequest{Revision: revision})
			require.True(t, delta.IsFull)
			require.Equal(t, []*cluster.Group{s.Groups[2]}, delta.Groups)
		}
	}
}
