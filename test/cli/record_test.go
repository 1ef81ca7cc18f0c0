package cli

import (
	"bufio"
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/test/harness"
)

func TestWorkingCopyRecords(t *testing.T) {
	t.Parallel()
	runCopyPairChecks(t, map[string]func(*copyPair){
		"resolved":       checkSingleFileCommandsUpdateTheRecord,
		"one-file":       checkRecursiveCommandsOnOneFile,
		"link-conflict":  checkLinkConflictIsResolved,
		"type-conflict":  checkTypeConflictIsResolved,
		"link-directory": checkOneEntryLeavesDirectoryOfItsName,
		"followed-link":  checkPutFollowsLinkToMovedContent,
		"other-type":     checkPutOfOneEntryDeletesNoContent,
		"if-absent":      checkIfAbsentCoversAllFileTypes,
		"earlier-link":   checkEarlierLinkIsALocalEdit,
		"local-chmod":    checkSingleGetKeepsChmodAsAnEdit,
		"modes":          checkPermissionsReachPartialCopies,
		"own-upload":     checkOwnUploadIsNoConflict,
		"waiting":        checkWaitingDownloadReadsTheLatestVersion,
		"two-types":      checkPutGivesNoNameTwoTypes,
		"recorded-link":  checkRecordedLinkIsNotFollowed,
		"entry-targets":  checkTargetsOfOneFetchedEntry,
		"withheld-type":  checkWithheldDeletionBlocksItsReplacement,
		"obsolete-base":  checkBaseEndsWithItsFileType,
		"restored-types": checkRestoreOfNamesWithOtherTypes,
		"pipe-parent":    checkPipeWithTheNameOfADirectory,
		"partial-type":   checkInterruptedTypeChangeIsCompleted,
		"target-types":   checkMoveAndCopyGiveNoNameTwoTypes,
		"memory-mapping": checkMappedEditIsStored,
		"created-parent": checkCreatedParentIsNoChmod,
	})
}

func (p *copyPair) readStored(name string) string {
	return p.cluster.MustRun("get", p.remote+"/"+name, "-")
}

func (p *copyPair) makeRestoreFlag() string { return fmt.Sprint("--to-version=", p.getVersion()) }

func (p *copyPair) createConflicts(names ...string) {
	for _, name := range names {
		p.writeFile(p.first, name, "first")
		p.writeFile(p.second, name, "second")
	}
	p.put(0, p.first)
}

func checkSingleFileCommandsUpdateTheRecord(p *copyPair) {
	original := p.makeRestoreFlag()
	p.createConflicts("a", "b", "sub/c")
	p.runCommand(0, "get", p.remote+"/a", p.second)
	p.runCommand(0, "put", p.second+"/b", p.remote+"/")
	p.runCommand(0, "get", p.remote+"/sub/c", p.second+"/sub/c")
	p.runCommand(0, "restore", p.remote+"/a", original)
	p.writeFile(p.second, "b", "b0")
	p.writeFile(p.second, "sub/c", "merged")
	p.put(0, p.second)
	p.requireStored(map[string]string{"a": "a0", "b": "b0", "sub/c": "merged"})
}

func checkRecursiveCommandsOnOneFile(p *copyPair) {
	p.writeFile(p.first, "b", "b1")
	p.createConflicts("a")
	p.writeFile(p.second, "sub/c", "c2")
	p.runCommand(harness.ExitConflict, "get", "-r", p.remote+"/a", p.second+"/a")
	p.runCommand(harness.ExitConflict, "put", "-r", p.second+"/a", p.remote+"/a")
	p.runCommand(harness.ExitConflict, "put", "-r", p.second+"/a", p.remote+"/b")
	p.runCommand(0, "get", "-r", p.remote+"/b", p.second)
	p.runCommand(0, "put", "-r", "--delete", p.second+"/sub/c", p.remote+"/sub/")
	require.Equal(p, map[string]string{"a": "second", "b": "b1", "sub/c": "c2"}, readTree(p.T, p.second))
	p.requireStored(map[string]string{"a": "first", "b": "b1", "sub/c": "c2"})

	p.runCommand(0, "put", "-r", "--force", p.second+"/a", p.remote+"/a")
	p.writeFile(p.second, "b", "b2")
	p.put(0, p.second)
	p.requireStored(readTree(p.T, p.second))
}

