package controller

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/security"
)

// restoreFromFirstController empties the other controllers' disks.
func (c *testCluster) restoreFromFirstController() {
	c.stopAllControllers()
	for _, config := range c.configs[1:] {
		require.NoError(c.t, os.RemoveAll(config.DataDirectory))
	}
	c.configs[0].IsSoleSurvivor = true
	c.startAllControllers()
	c.connectKey(c.secrets.AdminKey, c.addresses...)
}

func TestStaleSurvivorIsRefusedAndReusesNoID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodes := c.startNodes(10)
	kept := c.createAllocation("kept")
	// A later change makes the survivor's commit index durable.
	c.createKey(control.KeyOptions{})
	c.connectKey(c.secrets.AdminKey, c.addresses[0])
	c.stops[0]()

	lost := c.createAllocation("lost")
	lostNode, err := c.joinCluster(security.RoleNode, "lost", t.TempDir())
	require.NoError(t, err)
	running, stopped := nodes[0], nodes[1]
	require.NoError(t, running.Refresh(t.Context()))
	stopped.Close()
	require.NoError(t, c.startNode(t.Context(), stopped))
	stopped.Close()
	require.NoError(t, getError(c.admin.ResolveAllocation(t.Context(), "lost")))

	c.restoreFromFirstController()
	<-running.WatchSuperseded()
	require.ErrorContains(t, running.GetSupersededCause(), "--accept-lost-changes")
	require.ErrorContains(t, c.startNode(t.Context(), stopped), "--accept-lost-changes")
	require.NoError(t, c.admin.Refresh(t.Context()))
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(t.Context(), "lost")), control.ErrNotFound, "a running client clears its caches")
	require.Greater(t, c.createAllocation("new").ID.Serial, lost.ID.Serial)
	newNode, err := c.joinCluster(security.RoleNode, "new", t.TempDir())
	require.NoError(t, err)
	require.Greater(t, newNode.Credentials.Self.ID, lostNode.Credentials.Self.ID)

	c.stopAllControllers()
	for index := range c.configs {
		c.configs[index].IsSoleSurvivor, c.configs[index].AcceptsLostChanges = false, true
	}
	c.startAllControllers()
	require.NoError(t, c.startNode(t.Context(), stopped))
	require.NotNil(t, stopped.GetGroup(kept.ID.Group))
}
