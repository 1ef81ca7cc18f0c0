package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func checkTargetsOfOneFetchedEntry(p *copyPair) {
	volume := writeTree(p.T, map[string]string{"target": "old"})
	require.NoError(p, os.Symlink("target", volume+"/a"))
	p.runCommand(0, "get", "-r", "--force", p.remote+"/a", volume+"/a")
	require.Equal(p, "a0", readTree(p.T, volume)["target"])

	versionFlag := fmt.Sprint("--at-version=", p.getVersion())
	p.writeFile(p.first, "a", "a1")
	require.NoError(p, errors.Join(os.Symlink("a", p.first+"/latest"), os.Symlink("b", p.second+"/latest")))
	p.put(0, p.first)
	p.runCommand(0, "get", "-r", versionFlag, p.remote+"/a", p.first)
	p.put(0, p.first)
	require.Equal(p, "a0", p.readStored("a"))

	p.runCommand(0, "get", p.remote+"/latest", p.second)
	require.Equal(p, describeTree(p.T, p.first)["/latest"], describeTree(p.T, p.second)["/latest"])
}

func checkWithheldDeletionBlocksItsReplacement(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/taken", []byte("other"))
	expected := fetchTree(p.T, p.cluster, p.remote)
	require.NoError(p, errors.Join(os.Rename(p.first+"/a", p.first+"/taken"), os.Mkdir(p.first+"/a", 0o755)))
	p.writeFile(p.first, "a/inner", "file")
	p.put(harness.ExitConflict, p.first)
	p.requireStored(expected)
}

func checkBaseEndsWithItsFileType(p *copyPair) {
	original := p.makeRestoreFlag()
	p.runCommand(0, "rm", p.remote+"/a")
	harness.PutFile(p.T, p.allocation, "tree/a/stored", nil)
	require.NoError(p, errors.Join(os.Remove(p.first+"/a"), os.Mkdir(p.first+"/a", 0o755)))
	p.get(0, p.first)
	p.runCommand(0, "restore", p.remote, original)
	p.writeFile(p.first, "a/local", "file")
	p.put(harness.ExitConflict, p.first)
	require.Equal(p, "a0", p.readStored("a"))
}

func checkRestoreOfNamesWithOtherTypes(p *copyPair) {
	original := p.makeRestoreFlag()
	harness.PutFile(p.T, p.allocation, "tree/sub", []byte("file"))
	withBothTypes := p.makeRestoreFlag()
	p.runCommand(0, "rm", "-r", p.remote+"/sub")
	require.Contains(p, p.runCommand(0, "restore", p.remote+"/sub", withBothTypes, "--dry-run").Stdout, "would restore tree/sub/c")
	p.runCommand(0, "restore", p.remote+"/sub", withBothTypes)
	require.Equal(p, "file c0", p.readStored("sub")+" "+p.readStored("sub/c"))

	p.runCommand(0, "rm", "-r", p.remote+"/sub/")
	p.runCommand(harness.ExitConflict, "restore", p.remote+"/sub/c", original)
	p.runCommand(0, "restore", p.remote+"/sub/c", withBothTypes)
}

func checkInterruptedTypeChangeIsCompleted(p *copyPair) {
	require.NoError(p, errors.Join(os.Remove(p.first+"/a"), os.Mkdir(p.first+"/a", 0o755)))
	harness.PutFile(p.T, p.allocation, "tree/a/", nil)
	p.get(harness.ExitFailure, p.first)
	p.put(0, p.first)
	p.requireStored(readTree(p.T, p.first))

	// A directory that the download creates is no type change.
	require.NoError(p, os.Remove(p.first+"/b"))
	harness.PutFile(p.T, p.allocation, "tree/b/below", nil)
	p.get(harness.ExitFailure, p.first)
	p.cluster.Run("put", "-r", p.first, p.remote)
	require.Equal(p, "b0", p.readStored("b"))
}

func checkPipeWithTheNameOfADirectory(p *copyPair) {
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), syscall.Mkfifo(p.first+"/sub", 0o600)))
	download := p.cluster.NewCommand("get", "-r", p.remote, p.first)
	require.NoError(p, download.Start())
	defer time.AfterFunc(clustertest.ConvergenceTimeout, func() { _ = download.Process.Kill() }).Stop()
	_ = download.Wait() // The exit code has its error.
	require.Equal(p, harness.ExitFailure, download.ProcessState.ExitCode())
}

func checkMoveAndCopyGiveNoNameTwoTypes(p *copyPair) {
	for _, name := range []string{"link.rclonelink", "old/shot/cache", "new/shot/cache/frame", "only/inner/file", "outer/inner/inner"} {
		harness.PutFile(p.T, p.allocation, "tree/"+name, []byte("b"))
	}
	runCommands := func(expectedExitCode int, commandLines ...string) {
		for _, commandLine := range commandLines {
			p.runCommand(expectedExitCode, strings.Fields(strings.ReplaceAll(commandLine, " /", " "+p.remote+"/"))...)
		}
	}
	version := p.getVersion()
	runCommands(harness.ExitConflict, "mv /a /sub", "cp /a /sub", "cp -r /a /sub", "mv /sub /a", "cp -r /sub /a", "mv /a /b/x/y", "cp /a /a/x",
		"cp -r /sub /link/", "mv /a /link", "cp /link.rclonelink /sub.rclonelink", "mv /old /new", "cp -r /new /old", "mv /sub/c /sub")
	require.Equal(p, version, p.getVersion())
	runCommands(0, "cp /a /b", "cp /a /sub/", "cp /a /sub//x", "cp -r /new /sub", "mv /new /sub", "mv /a /a/x", "mv /only/inner/file /only",
		"mv /outer/inner /outer", "mv /link.rclonelink /link")
}
