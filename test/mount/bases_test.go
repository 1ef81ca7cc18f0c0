//go:build linux

package mount

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// baseTests run on the cluster of TestConflicts.
var baseTests = map[string]func(*testing.T, *fixture){
	"RepeatedTruncate": testRepeatedTruncate, "RepeatedRename": testRepeatedRename,
	"UnreadOpen": testUnreadOpen, "SaveByAnotherProcess": testSaveByAnotherProcess, "BaseOutlivesName": testBaseOutlivesName,
	"BaseOutlivesMount": testBaseOutlivesMount, "RenamedDocument": testRenamedDocument, "BackupRotation": testBackupRotation,
	"ReadOfOwnOutput": testReadOfOwnOutput, "CopyOutAndBack": testCopyOutAndBack, "ReadInAnotherSession": testReadInAnotherSession,
	"ReadOfEmptyFile": testReadOfEmptyFile, "ReadThroughSecondHandle": testReadThroughSecondHandle,
	"ReadBesideAnotherProcess": testReadBesideAnotherProcess,
	"CopyToBackup":             testCopyToBackup, "SharedCopyIsARead": testSharedCopyIsARead, "OwnDirectoryRename": testOwnDirectoryRename,
	"ModeOfRenameTarget": testModeOfRenameTarget, "OverlappingRenames": testOverlappingRenames,
}

// testRepeatedTruncate and testRepeatedRename need the mount to refuse the kernel's repetition of a call after ESTALE.
func testRepeatedTruncate(t *testing.T, f *fixture) {
	requirePrograms(t, "perl")
	f.PutFile("file", []byte("original"))
	f.first.requireScript("cat file")
	f.PutFile("file", []byte("theirs"))
	output, _ := f.first.runScript(`LC_ALL=C perl -e 'truncate("file", 4) or die $!'`)
	require.Contains(t, output, "Stale file handle")
	f.RequireFile("file", []byte("theirs"))
	require.Len(t, f.second.readConflictCopies(), 1)
}

func testRepeatedRename(t *testing.T, f *fixture) {
	temporary := f.first.openFile("temporary", os.O_WRONLY|os.O_CREATE)
	writeText(t, temporary, "ours")
	f.PutFile("temporary", []byte("theirs"))
	require.ErrorIs(t, os.Rename(temporary.Name(), f.first.getPath("file")), syscall.ESTALE)
	f.RequireAbsent("file")
	f.RequireFile("temporary", []byte("theirs"))
	require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
}

func testEvictedAllocation(t *testing.T, f *fixture) {
	m, name := f.startMount("--all"), f.GetName()+"/file"
	f.PutFile("file", []byte("original"))
	m.requireFile(name, "original")
	// A remount evicts the unused names of one file system, as a lack of memory does.
	require.NoError(t, unix.Mount("", m.directory, "", unix.MS_REMOUNT|unix.MS_NOSUID|unix.MS_NODEV, ""))
	f.PutFile("file", []byte("theirs"))
	require.ErrorIs(t, saveInPlace(m.getPath(name), "ours"), syscall.ESTALE)
	f.RequireFile("file", []byte("theirs"))
}

// loadFile stores a file, and gives the test's process that version as its base on the first mount.
func (f *fixture) loadFile(name string) {
	f.PutFile(name, []byte("original"))
	f.first.requireFile(name, "original")
}

// requireRefusedSaves checks that no method lets the test's process replace "theirs".
func (f *fixture) requireRefusedSaves(name string) {
	f.T.Helper()
	for _, method := range []string{"RenameAway", "DeleteFirst", "RenameOver", "OpenForUpdate", "InPlace"} {
		require.ErrorIs(f.T, saveMethods[method](f.first.getPath(name), "ours"), syscall.ESTALE, "%s of %s", method, name)
		f.RequireFile(name, []byte("theirs"))
	}
}

func testUnreadOpen(t *testing.T, f *fixture) {
	for name, flags := range map[string]int{"read/cut.edl": os.O_RDONLY, "update/cut.edl": os.O_RDWR} {
		f.loadFile(name)
		f.PutFile(name, []byte("theirs"))
		require.NoError(t, f.first.openFile(name, flags).Close())
		f.requireRefusedSaves(name)
	}
}

