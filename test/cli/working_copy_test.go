package cli

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestWorkingCopies(t *testing.T) {
	t.Parallel()
	runCopyPairChecks(t, map[string]func(*copyPair){
		"stale":      checkStaleCopyRevertsNothing,
		"conflict":   checkConflictLeavesBothSides,
		"delete":     checkUploadDeletions,
		"unrecorded": checkRulesWithoutRecord,
		"same-time":  checkEditWithEqualSizeAndTime,
		"dry-run":    checkDryRuns,
		"link":       checkDirectoryBecomesLink,
		"concurrent": checkConcurrentCommands,
		"killed":     checkKilledUpload,
		"signal":     checkInterruptedUpload,
		"during":     checkEditsDuringCommands,
		"recreated":  checkRecreatedDestination,
		"snapshot":   checkRecursiveReadsSeeOneVersion,
		"guards":     checkGuardsOfDestructiveCommands,
	})
}

func runCopyPairChecks(t *testing.T, checks map[string]func(*copyPair)) {
	c := clustertest.Start(t, clustertest.Options{Controllers: 1})
	for name, check := range checks {
		t.Run(name, func(t *testing.T) {
			p := &copyPair{T: t, cluster: c.ForSubtest(t), name: name, remote: name + "/tree", second: t.TempDir()}
			p.allocation = harness.CreateAllocation(t, p.cluster, name)
			p.first = writeTree(t, map[string]string{"a": "a0", "b": "b0", "sub/c": "c0"})
			p.put(0, p.first)
			p.get(0, p.second)
			check(p)
		})
	}
}

// copyPair is two working copies of one stored tree, which start out equal.
type copyPair struct {
	*testing.T
	cluster                     *clustertest.Cluster
	allocation                  *client.Allocation
	name, remote, first, second string
}

func (p *copyPair) runCommand(expectedExitCode int, arguments ...string) clustertest.Result {
	p.Helper()
	result := p.cluster.Run(arguments...)
	harness.RequireExitCode(p.T, expectedExitCode, result)
	return result
}

func (p *copyPair) put(expectedExitCode int, directory string, flags ...string) clustertest.Result {
	p.Helper()
	return p.runCommand(expectedExitCode, append([]string{"put", "-r", directory, p.remote}, flags...)...)
}

func (p *copyPair) get(expectedExitCode int, directory string, flags ...string) clustertest.Result {
	p.Helper()
	return p.runCommand(expectedExitCode, append([]string{"get", "-r", p.remote, directory}, flags...)...)
}

func (p *copyPair) writeFile(directory, name, content string) {
	require.NoError(p, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o644))
}

func (p *copyPair) setTime(directory, name string, modTime time.Time) {
	require.NoError(p, os.Chtimes(filepath.Join(directory, name), time.Time{}, modTime))
}

func (p *copyPair) requireStored(expected map[string]string) {
	p.Helper()
	require.Equal(p, expected, fetchTree(p.T, p.cluster, p.remote))
}

func (p *copyPair) getVersion() uint64 {
	version, err := p.allocation.GetVersion(p.Context())
	require.NoError(p, err)
	return version
}

func checkStaleCopyRevertsNothing(p *copyPair) {
	for round, flag := range []string{"--atomic=false", "--atomic"} {
		expected := map[string]string{"a": fmt.Sprint("first ", round), "b": fmt.Sprint("second ", round), "sub/c": "c0"}
		p.writeFile(p.first, "a", expected["a"])
		p.put(0, p.first, flag)
		p.writeFile(p.second, "b", expected["b"])
		p.setTime(p.second, "a", time.Now().Add(time.Hour)) // A new time alone is no edit.
		p.put(0, p.second, flag)
		for _, directory := range []string{p.first, p.second} {
			require.Equal(p, 1, runTransfer(p.cluster, "get", "-r", p.remote, directory).Files)
			require.Equal(p, expected, readTree(p.T, directory))
		}
	}
	// A subdirectory shares the record of its working copy.
	p.writeFile(p.first, "sub/c", "c1")
	p.runCommand(0, "put", "-r", p.first+"/sub", p.remote+"/sub")
	p.runCommand(0, "put", "-r", p.second+"/sub", p.remote+"/sub")
	p.writeFile(p.first, "sub/c", "c2")
	p.put(0, p.first)
	require.Equal(p, "c2", p.cluster.MustRun("get", p.remote+"/sub/c", "-"))
}