func checkLinkConflictIsResolved(p *copyPair) {
	for _, arguments := range [][]string{{"put", p.second + "/put", p.remote + "/put"}, {"get", p.remote + "/get", p.second + "/get"}} {
		name := "/" + arguments[0]
		require.NoError(p, errors.Join(os.Symlink("a", p.first+name), os.Symlink("b", p.second+name)))
		p.put(0, p.first)
		p.put(harness.ExitConflict, p.second)
		p.runCommand(0, arguments...)
		p.put(0, p.second)
		p.get(0, p.first)
		require.Equal(p, describeTree(p.T, p.first)[name], describeTree(p.T, p.second)[name])
		require.Equal(p, readTree(p.T, p.first), readTree(p.T, p.second))
	}
}

func checkTypeConflictIsResolved(p *copyPair) {
	p.writeFile(p.first, "entry", "file")
	require.NoError(p, errors.Join(os.Symlink("a", p.first+"/link"), os.Symlink("b", p.second+"/entry")))
	p.writeFile(p.second, "link", "file")
	p.put(0, p.first)
	p.get(harness.ExitConflict, p.second)
	p.runCommand(0, "get", p.remote+"/entry", p.second+"/entry")
	p.runCommand(0, "put", p.second+"/link", p.remote+"/link")
	for _, directory := range []string{p.first, p.second} {
		p.get(0, directory)
		require.Equal(p, map[string]string{"a": "a0", "b": "b0", "sub/c": "c0", "entry": "file", "link": "file"}, readTree(p.T, directory))
	}
	p.runCommand(harness.ExitConflict, "put", "-r", p.first+"/sub", p.remote+"/a")
}

func checkOneEntryLeavesDirectoryOfItsName(p *copyPair) {
	require.NoError(p, os.Symlink("sub", p.first+"/latest"))
	p.put(0, p.first)
	harness.PutFile(p.T, p.allocation, "tree/latest/c", []byte("stored"))
	p.writeFile(p.first, "sub/c", "edit")
	p.runCommand(0, "get", p.remote+"/latest", p.first+"/latest")
	p.runCommand(0, "put", p.first+"/latest", p.remote+"/")
	p.runCommand(harness.ExitFailure, "put", "-r", "--force", p.first+"/a", p.remote+"/sub")
	require.Equal(p, "edit", readTree(p.T, p.first)["sub/c"])
	require.Equal(p, "stored", p.readStored("latest/c"))
	require.Equal(p, "c0", p.readStored("sub/c"))
}

// moveBehindLink moves name from p.first to volume, and leaves a symbolic link to it.
func (p *copyPair) moveBehindLink(name, volume string) {
	require.NoError(p, errors.Join(os.Rename(p.first+"/"+name, volume+"/"+name), os.Symlink(volume+"/"+name, p.first+"/"+name)))
}

func checkPutFollowsLinkToMovedContent(p *copyPair) {
	volume := p.TempDir()
	p.moveBehindLink("a", volume)
	p.moveBehindLink("sub", volume)
	p.writeFile(volume, "a", "a1")
	p.runCommand(0, "put", p.first+"/a", p.remote+"/a")
	require.Equal(p, "a1", p.readStored("a"))
	require.NoError(p, os.RemoveAll(volume))
	for _, name := range []string{"/a", "/sub"} {
		p.runCommand(harness.ExitFailure, "put", "-r", p.first+name, p.remote+name)
	}
	p.requireStored(map[string]string{"a": "a1", "b": "b0", "sub/c": "c0"})
}

func checkPutOfOneEntryDeletesNoContent(p *copyPair) {
	require.NoError(p, os.RemoveAll(p.first+"/sub"))
	p.writeFile(p.first, "sub", "file")
	p.runCommand(harness.ExitConflict, "put", "-r", p.first+"/sub", p.remote+"/sub")
	p.runCommand(harness.ExitConflict, "put", "-r", "--force", "--delete", p.first+"/sub", p.remote+"/sub")
	p.requireStored(readTree(p.T, p.second))
}

