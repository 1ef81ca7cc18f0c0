package cli

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func fetchTree(t *testing.T, c *clustertest.Cluster, remote string, flags ...string) map[string]string {
	output := t.TempDir()
	c.MustRun(append([]string{"get", "-r", remote, output}, flags...)...)
	return readTree(t, output)
}

func checkEarlierVersions(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	harness.PutFile(t, allocation, "shots/deleted", []byte("deleted"))
	version := harness.PutFile(t, allocation, "shots/scene", []byte("first")).Version
	instant := time.Now()
	harness.PutFile(t, allocation, "shots/scene", []byte("second"))
	harness.PutFile(t, allocation, "shots/created", []byte("created"))
	c.MustRun("rm", "versions/shots/deleted")

	for _, flag := range []string{fmt.Sprint("--at-version=", version), "--at-time=" + instant.Format(time.RFC3339Nano)} {
		require.Equal(t, "first", c.MustRun("get", "versions/shots/scene", "-", flag))
		require.Equal(t, []string{"shots/deleted", "shots/scene"}, harness.ListPaths(c, "versions/shots", flag))
		require.Equal(t, map[string]string{"deleted": "deleted", "scene": "first"}, fetchTree(t, c, "versions/shots", flag))
		var info client.FileInfo
		c.MustRunJSON(&info, "stat", "versions/shots/scene", flag)
		require.Equal(t, version, info.Version)
		harness.RequireExitCode(t, harness.ExitNotFound, c.Run("stat", "versions/shots/created", flag))
		c.MustRun("cp", "versions/shots/scene", "versions/copy", flag)
		require.Equal(t, "first", c.MustRun("get", "versions/copy", "-"))
	}
	require.Empty(t, harness.ListPaths(c, "versions", "--at-time=1h"))
	require.Len(t, harness.ListPaths(c, "versions", "--at-time=9999-01-01"), 2)
	result := c.Run("ls", "versions", "--at-version=1000000")
	harness.RequireExitCode(t, harness.ExitNotFound, result)
	require.Contains(t, result.Stderr, "has versions 0 to")

	var records []client.LogRecord
	c.MustRunJSON(&records, "log", "versions/shots/scene")
	require.Len(t, records, 2)
	require.Equal(t, version, records[1].Version)
}

func checkRestore(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	original := map[string]string{"file": "1", "a/x": "1", "a/y": "1", "ab": "1"}
	version := fmt.Sprint(runTransfer(c, "put", "-r", "--atomic", writeTree(t, original), "restore").Version)
	c.MustRun("rm", "-r", "restore/a")
	for _, path := range []string{"file", "ab", "a/new", "new"} {
		harness.PutFile(t, allocation, path, []byte("2"))
	}
	changed := fetchTree(t, c, "restore")
	changedVersion, err := allocation.GetVersion(t.Context())
	require.NoError(t, err)

	c.MustRun("restore", "restore/file", "--to-version", version)
	c.MustRun("restore", "restore/a", "--to-version", version)
	require.Equal(t, map[string]string{"file": "1", "a/x": "1", "a/y": "1", "ab": "2", "new": "2"}, fetchTree(t, c, "restore"))
	c.MustRun("restore", "restore", "--to-version", version)
	require.Equal(t, original, fetchTree(t, c, "restore"))
	require.Contains(t, c.MustRun("log", "restore/a/x"), "restore-prefix a/ to version "+version+" (4 files)")

	c.MustRun("restore", "restore", "--to-version", fmt.Sprint(changedVersion))
	require.Equal(t, changed, fetchTree(t, c, "restore"))
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("restore", "restore/never", "--to-version", version))
}

func checkDirectoryRename(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	source := writeTree(t, map[string]string{"a": "a", "sub/b": "b"})
	c.MustRun("put", "-r", source, "move/draft")
	harness.PutFile(t, allocation, "draft2", nil)
	harness.PutFile(t, allocation, "taken/file", nil)
	harness.RequireExitCode(t, harness.ExitUsage, c.Run("mv", "move/draft", "move/draft/sub"))
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("mv", "--if-absent", "move/draft", "move/taken"))
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("mv", "move/absent", "move/final"))

	version := runTransfer(c, "mv", "--if-absent", "move/draft", "move/final").Version
	require.Equal(t, []string{"draft/", "draft2", "taken/"}, harness.ListPaths(c, "move", fmt.Sprint("--at-version=", version-1)))
	require.Equal(t, []string{"draft2", "final/", "taken/"}, harness.ListPaths(c, "move", fmt.Sprint("--at-version=", version)))

	c.MustRun("mv", "move/final/", "move/archive/")
	output := filepath.Join(t.TempDir(), "output")
	c.MustRun("get", "-r", "move/archive/final", output)
	require.Equal(t, describeTree(t, source), describeTree(t, output))
}

// With repair paused, only the restore itself can give the returning nodes their fragments.
func TestRestoreFirstBringsBlobsToAWriteQuorum(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	allocation := harness.CreateAllocation(t, c, "film")
	harness.PutFile(t, allocation, "first", nil)
	members := harness.GetMembers(t, allocation)
	c.MustRun("repair", "pause")
	c.Kill(members[7:]...)
	files := map[string][]byte{
		"a/small": harness.MakeContent("small", harness.InlineSize), "a/large": harness.MakeContent("large", harness.StagedSize),
		"single": harness.MakeContent("single", harness.InlineSize),
	}
	var version uint64
	for path, content := range files {
		version = harness.PutFile(t, allocation, path, content).Version
	}
	_, err := allocation.DeletePrefix(t.Context(), "")
	require.NoError(t, err)
	c.Kill(members[0])
	c.Start(members[7:]...)

	require.Eventually(t, func() bool {
		_, err = allocation.RestorePrefix(t.Context(), "a/", version)
		return err == nil
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
	_, err = allocation.Restore(t.Context(), "single", version)
	require.NoError(t, err)
	c.Kill(members[1])
	harness.RequireFiles(t, c, "film", files)
}