func checkConflictLeavesBothSides(p *copyPair) {
	p.writeFile(p.first, "a", "a1")
	p.writeFile(p.first, "new", "n1")
	p.put(0, p.first)
	for name, content := range map[string]string{"a": "a2", "b": "b2", "new": "n2"} {
		p.writeFile(p.second, name, content)
	}
	local, version := readTree(p.T, p.second), p.getVersion()
	require.Contains(p, p.put(harness.ExitConflict, p.second, "--atomic").Stderr, p.second+"/a:")
	require.Equal(p, version, p.getVersion())
	require.Contains(p, p.get(harness.ExitConflict, p.second).Stderr, p.second+"/a:")
	require.Contains(p, p.put(harness.ExitConflict, p.second).Stderr, p.second+"/new:")
	require.Equal(p, local, readTree(p.T, p.second))
	p.requireStored(map[string]string{"a": "a1", "b": "b2", "new": "n1", "sub/c": "c0"})

	// A put or get of one file resolves its conflict.
	p.runCommand(0, "put", p.second+"/a", p.remote+"/a")
	require.NotContains(p, p.put(harness.ExitConflict, p.second).Stderr, p.second+"/a:")
	p.put(0, p.second, "--force")
	p.requireStored(local)
	p.writeFile(p.first, "sub/c", "c1")
	require.Contains(p, p.get(0, p.first).Stderr, "sub/c has a local change")
	require.Equal(p, "c1", readTree(p.T, p.first)["sub/c"])
	p.get(0, p.first, "--force")
	require.Equal(p, local, readTree(p.T, p.first))
}

func checkUploadDeletions(p *copyPair) {
	p.writeFile(p.second, "b", "b2")
	p.writeFile(p.second, "new", "n2")
	p.put(0, p.second)
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), os.Remove(p.first+"/b")))
	p.put(0, p.first)
	p.requireStored(readTree(p.T, p.second))
	require.Contains(p, p.put(harness.ExitConflict, p.first, "--delete").Stderr, p.first+"/b:")
	require.Equal(p, []string{"tree/a", "tree/b", "tree/new"}, harness.ListPaths(p.cluster, p.remote))
	require.Contains(p, p.put(0, p.second).Stderr, "sub/c was deleted")
	require.Equal(p, []string{"tree/a", "tree/b", "tree/new"}, harness.ListPaths(p.cluster, p.remote))

	require.NoError(p, os.Rename(p.second+"/a", p.second+"/renamed"))
	version := p.getVersion()
	p.put(0, p.second, "--delete", "--atomic")
	require.Equal(p, version+1, p.getVersion())
	p.requireStored(map[string]string{"b": "b2", "new": "n2", "renamed": "a0"})

	// A file that a download failed to fetch is not gone.
	require.NoError(p, errors.Join(os.Remove(p.second+"/b"), syscall.Mkfifo(p.second+"/b", 0o600)))
	p.get(harness.ExitConflict, p.second)
	require.NoError(p, os.Remove(p.second+"/b"))
	require.Contains(p, p.put(0, p.second, "--delete").Stderr, "never had tree/b")
	p.get(0, p.second)

	// A skipped name is not gone, and neither is the content of an empty mount point.
	require.NoError(p, errors.Join(os.Remove(p.second+"/b"), syscall.Mkfifo(p.second+"/b", 0o600)))
	p.put(harness.ExitFailure, p.second, "--delete")
	require.NoError(p, errors.Join(os.RemoveAll(p.second), os.Mkdir(p.second, 0o755)))
	require.Contains(p, p.put(harness.ExitUsage, p.second, "--delete").Stderr, "is empty")
	p.requireStored(map[string]string{"b": "b2", "new": "n2", "renamed": "a0"})
	p.put(0, p.first, "--delete", "--force")
	p.requireStored(map[string]string{"a": "a0"})
}

func checkRulesWithoutRecord(p *copyPair) {
	newCopy := func() string {
		directory := writeTree(p.T, map[string]string{"a": "older", "b": "newer"})
		p.setTime(directory, "a", time.Now().Add(-time.Hour))
		p.setTime(directory, "b", time.Now().Add(time.Hour))
		return directory
	}
	downloaded := newCopy()
	messages := p.get(harness.ExitConflict, downloaded).Stderr
	require.Contains(p, messages, downloaded+"/a:")
	require.Contains(p, messages, downloaded+"/b:")
	require.Equal(p, map[string]string{"a": "older", "b": "newer", "sub/c": "c0"}, readTree(p.T, downloaded))

	p.put(harness.ExitConflict, newCopy(), "--delete")
	p.requireStored(readTree(p.T, p.first))
}

