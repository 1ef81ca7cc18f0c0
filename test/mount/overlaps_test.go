//go:build linux

package mount

import (
	"cmp"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TestOverlaps puts another machine's change between two system calls of one save.
func TestOverlaps(t *testing.T) {
	runSubtests(t, startCluster(t), map[string]func(*testing.T, *fixture){
		"SaveWhileNameIsAbsent": testSaveWhileNameIsAbsent, "OverwriteWithoutTruncation": testOverwriteWithoutTruncation,
		"RenamesWithoutBase": testRenamesWithoutBase, "AttributesDuringEdit": testAttributesDuringEdit,
		"MappedWritesUnderLock": testMappedWritesUnderLock, "LockAfterConflict": testLockAfterConflict,
		"LastWriterKeepsLock": testLastWriterKeepsLock, "RenameDuringEdit": testRenameDuringEdit,
		"OpenAfterFailedClose": testOpenAfterFailedClose, "AppendedRecordsStayWhole": testAppendedRecordsStayWhole,
		"RemovalAfterRefusal": testRemovalAfterRefusal, "DirectoryRenameDuringSave": testDirectoryRenameDuringSave,
		"CloseAfterFailedUnlock": testCloseAfterFailedUnlock, "UnlockFollowsRelease": testUnlockFollowsRelease,
		"LockOfDeletedFile": testLockOfDeletedFile, "LockOfRenamedFile": testLockOfRenamedFile,
		"OpenAfterConcurrentCreation": testOpenAfterConcurrentCreation, "AppendNeverReplaces": testAppendNeverReplaces,
		"CloseTearsNoAppend": testCloseTearsNoAppend, "ReaderSeesFinalOffsets": testReaderSeesFinalOffsets,
		"AppendOutlastsItsBase": testAppendOutlastsItsBase,
	})
}

func testSaveWhileNameIsAbsent(t *testing.T, f *fixture) {
	path := f.first.getPath("cut.edl")
	for _, remove := range []func(string) error{syscall.Unlink, func(path string) error { return os.Rename(path, path+"~") }} {
		f.PutFile("cut.edl", []byte("original"))
		f.first.requireFile("cut.edl", "original")
		require.NoError(t, remove(path))
		f.second.writeFile("cut.edl", "theirs")
		require.ErrorIs(t, saveInPlace(path, "ours"), syscall.ESTALE)
		require.ErrorIs(t, remove(path), syscall.ESTALE, "the editor repeats its save")
		f.RequireFile("cut.edl", []byte("theirs"))
	}
	require.Equal(t, []string{"ours", "ours"}, f.second.readConflictCopies())

	f.PutFile("script", []byte("original"))
	f.first.requireScript("cat script; mv script backup")
	f.second.writeFile("script", "theirs")
	_, err := f.first.runScript("cp backup script")
	require.Error(t, err)
	f.RequireFile("script", []byte("theirs"))

	f.first.writeFile("lock", "ours")
	require.NoError(t, syscall.Unlink(f.first.getPath("lock")))
	f.second.writeFile("lock", "abandoned")
	require.NoError(t, syscall.Unlink(f.first.getPath("lock")))
}

func testOverwriteWithoutTruncation(t *testing.T, f *fixture) {
	for _, content := range []string{"ours", "ours, and longer"} {
		f.PutFile("file", []byte("original"))
		f.first.requireFile("file", "original")
		f.PutFile("file", []byte("theirs"))
		file := f.first.openFile("file", os.O_RDWR)
		writeText(t, file, content)
		if len(content) < len("theirs") {
			require.NoError(t, file.Truncate(int64(len(content))))
		}
		require.ErrorIs(t, file.Close(), syscall.ESTALE)
		f.RequireFile("file", []byte("theirs"))
		require.Contains(t, f.second.readConflictCopies(), content)
	}
}

func testRenamesWithoutBase(t *testing.T, f *fixture) {
	for name, flags := range map[string]int{"exclusive": os.O_EXCL, "truncating": os.O_TRUNC} {
		temporary := f.first.openFile(name+".ours", os.O_WRONLY|os.O_CREATE|flags)
		writeText(t, temporary, "ours")
		f.second.writeFile(name+".theirs", "theirs")
		require.NoError(t, os.Rename(f.second.getPath(name+".theirs"), f.second.getPath(name)))
		require.NoError(t, temporary.Close())
		require.ErrorIs(t, os.Rename(temporary.Name(), f.first.getPath(name)), syscall.ESTALE, name)
		f.RequireFile(name, []byte("theirs"))
	}
	require.Equal(t, []string{"ours", "ours"}, f.second.readConflictCopies())

	for index := range 50 {
		name := strings.Repeat("x", index+1)
		f.second.writeFile(name, "earlier")
		f.first.writeFile("temporary", "later")
		require.NoError(t, os.Rename(f.first.getPath("temporary"), f.first.getPath(name)), "the saves do not overlap")
	}
}

func testAttributesDuringEdit(t *testing.T, f *fixture) {
	for name, flags := range map[string]int{"saved": os.O_TRUNC, "appended": os.O_APPEND} {
		f.first.writeFile(name, "old")
		file := f.first.openFile(name, os.O_WRONLY|flags)
		require.NoError(t, os.Chmod(f.second.getPath(name), 0o750))
		require.NoError(t, unix.Fsetxattr(int(file.Fd()), "user.ours", []byte("1"), 0))
		writeText(t, file, "new")
		require.NoError(t, file.Sync())
		writeText(t, file, "er")
		require.NoError(t, unix.Setxattr(f.second.getPath(name), "user.theirs", []byte("1"), 0))
		require.NoError(t, file.Close())

		require.True(t, strings.HasSuffix(f.second.readFile(name), "newer"))
		require.EqualValues(t, 0o750, f.second.statFile(name).Mode&0o777)
		for _, attribute := range []string{"user.ours", "user.theirs"} {
			_, err := unix.Getxattr(f.second.getPath(name), attribute, nil)
			require.NoError(t, err, attribute)
		}
	}
}

func lockFile(file *os.File, operation int) error { return unix.Flock(int(file.Fd()), operation) }

func testMappedWritesUnderLock(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("...."))
	ours, theirs := f.first.openFile("file", os.O_RDWR), f.second.openFile("file", os.O_RDWR)
	mapping, err := unix.Mmap(int(ours.Fd()), 0, 4, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	for index := range int64(2) {
		require.NoError(t, lockFile(ours, unix.LOCK_EX))
		mapping[2*index] = 'a'
		require.NoError(t, cmp.Or(lockFile(ours, unix.LOCK_UN), lockFile(theirs, unix.LOCK_EX)))
		writeTextAt(t, theirs, "b", 2*index+1)
		require.NoError(t, lockFile(theirs, unix.LOCK_UN))
	}
	f.RequireFile("file", []byte("abab"))

	// A page that was changed without the lock must not be written over the version that the lock brings.
	mapping[0] = 'c'
	require.NoError(t, lockFile(ours, unix.LOCK_EX))
	require.ErrorIs(t, lockFile(ours, unix.LOCK_UN), syscall.ESTALE)
	f.RequireFile("file", []byte("abab"))
}

func testLockAfterConflict(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("original"))
	ours := f.first.openFile("file", os.O_RDWR)
	f.second.writeFile("file", "theirs")
	writeText(t, ours, "ours")
	require.ErrorIs(t, ours.Sync(), syscall.ESTALE)
	require.NoError(t, lockFile(f.second.openFile("file", os.O_RDWR), unix.LOCK_EX))
	require.ErrorIs(t, lockFile(ours, unix.LOCK_EX|unix.LOCK_NB), syscall.ESTALE)
}