func testSaveByAnotherProcess(_ *testing.T, f *fixture) {
	for name, suffix := range map[string]string{"plain/cut.edl": "", "backup/cut.edl": ".bak"} {
		f.loadFile(name)
		f.second.writeFile(name, "their draft")
		f.first.requireScript("sed -i" + suffix + " 's/ draft/s/' " + name)
		f.requireRefusedSaves(name)
	}
}

func testBaseOutlivesName(_ *testing.T, f *fixture) {
	for directory, script := range map[string]string{
		"removed": "rm removed/cut.edl", "moved": "mv moved moved~; mkdir moved", "copied": "mv copied copied~; cp -r copied~ copied",
	} {
		f.loadFile(directory + "/cut.edl")
		f.first.requireScript(script)
		f.PutFile(directory+"/cut.edl", []byte("theirs"))
		f.requireRefusedSaves(directory + "/cut.edl")
	}
}

func testOwnDirectoryRename(t *testing.T, f *fixture) {
	for directory, script := range map[string]string{
		"copied": "cp -r copied~ copied", "built": "mkdir built; echo new >built/cut.edl",
		"swapped": "mkdir new; echo new >new/cut.edl; mv new swapped",
	} {
		f.loadFile(directory + "/cut.edl")
		f.first.requireScript(fmt.Sprintf("mv %s %[1]s~; %s", directory, script))
		require.NoError(t, saveInPlace(f.first.getPath(directory+"/cut.edl"), "ours"), directory)
	}

	// The copy has a version that the process has never seen.
	f.loadFile("outdated/cut.edl")
	f.PutFile("outdated/cut.edl", []byte("theirs"))
	f.first.requireScript("mv outdated outdated~; cp -r outdated~ outdated")
	f.requireRefusedSaves("outdated/cut.edl")
}

func testBaseOutlivesMount(t *testing.T, f *fixture) {
	cacheDirectory := f.first.cacheDirectory
	for name, signal := range map[string]syscall.Signal{"killed/cut.edl": syscall.SIGKILL, "stopped/cut.edl": syscall.SIGTERM} {
		f.loadFile(name)
		f.first.stopProcess(signal)
		f.first = f.startMountAt(f.first.directory, "--cache-dir", cacheDirectory, f.GetName())
		f.PutFile(name, []byte("theirs"))
		f.requireRefusedSaves(name)
	}
	f.PutFile("unread", []byte("theirs"))
	require.NoError(t, saveInPlace(f.first.getPath("unread"), "ours"))
}

func testRenamedDocument(t *testing.T, f *fixture) {
	f.loadFile("draft")
	require.NoError(t, os.Rename(f.first.getPath("draft"), f.first.getPath("cut.edl")))
	f.PutFile("cut.edl", []byte("theirs"))
	f.requireRefusedSaves("cut.edl")
}

// testBackupRotation makes the calls of Blender with two backups, which it never reads.
func testBackupRotation(t *testing.T, f *fixture) {
	for index, m := range []*mount{f.first, f.first, f.first, f.second, f.first, f.second, f.second, f.first} {
		path, content := m.getPath("scene"), fmt.Sprint("version ", index)
		if index > 2 {
			m.readFile("scene")
		}
		m.writeFile("scene@", content)
		for _, names := range [][2]string{{path + "1", path + "2"}, {path, path + "1"}} {
			for _, err := range []error{os.Remove(names[1]), os.Rename(names[0], names[1])} {
				require.True(t, err == nil || errors.Is(err, syscall.ENOENT), "save %d: %v", index, err)
			}
		}
		require.NoError(t, os.Rename(path+"@", path))
		f.RequireFile("scene", []byte(content))
	}
}

// testReadOfOwnOutput follows Git, which writes a commit's message, lets a hook read it, and reads it back.
func testReadOfOwnOutput(t *testing.T, f *fixture) {
	for index := range 4 {
		m, message := []*mount{f.first, f.second}[index%2], fmt.Sprint("message-", index)
		require.Equal(t, message+"\n", m.requireScript("echo "+message+" >message; cat message >/dev/null; read text <message; echo $text"))
	}
	require.Empty(t, f.first.readConflictCopies())
}