func checkEditWithEqualSizeAndTime(p *copyPair) {
	modTime := time.Unix(1e9, 0)
	writeVersion := func(directory, seed string) map[string]string {
		files := map[string]string{"small": seed, "large": string(harness.MakeContent(seed, harness.StagedSize))}
		for name, content := range files {
			p.writeFile(directory, name, content)
			p.setTime(directory, name, modTime)
		}
		return files
	}
	requireStored := func(files map[string]string) {
		for name, content := range files {
			harness.RequireContent(p.T, []byte(content), []byte(p.cluster.MustRun("get", p.remote+"/"+name, "-")), name)
		}
	}
	for _, seed := range []string{"1", "2"} {
		files := writeVersion(p.first, seed)
		p.put(0, p.first)
		requireStored(files)
	}
	for index, expectedCount := range []int{0, 2} {
		unrecorded := p.TempDir()
		files := writeVersion(unrecorded, fmt.Sprint(2+index))
		p.put(index*harness.ExitConflict, unrecorded)
		require.Equal(p, expectedCount, runTransfer(p.cluster, "put", "-r", "--force", unrecorded, p.remote).Files)
		requireStored(files)
	}
}

func checkDryRuns(p *copyPair) {
	original := fmt.Sprint("--to-version=", p.getVersion())
	p.writeFile(p.first, "new", "n1")
	require.NoError(p, os.Remove(p.first+"/b"))
	version := p.getVersion()
	require.Contains(p, p.put(0, p.first, "--delete", "--dry-run").Stdout, "would delete tree/b\nwould store tree/new\n")
	require.Equal(p, version, p.getVersion())
	p.put(0, p.first, "--delete")

	before, version := describeTree(p.T, p.second), p.getVersion()
	require.Contains(p, p.get(0, p.second, "--dry-run").Stdout, "would fetch tree/new\n")
	p.get(0, p.second+"/absent", "--dry-run")
	require.Equal(p, before, describeTree(p.T, p.second))
	require.Contains(p, p.runCommand(0, "restore", p.remote, original, "--dry-run").Stdout, "would restore tree/b\nwould delete tree/new\n")
	require.Contains(p, p.runCommand(harness.ExitUsage, "restore", p.remote, "--to-version=0", "--dry-run").Stderr, "would only delete")
	previewed := runTransfer(p.cluster, "restore", p.remote, original, "--dry-run")
	require.Equal(p, version, p.getVersion())
	require.Equal(p, previewed.Files, runTransfer(p.cluster, "restore", p.remote, original).Files)
}

func checkDirectoryBecomesLink(p *copyPair) {
	edited := p.TempDir()
	p.get(0, edited)
	p.writeFile(edited, "sub/c", "edited")
	require.NoError(p, errors.Join(os.Rename(p.first+"/sub", p.first+"/moved"), os.Symlink("moved", p.first+"/sub")))
	p.get(0, p.first)
	p.put(0, p.first)
	for _, directory := range []string{p.second, p.TempDir()} {
		p.get(0, directory)
		require.Equal(p, describeTree(p.T, p.first)["/sub"], describeTree(p.T, directory)["/sub"])
		require.Equal(p, readTree(p.T, p.first), readTree(p.T, directory))
	}
	p.get(harness.ExitConflict, edited)
	p.put(harness.ExitConflict, edited)
	require.Equal(p, "edited", readTree(p.T, edited)["sub/c"])

	// Release 0.1.0 left the directory beside the link.
	harness.PutFile(p.T, p.allocation, "tree/sub/c", []byte("left"))
	p.get(harness.ExitFailure, p.second)
	require.Equal(p, readTree(p.T, p.first), readTree(p.T, p.second))
	p.put(0, p.first, "--force")
	p.get(0, p.second)

	// In the reverse change, no file is written through the old link.
	require.NoError(p, errors.Join(os.Remove(p.first+"/sub"), os.Mkdir(p.first+"/sub", 0o755)))
	p.writeFile(p.first, "sub/c", "c1")
	p.put(0, p.first, "--atomic")
	p.put(0, p.second)
	p.get(0, p.second)
	require.Equal(p, map[string]string{"a": "a0", "b": "b0", "moved/c": "c0", "sub/c": "c1"}, readTree(p.T, p.second))
}

