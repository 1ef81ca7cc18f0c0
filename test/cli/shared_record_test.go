package cli

import (
	"bufio"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
	"github.com/picoleta/ostraka/test/harness"
)

func TestWorkingCopyContainsItsRecord(t *testing.T) {
	t.Parallel()
	runCopyPairChecks(t, map[string]func(*copyPair){
		"moved":           checkMovedDirectoryKeepsItsRecord,
		"nested":          checkOuterCopyTakesOverTheRecord,
		"nested-upload":   checkOuterDownloadRevertsNoInnerUpload,
		"open-outside":    checkOpenFileOutsideAWorkingCopyIsAConflict,
		"other-undo":      checkUndoOfAnotherAccountsTransferIsKept,
		"other-download":  checkAnotherAccountsDownloadIsNoEdit,
		"other-deletion":  checkRestoreAfterAnotherAccountsDeletionIsKept,
		"unwritable":      checkNoTransferBeginsWithoutItsIntent,
		"failed-download": checkFailedDownloadCausesNoConflict,
		"no-record":       checkTransfersWithoutRecord,
		"reserved-name":   checkRecordIsNeverTransferred,
		"get-delete":      checkDownloadDeletions,
		"late-write":      checkWriteToReplacedFileIsAConflict,
		"rename":          checkRenameNeedsNoQuota,
		"s3-attributes":   checkUploadsKeepS3Attributes,
	})
}

// runAsOtherAccount runs a command that shares only the working copy with the others. The model test in filesync changes the user ID.
func (p *copyPair) runAsOtherAccount(arguments ...string) {
	p.Helper()
	command := p.cluster.NewCommand(arguments...)
	command.Env = append(command.Env, "HOME="+p.TempDir(), "XDG_STATE_HOME="+p.TempDir())
	harness.RequireExitCode(p.T, 0, clustertest.RunCommand(p.T, command))
}

// runWithSizeLimit runs a command that can write only the first blockCount blocks of any file.
func (p *copyPair) runWithSizeLimit(blockCount, expectedExitCode int, arguments ...string) clustertest.Result {
	p.Helper()
	command := p.cluster.NewCommand(arguments...)
	command.Args = append([]string{"sh", "-c", fmt.Sprintf(`ulimit -f %d && exec "$@"`, blockCount), "sh", command.Path}, command.Args[1:]...)
	command.Path = "/bin/sh"
	result := clustertest.RunCommand(p.T, command)
	harness.RequireExitCode(p.T, expectedExitCode, result)
	return result
}

// listTransfers returns each command line that transfers the file "a" of p.first.
func (p *copyPair) listTransfers() [][]string {
	return [][]string{
		{"put", "-r", p.first, p.remote}, {"put", p.first + "/a", p.remote + "/a"},
		{"get", "-r", p.remote, p.first}, {"get", p.remote + "/a", p.first},
	}
}

// changeSource gives the file "a" a new content at the source of a command line.
func (p *copyPair) changeSource(arguments []string) {
	if content := fmt.Sprint(arguments[0], len(arguments)); arguments[0] == "put" {
		p.writeFile(p.first, "a", content)
	} else {
		harness.PutFile(p.T, p.allocation, "tree/a", []byte(content))
	}
}

func checkMovedDirectoryKeepsItsRecord(p *copyPair) {
	p.writeFile(p.first, "a", "a1")
	p.writeFile(p.first, "new", "n1")
	p.put(0, p.first)
	require.NoError(p, errors.Join(os.RemoveAll(p.first), exec.Command("cp", "-R", p.second, p.first).Run()))
	p.writeFile(p.first, "b", "b1")
	p.put(0, p.first, "--delete")
	p.requireStored(map[string]string{"a": "a1", "b": "b1", "new": "n1", "sub/c": "c0"})
}

func checkOuterCopyTakesOverTheRecord(p *copyPair) {
	outer := p.TempDir()
	p.runCommand(0, "get", "-r", p.remote+"/sub", outer+"/sub")
	p.writeFile(outer, "sub/c", "c1")
	require.Contains(p, p.get(0, outer).Stderr, "sub/c has a local change")
	require.NoDirExists(p, outer+"/sub/.ostraka")
	require.NoError(p, os.RemoveAll(outer+"/sub"))
	p.put(0, outer, "--delete")
	p.requireStored(map[string]string{"a": "a0", "b": "b0"})
}

func checkUndoOfAnotherAccountsTransferIsKept(p *copyPair) {
	for _, arguments := range p.listTransfers() {
		original := p.readStored("a")
		p.changeSource(arguments)
		p.runAsOtherAccount(arguments...)
		p.writeFile(p.first, "undo", original)
		require.NoError(p, os.Rename(p.first+"/undo", p.first+"/a"))
		p.get(map[string]int{"put": 0, "get": harness.ExitConflict}[arguments[0]], p.first)
		require.Equal(p, original, readTree(p.T, p.first)["a"], arguments)
		p.put(0, p.first, "--force")
	}
}

