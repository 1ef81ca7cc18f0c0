package cli

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestCLI(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, clustertest.Options{})
	for name, check := range map[string]func(*testing.T, *clustertest.Cluster, *client.Allocation){
		"files":       checkFileCommands,
		"directories": checkRecursiveCommands,
		"tree":        checkTreeRoundTrip,
		"links":       checkDownloadStaysInside,
		"pruned":      checkDownloadOfPrunedVersionFails,
		"atomic":      checkAtomicPut,
		"versions":    checkEarlierVersions,
		"restore":     checkRestore,
		"move":        checkDirectoryRename,
		"copy":        checkCopyCommand,
		"completion":  checkCompletion,
		"names":       checkUnusualNames,
		"settings":    checkAllocationCommands,
		"keys":        checkKeyCommands,
		"status":      checkDocumentedJSONFields,
	} {
		t.Run(name, func(t *testing.T) {
			c := c.ForSubtest(t)
			check(t, c, harness.CreateAllocation(t, c, name))
		})
	}
}

func writeTree(t *testing.T, files map[string]string) (directory string) {
	directory = t.TempDir()
	for name, content := range files {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
	}
	return directory
}

func readTree(t *testing.T, directory string) map[string]string {
	files, tree := map[string]string{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Name() == record.DirectoryName {
			return fs.SkipDir
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		content, err := fs.ReadFile(tree, name)
		files[name] = string(content)
		return err
	}))
	return files
}

func checkFileCommands(t *testing.T, c *clustertest.Cluster, _ *client.Allocation) {
	local := filepath.Join(writeTree(t, map[string]string{"scene.txt": "first"}), "scene.txt")
	require.Empty(t, harness.ListPaths(c, "files"))
	c.MustRun("put", local, "files/shots/", "--if-absent")
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("put", local, "files/shots/scene.txt", "--if-absent"))

	var info client.FileInfo
	c.MustRunJSON(&info, "stat", "files/shots/scene.txt")
	require.Equal(t, "8b04d5e3775d298e78455efc5ca404d5", info.ETag)
	condition := fmt.Sprint("--if-version=", info.Version)
	harness.RequireExitCode(t, 0, c.RunWithInput("second", "put", "-", "files/shots/scene.txt", condition))
	harness.RequireExitCode(t, harness.ExitConflict, c.RunWithInput("third", "put", "-", "files/shots/scene.txt", condition))

	c.MustRun("mv", "files/shots/scene.txt", "files/final/")
	require.Equal(t, []string{"final/"}, harness.ListPaths(c, "files"))
	require.Equal(t, []string{"final/scene.txt"}, harness.ListPaths(c, "files/final/scene.txt"))
	output := t.TempDir()
	c.MustRun("get", "files/final/scene.txt", output)
	c.MustRun("get", "files/final/scene.txt", filepath.Join(output, "copy"))
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("get", "files/shots/scene.txt", filepath.Join(output, "copy")))
	require.Equal(t, map[string]string{"scene.txt": "second", "copy": "second"}, readTree(t, output))

	c.MustRun("rm", "files/final/scene.txt")
	for _, command := range []string{"rm", "stat", "ls"} {
		harness.RequireExitCode(t, harness.ExitNotFound, c.Run(command, "files/final/scene.txt"))
	}
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("put", local, "missing/"))
	harness.RequireExitCode(t, harness.ExitUsage, c.Run("mv", "files/a", "other/a"))

	var records []client.LogRecord
	c.MustRunJSON(&records, "log", "files", "--limit=3")
	require.Len(t, records, 3)
	require.Equal(t, records[1].Hash, records[0].ParentHash)
	require.Contains(t, c.MustRun("log", "files"), "rename shots/scene.txt -> final/scene.txt")
}

func checkRecursiveCommands(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	files := map[string]string{"empty": "", "a/b/deep": "deep", "a/with space": "space",
		"large": string(harness.MakeContent("large", harness.StagedSize))}
	for index := range client.MaxPageSize {
		files[fmt.Sprint("many/", index)] = fmt.Sprint(index)
	}
	harness.PutFile(t, allocation, "tree-sibling", []byte("outside the directory"))
	c.MustRun("put", "-r", writeTree(t, files), "directories/tree")
	require.Len(t, harness.ListPaths(c, "-r", "directories/tree"), len(files))
	require.Equal(t, []string{"tree/a/b/", "tree/a/with space"}, harness.ListPaths(c, "directories/tree/a"))

	output := filepath.Join(t.TempDir(), "new")
	c.MustRun("get", "-r", "directories/tree", output)
	require.True(t, maps.Equal(files, readTree(t, output)), "the downloaded tree differs")

	c.MustRun("rm", "-r", "directories/tree")
	require.Equal(t, []string{"tree-sibling"}, harness.ListPaths(c, "-r", "directories"))
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("get", "-r", "directories/tree", output))
}