func (p *copyPair) writeManyFiles(content string) {
	for index := range 300 {
		p.writeFile(p.first, fmt.Sprint("sub/", index), content)
	}
}

func checkConcurrentCommands(p *copyPair) {
	p.writeManyFiles("1")
	for _, arguments := range [][]string{{"put", "-r", p.first, p.remote}, {"get", "-r", p.remote, p.second}} {
		var commands sync.WaitGroup
		for range 3 {
			commands.Go(func() {
				result := p.cluster.Run(arguments...)
				assert.Zero(p, result.ExitCode, result.Stderr)
			})
		}
		commands.Wait()
		require.Zero(p, runTransfer(p.cluster, arguments...).Files)
	}
	require.Equal(p, readTree(p.T, p.first), readTree(p.T, p.second))
}

func checkKilledUpload(p *copyPair) {
	p.writeManyFiles("1")
	p.put(0, p.first)
	p.writeManyFiles("2")
	version := p.getVersion()
	upload := p.cluster.NewCommand("put", "-r", p.first, p.remote)
	require.NoError(p, upload.Start())
	require.Eventually(p, func() bool { return p.getVersion() > version }, clustertest.ConvergenceTimeout, time.Millisecond)
	_ = upload.Process.Kill() // It may have ended.
	_ = upload.Wait()

	// A write of the killed command may still commit, and is then a conflict until the next run compares the content.
	harness.WaitUntilTrue(p.T, "the upload succeeds", func() bool { return p.cluster.Run("put", "-r", p.first, p.remote).ExitCode == 0 })
	p.requireStored(readTree(p.T, p.first))
}

// checkInterruptedUpload sends SIGTERM, because a background job inherits an ignored SIGINT.
func checkInterruptedUpload(p *copyPair) {
	for index := range 2000 {
		p.writeFile(p.first, fmt.Sprint("sub/", index), "1")
	}
	before, err := p.allocation.GetSummary(p.Context())
	require.NoError(p, err)
	var output strings.Builder
	upload := p.cluster.NewCommand("put", "-r", p.first, p.remote)
	upload.Stdout, upload.Stderr = &output, &output
	require.NoError(p, upload.Start())
	countStoredFiles := func() int64 {
		summary, err := p.allocation.GetSummary(p.Context())
		assert.NoError(p, err)
		return summary.FileCount - before.FileCount
	}
	require.Eventually(p, func() bool { return countStoredFiles() > 0 }, clustertest.ConvergenceTimeout, time.Millisecond)
	_ = upload.Process.Signal(syscall.SIGTERM) // It may have ended.
	if upload.Wait() != nil {
		require.Equal(p, syscall.SIGTERM, upload.ProcessState.Sys().(syscall.WaitStatus).Signal(), output.String())
	}
	require.Contains(p, output.String(), fmt.Sprintf("stored %d files", countStoredFiles()))
}

// runWithPause calls during after the command has decided on each file, and before it transfers one.
// The command must print more notices about files than a pipe holds, and none before.
func (p *copyPair) runWithPause(during func(), arguments ...string) (exitCode int, messages string) {
	command := p.cluster.NewCommand(arguments...)
	stderr, err := command.StderrPipe()
	require.NoError(p, err)
	require.NoError(p, command.Start())
	defer func() { _ = command.Process.Kill() }()
	_, err = stderr.Read(make([]byte, 1))
	require.NoError(p, err)
	during()
	output, err := io.ReadAll(stderr)
	require.NoError(p, err)
	_ = command.Wait() // The exit code has its error.
	return command.ProcessState.ExitCode(), string(output)
}

func checkEditsDuringCommands(p *copyPair) {
	writeNoticeFiles := func(content string) {
		for index := range 400 {
			p.writeFile(p.first, fmt.Sprint("sub/", strings.Repeat("x", 240), index), content)
		}
	}
	writeNoticeFiles("0")
	p.put(0, p.first)
	writeNoticeFiles("edited")
	harness.PutFile(p.T, p.allocation, "tree/a", []byte("stored"))
	exitCode, messages := p.runWithPause(func() { p.writeFile(p.first, "a", "local") }, "get", "-r", p.remote, p.first)
	require.Equal(p, harness.ExitConflict, exitCode)
	require.Contains(p, messages, p.first+"/a: it was changed locally during")
	require.Equal(p, "local", readTree(p.T, p.first)["a"])

	p.cluster.MustRun("rm", "-r", p.remote+"/sub")
	p.writeFile(p.first, "b", "local")
	_, messages = p.runWithPause(func() { harness.PutFile(p.T, p.allocation, "tree/b", []byte("stored")) }, "put", "-r", p.first, p.remote)
	require.Contains(p, messages, p.first+"/b: it was changed in the allocation during")
	p.requireStored(map[string]string{"a": "stored", "b": "stored"})
}

