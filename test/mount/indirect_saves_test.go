//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// indirectSaveTests run on the cluster of TestConflicts. In each, a save takes a route other than that of an editor.
var indirectSaveTests = map[string]func(*testing.T, *fixture){
	"FileReturnsAfterDirectoryRename": testFileReturnsAfterDirectoryRename, "CopyAfterRefusedRename": testCopyAfterRefusedRename,
	"SecondRename": testSecondRename, "ShellSavesInTurn": testShellSavesInTurn, "ChildOfCreator": testChildOfCreator,
	"ChildOfEditorWithDuplicates": testChildOfEditorWithDuplicates,
	"RefusedTruncationOfLog":      testRefusedTruncationOfLog, "ReopenedOutput": testReopenedOutput,
	"AppendAfterFailedSave": testAppendAfterFailedSave, "OpenBeforeLockIsNoRead": testOpenBeforeLockIsNoRead,
	"CreationByAppend": testCreationByAppend, "MappedWritesBeyondQuota": testMappedWritesBeyondQuota,
	"DeletionBeforeRename": testDeletionBeforeRename, "SingleBackup": testSingleBackup,
	"ReadOfEmptyFileBeforeLock": testReadOfEmptyFileBeforeLock,
}

func testFileReturnsAfterDirectoryRename(t *testing.T, f *fixture) {
	for directory, script := range map[string]string{
		// The script inherits the outdated base, so its first mv is refused.
		"moved": "mv D D.old; mkdir D; mv D.old/* D || mv D.old/* D", "swapped": "cp -r D D.new; mv D D.old; mv D.new D",
		"twice": "mv D D.1; mv D.1 D.2; cp -r D.2 D",
	} {
		f.loadFile(directory + "/cut.edl")
		f.loadFile(directory + "/current")
		f.PutFile(directory+"/cut.edl", []byte("theirs"))
		f.first.requireScript(strings.ReplaceAll(script, "D", directory))
		f.requireRefusedSaves(directory + "/cut.edl")
		require.NoError(t, saveInPlace(f.first.getPath(directory+"/current"), "ours"), directory)
	}
}

// testCopyAfterRefusedRename makes the calls of Python's shutil.move.
func testCopyAfterRefusedRename(t *testing.T, f *fixture) {
	f.first.writeFile("temporary", "ours")
	f.PutFile("d/cut.edl", []byte("theirs"))
	require.ErrorIs(t, os.Rename(f.first.getPath("temporary"), f.first.getPath("d/cut.edl")), syscall.ESTALE)
	f.requireRefusedSaves("d/cut.edl")
	f.first.requireFile("d/cut.edl", "theirs")
	require.NoError(t, saveInPlace(f.first.getPath("d/cut.edl"), "merged"))
}

// testSecondRename makes the calls of rsync --delay-updates.
func testSecondRename(t *testing.T, f *fixture) {
	f.PutFile("unchanged", []byte("original"))
	for name, expected := range map[string]error{"changed": syscall.ESTALE, "unchanged": nil} {
		f.first.writeFile(name+".1", "ours")
		if expected != nil {
			f.PutFile(name, []byte("theirs"))
		}
		require.NoError(t, os.Rename(f.first.getPath(name+".1"), f.first.getPath(name+".2")))
		require.ErrorIs(t, os.Rename(f.first.getPath(name+".2"), f.first.getPath(name)), expected)
	}
	f.RequireFile("changed", []byte("theirs"))

	// For a later command, the first rename has finished the save.
	f.first.requireScript("echo take | dd of=temporary; mv temporary take")
	f.PutFile("final", []byte("earlier take"))
	f.first.requireScript("mv take final")
}

func testShellSavesInTurn(t *testing.T, f *fixture) {
	f.PutFile("counter", []byte("0"))
	shells := []*shell{f.first.startShell(), f.second.startShell()}
	for index := range 6 {
		require.Empty(t, shells[index%2].runCommand("count=$(cat counter); printf $((count + 1)) >counter"))
		f.RequireFile("counter", fmt.Append(nil, index+1))
	}
	// Without a read, the shell's last save is still its base.
	shells[0].runCommand("printf blind >counter")
	f.RequireFile("counter", []byte("6"))
}