func checkAnotherAccountsDownloadIsNoEdit(p *copyPair) {
	expected, original := readTree(p.T, p.first), p.makeRestoreFlag()
	harness.PutFile(p.T, p.allocation, "tree/a", []byte("withdrawn"))
	harness.PutFile(p.T, p.allocation, "tree/rejected", []byte("new"))
	p.runAsOtherAccount("get", "-r", p.remote, p.first)
	p.runCommand(0, "rm", p.remote+"/a")
	p.runCommand(0, "restore", p.remote, original)
	// Both times of the download now follow the restore, as with a clock that is ahead.
	p.setTime(p.first, "a", time.Now().Add(time.Hour))
	p.put(0, p.first)
	p.requireStored(expected)
}

func checkRestoreAfterAnotherAccountsDeletionIsKept(p *copyPair) {
	expected, restoreFlag := readTree(p.T, p.first), p.makeRestoreFlag()
	for _, name := range []string{"/a", "/sub/c", "/sub"} {
		require.NoError(p, os.RemoveAll(p.first+name))
		p.runAsOtherAccount("put", "-r", "--delete", p.first, p.remote)
		p.requireStored(readTree(p.T, p.first))
		p.runCommand(0, "restore", p.remote+name, restoreFlag)
		require.Contains(p, p.put(0, p.first, "--delete").Stderr, "not deleted")
		p.requireStored(expected)
		p.get(0, p.first)
	}
}

// The files of this test fit in one block, and a record does not.
func checkNoTransferBeginsWithoutItsIntent(p *copyPair) {
	for _, arguments := range p.listTransfers() {
		p.changeSource(arguments)
		local, version := readTree(p.T, p.first), p.getVersion()
		require.Contains(p, p.runWithSizeLimit(1, harness.ExitFailure, arguments...).Stderr, "nothing was transferred")
		require.Equal(p, local, readTree(p.T, p.first))
		require.Equal(p, version, p.getVersion())
		p.runCommand(0, arguments...)
	}

	// A directory that is no working copy yet can be stored, and a partly created record is replaced.
	directory := writeTree(p.T, map[string]string{"new": "n1"})
	p.runWithSizeLimit(1, harness.ExitFailure, "get", "-r", p.remote, directory)
	require.Contains(p, p.runWithSizeLimit(1, 0, "put", "-r", directory, p.remote).Stderr, "gets no record")
	p.get(0, directory)
	p.writeFile(directory, "new", "n2")
	p.put(0, directory)
	p.requireStored(readTree(p.T, directory))
}

func checkFailedDownloadCausesNoConflict(p *copyPair) {
	content := harness.MakeContent("large", 2<<20)
	harness.PutFile(p.T, p.allocation, "tree/sub/c", content)
	p.updateChangeTimes()
	require.NotContains(p, p.runWithSizeLimit(1000, harness.ExitFailure, "get", "-r", p.remote, p.first).Stderr, "nothing was transferred")
	p.updateChangeTimes()
	p.get(0, p.first)
	harness.RequireContent(p.T, content, []byte(readTree(p.T, p.first)["sub/c"]), "sub/c")
}

func checkTransfersWithoutRecord(p *copyPair) {
	output := p.TempDir() + "/export"
	p.get(0, output, "--no-record")
	require.Equal(p, describeTree(p.T, p.first), describeTree(p.T, output))
	harness.PutFile(p.T, p.allocation, "tree/a", []byte("a1"))
	p.get(harness.ExitConflict, output, "--no-record")
	p.get(0, output, "--no-record", "--force")
	p.writeFile(output, "new", "n1")
	p.put(0, output, "--no-record")
	p.requireStored(readTree(p.T, output))
	require.NoDirExists(p, output+"/.ostraka")

	p.get(harness.ExitUsage, p.first, "--no-record")
	p.runCommand(harness.ExitUsage, "put", "-r", "--no-record", p.first+"/sub", p.remote+"/sub")
}

