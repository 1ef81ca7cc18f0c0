package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/filesync/record"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

type transferSummary struct {
	Files, Directories, Unchanged int
	Version                       uint64
}

func runTransfer(c *clustertest.Cluster, arguments ...string) (summary transferSummary) {
	c.MustRunJSON(&summary, arguments...)
	return summary
}

// describeTree returns the type, permissions, modification time and content of each entry.
func describeTree(t *testing.T, directory string) map[string]string {
	descriptions := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Name() == record.DirectoryName {
			return fs.SkipDir
		}
		var content []byte
		var target string
		if err == nil && info.Mode().IsRegular() {
			content, err = os.ReadFile(path)
		} else if err == nil && !info.IsDir() {
			target, err = os.Readlink(path)
		}
		if err == nil {
			descriptions[path[len(directory):]] = fmt.Sprintf("%v %d %q %q", info.Mode(), info.ModTime().UnixNano(), content, target)
		}
		return err
	}))
	return descriptions
}

func checkTreeRoundTrip(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	source := writeTree(t, map[string]string{
		"script": "run", "private/key": "key", "old": "", "not UTF-8 \xff": "x", "plain.rclonelink": "text",
	})
	join := func(name string) string { return filepath.Join(source, name) }
	require.NoError(t, errors.Join(
		os.Chmod(join("script"), 0o777), os.Chmod(join("private/key"), 0o400), os.Chmod(join("private"), 0o700),
		os.MkdirAll(join("empty/nested"), 0o750),
		os.Symlink("private/key", join("link")), os.Symlink("/absent/target", join("dangling")), os.Symlink("..", join("private/parent")),
		os.Chtimes(join("old"), time.Time{}, time.Unix(-86400, 250))))
	require.Equal(t, transferSummary{Files: 8, Directories: 4}, runTransfer(c, "put", "-r", source, "tree/a"))
	require.Contains(t, harness.ListPaths(c, "-r", "tree/a"), "a/empty/nested/")
	require.Empty(t, harness.ListPaths(c, "tree/a/empty/nested"))

	output := filepath.Join(t.TempDir(), "output")
	for range 2 {
		c.MustRun("get", "-r", "tree/a", output)
		require.Equal(t, describeTree(t, source), describeTree(t, output))
	}
	version, err := allocation.GetVersion(t.Context())
	require.NoError(t, err)
	require.Equal(t, transferSummary{Unchanged: 8}, runTransfer(c, "put", "-r", source, "tree/a"))
	require.Equal(t, transferSummary{Unchanged: 8}, runTransfer(c, "put", "-r", output, "tree/a"))
	require.Equal(t, version, runTransfer(c, "get", "-r", "tree/a", output).Version)

	// The content changes within the same size, and three names change their type.
	require.NoError(t, errors.Join(
		os.WriteFile(join("script"), []byte("RUN"), 0), os.Chmod(join("private/key"), 0o600),
		os.Remove(join("link")), os.WriteFile(join("link"), []byte("now a file"), 0o644),
		os.Remove(join("old")), os.Symlink("script", join("old")), os.Remove(join("dangling")), os.Mkdir(join("dangling"), 0o755)))
	require.Equal(t, transferSummary{Files: 4, Directories: 2, Unchanged: 3}, runTransfer(c, "put", "-r", source, "tree/a"))
	output = filepath.Join(t.TempDir(), "output")
	c.MustRun("get", "-r", "tree/a", output)
	require.Equal(t, describeTree(t, source), describeTree(t, output))
	require.Contains(t, c.Run("get", "tree/a/private", output).Stderr, "use -r")
}

func checkDownloadStaysInside(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	parent := writeTree(t, map[string]string{"outside/file": "untouched"})
	outside, output := filepath.Join(parent, "outside"), filepath.Join(parent, "output")
	expected := describeTree(t, outside)
	for path, content := range map[string]string{
		"first/directory.rclonelink": outside, "first/relative.rclonelink": "../outside", "first/file.rclonelink": "../outside/file",
	} {
		harness.PutFile(t, allocation, path, []byte(content))
	}
	for _, path := range []string{"second/directory/file", "second/relative/new/file", "second/file"} {
		harness.PutFile(t, allocation, path, []byte("downloaded"))
	}
	attributes := map[string]string{"x-amz-meta-mode": "040777", "x-amz-meta-mtime": "1"}
	for _, path := range []string{"second/directory/", "second/relative/", "second/../"} {
		_, err := allocation.PutBytes(t.Context(), path, nil, client.PutOptions{Attributes: attributes})
		require.NoError(t, err)
	}
	c.MustRun("get", "-r", "links/first", output)
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("get", "-r", "links/second", output))
	require.Empty(t, readTree(t, output))
	harness.RequireExitCode(t, harness.ExitFailure, c.Run("get", "-r", "--force", "links/second", output))
	downloaded := map[string]string{"file": "downloaded", "directory/file": "downloaded", "relative/new/file": "downloaded"}
	require.Equal(t, downloaded, readTree(t, output))

	// One download has both the links and the files below their names.
	for entry, err := range allocation.List(t.Context(), client.ListOptions{Prefix: "first/"}) {
		require.NoError(t, err)
		_, err = allocation.Copy(t.Context(), entry.Path, "second/"+strings.TrimPrefix(entry.Path, "first/"), client.CopyOptions{})
		require.NoError(t, err)
	}
	harness.RequireExitCode(t, harness.ExitFailure, c.Run("get", "-r", "links/second", filepath.Join(parent, "merged")))
	require.Len(t, readTree(t, filepath.Join(parent, "merged")), 3)
	require.Equal(t, expected, describeTree(t, outside))
}

