package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// twoDeviceCluster has one allocation. Its nodes are small, so that a few files close their segments.
type twoDeviceCluster struct {
	*clustertest.Cluster
	t       *testing.T
	members []string
	files   map[string][]byte
}

// startTwoDeviceCluster stores files on nodes with one device. Half of the nodes then gain a bulk device, and the others flash.
func startTwoDeviceCluster(t *testing.T) *twoDeviceCluster {
	options := clustertest.Options{Controllers: 1, Environment: []string{"OSTRAKA_CAPACITY=32MiB"}}
	c := &twoDeviceCluster{Cluster: clustertest.Start(t, options), t: t, files: map[string][]byte{}}
	c.members = getMembers(t, createAllocation(t, c.Cluster, "film"))
	c.saveFiles()
	c.Kill(c.members...)
	for _, name := range c.members {
		require.NoError(t, os.MkdirAll(c.getBulkPath(name), 0o700))
	}
	c.startNodes(c.members...)
	c.WaitHealthy()
	c.Kill(c.members[5:]...)
	for _, name := range c.members[5:] {
		for _, path := range c.findPaths(getStorePath(c.Cluster, name), "segments", "*") {
			require.NoError(t, os.Rename(path, filepath.Join(c.getBulkStorePath(name), "segments", filepath.Base(path))))
		}
	}
	c.startNodes(c.members[5:]...)
	c.WaitHealthy()
	return c
}

func (c *twoDeviceCluster) getBulkPath(name string) string {
	return filepath.Join(c.Directory, "data", "bulk-of-"+name)
}

func (c *twoDeviceCluster) getBulkStorePath(name string) string {
	return c.findPaths(c.getBulkPath(name), "bulk-*")[0]
}

func (c *twoDeviceCluster) findPaths(pattern ...string) []string {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(c.t, err)
	return paths
}

func (c *twoDeviceCluster) startNodes(names ...string) {
	for _, name := range names {
		startWithVariable(c.t, c.Cluster, name, "OSTRAKA_BULK_DIR="+c.getBulkPath(name))
	}
}

// saveFiles ends with a segment's worth of small files, so that no large fragment stays in the active segment.
func (c *twoDeviceCluster) saveFiles() {
	allocation := c.NewClient().Allocation("film")
	for _, size := range append([]int64{4 << 20, 4 << 20}, slices.Repeat([]int64{96 << 10}, 40)...) {
		path := fmt.Sprint(len(c.files))
		c.files[path] = makeContent(path, size)
		putFile(c.t, allocation, path, c.files[path])
	}
}

func (c *twoDeviceCluster) waitForMigration(names ...string) {
	for _, name := range names {
		waitUntilTrue(c.t, "the closed segments have left the main device", func() bool {
			return len(c.findPaths(getStorePath(c.Cluster, name), "segments", "*.log")) == 1
		})
		require.NotEmpty(c.t, c.findPaths(c.getBulkStorePath(name), "segments", "*.pack"))
	}
}

func (c *twoDeviceCluster) requireRefusal(name, dataPath, bulkPath, expectedMessage string) {
	c.t.Helper()
	expectedHashes := hashFiles(c.t, bulkPath)
	requireRefusedStart(c.t, c.Cluster, name, dataPath, expectedMessage, "--bulk-dir", bulkPath)
	require.Equal(c.t, expectedHashes, hashFiles(c.t, bulkPath))
}

func TestUnmountedOrExchangedDeviceChangesNothing(t *testing.T) {
	t.Parallel()
	c := startTwoDeviceCluster(t)
	c.saveFiles()
	c.waitForMigration(c.members...)
	c.Kill(c.members...)
	name, other := c.members[0], c.members[1]
	dataPath, bulkPath := c.GetProcess(name).DataDirectory, c.getBulkPath(name)
	requireRefusedStart(t, c.Cluster, name, dataPath, "needs that flag")
	requireRefusedStart(t, c.Cluster, name, dataPath, "is its disk mounted?", "--bulk-dir", bulkPath+"-absent")
	c.requireRefusal(name, dataPath, dataPath, "directory of its own")
	c.requireRefusal(name, dataPath, t.TempDir(), "the bulk device is absent")
	c.requireRefusal(name, dataPath, c.getBulkPath(other), "the bulk device is absent")
	c.requireRefusal(name, c.GetProcess(other).DataDirectory, bulkPath, "the bulk device is absent")
	c.requireRefusal(name, c.GetProcess(other).DataDirectory, c.getBulkPath(other), "has the store of node")
	c.requireRefusal(name, t.TempDir(), bulkPath, "belongs to no store")

	c.startNodes(c.members...)
	c.WaitHealthy()
	c.MustRun("scrub", "--wait")
	require.Empty(t, listSubjects(new(getClusterStatus(c.Cluster)), "fragments_damaged"))
	requireFiles(t, c.Cluster, "film", c.files)
	for _, name := range c.members {
		require.Zero(t, countLogMatches(t, c.Cluster, name, rejoinMessage), name)
	}
}

// The files are on seven members, so each is lost unless the remaining devices of the damaged ones supply their fragments.
func TestFragmentsAreSalvagedBesideAnOldOrLostDevice(t *testing.T) {
	t.Parallel()
	c := startTwoDeviceCluster(t)
	damaged, absent := c.members[:2:2], c.members[cluster.WriteQuorum:]
	devicePaths := []string{c.GetProcess(damaged[0]).DataDirectory, c.getBulkPath(damaged[1])}
	for _, isOld := range []bool{true, false} {
		c.Kill(append(damaged, absent...)...)
		imagePaths := []string{t.TempDir(), t.TempDir()}
		for index, path := range devicePaths {
			if isOld {
				require.NoError(t, os.CopyFS(imagePaths[index], os.DirFS(path)))
			}
		}
		c.startNodes(damaged...)
		c.WaitReady(damaged...)
		c.saveFiles()
		c.waitForMigration(damaged...)
		c.Kill(damaged...)
		firstPath, secondPath := c.getBulkStorePath(damaged[0]), c.getBulkStorePath(damaged[1])
		for index, path := range devicePaths {
			require.NoError(t, os.RemoveAll(path))
			require.NoError(t, os.CopyFS(path, os.DirFS(imagePaths[index])))
		}
		if !isOld {
			require.NoError(t, os.Rename(firstPath, filepath.Join(filepath.Dir(firstPath), "store.unusable-"+filepath.Base(firstPath))))
			require.NoError(t, os.Mkdir(secondPath, 0o700))
		}
		c.startNodes(append(damaged, absent...)...)
		c.WaitHealthy()
		waitUntilTrue(t, "the damaged stores are deleted", func() bool { return len(listSetAsideStores(t, c.Cluster)) == 0 })
		require.NoDirExists(t, firstPath)
		require.NoDirExists(t, secondPath)
	}
	c.Kill(c.members[2:6]...)
	requireFiles(t, c.Cluster, "film", c.files)
}