func checkPutGivesNoNameTwoTypes(p *copyPair) {
	p.runCommand(harness.ExitConflict, "put", "-r", p.first+"/sub", p.remote+"/a/inner/sub")
	p.runCommand(harness.ExitConflict, "put", "-r", p.first+"/b", p.remote+"/a/")
	require.NoError(p, errors.Join(os.Remove(p.first+"/a"), os.Rename(p.first+"/sub", p.first+"/a")))
	p.writeFile(p.first, "sub", "file")
	p.runCommand(harness.ExitConflict, "put", p.first+"/sub", p.remote+"/sub")
	p.runCommand(harness.ExitConflict, "put", p.first+"/a/c", p.remote+"/a/c")
	p.requireStored(readTree(p.T, p.second))
}

func checkRecordedLinkIsNotFollowed(p *copyPair) {
	fileLink, directoryLink := p.first+"/sub/latest", p.first+"/c"
	require.NoError(p, errors.Join(os.Symlink("c", fileLink), os.Symlink("sub", directoryLink)))
	p.put(0, p.first)
	p.runCommand(0, "rm", p.remote+"/sub/latest.rclonelink")
	p.runCommand(0, "put", fileLink, p.remote+"/sub/latest")
	require.Equal(p, "c", p.readStored("sub/latest.rclonelink"))

	p.runCommand(0, "get", p.remote+"/a", fileLink)
	p.runCommand(0, "rm", p.remote+"/c.rclonelink")
	harness.PutFile(p.T, p.allocation, "tree/c", []byte("file"))
	p.runCommand(0, "get", "-r", "--force", p.remote+"/c", directoryLink)
	require.Equal(p, map[string]string{"a": "a0", "b": "b0", "c": "file", "sub/c": "c0", "sub/latest": "a0"}, readTree(p.T, p.first))
}

func checkIfAbsentCoversAllFileTypes(p *copyPair) {
	p.moveBehindLink("a", p.TempDir())
	p.moveBehindLink("sub", p.TempDir())
	require.NoError(p, errors.Join(os.Remove(p.first+"/b"), os.Mkdir(p.first+"/b", 0o755)))
	p.writeFile(p.first, "b/inner", "file")
	expectedPaths := harness.ListPaths(p.cluster, "-r", p.remote)
	p.runCommand(harness.ExitConflict, "put", "--if-absent", p.first+"/a", p.remote+"/a")
	p.put(harness.ExitConflict, p.first, "--if-absent")
	require.Equal(p, expectedPaths, harness.ListPaths(p.cluster, "-r", p.remote))
}

func checkEarlierLinkIsALocalEdit(p *copyPair) {
	link := p.first + "/latest"
	require.NoError(p, os.Symlink("a", link))
	p.put(0, p.first)
	versionFlag := fmt.Sprint("--at-version=", p.getVersion())
	require.NoError(p, errors.Join(os.Remove(link), os.Symlink("b", link)))
	p.put(0, p.first)
	p.runCommand(0, "get", versionFlag, p.remote+"/latest", link)
	p.put(0, p.first)
	require.Equal(p, "a", p.readStored("latest.rclonelink"))
}

func checkSingleGetKeepsChmodAsAnEdit(p *copyPair) {
	require.NoError(p, os.Chmod(p.first+"/b", 0o666))
	p.put(0, p.first)
	require.NoError(p, errors.Join(os.Chmod(p.first+"/a", 0o700), os.Remove(p.first+"/b")))
	p.runCommand(0, "get", p.remote+"/a", p.first)
	p.runCommand(0, "get", p.remote+"/b", p.first)
	p.put(0, p.first)
	p.get(0, p.second)
	require.Equal(p, os.FileMode(0o700), p.getMode(p.second+"/a"))
	require.Equal(p, os.FileMode(0o666), p.getMode(p.second+"/b"), "the umask of a new file is no edit")
}

func checkPermissionsReachPartialCopies(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/script", []byte("run"))
	require.NoError(p, errors.Join(
		os.Mkdir(p.first+"/sub/inner", 0o755), os.Chmod(p.first+"/sub", 0o700), os.Chmod(p.first+"/a", 0o700),
		os.WriteFile(p.first+"/script", []byte("run"), 0o700)))
	p.put(0, p.first)
	partial := p.TempDir()
	p.runCommand(0, "get", "-r", p.remote+"/sub/inner", partial+"/sub/inner")
	p.get(0, partial)
	p.runCommand(0, "get", p.remote+"/a", p.second)
	for _, path := range []string{partial + "/sub", partial + "/script", p.second + "/a"} {
		require.Equal(p, os.FileMode(0o700), p.getMode(path), path)
	}
}

