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

// Empty controllers never learn the public key of a node that is down, so its next certificate does not list that one as replaced.
func TestDiskWithAnUnlistedEarlierCertificateObtainsANewOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
	}
	mounted := nodes[0]
	mounted.Close()
	c.wipeAllControllers()
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	unmounted := &testNode{name: mounted.name, directory: t.TempDir()}
	require.NoError(t, c.startNode(t.Context(), unmounted))
	unmounted.Close()

	require.NoError(t, c.startNode(t.Context(), mounted))
	require.True(t, mounted.LostState)
}