// testLockOfDeletedFile follows programs that delete their lock file. Each checks after the lock that the name still has its file.
func testLockOfDeletedFile(t *testing.T, f *fixture) {
	ours := f.first.openFile("lock", os.O_WRONLY|os.O_CREATE|os.O_APPEND)
	require.NoError(t, syscall.Unlink(f.second.getPath("lock")))
	require.NoError(t, lockFile(f.second.openFile("lock", os.O_WRONLY|os.O_CREATE), unix.LOCK_EX))
	require.NoError(t, lockFile(ours, unix.LOCK_EX))
	require.Equal(t, f.second.statFile("lock").Ino, f.first.statFile("lock").Ino)
}

func testLockOfRenamedFile(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	ours := f.first.openFile("file", os.O_RDONLY)
	require.Equal(t, "old", readStart(ours))
	f.second.requireScript("mv file moved; printf new >moved")
	require.NoError(t, lockFile(ours, unix.LOCK_SH))
	_, err := ours.ReadAt(make([]byte, 1), 0)
	require.ErrorIs(t, err, syscall.ESTALE)
	f.second.requireScript("mv moved file")
	require.NoError(t, lockFile(ours, unix.LOCK_SH))
	require.Equal(t, "new", readStart(ours))
}

func testLastWriterKeepsLock(t *testing.T, f *fixture) {
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--conflict-mode", "last-writer-wins")
	f.first.writeFile("file", "original")
	f.second.writeFile("file", "theirs")
	require.NoError(t, lockFile(f.first.openFile("file", os.O_WRONLY), unix.LOCK_EX))
	f.first.writeFile("file", "ours")
	require.ErrorIs(t, lockFile(f.second.openFile("file", os.O_RDWR), unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
}

func testCloseAfterFailedUnlock(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1000")
	ours := f.first.openFile("file", os.O_RDWR)
	require.NoError(t, lockFile(ours, unix.LOCK_EX))
	writeText(t, ours, makeText("refused", 2000))
	require.ErrorIs(t, lockFile(ours, unix.LOCK_UN), syscall.EDQUOT)
	require.NoError(t, lockFile(f.second.openFile("file", os.O_RDWR), unix.LOCK_EX))
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "100000")
	require.ErrorIs(t, ours.Close(), syscall.EIO)
	f.RequireFile("file", []byte("old"))
}

// testUnlockFollowsRelease ends a mapping of one file under a lock on another. The kernel does not wait for that save.
func testUnlockFollowsRelease(t *testing.T, f *fixture) {
	f.PutFile("data", make([]byte, 1<<20))
	f.first.requireScript("touch lock unlinked; mkdir directory")
	lock := f.first.openFile("lock", os.O_RDONLY)
	require.NoError(t, lockFile(lock, unix.LOCK_EX))
	for name, unlock := range map[string]func(string) error{
		"lock": func(string) error { return lockFile(lock, unix.LOCK_UN) }, "unlinked": syscall.Unlink, "directory": syscall.Rmdir,
	} {
		// A child between its fork and its exec would delay the release.
		syscall.ForkLock.RLock()
		file, content := f.first.openFile("data", os.O_RDWR), makeText(name, 1<<20)
		mapping, mapErr := unix.Mmap(int(file.Fd()), 0, len(content), unix.PROT_WRITE, unix.MAP_SHARED)
		closeErr := file.Close()
		copy(mapping, content)
		err := cmp.Or(mapErr, closeErr, unix.Munmap(mapping), unlock(f.first.getPath(name)))
		syscall.ForkLock.RUnlock()
		require.NoError(t, err)
		f.RequireFile("data", []byte(content))
	}
}

func testRenameDuringEdit(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	file := f.first.openFile("file", os.O_WRONLY|os.O_TRUNC)
	writeText(t, file, "half")
	f.first.requireScript("mv file moved")
	f.RequireFile("moved", []byte("old"))
	writeText(t, file, " and half")
	require.NoError(t, file.Close())
	f.RequireFile("moved", []byte("half and half"))
	f.RequireAbsent("file")
}

// testOpenAfterFailedClose has a second descriptor, which delays the release as a child process or a busy kernel does.
func testOpenAfterFailedClose(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("old"))
	f.Cluster.MustRun("allocation", "set", f.GetName(), "--quota", "1000")
	file := f.first.openFile("file", os.O_WRONLY|os.O_TRUNC)
	duplicate, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(duplicate)
	writeText(t, file, makeText("refused", 2000))
	require.ErrorIs(t, file.Close(), syscall.EDQUOT)
	f.first.requireFile("file", "old")
	f.first.requireScript("printf er | cat >>file")
	f.RequireFile("file", []byte("older"))
}

