package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The nodes may have empty disks, and the controllers may have lost a catalog.
func TestControllersWithoutAGroupDenyNamesFromTheTenthNode(t *testing.T) {
	s := state.NewState()
	c := &controller{mirror: &etcdmember.Mirror{State: s}}
	resolveName := func() error { return getError(c.resolveAllocation(t.Context(), caller{kind: admins}, new("film"))) }
	listNames := func() error {
		return getError(c.listAllocations(t.Context(), caller{kind: admins}, &api.AllocationQuery{}))
	}
	for id := range cluster.NodeID(cluster.MemberCount) {
		require.ErrorIs(t, resolveName(), api.ErrUnavailable, "%d nodes", id)
		require.ErrorIs(t, listNames(), api.ErrUnavailable, "%d nodes", id)
		s.Nodes[id+1] = &cluster.Node{ID: id + 1}
	}
	require.ErrorIs(t, resolveName(), api.ErrNotFound)
	require.NoError(t, listNames())
}
