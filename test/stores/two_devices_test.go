package stores

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

// startTwoDeviceCluster stores files on nodes with one device. Half of the nodes then gain a bulk device, and the others flash.
func startTwoDeviceCluster(t *testing.T) *harness.TwoDeviceCluster {
	options := clustertest.Options{Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=32MiB"}}
	c := &harness.TwoDeviceCluster{Cluster: clustertest.Start(t, options), T: t, Files: map[string][]byte{}}
	c.Members = harness.GetMembers(t, harness.CreateAllocation(t, c.Cluster, "film"))
	c.SaveFiles()
	c.Kill(c.Members...)
	for _, name := range c.Members {
		require.NoError(t, os.MkdirAll(c.GetBulkPath(name), 0o700))
	}
	c.StartNodes(c.Members...)
	c.WaitHealthy()
	c.Kill(c.Members[5:]...)
	for _, name := range c.Members[5:] {
		for _, path := range c.FindPaths(harness.GetStorePath(c.Cluster, name), "segments", "*") {
			require.NoError(t, os.Rename(path, filepath.Join(c.GetBulkStorePath(name), "segments", filepath.Base(path))))
		}
	}
	c.StartNodes(c.Members[5:]...)
	c.WaitHealthy()
	return c
}

func TestUnmountedOrExchangedDeviceChangesNothing(t *testing.T) {
	t.Parallel()
	c := startTwoDeviceCluster(t)
	c.SaveFiles()
	c.WaitForMigration(c.Members...)
	c.Kill(c.Members...)
	name, other := c.Members[0], c.Members[1]
	dataPath, bulkPath := c.GetProcess(name).DataDirectory, c.GetBulkPath(name)
	harness.RequireRefusedStart(t, c.Cluster, name, dataPath, "needs that flag")
	harness.RequireRefusedStart(t, c.Cluster, name, dataPath, "is its disk mounted?", "--bulk-dir", bulkPath+"-absent")
	c.RequireRefusal(name, dataPath, dataPath, "directory of its own")
	c.RequireRefusal(name, dataPath, t.TempDir(), "the bulk device is absent")
	c.RequireRefusal(name, dataPath, c.GetBulkPath(other), "the bulk device is absent")
	c.RequireRefusal(name, c.GetProcess(other).DataDirectory, bulkPath, "the bulk device is absent")
	c.RequireRefusal(name, c.GetProcess(other).DataDirectory, c.GetBulkPath(other), "has the store of node")
	c.RequireRefusal(name, t.TempDir(), bulkPath, "belongs to no store")

	c.StartNodes(c.Members...)
	c.WaitHealthy()
	c.MustRun("scrub", "--wait")
	require.Empty(t, harness.ListSubjects(new(harness.GetClusterStatus(c.Cluster)), "fragments_damaged"))
	harness.RequireFiles(t, c.Cluster, "film", c.Files)
	for _, name := range c.Members {
		require.Zero(t, harness.CountLogMatches(t, c.Cluster, name, rejoinMessage), name)
	}
}

// The files are on seven members, so each is lost unless the remaining devices of the damaged ones supply their fragments.
func TestFragmentsAreSalvagedBesideAnOldOrLostDevice(t *testing.T) {
	t.Parallel()
	c := startTwoDeviceCluster(t)
	damaged, absent := c.Members[:2:2], c.Members[cluster.WriteQuorum:]
	devicePaths := []string{c.GetProcess(damaged[0]).DataDirectory, c.GetBulkPath(damaged[1])}
	for _, isOld := range []bool{true, false} {
		c.Kill(append(damaged, absent...)...)
		imagePaths := []string{t.TempDir(), t.TempDir()}
		for index, path := range devicePaths {
			if isOld {
				require.NoError(t, os.CopyFS(imagePaths[index], os.DirFS(path)))
			}
		}
		c.StartNodes(damaged...)
		c.WaitReady(damaged...)
		c.SaveFiles()
		c.WaitForMigration(damaged...)
		c.Kill(damaged...)
		firstPath, secondPath := c.GetBulkStorePath(damaged[0]), c.GetBulkStorePath(damaged[1])
		for index, path := range devicePaths {
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.CopyFS(path, os.DirFS(imagePaths[index])))
		}
		if !isOld {
			require.NoError(t, os.Rename(firstPath, filepath.Join(filepath.Dir(firstPath), "store.unusable-"+filepath.Base(firstPath))))
			require.NoError(t, os.Mkdir(secondPath, 0o700))
		}
		c.StartNodes(append(damaged, absent...)...)
		c.WaitHealthy()
		harness.WaitUntilTrue(t, "the damaged stores are deleted", func() bool { return len(listSetAsideStores(t, c.Cluster)) == 0 })
		require.NoDirExists(t, firstPath)
		require.NoDirExists(t, secondPath)
	}
	c.Kill(c.Members[2:6]...)
	harness.RequireFiles(t, c.Cluster, "film", c.Files)
}