// testChildOfCreator lets an editor that has never read its new document start a viewer.
func testChildOfCreator(t *testing.T, f *fixture) {
	f.first.writeFile("cut.edl", "original")
	f.PutFile("cut.edl", []byte("theirs"))
	require.Equal(t, "theirs", f.first.requireScript("cat cut.edl"))
	require.ErrorIs(t, saveInPlace(f.first.getPath("cut.edl"), "ours"), syscall.ESTALE)
	f.RequireFile("cut.edl", []byte("theirs"))
}

// testChildOfEditorWithDuplicates closes descriptors as a shell does for a redirection.
func testChildOfEditorWithDuplicates(t *testing.T, f *fixture) {
	file := f.first.openFile("cut.edl", os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, cmp.Or(err, unix.Close(duplicate)))
	writeText(t, file, "original")
	require.NoError(t, file.Close())
	f.PutFile("cut.edl", []byte("theirs"))
	require.Equal(t, "theirs", f.first.requireScript("cat cut.edl"))
	require.ErrorIs(t, saveInPlace(f.first.getPath("cut.edl"), "ours"), syscall.ESTALE)
	f.RequireFile("cut.edl", []byte("theirs"))
}

func testRefusedTruncationOfLog(t *testing.T, f *fixture) {
	requirePrograms(t, "perl")
	for name, truncation := range map[string]string{
		"by-descriptor": "truncate -s 0 by-descriptor", "by-path": `perl -e 'truncate("by-path", 0) or die'`,
	} {
		log := f.first.openFile(name, os.O_WRONLY|os.O_CREATE|os.O_APPEND)
		writeText(t, log, "1")
		require.NoError(t, log.Sync())
		f.first.requireScript("cat " + name)
		f.second.requireScript("printf 2 >>" + name)
		writeText(t, log, "3")
		_, err := f.first.runScript(truncation)
		require.Error(t, err)
		writeText(t, log, "4")
		require.NoError(t, log.Close())
		f.RequireFile(name, []byte("1234"))
	}
}

// testReopenedOutput makes the calls of ffmpeg with -movflags +faststart.
func testReopenedOutput(t *testing.T, f *fixture) {
	for name, otherCommand := range map[string]string{"unlisted": "true", "listed": "ls -l"} {
		f.PutFile(name, []byte("original"))
		output := f.first.openFile(name, os.O_WRONLY|os.O_TRUNC)
		writeText(t, output, "ours")
		f.PutFile(name, []byte("theirs"))
		f.first.requireScript(otherCommand)
		require.Equal(t, "ours", f.first.readFile(name))
		require.Equal(t, "theirs", f.first.requireScript("cat "+name))
		require.ErrorIs(t, output.Close(), syscall.ESTALE)
		f.first.requireFile(name, "theirs")
	}
}

func testAppendAfterFailedSave(t *testing.T, f *fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1000")
	const fail, patch = "head -c 2000 /dev/zero >temporary || true; ", "printf end | dd of=temporary bs=1 seek=9 conv=notrunc"
	for _, script := range []string{
		"touch temporary; " + fail + "printf end >>temporary", fail + "printf end >>temporary", "touch temporary; " + fail + patch,
	} {
		f.PutFile("report", []byte("old"))
		f.first.requireScript(script)
		_, err := f.first.runScript("mv temporary report")
		require.Error(t, err, script)
		f.RequireFile("report", []byte("old"))
		f.first.requireScript("mv temporary report")
	}
	f.first.requireScript("touch temporary; " + fail + "printf new >temporary; printf er >>temporary; mv temporary report")
	f.RequireFile("report", []byte("newer"))
}