func checkUnusualNames(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	const controlName = "clear\x1b[2J\nscreen"
	for _, path := range []string{"dots/../outside", "dots/a/../../outside", "dots//outside", "dots/kept", "link/link/outside", controlName} {
		harness.PutFile(t, allocation, path, []byte("content"))
	}
	parent := t.TempDir()
	output := filepath.Join(parent, "output")
	result := c.Run("get", "-r", "names/dots", output)
	harness.RequireExitCode(t, harness.ExitFailure, result)
	require.Contains(t, result.Stderr, "skipped 3")

	require.NoError(t, os.Symlink("..", filepath.Join(output, "link")))
	harness.RequireExitCode(t, harness.ExitFailure, c.Run("get", "-r", "names/link", output))
	require.Equal(t, map[string]string{"output/kept": "content"}, readTree(t, parent))

	require.Contains(t, harness.ListPaths(c, "names"), controlName)
	for _, arguments := range [][]string{{"ls", "names"}, {"log", "names"}, {"stat", "names/" + controlName}} {
		require.Contains(t, c.MustRun(arguments...), `clear\u001b[2J\u000ascreen`)
	}
}

func checkAllocationCommands(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("allocation", "create", "settings"))
	require.Contains(t, c.MustRun("allocation", "list"), "settings")

	var summary client.Summary
	c.MustRunJSON(&summary, "allocation", "set", "settings", "--conflict-mode=last-writer-wins", "--quota=1KiB", "--retention=1h")
	require.Equal(t, client.Settings{LastWriterWins: true, QuotaBytes: 1024, Retention: time.Hour}, summary.Settings)
	result := c.RunWithInput(string(harness.MakeContent("large", 1025)), "put", "-", "settings/large")
	harness.RequireExitCode(t, harness.ExitFailure, result)
	require.Contains(t, result.Stderr, "--quota")

	harness.PutFile(t, allocation, "file", []byte("content"))
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("allocation", "delete", "settings"))
	c.MustRun("allocation", "delete", "settings", "--force")
	harness.RequireExitCode(t, harness.ExitNotFound, c.Run("ls", "settings"))

	// The name now refers to a new, empty allocation, also for the client that knew the old one.
	c.MustRun("allocation", "create", "settings")
	harness.PutFile(t, allocation, "new", []byte("content"))
	require.Equal(t, []string{"new"}, harness.ListPaths(c, "settings"))
}

func checkKeyCommands(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	c.MustRun("allocation", "create", "keys-writable")
	c.MustRun("allocation", "create", "keys-hidden")
	harness.PutFile(t, allocation, "file", []byte("content"))
	config := filepath.Join(t.TempDir(), "alice.toml")
	var key client.Key
	c.MustRunJSON(&key, "key", "create", "alice", "--read=keys", "--write=keys-writable", "--output", config)
	harness.RequireExitCode(t, harness.ExitFailure, c.Run("key", "create", "--output", config))
	listing := c.MustRun("key", "list", "--json")
	require.Contains(t, listing, key.ID)
	require.NotContains(t, listing, key.Secret.Reveal())

	require.Equal(t, "content", c.MustRun("--config", config, "get", "keys/file", "-"))
	c.MustRun("--config", config, "put", "-", "keys-writable/file")
	require.NotContains(t, c.MustRun("--config", config, "ls"), "keys-hidden")
	for _, arguments := range [][]string{{"rm", "keys/file"}, {"ls", "keys-hidden"}, {"key", "create", "--admin"}} {
		result := c.Run(append(arguments, "--config", config)...)
		harness.RequireExitCode(t, harness.ExitFailure, result)
		require.Contains(t, result.Stderr, "permission denied")
	}

	c.MustRun("key", "revoke", key.ID)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		require.Contains(collect, c.Run("--config", config, "get", "keys/file", "-").Stderr, "permission denied")
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
}

func checkDocumentedJSONFields(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	version := harness.PutFile(t, allocation, "file", []byte("content")).Version
	var status map[string]any
	c.MustRunJSON(&status, "status", "--wait-healthy")
	require.Subset(t, status, map[string]any{
		"health": "healthy", "nodes_up": 10.0, "nodes_total": 10.0, "lagging_allocations": 0.0, "missing_fragments": 0.0,
	})
	require.Positive(t, status["allocations"])

	var inspection map[string]any
	c.MustRunJSON(&inspection, "allocation", "inspect", "status")
	require.Len(t, inspection["members"], 10)
	for _, member := range inspection["members"].([]any) {
		require.Subset(t, member, map[string]any{
			"state": "voting", "version": float64(version), "tentative_batches": 0.0, "missing_fragments": 0.0,
		})
		require.Regexp(t, `^node-\d$`, member.(map[string]any)["node"])
		require.Regexp(t, `^[0-9a-f]{64}$`, member.(map[string]any)["history_hash"])
	}
}