func testCopyOutAndBack(t *testing.T, f *fixture) {
	copyPath := filepath.Join(t.TempDir(), "copy")
	// The version that is copied out is the shell's own save.
	f.first.requireScript("echo original >file")
	f.first.requireScript("cp file " + copyPath)
	f.second.writeFile("file", "their draft")
	f.first.requireScript("sed -i 's/ draft/s/' file")
	_, err := f.first.runScript("cp " + copyPath + " file")
	require.Error(t, err)
	f.RequireFile("file", []byte("theirs"))
}

func testReadInAnotherSession(t *testing.T, f *fixture) {
	requirePrograms(t, "setsid")
	f.PutFile("frame", []byte("take 1"))
	f.first.requireScript("setsid -w cat frame")
	f.PutFile("frame", []byte("take 2"))
	f.first.requireScript("printf 'take 3' | dd of=frame")
	f.RequireFile("frame", []byte("take 3"))
}

func replaceContent(file *os.File, content string) error {
	truncateErr := file.Truncate(0)
	_, err := file.WriteAt([]byte(content), 0)
	return cmp.Or(truncateErr, err, file.Close())
}

func testReadOfEmptyFile(t *testing.T, f *fixture) {
	f.loadFile("queue")
	f.PutFile("queue", nil)
	file := f.first.openFile("queue", os.O_RDWR)
	require.Empty(t, readStart(file))
	require.NoError(t, replaceContent(file, "job"))
	f.RequireFile("queue", []byte("job"))
}

func testReadThroughSecondHandle(t *testing.T, f *fixture) {
	f.loadFile("file")
	writer, reader := f.first.openFile("file", os.O_RDWR), f.first.openFile("file", os.O_RDWR)
	f.second.writeFile("file", "theirs")
	require.NoError(t, cmp.Or(lockFile(reader, unix.LOCK_SH), lockFile(writer, unix.LOCK_SH)))
	require.Equal(t, "theirs", readStart(reader))
	require.Equal(t, "theirs", readStart(writer))
	require.NoError(t, replaceContent(writer, "merged"))
	f.RequireFile("file", []byte("merged"))
}

// testReadBesideAnotherProcess reads under a shared lock, as SQLite does, from pages that another process has fetched.
func testReadBesideAnotherProcess(t *testing.T, f *fixture) {
	f.loadFile("file")
	reader, writer := f.first.startShell(), f.first.openFile("file", os.O_RDWR)
	require.Empty(t, reader.runCommand("exec 3<file"))
	f.second.writeFile("file", "theirs")
	require.NoError(t, lockFile(writer, unix.LOCK_SH))
	require.Equal(t, "theirs", reader.runCommand("cat <&3"))
	require.Equal(t, "theirs", readStart(writer))
	require.NoError(t, replaceContent(writer, "merged"))
	f.RequireFile("file", []byte("merged"))
}

// testCopyToBackup makes the calls with which Vim begins a save.
func testCopyToBackup(_ *testing.T, f *fixture) {
	f.loadFile("d/cut.edl")
	f.PutFile("d/cut.edl", []byte("theirs"))
	require.NoError(f.T, copyFile(f.first.getPath("d/cut.edl"), f.first.getPath("d/cut.edl~")))
	f.RequireFile("d/cut.edl~", []byte("theirs"))
	f.requireRefusedSaves("d/cut.edl")
}

func testSharedCopyIsARead(t *testing.T, f *fixture) {
	f.loadFile("file")
	f.PutFile("file", []byte(makeText("theirs", 1<<20)))
	require.NoError(t, copyFile(f.first.getPath("file"), f.first.getPath("temporary")))
	require.NoError(t, os.Rename(f.first.getPath("temporary"), f.first.getPath("file")))
}

func testModeOfRenameTarget(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	f.first.writeFile("temporary", "new")
	require.NoError(t, os.Chmod(f.first.getPath("file"), 0o600))
	require.NoError(t, os.Rename(f.first.getPath("temporary"), f.first.getPath("file")))
	f.RequireFile("file", []byte("new"))
}