func checkRecreatedDestination(p *copyPair) {
	expected := readTree(p.T, p.first)
	p.cluster.MustRun("rm", "-r", p.remote)
	p.put(0, p.first)
	p.requireStored(expected)

	p.cluster.MustRun("allocation", "delete", "--force", p.name)
	p.cluster.MustRun("allocation", "create", p.name)
	harness.PutFile(p.T, p.allocation, "tree/other", nil)
	p.put(0, p.second)
	expected["other"] = ""
	p.requireStored(expected)

	require.NoError(p, os.RemoveAll(p.second))
	p.get(0, p.second)
	require.Equal(p, expected, readTree(p.T, p.second))
}

func checkRecursiveReadsSeeOneVersion(p *copyPair) {
	const fileCount = 600 // A command transfers 256 at a time.
	publishRound := func(round int) error {
		batch := p.allocation.NewBatch()
		for index := range fileCount {
			_ = batch.Put(p.Context(), fmt.Sprint("busy/", index), strings.NewReader(fmt.Sprint(round)), client.PutOptions{})
		}
		_, err := batch.Commit(p.Context())
		return err
	}
	require.NoError(p, publishRound(0))
	// This copy replaces busy/z/0 long before it reaches that file as a source.
	harness.PutFile(p.T, p.allocation, "busy/z/0", []byte("earlier"))
	p.cluster.MustRun("cp", "-r", "snapshot/busy", "snapshot/busy/z")
	require.Equal(p, "earlier", p.cluster.MustRun("get", "snapshot/busy/z/z/0", "-"))
	p.cluster.MustRun("rm", "-r", "snapshot/busy/z")

	p.cluster.MustRun("allocation", "create", "snapshot-target")
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for round := 1; !isStopped.Load(); round++ {
			assert.NoError(p, publishRound(round))
		}
	})
	defer writer.Wait()
	defer isStopped.Store(true)
	for _, remote := range []string{"snapshot/busy", "snapshot/copy", "snapshot-target/copy"} {
		if remote != "snapshot/busy" {
			p.cluster.MustRun("cp", "-r", "snapshot/busy", remote)
		}
		contents := slices.Sorted(maps.Values(fetchTree(p.T, p.cluster, remote)))
		require.Len(p, contents, fileCount)
		require.Len(p, slices.Compact(contents), 1, remote)
	}
}

func checkGuardsOfDestructiveCommands(p *copyPair) {
	version := p.getVersion()
	for _, commandLine := range []string{
		"rm -r guards/", "rm -r guards",
		"restore guards --to-time 2001-01-01", "restore guards/tree --to-time 30d", "restore guards/tree/a --to-version 0",
		fmt.Sprint("restore guards/ --to-version ", version), "allocation set guards --retention 0", "allocation set guards --retention 0d",
		"allocation set guards --quota 1,5TB", "put -r --delete --force " + p.first + " guards/", "rm -r guards/tree --config=",
	} {
		p.runCommand(harness.ExitUsage, strings.Fields(commandLine)...)
		require.Equal(p, version, p.getVersion(), commandLine)
	}
	for text, expected := range map[string]time.Duration{"30d": 720 * time.Hour, "forever": client.UnlimitedRetention} {
		var summary client.Summary
		p.cluster.MustRunJSON(&summary, "allocation", "set", p.name, "--retention", text)
		require.Equal(p, expected, summary.Settings.Retention)
	}
	p.runCommand(0, "restore", p.name, "--to-time", "2001-01-01", "--force")
	require.Empty(p, harness.ListPaths(p.cluster, p.name))
	require.Contains(p, p.runCommand(harness.ExitConflict, "allocation", "delete", p.name).Stderr, "earlier versions")
	p.runCommand(0, "restore", p.name, fmt.Sprintf("--to-version=%05d", version))
	p.requireStored(readTree(p.T, p.first))

	p.runCommand(0, "rm", "-r", "--force", p.name)
	p.runCommand(0, "allocation", "set", p.name, "--retention=0", "--force")
	harness.WaitUntilTrue(p.T, "the history is pruned", func() bool { return p.cluster.Run("allocation", "delete", p.name).ExitCode == 0 })
}