func checkDownloadOfPrunedVersionFails(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	c.MustRun("allocation", "set", "pruned", "--retention=0s", "--force")
	// The warnings about these names exceed a pipe's capacity, which blocks the download after it has selected its version.
	for index := range 200 {
		harness.PutFile(t, allocation, fmt.Sprint("tree/../", strings.Repeat("x", 900), index), nil)
	}
	selected := allocation.AtVersion(harness.PutFile(t, allocation, "tree/file", []byte("old")).Version)
	output := t.TempDir()
	download := c.NewCommand("get", "-r", "pruned/tree", output)
	stderr, err := download.StderrPipe()
	require.NoError(t, err)
	require.NoError(t, download.Start())
	defer func() { _ = download.Process.Kill() }()
	_, err = stderr.Read(make([]byte, 1))
	require.NoError(t, err)

	harness.PutFile(t, allocation, "tree/file", []byte("new"))
	require.Eventually(t, func() bool {
		_, _, err := selected.Get(t.Context(), "tree/file")
		return errors.Is(err, client.ErrVersionPruned)
	}, clustertest.ConvergenceTimeout, harness.PollInterval)
	messages, err := io.ReadAll(stderr)
	require.NoError(t, err)
	require.Error(t, download.Wait())
	require.Empty(t, readTree(t, output))
	require.Equal(t, harness.ExitNotFound, download.ProcessState.ExitCode())
	require.Contains(t, string(messages), client.ErrVersionPruned.Error())
}

func checkAtomicPut(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	files := map[string]string{"large": string(harness.MakeContent("large", harness.StagedSize))}
	for index := range 12 { // They exceed what one batch carries inline.
		files[fmt.Sprint("frames/", index)] = string(harness.MakeContent(fmt.Sprint(index), erasure.InlineLimit))
	}
	source := writeTree(t, files)
	version := runTransfer(c, "put", "-r", "--atomic", source, "atomic/shot").Version
	for entry, err := range allocation.List(t.Context(), client.ListOptions{}) {
		require.NoError(t, err)
		require.Equal(t, version, entry.Version, entry.Path)
	}
	require.Equal(t, transferSummary{Unchanged: len(files)}, runTransfer(c, "put", "-r", "--atomic", source, "atomic/shot"))

	require.NoError(t, errors.Join(os.WriteFile(filepath.Join(source, "new"), []byte("new"), 0o644),
		syscall.Mkfifo(filepath.Join(source, "pipe"), 0o600)))
	require.Contains(t, c.Run("put", "-r", "--atomic", source, "atomic/shot").Stderr, "nothing was stored")
	require.NoError(t, os.Remove(filepath.Join(source, "pipe")))
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("put", "-r", "--atomic", "--if-absent", source, "atomic/shot"))
	c.MustRun("allocation", "set", "atomic", "--quota=1")
	require.Contains(t, c.Run("put", "-r", "--atomic", source, "atomic/shot").Stderr, "quota")

	output := t.TempDir()
	c.MustRun("get", "-r", "atomic/shot", output)
	require.True(t, fmt.Sprint(files) == fmt.Sprint(readTree(t, output)), "the downloaded tree differs")
}

func checkCopyCommand(t *testing.T, c *clustertest.Cluster, _ *client.Allocation) {
	source := writeTree(t, map[string]string{"a": "first", "sub/b": "second"})
	c.MustRun("allocation", "create", "copy-target")
	c.MustRun("put", "-r", source, "copy/tree")
	c.MustRun("cp", "-r", "copy/tree", "copy-target")
	output := filepath.Join(t.TempDir(), "output")
	c.MustRun("get", "-r", "copy-target/tree", output)
	require.Equal(t, describeTree(t, source), describeTree(t, output))

	c.MustRun("cp", "copy/tree/a", "copy/other/")
	require.Equal(t, "first", c.MustRun("get", "copy/other/a", "-"))
	harness.RequireExitCode(t, harness.ExitConflict, c.Run("cp", "--if-absent", "copy/tree/sub/b", "copy/other/a"))
	require.Contains(t, c.Run("cp", "copy/tree", "copy/x").Stderr, "use -r")
	require.Equal(t, 2, runTransfer(c, "cp", "-r", "copy/tree", "copy/tree/inner").Files)
}

func checkCompletion(t *testing.T, c *clustertest.Cluster, allocation *client.Allocation) {
	for _, path := range []string{"shots/a", "scene", "s$(id)", "other"} {
		harness.PutFile(t, allocation, path, nil)
	}
	// A completion has only its directive if its lookup exceeds a timeout of 2 s.
	runCompletion := func(arguments ...string) (output string) {
		harness.WaitUntilTrue(t, "the completion has a candidate", func() bool {
			output = c.MustRun(append([]string{"__complete"}, arguments...)...)
			return !strings.HasPrefix(output, ":")
		})
		return output
	}
	require.Equal(t, "completion/\n:6\n", runCompletion("get", "compl"))
	require.Equal(t, "completion/scene\ncompletion/shots/\n:6\n", runCompletion("put", "local", "completion/s"))
	require.Contains(t, c.MustRun("completion", "bash"), "__complete")
}
