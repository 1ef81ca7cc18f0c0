package cli

import (
	"crypto/md5"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestCommandsChangeOnlyTheirEntries(t *testing.T) {
	t.Parallel()
	runCopyPairChecks(t, map[string]func(*copyPair){
		"connection":    checkSaveDuringConnectionIsKept,
		"foreign":       checkEntriesOfOtherToolsSurvive,
		"renamed":       checkRenamedFileKeepsOneName,
		"replacement":   checkFailedDownloadKeepsDirectories,
		"permissions":   checkDirectoryPermissions,
		"local-targets": checkLocalTargetsOfOneFile,
		"both-types":    checkNameOfFileAndDirectory,
		"if-absent":     checkExistingTargetsAreRefused,
		"restore":       checkRestoreGuards,
		"copy":          checkRecursiveCopyKeepsLaterSave,
		"attributes":    checkDistantTimeAndDigest,
		"output":        checkOutputOfWrites,
	})
}

func (p *copyPair) getMode(path string) fs.FileMode {
	info, err := os.Stat(path)
	require.NoError(p, err)
	return info.Mode() &^ fs.ModeType
}

func checkEntriesOfOtherToolsSurvive(p *copyPair) {
	options := client.PutOptions{Attributes: map[string]string{"x-amz-meta-mode": "41471"}}
	_, err := p.allocation.PutBytes(p.Context(), "tree/s3fs-link", []byte("a"), options)
	require.NoError(p, err)
	harness.PutFile(p.T, p.allocation, "tree/shots/", []byte("data"))
	harness.PutFile(p.T, p.allocation, "tree/shots/frame", nil)
	p.get(harness.ExitFailure, p.first)
	p.put(0, p.first, "--delete")
	require.Equal(p, "a", p.readStored("s3fs-link"))
	require.Equal(p, "data", p.readStored("shots/"))
}

func checkRenamedFileKeepsOneName(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/taken", []byte("other"))
	require.NoError(p, os.Rename(p.first+"/a", p.first+"/taken"))
	require.Contains(p, p.put(harness.ExitConflict, p.first, "--delete").Stderr, "skipped the deletion of tree/a")
	require.Equal(p, "a0", p.readStored("a"))
}

func checkFailedDownloadKeepsDirectories(p *copyPair) {
	require.NoError(p, os.Mkdir(p.first+"/approved", 0o555))
	p.put(0, p.first)
	p.get(0, p.second)
	expected := readTree(p.T, p.second)
	require.NoError(p, os.RemoveAll(p.first+"/sub"))
	p.writeFile(p.first, "sub", string(harness.MakeContent("sub", 2<<20)))
	p.put(0, p.first)

	p.runWithSizeLimit(1024, harness.ExitFailure, "get", "-r", p.remote, p.second)
	require.Equal(p, expected, readTree(p.T, p.second))
	require.Equal(p, p.getMode(p.first+"/approved"), p.getMode(p.second+"/approved"))
}

func checkDirectoryPermissions(p *copyPair) {
	require.NoError(p, os.Chmod(p.first+"/sub", fs.ModeSticky|0o710))
	p.put(0, p.first)
	p.runCommand(0, "get", "-r", p.remote+"/sub", p.second+"/sub")
	p.writeFile(p.second, "sub/new", "n2")
	p.put(0, p.second)
	p.get(0, p.first)
	p.get(0, p.second)
	require.Equal(p, fs.ModeSticky|0o710, p.getMode(p.first+"/sub"))
	require.Equal(p, fs.FileMode(0o710), p.getMode(p.second+"/sub"))
}

func checkLocalTargetsOfOneFile(p *copyPair) {
	home := writeTree(p.T, map[string]string{"notes": "private", "log": "before "})
	require.NoError(p, os.Symlink(p.first+"/sub", home+"/latest"))
	p.runCommand(0, "get", p.remote+"/a", home+"/latest/../notes")
	require.Equal(p, "a0", readTree(p.T, p.first)["notes"])

	log, err := os.OpenFile(home+"/log", os.O_WRONLY|os.O_APPEND, 0)
	require.NoError(p, err)
	defer log.Close()
	download := p.cluster.NewCommand("get", p.remote+"/a", "/dev/stdout")
	download.Stdout = log
	harness.RequireExitCode(p.T, 0, clustertest.RunCommand(p.T, download))
	require.Equal(p, map[string]string{"notes": "private", "log": "before a0"}, readTree(p.T, home))
}

func checkNameOfFileAndDirectory(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/a/below", []byte("below"))
	p.runCommand(0, "cp", "-r", p.remote+"/a", p.remote+"/copy")
	require.Equal(p, "a0", p.readStored("copy"))
	p.runCommand(harness.ExitFailure, "get", "-r", p.remote+"/a", p.TempDir())
	output := p.TempDir()
	require.Contains(p, p.get(harness.ExitFailure, output).Stderr, "skipped 2 entries")
	require.Equal(p, map[string]string{"a/below": "below", "copy/below": "below", "b": "b0", "sub/c": "c0"}, readTree(p.T, output))
}

func checkExistingTargetsAreRefused(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/other/file", nil)
	version := p.getVersion()
	p.runCommand(harness.ExitConflict, "mv", "--if-absent", p.remote+"/a", p.remote+"/sub")
	p.runCommand(harness.ExitConflict, "mv", "--if-absent", p.remote+"/sub", p.remote+"/a")
	p.runCommand(harness.ExitConflict, "cp", "-r", "--if-absent", p.remote+"/sub", p.remote+"/other")
	p.runCommand(harness.ExitUsage, "rm", p.remote+"/sub/")
	for _, flag := range []string{"--atomic=false", "--atomic"} {
		require.Contains(p, p.put(harness.ExitConflict, p.first, flag, "--if-absent", "--dry-run", "--json").Stdout, `"action": "conflict"`)
	}
	require.Equal(p, version, p.getVersion())
}

func checkRestoreGuards(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/renders/", nil)
	original := p.makeRestoreFlag()
	harness.PutFile(p.T, p.allocation, "tree/renders/frame", nil)
	require.NoError(p, errors.Join(os.RemoveAll(p.first+"/sub"), os.Symlink("a", p.first+"/sub")))
	p.put(0, p.first)
	version := p.getVersion()
	p.runCommand(harness.ExitUsage, "restore", p.name+"/", original, "--force")
	p.runCommand(harness.ExitUsage, "restore", p.remote+"/renders", original)
	require.Contains(p, p.runCommand(harness.ExitConflict, "restore", p.remote+"/sub", original).Stderr, "sub.rclonelink")
	require.Equal(p, version, p.getVersion())

	linked := p.makeRestoreFlag()
	p.runCommand(0, "rm", p.remote+"/sub.rclonelink")
	p.runCommand(0, "restore", p.remote+"/sub", linked)
	require.Equal(p, "a", p.readStored("sub.rclonelink"))
}

func checkRecursiveCopyKeepsLaterSave(p *copyPair) {
	const fileCount = 2000 // A command transfers 256 at a time.
	batch := p.allocation.NewBatch()
	for index := range fileCount {
		require.NoError(p, batch.Put(p.Context(), fmt.Sprintf("source/%04d", index), strings.NewReader(""), client.PutOptions{}))
	}
	version, err := batch.Commit(p.Context())
	require.NoError(p, err)
	command := p.cluster.NewCommand("cp", "-r", p.name+"/source", p.remote)
	require.NoError(p, command.Start())
	require.Eventually(p, func() bool { return p.getVersion() > version }, clustertest.ConvergenceTimeout, time.Millisecond)
	lastName, options := fmt.Sprint(fileCount-1), client.PutOptions{Condition: client.Condition{IfAbsent: true}}
	_, err = p.allocation.PutBytes(p.Context(), "tree/"+lastName, []byte("save"), options)
	if copyErr := command.Wait(); err != nil {
		require.ErrorIs(p, err, client.ErrConditionFailed, "only a copy that came first may refuse the save")
		require.NoError(p, copyErr)
		return
	}
	require.Equal(p, harness.ExitConflict, command.ProcessState.ExitCode())
	require.Equal(p, "save", p.readStored(lastName))
}

func checkDistantTimeAndDigest(p *copyPair) {
	const year2300 = 10_413_792_000
	content := harness.MakeContent("large", harness.StagedSize)
	p.writeFile(p.first, "large", string(content))
	require.NoError(p, unix.UtimesNano(p.first+"/a", []unix.Timespec{{Sec: year2300}, {Sec: year2300}}))
	p.put(0, p.first)
	p.get(0, p.second)
	require.Equal(p, describeTree(p.T, p.first)["/a"], describeTree(p.T, p.second)["/a"])
	info, err := p.allocation.Stat(p.Context(), "tree/large")
	require.NoError(p, err)
	require.Equal(p, fmt.Sprintf("%x", md5.Sum(content)), info.ETag)
}

func checkOutputOfWrites(p *copyPair) {
	readOnly, err := os.Open(p.first + "/a")
	require.NoError(p, err)
	defer readOnly.Close()
	command := p.cluster.NewCommand("mv", p.remote+"/a", p.remote+"/moved")
	command.Stdout = readOnly
	result := clustertest.RunCommand(p.T, command)
	harness.RequireExitCode(p.T, 0, result)
	require.Contains(p, result.Stderr, "result was not printed")

	header, _, _ := strings.Cut(p.cluster.MustRun("log", p.remote+"/moved"), "\n")
	p.runCommand(0, "stat", p.remote+"/moved", "--at-time", header[strings.LastIndex(header, "  ")+2:])
}
