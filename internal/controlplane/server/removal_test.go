package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The old state has no group, so by that state the node stores nothing.
func TestNodeIsNotRemovedOnAStateThatMayLackItsGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	rollBack := c.copyOnlyController()
	c.createAllocation("film")
	rollBack(nodes...)
	require.ErrorIs(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: nodes[0].name}), api.ErrUnavailable)
	c.restartNodes(nodes...)()
}