func checkCreatedParentIsNoChmod(p *copyPair) {
	harness.PutFile(p.T, p.allocation, "tree/sub/inner/fees", []byte("private"))
	versionFlag := fmt.Sprint("--at-version=", p.getVersion())
	require.NoError(p, os.Chmod(p.first+"/sub", 0o700))
	p.put(0, p.first)
	for _, arguments := range [][]string{{"-r", "/sub/inner"}, {"-r", "/sub/c"}, {versionFlag, "/sub/c"}, {"--json", "/sub/inner/fees"}} {
		require.NoError(p, os.RemoveAll(p.first+"/sub"))
		p.runCommand(0, "get", arguments[0], p.remote+arguments[1], p.first+arguments[1])
		require.Equal(p, os.FileMode(0o700), p.getMode(p.first+"/sub"), arguments)
	}

	// The directory keeps its Base, so a chmod and a deletion are still edits.
	require.NoError(p, os.Chmod(p.first+"/sub", 0o750))
	p.put(0, p.first)
	p.get(0, p.second)
	require.Equal(p, os.FileMode(0o750), p.getMode(p.second+"/sub"))
	p.get(0, p.first)
	require.NoError(p, os.RemoveAll(p.first+"/sub"))
	p.runCommand(0, "get", p.remote+"/sub/c", p.first+"/sub/c")
	require.NoError(p, os.RemoveAll(p.first+"/sub"))
	p.put(0, p.first, "--delete")
	p.get(0, p.first)
	require.NoDirExists(p, p.first+"/sub")
}

func checkOwnUploadIsNoConflict(p *copyPair) {
	p.writeFile(p.first, "a", "a1")
	p.put(0, p.first, "--atomic")
	published := p.makeRestoreFlag()
	p.runCommand(0, "rm", "-r", p.remote)
	p.runCommand(0, "restore", p.remote, published)
	p.writeFile(p.first, "a", "a2")
	p.put(0, p.first)

	p.runCommand(0, "rm", p.remote+"/b")
	require.NoError(p, os.Remove(p.first+"/b"))
	p.get(0, p.first)
	p.writeFile(p.first, "b", "created")
	p.put(0, p.first)
	p.requireStored(readTree(p.T, p.first))
}

// createUploadNotices makes each put -r of p.first print enough for runWithPause.
func (p *copyPair) createUploadNotices() {
	for index := range 400 {
		require.NoError(p, syscall.Mkfifo(fmt.Sprint(p.first, "/", strings.Repeat("x", 240), index), 0o600))
	}
}

func checkWaitingDownloadReadsTheLatestVersion(p *copyPair) {
	p.createUploadNotices()
	p.writeFile(p.first, "sub/c", "c1")
	download := p.cluster.NewCommand("get", "-r", p.remote+"/sub", p.first+"/sub")
	stderr, err := download.StderrPipe()
	require.NoError(p, err)
	p.runWithPause(func() {
		require.NoError(p, download.Start())
		message, _ := bufio.NewReader(stderr).ReadString('\n')
		require.Contains(p, message, "waiting for another command")
	}, "put", "-r", p.first, p.remote)
	require.NoError(p, download.Wait())
	require.Equal(p, "c1", readTree(p.T, p.first)["sub/c"])
	require.Equal(p, "c1", p.readStored("sub/c"))
}

func checkMappedEditIsStored(p *copyPair) {
	file, err := os.OpenFile(p.first+"/a", os.O_RDWR, 0)
	require.NoError(p, err)
	defer file.Close()
	mapping, err := syscall.Mmap(int(file.Fd()), 0, 2, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_SHARED)
	require.NoError(p, err)
	copy(mapping, "a1")
	p.setTime(p.first, "a", time.Now().Add(-time.Minute))
	p.put(0, p.first)
	copy(mapping, "a2")
	require.NoError(p, errors.Join(syscall.Munmap(mapping), file.Sync()))
	p.put(0, p.first)
	require.Equal(p, "a2", p.readStored("a"))
}