// testOpenAfterConcurrentCreation keeps a new, empty file unpublished, as it is between its close and its release.
func testOpenAfterConcurrentCreation(t *testing.T, f *fixture) {
	for name, delay := range map[string]time.Duration{"cached-name": 0, "expired-name": 1100 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			ours := f.first.openFile(name, os.O_RDWR|os.O_CREATE)
			f.first.requireFile(name, "")
			f.second.writeFile(name, "theirs")
			time.Sleep(delay)
			require.Equal(t, "theirs", f.first.readFile(name))
			require.NoError(t, lockFile(ours, unix.LOCK_EX))
			require.Equal(t, "theirs", readStart(ours))
			writeTextAt(t, ours, " and ours", int64(len("theirs")))
			require.NoError(t, ours.Close())
			require.Equal(t, "theirs and ours", f.first.readFile(name))
		})
	}
}

// testAppendedRecordsStayWhole appends for longer than the delay of a publication. The kernel splits each write at a page boundary.
func testAppendedRecordsStayWhole(t *testing.T, f *fixture) {
	const recordSize, duration = 4099, 4500 * time.Millisecond
	f.PutFile("log", nil)
	var appenders errgroup.Group
	var recordCounts [2]int
	for index, m := range []*mount{f.first, f.second} {
		file, record := m.openFile("log", os.O_RDWR|os.O_APPEND), strings.Repeat("ab"[index:index+1], recordSize)
		appenders.Go(func() (err error) {
			for startedAt := time.Now(); err == nil && time.Since(startedAt) < duration; recordCounts[index]++ {
				_, err = file.WriteString(record)
			}
			return cmp.Or(err, file.Close())
		})
	}
	require.NoError(t, appenders.Wait())
	content := f.first.readFile("log")
	require.Equal(t, (recordCounts[0]+recordCounts[1])*recordSize, len(content))
	for offset := 0; offset < len(content); offset += recordSize {
		require.Equal(t, recordSize, strings.Count(content[offset:offset+recordSize], content[offset:offset+1]), "offset %d", offset)
	}
}