func checkRecordIsNeverTransferred(p *copyPair) {
	// Another tool has uploaded a working copy.
	for _, name := range []string{".ostraka/record.db", "other/.Ostraka/lock"} {
		harness.PutFile(p.T, p.allocation, "tree/"+name, []byte("foreign"))
	}
	require.Zero(p, runTransfer(p.cluster, "get", "-r", "--force", p.remote, p.first).Files)

	// A command names the files of a user that it omits.
	local := readTree(p.T, p.first)
	for _, name := range []string{"sub/.ostraka.rclonelink", ".ostraka/notes"} {
		harness.PutFile(p.T, p.allocation, "tree/"+name, []byte("user"))
		require.Contains(p, p.get(harness.ExitFailure, p.first, "--force").Stderr, "skipped tree/"+name)
		require.NoFileExists(p, p.first+"/"+strings.TrimSuffix(name, ".rclonelink"))
	}
	require.Equal(p, local, readTree(p.T, p.first))
	paths := harness.ListPaths(p.cluster, "-r", p.remote)
	p.put(0, p.first, "--delete", "--force")
	p.writeFile(p.first, "sub/.ostraka", "user")
	p.writeFile(p.first, ".ostraka/draft", "user")
	require.Equal(p, 2, strings.Count(p.put(harness.ExitFailure, p.first).Stderr, "is reserved"))
	require.Equal(p, paths, harness.ListPaths(p.cluster, "-r", p.remote))
}

// The first command on the outer directory waits for an upload in the inner working copy, which outdates its scan.
func checkOuterDownloadRevertsNoInnerUpload(p *copyPair) {
	outer := p.TempDir()
	p.runCommand(0, "get", "-r", p.remote+"/sub", outer+"/sub")
	lock, err := os.OpenFile(outer+"/sub/.ostraka/lock", os.O_RDWR, 0)
	require.NoError(p, err)
	defer lock.Close()
	require.NoError(p, syscall.FcntlFlock(lock.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_RDLCK}))
	download := p.cluster.NewCommand("get", "-r", "--delete", p.remote, outer)
	stderr, err := download.StderrPipe()
	require.NoError(p, errors.Join(err, download.Start()))
	message, _ := bufio.NewReader(stderr).ReadString('\n')
	require.Contains(p, message, "waiting for another command")
	for _, name := range []string{"sub/c", "sub/new"} {
		p.writeFile(outer, name, "c1")
	}
	// The download keeps waiting for the old inode.
	require.NoError(p, os.Remove(lock.Name()))
	// The upload acts as one that began before the outer record existed. A later one would wait for the download.
	require.NoError(p, os.Rename(outer+"/.ostraka", outer+"/hidden"))
	p.runCommand(0, "put", "-r", outer+"/sub", p.remote+"/sub")
	require.NoError(p, errors.Join(os.Rename(outer+"/hidden", outer+"/.ostraka"), lock.Close(), download.Wait()))
	require.Equal(p, map[string]string{"a": "a0", "b": "b0", "sub/c": "c1", "sub/new": "c1"}, readTree(p.T, outer))
}

func checkOpenFileOutsideAWorkingCopyIsAConflict(p *copyPair) {
	directory := writeTree(p.T, map[string]string{"a": "open"})
	file, err := os.OpenFile(directory+"/a", os.O_WRONLY, 0)
	require.NoError(p, err)
	defer file.Close()
	require.Contains(p, p.runCommand(harness.ExitConflict, "get", p.remote+"/a", directory).Stderr, "open for writing")
	require.Equal(p, map[string]string{"a": "open"}, readTree(p.T, directory))
}

func checkDownloadDeletions(p *copyPair) {
	p.fetchStoredChanges("stored", "kept", "unmarked/inner/frame", "mixed/frame")
	for _, name := range []string{"/a", "/b", "/sub", "/unmarked", "/mixed"} {
		p.runCommand(0, "rm", "-r", p.remote+name)
	}
	p.writeFile(p.first, "b", "edited")
	p.writeFile(p.first, "mixed/local", "new")
	before := readTree(p.T, p.first)
	p.get(0, p.first)
	require.Contains(p, p.get(harness.ExitConflict, p.first, "--delete", "--dry-run").Stdout, "would delete "+p.first+"/a\n")
	require.Equal(p, before, readTree(p.T, p.first))

	require.Contains(p, p.get(harness.ExitConflict, p.first, "--delete").Stderr, p.first+"/b:")
	require.Equal(p, map[string]string{"b": "edited", "kept": "stored", "mixed/local": "new"}, readTree(p.T, p.first))
	require.NoDirExists(p, p.first+"/sub")
	require.NoDirExists(p, p.first+"/unmarked")
	p.get(0, p.first, "--delete", "--force")
	require.Equal(p, map[string]string{"kept": "stored", "mixed/local": "new"}, readTree(p.T, p.first))
	require.ElementsMatch(p, []string{"a0", "edited", "c0", "stored", "stored"}, slices.Collect(maps.Values(p.readTrash(p.first))))

	// The loss of the whole tree deletes nothing.
	whole := p.TempDir()
	p.runCommand(0, "get", "-r", p.name, whole)
	p.runCommand(0, "rm", "-r", p.remote)
	p.get(harness.ExitNotFound, p.second, "--delete")
	p.runCommand(harness.ExitUsage, "get", "-r", "--delete", p.name, whole)
	require.Len(p, readTree(p.T, p.second), 3)
	require.Len(p, readTree(p.T, whole), 1)
}

