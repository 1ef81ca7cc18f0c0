package server

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

// startLongLivedCluster returns stopped controllers whose Raft log is longer than that of any that the test founds later.
func startLongLivedCluster(t *testing.T) *testCluster {
	c := startCluster(t, 3)
	c.startNodes(10)
	for index := range 300 {
		c.createAllocation(fmt.Sprint("earlier-", index))
	}
	c.waitUntilPositionsReach(300)
	c.stopAllControllers()
	return c
}

func (c *testCluster) waitUntilPositionsReach(minimum uint64) {
	for index := range c.configs {
		waitUntil(c.t, func() bool { return c.readPositions(index).Position >= minimum })
	}
}

func (c *testCluster) readPositions(index int) etcdmember.Positions {
	content, _ := os.ReadFile(filepath.Join(c.configs[index].DataDirectory, etcdmember.PositionsFileName)) // An error counts as position 0.
	return (&etcdmember.PositionFile{Durable: content}).Load()
}

// unmountController leaves a stopped controller with an empty directory. remount restarts it on the earlier one.
func (c *testCluster) unmountController(index int) (remount func()) {
	earlier := c.configs[index].DataDirectory
	c.configs[index].DataDirectory = c.t.TempDir()
	return func() {
		c.stops[index]()
		c.configs[index].DataDirectory = earlier
		c.startController(index)
	}
}

func TestDiskOfAnEarlierGenerationRejoinsTheRunningControllers(t *testing.T) {
	t.Parallel()
	c := startLongLivedCluster(t)
	remount := c.unmountController(0)
	c.unmountController(1)
	c.unmountController(2)
	c.startAllControllers()
	t.Cleanup(c.stopAllControllers)
	waitUntil(t, c.isCurrent)
	c.createAllocation("later")

	remount()
	require.NoError(t, getError(c.connectKey(c.secrets.AdminKey, c.addresses[0]).ResolveAllocation(t.Context(), "later")))
	require.Less(t, c.readPositions(0).Position, uint64(300), "the earlier generation's position would hide every old image")

	// The other controllers have recorded no position of the earlier generation.
	c.stopAllControllers()
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
}

func TestDiskFromBeforeASoleSurvivorRejoinsIt(t *testing.T) {
	t.Parallel()
	c := startLongLivedCluster(t)
	c.startController(1)
	c.startController(2)
	waitUntil(t, c.isCurrent)
	for range 300 {
		c.createKey(api.KeyOptions{})
	}
	waitUntil(t, func() bool { return c.readPositions(1).Position >= 600 })
	c.stopAllControllers()
	remount := c.unmountController(1)
	c.unmountController(2)
	c.configs[0].IsSoleSurvivor = true
	c.startAllControllers()
	t.Cleanup(c.stopAllControllers)
	waitUntil(t, c.isCurrent)
	c.createAllocation("later")
	waitUntil(t, func() bool { return !c.hasFinding("controller_down") })

	remount()
	require.NoError(t, getError(c.connectKey(c.secrets.AdminKey, c.addresses[1]).ResolveAllocation(t.Context(), "later")))
}

// The replacement of one of three controllers names only itself in its peers.
func TestLoneEmptyControllerDoesNotBecomeASecondCluster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	c.stopAllControllers()
	lone := &c.configs[0]
	lone.DataDirectory, lone.Peers = t.TempDir(), map[string]string{lone.Name: lone.Peers[lone.Name]}
	c.startController(0)
	t.Cleanup(c.stopAllControllers)
	admin := c.connectKey(c.secrets.AdminKey, c.addresses[0])

	// The nodes call it for as long as the listing is repeated.
	require.ErrorIs(t, getError(admin.ListAllocations(t.Context(), api.AllocationQuery{})), api.ErrUnavailable)
	require.Error(t, nodes[0].Refresh(t.Context()))
	registered, err := admin.ListNodes(t.Context())
	require.NoError(t, err)
	require.Empty(t, registered)
}

func TestControllerRefusesTheDirectoryOfAnother(t *testing.T) {
	t.Parallel()
	c, foreign := startCluster(t, 3), startCluster(t, 1)
	key := c.createKey(api.KeyOptions{Admin: true})
	c.waitUntilPositionsReach(1)
	c.stopAllControllers()
	exchanged, withOtherSecrets := c.configs[0], c.configs[2]
	exchanged.DataDirectory, withOtherSecrets.SecretsPath = c.configs[1].DataDirectory, foreign.configs[0].SecretsPath
	for _, config := range []Config{exchanged, withOtherSecrets} {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		require.ErrorContains(t, Run(ctx, config), "and is unchanged")
		cancel()
	}

	c.startAllControllers()
	t.Cleanup(c.stopAllControllers)
	c.connectKey(key, c.addresses...)
}