func testRemovalAfterRefusal(t *testing.T, f *fixture) {
	for _, command := range []string{"rm file", "mv file moved"} {
		f.PutFile("file", []byte("original"))
		f.first.requireScript("cat file")
		f.PutFile("file", []byte("theirs"))
		output, _ := f.first.runScript("LC_ALL=C " + command)
		require.Contains(t, output, "Stale file handle")
		f.first.requireScript(command)
		f.RequireAbsent("file")
	}
}

func testDirectoryRenameDuringSave(t *testing.T, f *fixture) {
	f.first.requireScript("mkdir a; printf old >a/stored")
	stored, created := f.first.openFile("a/stored", os.O_WRONLY), f.first.openFile("a/created", os.O_WRONLY|os.O_CREATE)
	writeText(t, stored, "new")
	writeText(t, created, "new")
	f.first.requireScript("mv a b")
	require.NoError(t, cmp.Or(stored.Sync(), created.Close()))
	require.Equal(t, "b\nnewnew", f.second.requireScript("ls; cat b/*"))

	writeText(t, stored, "er")
	f.second.requireScript("mv b c")
	require.ErrorIs(t, stored.Close(), syscall.ESTALE)
	f.RequireFile("c/stored", []byte("new"))
	require.Equal(t, []string{"newer"}, readMatchingFiles(t, f.second.getPath("b/stored.conflict-*")))
}