// readTrash returns the content of each file in the trash by its path.
func (p *copyPair) readTrash(directory string) map[string]string {
	contents := map[string]string{}
	for name, content := range readTree(p.T, directory+"/.ostraka/trash") {
		if strings.Contains(name, "/") {
			contents[directory+"/.ostraka/trash/"+name] = content
		}
	}
	return contents
}

func checkWriteToReplacedFileIsAConflict(p *copyPair) {
	// With --force, get -r ignores a writer, as it does one that it cannot see.
	for _, arguments := range [][]string{
		{"get", p.remote + "/a", p.first}, {"get", "-r", "--force", p.remote, p.first}, {"get", p.remote + "/b", p.first + "/a"},
	} {
		p.changeSource(arguments)
		file, err := os.OpenFile(p.first+"/a", os.O_WRONLY, 0)
		require.NoError(p, err)
		p.runCommand(0, arguments...)
		p.put(0, p.first, "--force")
		save := fmt.Sprint("save after ", arguments)
		_, err = file.WriteString(save)
		require.NoError(p, errors.Join(err, file.Truncate(int64(len(save))), file.Close()))
		trash := p.readTrash(p.first)
		require.Len(p, trash, 1)
		for path, content := range trash {
			require.Equal(p, save, content)
			require.Contains(p, p.get(harness.ExitConflict, p.first).Stderr, path)
			require.Contains(p, p.put(harness.ExitConflict, p.first).Stderr, path)
			require.NoError(p, os.Rename(path, p.first+"/a"))
		}
		p.put(0, p.first, "--force")
		require.Equal(p, save, p.readStored("a"))
	}
}

func checkRenameNeedsNoQuota(p *copyPair) {
	p.runCommand(0, "allocation", "set", p.name, "--quota", "3MB")
	for index := range 6 {
		p.writeFile(p.first, fmt.Sprint("sub/", index), string(harness.MakeContent(fmt.Sprint(index/2), 300_000)))
	}
	p.put(0, p.first)
	for _, step := range [][]string{{"/sub", "/final", "--atomic=false"}, {"/final", "/sub", "--atomic"}} {
		require.NoError(p, os.Rename(p.first+step[0], p.first+step[1]))
		require.Contains(p, p.put(0, p.first, "--delete", step[2]).Stdout, "7 files deleted")
		p.get(0, p.second, "--delete")
		require.True(p, maps.Equal(describeTree(p.T, p.first+step[1]), describeTree(p.T, p.second+step[1])), "the trees differ")
		require.NoDirExists(p, p.second+step[0])
		require.Zero(p, runTransfer(p.cluster, "put", "-r", p.first, p.remote).Files)
	}
}

func checkUploadsKeepS3Attributes(p *copyPair) {
	const checksumKey = "x-amz-checksum-crc32"
	expected := map[string]string{
		"content-type": "text/vtt", "content-encoding": "gzip", "cache-control": "no-store", "x-amz-meta-shot": "010",
	}
	_, err := p.allocation.PutBytes(p.Context(), "tree/old.html", []byte("cut"), client.PutOptions{
		Attributes: expected,
		BeforeCommit: func(content *client.Content) error {
			content.Attributes[checksumKey] = "AAAAAA=="
			return nil
		},
	})
	require.NoError(p, err)
	requireAttributes := func(hasChecksum bool) {
		p.Helper()
		info, err := p.allocation.Stat(p.Context(), "tree/cut.html")
		require.NoError(p, err)
		require.Subset(p, info.Attributes, expected)
		require.Equal(p, hasChecksum, info.Attributes[checksumKey] != "")
	}
	p.get(0, p.first)
	require.NoError(p, os.Rename(p.first+"/old.html", p.first+"/cut.html"))
	p.put(0, p.first, "--delete")
	require.NoError(p, os.Chmod(p.first+"/cut.html", 0o660))
	p.put(0, p.first)
	expected["x-amz-meta-mode"] = "0100660"
	requireAttributes(true)
	p.runCommand(0, "mv", p.remote+"/cut.html", p.remote+"/moved")
	p.runCommand(0, "cp", p.remote+"/moved", p.remote+"/cut.html")
	requireAttributes(true)
	for _, arguments := range [][]string{
		{"-r", p.first, p.remote}, {"-r", "--atomic", p.first, p.remote}, {p.first + "/cut.html", p.remote + "/"}, {"-", p.remote + "/cut.html"},
	} {
		p.writeFile(p.first, "cut.html", fmt.Sprint(arguments))
		p.runCommand(0, append([]string{"put"}, arguments...)...)
		requireAttributes(false)
	}
	p.runCommand(0, "rm", p.remote+"/cut.html")
	p.runCommand(0, "put", p.first+"/cut.html", p.remote+"/")
	expected = map[string]string{"content-type": "text/html"}
	requireAttributes(false)
}
