package server

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func (c *testCluster) moveAllPeerAddresses() {
	c.stopAllControllers()
	portBase := clustertest.ReservePorts(c.t, len(c.configs))
	for index, config := range c.configs {
		config.Peers[config.Name] = fmt.Sprint("127.0.0.1:", portBase+index)
	}
	c.startAllControllers()
}

func (c *testCluster) waitUntilAllocationIsCreated(name string) {
	waitUntil(c.t, func() bool {
		_, err := c.admin.CreateAllocation(c.t.Context(), name)
		return err == nil
	})
}

func TestControllersWorkAtNewPeerAddresses(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	c.startNodes(10)
	first := c.createAllocation("before")
	c.moveAllPeerAddresses()
	c.waitUntilAllocationIsCreated("after-move")

	// The rejoined controller replays the founding addresses, and must still be promoted.
	log := new(logBuffer)
	c.stops[0]()
	require.NoError(t, os.RemoveAll(c.configs[0].DataDirectory))
	c.configs[0].Logger = log.newLogger()
	c.startController(0)
	waitUntil(t, func() bool { return len(log.findLines("controller has caught up, and votes again")) > 0 })

	c.moveAllPeerAddresses()
	c.waitUntilAllocationIsCreated("after-second-move")
	c.stops[1]()
	c.waitUntilAllocationIsCreated("with-the-rejoined-controller")
	resolved, err := c.connectKey(c.secrets.AdminKey, c.addresses[0]).ResolveAllocation(t.Context(), first.Name)
	require.NoError(t, err)
	require.Equal(t, first.ID, resolved.ID)
}

func TestControllerWithoutQuorumSaysSo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	log := new(logBuffer)
	c.stops[0]()
	c.configs[0].Logger = log.newLogger()
	c.startController(0)
	c.connectKey(c.secrets.AdminKey, c.addresses[0])
	c.stops[1]()
	c.stops[2]()
	waitUntil(t, func() bool { return len(log.findLines("not connected to a majority of the controllers")) > 0 })
}