// testOverlappingRenames saves a file between the writing of a temporary file and its rename, by programs that have not read it.
func testOverlappingRenames(t *testing.T, f *fixture) {
	requirePrograms(t, "setsid")
	for _, name := range []string{"by-shell", "leftover", "viewed"} {
		f.PutFile(name, []byte("original"))
	}
	f.first.requireScript("printf ours | cat >by-shell.tmp")
	f.PutFile("by-shell", []byte("theirs"))
	_, err := f.first.runScript("mv by-shell.tmp by-shell")
	require.Error(t, err)
	f.RequireFile("by-shell", []byte("theirs"))
	f.first.requireScript("mv by-shell.tmp by-shell")

	f.PutFile("leftover.tmp", []byte("incomplete"))
	for _, name := range []string{"leftover", "viewed"} {
		f.first.writeFile(name+".tmp", "ours")
		f.PutFile(name, []byte("theirs"))
		f.first.requireScript("setsid -w cat viewed")
		require.ErrorIs(t, os.Rename(f.first.getPath(name+".tmp"), f.first.getPath(name)), syscall.ESTALE, name)
		f.RequireFile(name, []byte("theirs"))
	}
	require.Equal(t, []string{"ours", "ours", "ours"}, f.second.readConflictCopies())
}

// testEditOfOneUser overwrites without O_TRUNC, as Samba does.
func testEditOfOneUser(t *testing.T, f *fixture) {
	requirePrograms(t, "setpriv", "sqlite3")
	m := f.startSharedMount()
	f.PutFile("file", []byte("original"))
	file := m.openFile("file", os.O_RDWR)
	require.NoError(t, file.Truncate(0))
	writeText(t, file, "our first half, ")
	m.requireScript("printf theirs | " + asOtherUser + "dd of=file conv=notrunc")
	writeText(t, file, "our second half")
	require.ErrorIs(t, file.Close(), syscall.ESTALE)
	f.RequireFile("file", []byte("theirsal"))
	require.Equal(t, []string{"our first half, our second half"}, m.readConflictCopies())

	// The users of a database write to one log in turn, under locks on other files.
	require.Equal(t, "wal\n3\n", m.requireScript(`sqlite3 -bail db "PRAGMA journal_mode=WAL" "PRAGMA synchronous=OFF" "CREATE TABLE t(a)" `+
		`"INSERT INTO t VALUES (1)" ".shell `+asOtherUser+`sqlite3 db 'INSERT INTO t VALUES (2)'" `+
		`"INSERT INTO t VALUES (3)" "SELECT COUNT(*) FROM t"`))
	require.Equal(t, "3\n", f.second.requireScript("sqlite3 db 'SELECT COUNT(*) FROM t'"))
	require.Len(t, m.readConflictCopies(), 1)
}

func testSaveByAnotherUser(t *testing.T, f *fixture) {
	requirePrograms(t, "setpriv")
	m := f.startSharedMount()
	f.PutFile("file", []byte("original"))
	file := m.openFile("file", os.O_RDWR)
	require.Equal(t, "original", readStart(file))
	m.requireScript("printf theirs | " + asOtherUser + "dd of=file")
	require.ErrorIs(t, replaceContent(file, "ours"), syscall.ESTALE)
	f.RequireFile("file", []byte("theirs"))
	require.Equal(t, []string{"ours"}, f.second.readConflictCopies())
}

// testTruncationByAnotherUser lets a whole save of another user follow the truncation with which ours begins.
func testTruncationByAnotherUser(t *testing.T, f *fixture) {
	requirePrograms(t, "setpriv")
	m := f.startSharedMount()
	f.PutFile("file", []byte("original"))
	file := m.openFile("file", os.O_WRONLY)
	require.NoError(t, file.Truncate(0))
	m.requireScript("printf theirs | " + asOtherUser + "dd of=file conv=notrunc")
	writeText(t, file, "ours")
	require.ErrorIs(t, file.Close(), syscall.ESTALE)
	f.RequireFile("file", []byte("theirs"))
	require.Equal(t, []string{"ours"}, m.readConflictCopies())
}
