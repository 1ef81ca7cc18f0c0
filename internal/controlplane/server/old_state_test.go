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

// Empty controllers give new IDs to a gateway and a spare node that have lost their disks. The backup has their earlier ones.
func TestBackupRevivesNoEarlierHolderOfAName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	startSpareAndGateway := func() (*testNode, *api.Client) {
		spare := &testNode{name: "spare", directory: t.TempDir()}
		require.NoError(t, c.startNode(t.Context(), spare))
		return spare, c.startGateway()
	}
	spare, gateway := startSpareAndGateway()
	backupPath := c.writeBackup()
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
	}
	spare.Close()
	gateway.Close()
	c.wipeAllControllers()
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	startSpareAndGateway()

	c.wipeAllControllers()
	c.configs[0].RestoreFrom = backupPath
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	waitUntil(t, func() bool {
		status := c.getStatus()
		return status.NodesUp == 11 && status.GatewaysUp == 1
	})
	status := c.getStatus()
	require.Equal(t, [2]int{11, 1}, [2]int{status.NodesTotal, status.GatewaysTotal})
}
