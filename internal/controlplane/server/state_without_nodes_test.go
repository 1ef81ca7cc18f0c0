package server

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func TestImageFromBeforeTheFirstNodeKeepsNoKeyOfARevokedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	second, directory, image := c.createKey(api.KeyOptions{Admin: true}), c.configs[0].DataDirectory, filepath.Join(t.TempDir(), "image")
	c.stopAllControllers()
	require.NoError(t, os.CopyFS(image, os.DirFS(directory)))
	c.restartControllersWithout(nil)
	nodes := c.startNodes(cluster.MemberCount)
	revoker := c.connectKey(second, c.addresses...)
	waitUntil(t, func() bool { return revoker.RevokeKey(t.Context(), c.secrets.AdminKey.ID) == nil })
	closeNodes(nodes)
	c.stopAllControllers()
	require.NoError(t, os.RemoveAll(directory))
	require.NoError(t, os.Rename(image, directory))
	c.restartControllersWithout(nil)
	created := c.createKey(api.KeyOptions{Admin: true})
	c.restartNodes(nodes...)()
	require.ErrorIs(t, c.tryKey(created), api.ErrPermission)
	require.NoError(t, c.tryKey(second), "the nodes have that key of the image")
}

func TestBackupOfEmptyControllersRecoversFromTheNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, film, key := c.startNodes(cluster.MemberCount), c.createAllocation("film"), c.createKey(api.KeyOptions{})
	for _, node := range nodes {
		node.catalog = []api.CatalogEntry{{Allocation: film}}
	}
	c.wipeControllersWithout(nodes)
	c.configs[0].RestoreFrom = c.writeBackup()
	c.wipeControllersWithout(nil)
	waitForNodes := c.restartNodes(nodes...)
	waitUntil(t, func() bool { return getError(c.admin.ReloadAllocation(newShortContext(t), film.Name)) == nil })
	waitForNodes()
	require.NoError(t, c.tryKey(key))
}

func TestNodeOfEarlierEmptyControllersStopsNoRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, film := c.startNodes(cluster.MemberCount), c.createAllocation("film")
	for _, node := range nodes {
		node.catalog = []api.CatalogEntry{{Allocation: film}}
		require.NoError(t, node.Refresh(t.Context()))
	}
	c.wipeControllersWithout(nodes)
	stray := &testNode{name: "stray", directory: t.TempDir()}
	require.NoError(t, c.startNode(t.Context(), stray))
	c.wipeControllersWithout([]*testNode{stray})
	ctx, cancel := context.WithCancel(t.Context())
	strayResult := make(chan error, 1)
	go func() { strayResult <- c.startNode(ctx, stray) }()
	waitUntil(t, func() bool {
		listed, err := c.admin.ListNodes(t.Context())
		return err == nil && len(listed) == 1
	})
	cancel()
	<-strayResult

	waitForNodes := c.restartNodes(nodes...)
	waitUntil(t, func() bool { return getError(c.admin.ReloadAllocation(newShortContext(t), film.Name)) == nil })
	waitForNodes()
}
