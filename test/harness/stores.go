package harness

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// GetStorePath returns the directory of the named node's store.
func GetStorePath(c *clustertest.Cluster, name string) string {
	return filepath.Join(c.GetProcess(name).DataDirectory, "store")
}

// RequireRefusedStart runs a node on directory, and requires that it exits with expectedMessage and changes no file.
func RequireRefusedStart(t *testing.T, c *clustertest.Cluster, name, directory, expectedMessage string, flags ...string) {
	t.Helper()
	expectedHashes := HashFiles(t, directory)
	result := c.Run(append([]string{
		"node", "--name", name, "--data-dir", directory, "--listen", "127.0.0.1:0",
		"--controllers", c.GetProcess("controller-0").Address, "--join-token-file", filepath.Join(c.Directory, "credentials", "join-token"),
	}, flags...)...)
	require.NotZero(t, result.ExitCode)
	require.Contains(t, result.Stderr, expectedMessage)
	require.Equal(t, expectedHashes, HashFiles(t, directory))
}

// PositionReportDelay exceeds the time within which a process's position is recorded by others.
const PositionReportDelay = 2 * time.Second

// CopyDataDirectory returns an image of the process's disk at one instant, as a snapshot of a volume is.
func CopyDataDirectory(t *testing.T, c *clustertest.Cluster, name string) string {
	image := filepath.Join(t.TempDir(), "image")
	c.Pause(name)
	defer c.Resume(name)
	// SIGSTOP is asynchronous, so a file may still be renamed during the first attempt.
	WaitUntilTrue(t, "the directory is copied", func() bool {
		return os.RemoveAll(image) == nil && os.CopyFS(image, os.DirFS(c.GetProcess(name).DataDirectory)) == nil
	})
	return image
}

// RestoreDataDirectory kills the named process, and replaces its data with a result of CopyDataDirectory.
func RestoreDataDirectory(t *testing.T, c *clustertest.Cluster, name, image string) {
	c.Wipe(name)
	require.NoError(t, os.CopyFS(c.GetProcess(name).DataDirectory, os.DirFS(image)))
}

// DamageFiles inverts the first 64 KiB of each file below directory whose path contains pattern.
func DamageFiles(t *testing.T, directory, pattern string) {
	damagedCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.Contains(strings.TrimPrefix(path, directory), pattern) {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		for index := range content[:min(len(content), 64<<10)] {
			content[index] ^= 0xff
		}
		damagedCount++
		return os.WriteFile(path, content, 0o600)
	}))
	require.Positive(t, damagedCount, "files that match %q in %s", pattern, directory)
}

// HashFiles returns the digest of each file below root, by path.
func HashFiles(t *testing.T, root string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hashes[path] = sha256.Sum256(content)
		return err
	}))
	return hashes
}

// TwoDeviceCluster has one allocation. Its nodes are small, so that a few files close their segments.
type TwoDeviceCluster struct {
	*clustertest.Cluster
	T       *testing.T
	Members []string
	Files   map[string][]byte
}

// GetBulkPath returns the --bulk-dir of the named node.
func (c *TwoDeviceCluster) GetBulkPath(name string) string {
	return filepath.Join(c.Directory, "data", "bulk-of-"+name)
}

// GetBulkStorePath returns the store's own directory in GetBulkPath.
func (c *TwoDeviceCluster) GetBulkStorePath(name string) string {
	return c.FindPaths(c.GetBulkPath(name), "bulk-*")[0]
}

// FindPaths joins the elements of pattern, and returns its matches.
func (c *TwoDeviceCluster) FindPaths(pattern ...string) []string {
	paths, err := filepath.Glob(filepath.Join(pattern...))
	require.NoError(c.T, err)
	return paths
}

// StartNodes starts the named nodes with their bulk directories.
func (c *TwoDeviceCluster) StartNodes(names ...string) {
	for _, name := range names {
		StartWithVariable(c.T, c.Cluster, name, "OSTRAKA_BULK_DIR="+c.GetBulkPath(name))
	}
}

// SaveFiles ends with a segment's worth of small files, so that no large fragment stays in the active segment.
func (c *TwoDeviceCluster) SaveFiles() {
	allocation := c.NewClient().Allocation("film")
	for _, size := range append([]int64{4 << 20, 4 << 20}, slices.Repeat([]int64{96 << 10}, 40)...) {
		path := fmt.Sprint(len(c.Files))
		c.Files[path] = MakeContent(path, size)
		PutFile(c.T, allocation, path, c.Files[path])
	}
}

// WaitForMigration returns once the named nodes have moved their closed segments to the bulk device.
func (c *TwoDeviceCluster) WaitForMigration(names ...string) {
	for _, name := range names {
		WaitUntilTrue(c.T, "the closed segments have left the main device", func() bool {
			return len(c.FindPaths(GetStorePath(c.Cluster, name), "segments", "*.log")) == 1
		})
		require.NotEmpty(c.T, c.FindPaths(c.GetBulkStorePath(name), "segments", "*.pack"))
	}
}

// RequireRefusal is RequireRefusedStart, and also requires that bulkPath stays unchanged.
func (c *TwoDeviceCluster) RequireRefusal(name, dataPath, bulkPath, expectedMessage string) {
	c.T.Helper()
	expectedHashes := HashFiles(c.T, bulkPath)
	RequireRefusedStart(c.T, c.Cluster, name, dataPath, expectedMessage, "--bulk-dir", bulkPath)
	require.Equal(c.T, expectedHashes, HashFiles(c.T, bulkPath))
}