// testOpenBeforeLockIsNoRead has the colleague's save between the open and the lock, where a waiter has it.
func testOpenBeforeLockIsNoRead(t *testing.T, f *fixture) {
	requirePrograms(t, "flock")
	f.PutFile("counter", []byte("0"))
	for index, redirection := range []string{"9<>counter", "9<counter", "9<>counter"} {
		waiter := f.first.startShell()
		require.Empty(t, waiter.runCommand("exec "+redirection))
		f.second.requireScript(fmt.Sprintf("printf %d >counter", 2*index+1))
		require.Empty(t, waiter.runCommand("flock 9; count=$(cat counter); printf $((count + 1)) >counter; exec 9<&-"))
		f.RequireFile("counter", fmt.Append(nil, 2*index+2))
	}

	// A read before the lock remains the base.
	file := f.first.openFile("counter", os.O_RDWR)
	require.Equal(t, "6", readStart(file))
	f.second.requireScript("printf 7 >counter")
	require.NoError(t, lockFile(file, unix.LOCK_EX))
	require.ErrorIs(t, replaceContent(file, "outdated"), syscall.ESTALE)
}

func testCreationByAppend(t *testing.T, f *fixture) {
	f.loadFile("d/cut.edl")
	f.second.requireScript("rm d/cut.edl")
	file := f.first.openFile("d/cut.edl", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	writeText(t, file, "the")
	require.NoError(t, file.Close())
	f.second.requireScript("printf irs >>d/cut.edl")
	f.requireRefusedSaves("d/cut.edl")
}

func testMappedWritesBeyondQuota(t *testing.T, f *fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1000")
	require.NoError(t, unix.Statfs(f.first.directory, new(unix.Statfs_t)))
	file, content := f.first.openFile("file", os.O_RDWR|os.O_CREATE), makeText("mapped", 8192)
	require.NoError(t, file.Truncate(int64(len(content))))
	mapping, err := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	copy(mapping, content)
	require.NoError(t, unix.Munmap(mapping))
	require.ErrorIs(t, file.Close(), syscall.EDQUOT)
	require.Equal(t, []string{content}, f.first.readUnsavedFiles())
}

// testDeletionBeforeRename makes the calls of Java's Files.move with REPLACE_EXISTING.
func testDeletionBeforeRename(t *testing.T, f *fixture) {
	f.PutFile("unchanged", []byte("original"))
	for name, expected := range map[string]error{"changed": syscall.ESTALE, "unchanged": nil} {
		f.first.writeFile(name+".new", "ours")
		if expected != nil {
			f.PutFile(name, []byte("theirs"))
		}
		require.NoError(t, syscall.Unlink(f.first.getPath(name)))
		require.ErrorIs(t, os.Rename(f.first.getPath(name+".new"), f.first.getPath(name)), expected)
	}
	f.RequireFile("changed", []byte("theirs"))
	f.RequireFile("unchanged", []byte("ours"))
	require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
}

// testSingleBackup makes the calls of Blender with its default of one backup.
func testSingleBackup(t *testing.T, f *fixture) {
	f.PutFile("scene", []byte("original"))
	for index, m := range []*mount{f.first, f.first, f.first, f.second, f.first, f.first} {
		path := m.getPath("scene")
		m.writeFile("scene@", m.readFile("scene")+" edited")
		require.True(t, syscall.Unlink(path+"1") == nil || index == 0)
		require.NoError(t, os.Rename(path, path+"1"), "save %d", index)
		require.NoError(t, os.Rename(path+"@", path), "save %d", index)
	}
}

func testReadOfEmptyFileBeforeLock(t *testing.T, f *fixture) {
	f.PutFile("jobs", nil)
	file := f.first.openFile("jobs", os.O_RDWR)
	require.Empty(t, readStart(file))
	f.second.writeFile("jobs", "theirs")
	require.NoError(t, lockFile(file, unix.LOCK_EX))
	require.ErrorIs(t, replaceContent(file, "ours"), syscall.ESTALE)
	f.RequireFile("jobs", []byte("theirs"))
}
