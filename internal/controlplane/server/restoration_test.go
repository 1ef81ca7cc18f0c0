package server

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/embed"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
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

func TestStaleSurvivorRecoversAndReusesNoID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	nodes := c.startNodes(10)
	kept := c.createAllocation("kept")
	// A later change makes the survivor's commit index durable.
	c.createKey(api.KeyOptions{})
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
	waitUntil(t, c.isCurrent)
	require.NoError(t, c.startNode(t.Context(), stopped))
	require.False(t, stopped.LostState)
	require.NotNil(t, stopped.GetGroup(kept.ID.Group))
	require.NotNil(t, running.GetGroup(lost.ID.Group))
	// These nodes keep no copy of the catalog.
	require.NoError(t, c.admin.Refresh(t.Context()))
	// A running client expires its cache. The expired entry still answers if the lookup is slow.
	waitUntil(t, func() bool {
		return errors.Is(getError(c.admin.ResolveAllocation(t.Context(), "lost")), api.ErrNotFound)
	})
	require.NotEqual(t, lost.ID.Serial, c.createAllocation("new").ID.Serial)
	newNode, err := c.joinCluster(security.RoleNode, "new", t.TempDir())
	require.NoError(t, err)
	require.Greater(t, newNode.Credentials.Self.ID, lostNode.Credentials.Self.ID)
}

// updatePositions changes the positions file of a stopped controller.
func (c *testCluster) updatePositions(index int, change func(*etcdmember.Positions)) {
	file := &etcdmember.PositionFile{Path: filepath.Join(c.configs[index].DataDirectory, etcdmember.PositionsFileName)}
	var err error
	file.Durable, err = os.ReadFile(file.Path)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Update(change))
}

// startRestorableCluster returns three stopped controllers. The first has every change, including the allocation "kept".
func startRestorableCluster(t *testing.T) *testCluster {
	c := startCluster(t, 3)
	c.startNodes(10)
	c.createAllocation("kept")
	// A later change makes the survivor's commit index durable.
	c.createKey(api.KeyOptions{})
	c.connectKey(c.secrets.AdminKey, c.addresses[0])
	waitUntil(t, func() bool {
		return !slices.ContainsFunc(c.configs, func(config Config) bool {
			content, _ := os.ReadFile(filepath.Join(config.DataDirectory, etcdmember.PositionsFileName)) // An error counts as position 0.
			return (&etcdmember.PositionFile{Durable: content}).Load().Position == 0
		})
	})
	c.stopAllControllers()
	return c
}

// openStoppedPeerPort acts for a controller that is stopped.
func (c *testCluster) openStoppedPeerPort(config Config) (*etcdmember.PeerPort, *embed.Config) {
	config.ApplyDefaults()
	credentials, err := c.secrets.Authority.IssueCredentials(security.RoleController, 0, config.Name)
	require.NoError(c.t, err)
	etcdConfig, err := etcdmember.NewEtcdConfig(config.Config, credentials)
	require.NoError(c.t, err)
	file, err := etcdmember.OpenPositionFile(config.DataDirectory, credentials.GetClusterID()+"/"+config.Name)
	require.NoError(c.t, err)
	port, err := etcdmember.OpenPeerPort(&config.Config, etcdConfig.PeerTLSInfo, file)
	require.NoError(c.t, err)
	return port, etcdConfig
}

// interruptRestoration leaves the first controller as a crash does once etcd has removed the other members.
func (c *testCluster) interruptRestoration() {
	config := c.configs[0]
	config.IsSoleSurvivor = true
	port, etcdConfig := c.openStoppedPeerPort(config)
	defer port.Close()
	etcdConfig.ForceNewCluster = true
	member, err := port.StartVoter(*etcdConfig)
	require.NoError(c.t, err)
	<-member.Etcd.Server.ReadyNotify()
	member.Close()
}

func TestInterruptedRestorationResumesWithoutObservedPositions(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	c.updatePositions(0, func(own *etcdmember.Positions) { clear(own.Observed) })
	for _, config := range c.configs[1:] {
		require.NoError(t, os.RemoveAll(config.DataDirectory))
	}
	c.interruptRestoration()

	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	require.True(t, c.hasFinding(recovery.FindingRecovered))
	for _, address := range c.addresses {
		page, err := c.connectKey(c.secrets.AdminKey, address).ListAllocations(t.Context(), api.AllocationQuery{})
		require.NoError(t, err)
		require.Len(t, page.Items, 1)
		require.Equal(t, "kept", page.Items[0].Name)
	}
	require.Greater(t, c.createAllocation("new").ID.Group, cluster.GroupID(recovery.RestoredIDGap))
}

func TestInterruptedRestorationYieldsToControllersWithState(t *testing.T) {
	t.Parallel()
	c := startRestorableCluster(t)
	c.interruptRestoration()
	c.startController(1)
	c.startController(2)
	majority := c.connectKey(c.secrets.AdminKey, c.addresses[1:]...)
	waitUntil(t, c.isCurrent)
	require.NoError(t, getError(majority.CreateAllocation(t.Context(), "later")))

	// The first controller's etcd is a cluster of one, without that allocation.
	c.startController(0)
	require.NoError(t, getError(c.connectKey(c.secrets.AdminKey, c.addresses[0]).ResolveAllocation(t.Context(), "later")))
}
