//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// These tests interleave calls that belong to different threads of one program: it holds several locks, and saves several files.

func TestThreadedPrograms(t *testing.T) {
	runSubtests(t, startCluster(t), map[string]func(*testing.T, *fixture){
		"UnrelatedUnlockKeepsConflict": testUnrelatedUnlockKeepsConflict, "UnrelatedUnlockBeforeCrash": testUnrelatedUnlockBeforeCrash,
		"UnlockSavesGuardedFiles": testUnlockSavesGuardedFiles, "SharedUnlockOfViewer": testSharedUnlockOfViewer,
		"OtherRenameDuringSave": testOtherRenameDuringSave, "RestartDuringSave": testRestartDuringSave,
		"OpenDuringRename": testOpenDuringRename, "RacingOpensDuringRename": testRacingOpensDuringRename,
		"ReadAfterRenameToBackup": testReadAfterRenameToBackup, "BackupOfCreatedDocument": testBackupOfCreatedDocument,
		"ReadOfBackupGivesBase": testReadOfBackupGivesBase, "LateReadKeepsBase": testLateReadKeepsBase,
		"OtherRemovalDuringSave": testOtherRemovalDuringSave, "SaveWithBackupAfterConflict": testSaveWithBackupAfterConflict,
		"CopyAfterRefusedOverwrite": testCopyAfterRefusedOverwrite, "ExitSavesBeforeUnlock": testExitSavesBeforeUnlock,
	})
}

func testUnrelatedUnlockKeepsConflict(t *testing.T, f *fixture) {
	for lockName, flags := range map[string]int{
		"a/recent.lock": os.O_WRONLY | os.O_TRUNC, "b/recent.lock": os.O_WRONLY, "c/.lock": os.O_WRONLY | os.O_TRUNC,
		"d/cut.db": os.O_WRONLY | os.O_TRUNC,
	} {
		directory := lockName[:len("a/")]
		f.PutFile(lockName, nil)
		f.PutFile(directory+"cut.edl", []byte("old"))
		lock := f.first.openFile(lockName, os.O_RDWR)
		require.NoError(t, lockFile(lock, unix.LOCK_EX))
		var document *os.File
		runWithoutFork(func() {
			document = f.first.openFile(directory+"cut.edl", flags)
			writeText(t, document, "ours")
			require.NoError(t, lockFile(lock, unix.LOCK_UN))
			f.RequireFile(directory+"cut.edl", []byte("old"))
			f.second.writeFile(directory+"cut.edl", "theirs")
			require.ErrorIs(t, document.Close(), syscall.ESTALE, lockName)
		})
		f.RequireFile(directory+"cut.edl", []byte("theirs"))
		require.Equal(t, []string{"ours"}, readMatchingFiles(t, f.second.getPath(directory+"*.conflict-*")))
	}
}

func testUnrelatedUnlockBeforeCrash(t *testing.T, f *fixture) {
	f.PutFile("mix.wav", []byte("the last save"))
	f.PutFile("frames.raw", []byte("00"))
	lock := f.first.openFile("recent.lock", os.O_RDWR|os.O_CREATE)
	require.NoError(t, lockFile(lock, unix.LOCK_EX))
	writeText(t, f.first.openFile("mix.wav", os.O_WRONLY|os.O_TRUNC), "half")
	writeText(t, f.first.openFile("render", os.O_WRONLY|os.O_CREATE), "half")
	copy(mapFile(t, f.first.openFile("frames.raw", os.O_RDWR), 2), "1")
	require.NoError(t, lockFile(lock, unix.LOCK_UN))
	f.first.stopProcess(syscall.SIGKILL)
	f.RequireFile("mix.wav", []byte("the last save"))
	f.RequireFile("frames.raw", []byte("00"))
	f.RequireAbsent("render")
}

func testUnlockSavesGuardedFiles(t *testing.T, f *fixture) {
	for _, guarded := range []struct {
		lockName, name string
		flags          int
		expected       string
	}{
		{"queue.json.lock", "queue.json", os.O_TRUNC, "new"},
		{"clips.dbf", "clips.ndx", 0, "new content"},
		{"store/LOCK", "store/tables/1", 0, "new content"},
		{"recent.lock", "logs/render.log", os.O_APPEND, "old contentnew"},
	} {
		f.PutFile(guarded.name, []byte("old content"))
		lock := f.first.openFile(guarded.lockName, os.O_RDWR|os.O_CREATE)
		require.NoError(t, lockFile(lock, unix.LOCK_EX))
		writeText(t, f.first.openFile(guarded.name, os.O_WRONLY|guarded.flags), "new")
		require.NoError(t, lockFile(lock, unix.LOCK_UN))
		f.RequireFile(guarded.name, []byte(guarded.expected))
	}
}

// testExitSavesBeforeUnlock leaves all descriptors to the kernel, which closes them in ascending order.
// A descriptor on a paused mount stops the exit between the close of the lock file and that of the counter.
func testExitSavesBeforeUnlock(t *testing.T, f *fixture) {
	for _, name := range []string{"app.pid", "barrier", "counter"} {
		f.PutFile(name, []byte("0"))
	}
	holder, nextLock := startWorker(t, os.Getuid()), f.first.openFile("app.pid", os.O_RDWR)
	for _, call := range []workerCall{
		{Name: "lockFile", Path: f.first.getPath("app.pid")},
		{Name: "open", Path: f.second.getPath("barrier"), Flags: os.O_RDWR, ThreadIndex: 1},
		{Name: "open", Path: f.first.getPath("counter"), Flags: os.O_RDWR},
		{Name: "write", Data: "1"},
	} {
		require.Zero(t, holder.sendCall(call).Errno, call.Name)
	}
	f.second.pauseProcess()
	defer func() { require.NoError(t, f.second.command.Process.Signal(syscall.SIGCONT)) }()
	require.NoError(t, holder.encoder.Encode(workerCall{Name: "exit"}))
	waitUntil(t, func() bool { return lockRange(nextLock, unix.F_WRLCK, 0, 0) == nil })
	f.RequireFile("counter", []byte("1"))
}

// testSharedUnlockOfViewer locks a file that another process overwrites without a lock.
func testSharedUnlockOfViewer(t *testing.T, f *fixture) {
	requirePrograms(t, "flock")
	f.PutFile("render", []byte("old"))
	render := f.first.openFile("render", os.O_WRONLY|os.O_TRUNC)
	writeText(t, render, "first half, ")
	f.first.requireScript("exec 3<render; flock --shared 3; flock --unlock 3")
	f.RequireFile("render", []byte("old"))
	writeText(t, render, "second half")
	require.NoError(t, render.Close())
	f.RequireFile("render", []byte("first half, second half"))
}

// saveWithBackup reloads cut.edl, and saves it by two renames, between which it calls interleave unless that is nil.
func (m *mount) saveWithBackup(interleave func()) {
	m.t.Helper()
	path := m.getPath("cut.edl")
	m.writeFile("cut.edl.new", m.readFile("cut.edl")+" edit")
	require.NoError(m.t, unix.Rename(path, path+".bak"))
	if interleave != nil {
		interleave()
	}
	require.NoError(m.t, unix.Rename(path+".new", path))
}

// requireSavesInTurn lets a colleague replace the backup, which the next save on the first mount must replace again.
func (f *fixture) requireSavesInTurn() {
	f.T.Helper()
	f.second.saveWithBackup(nil)
	f.first.saveWithBackup(nil)
	require.Empty(f.T, f.second.readConflictCopies())
}

func testOtherRenameDuringSave(t *testing.T, f *fixture) {
	f.PutFile("cut.edl", []byte("original"))
	f.PutFile("take.wav", nil)
	f.first.saveWithBackup(func() { require.NoError(t, unix.Rename(f.first.getPath("take.wav"), f.first.getPath("approved.wav"))) })
	f.requireSavesInTurn()
}

func testRestartDuringSave(_ *testing.T, f *fixture) {
	f.PutFile("cut.edl", []byte("original"))
	f.first.saveWithBackup(func() {
		f.first.stopProcess(syscall.SIGKILL)
		f.first = f.startMountWithCache(f.first.directory, f.first.cacheDirectory, f.GetName())
	})
	f.requireSavesInTurn()
}

// testOpenDuringRename separates the kernel's two steps of an open: O_PATH resolves the name, and /proc/self/fd opens the inode.
func testOpenDuringRename(t *testing.T, f *fixture) {
	f.PutFile("cut.edl", []byte("original"))
	resolved := f.first.openFile("cut.edl", unix.O_PATH)
	readResolved := func() {
		content, err := os.ReadFile(fmt.Sprint("/proc/self/fd/", resolved.Fd()))
		require.NoError(t, err)
		require.Equal(t, "original", string(content))
	}
	f.first.saveWithBackup(readResolved)
	readResolved()
	f.requireSavesInTurn()
}

func testRacingOpensDuringRename(_ *testing.T, f *fixture) {
	const threadCount, saveCount = 8, 10
	f.PutFile("cut.edl", []byte("original"))
	var threads sync.WaitGroup
	var isDone atomic.Bool
	stopThreads := func() {
		isDone.Store(true)
		threads.Wait()
	}
	defer stopThreads()
	for range threadCount {
		threads.Go(func() {
			for !isDone.Load() {
				// The name is absent between the renames.
				if descriptor, err := unix.Open(f.first.getPath("cut.edl"), unix.O_RDONLY|unix.O_CLOEXEC, 0); err == nil {
					_ = unix.Close(descriptor)
				}
			}
		})
	}
	for range saveCount {
		f.first.saveWithBackup(func() { f.first.statFile("cut.edl.bak") })
	}
	stopThreads()
	f.requireSavesInTurn()
}

// testReadAfterRenameToBackup reads and locks a descriptor of the document once its file is the backup.
func testReadAfterRenameToBackup(t *testing.T, f *fixture) {
	f.PutFile("cut.edl", []byte("original"))
	preview := f.first.openFile("cut.edl", os.O_RDONLY)
	f.first.saveWithBackup(nil)
	require.NoError(t, lockFile(preview, unix.LOCK_SH))
	require.Equal(t, "original", readStart(preview))
	require.NoError(t, cmp.Or(lockFile(preview, unix.LOCK_UN), preview.Close()))
	f.requireSavesInTurn()
}

// testBackupOfCreatedDocument renames a document that its process has written in place, as it writes a temporary file.
func testBackupOfCreatedDocument(_ *testing.T, f *fixture) {
	f.first.writeFile("cut.edl", "original")
	f.first.saveWithBackup(nil)
	f.requireSavesInTurn()
}

func testReadOfBackupGivesBase(t *testing.T, f *fixture) {
	f.PutFile("cut.edl", []byte("original"))
	// The listing lets the kernel open the renamed file without a lookup.
	f.first.writeFile("cut.edl.new", "ours")
	f.first.requireFile("cut.edl", "original")
	f.first.listNames("")
	path := f.first.getPath("cut.edl")
	require.NoError(t, cmp.Or(unix.Rename(path, path+".bak"), unix.Rename(path+".new", path)))
	f.first.requireFile("cut.edl.bak", "original")
	f.PutFile("cut.edl.bak", []byte("theirs"))
	require.ErrorIs(t, saveInPlace(path+".bak", "ours"), syscall.ESTALE)
	f.RequireFile("cut.edl.bak", []byte("theirs"))
}

func testLateReadKeepsBase(t *testing.T, f *fixture) {
	for directory, isSaved := range map[string]bool{"saved/": true, "reloaded/": false} {
		name := directory + "cut.edl"
		f.loadFile(name)
		f.second.writeFile(name, "earlier")
		preview := f.first.openFile(name, os.O_RDONLY)
		f.second.writeFile(name, "later")
		f.first.requireFile(name, "later")
		if isSaved {
			require.NoError(t, saveByRename(f.first.getPath(name), "first edit"))
		}
		require.Equal(t, "earlier", readStart(preview))
		require.NoError(t, saveByRename(f.first.getPath(name), "second edit"), directory)
		f.RequireFile(name, []byte("second edit"))
	}
}

// testOtherRemovalDuringSave deletes the target before the rename, as Java's Files.move does. That must not hide the overlap.
func testOtherRemovalDuringSave(t *testing.T, f *fixture) {
	for name, removeOther := range map[string]func(path string) error{
		"unlinked": unix.Unlink, "renamed": func(path string) error { return unix.Rename(path, path+"~") },
	} {
		f.PutFile("other", nil)
		f.first.writeFile(name+".new", "ours")
		f.PutFile(name, []byte("theirs"))
		require.NoError(t, cmp.Or(unix.Unlink(f.first.getPath(name)), removeOther(f.first.getPath("other"))))
		require.ErrorIs(t, unix.Rename(f.first.getPath(name+".new"), f.first.getPath(name)), syscall.ESTALE, name)
		f.RequireFile(name, []byte("theirs"))
	}
}

// testSaveWithBackupAfterConflict needs the refused rename to be a conflict of the document, and not of its backup.
func testSaveWithBackupAfterConflict(t *testing.T, f *fixture) {
	f.PutFile("cut.edl", []byte("original"))
	f.first.saveWithBackup(nil)
	f.second.saveWithBackup(nil)
	path := f.first.getPath("cut.edl")
	f.first.writeFile("cut.edl.new", "ours")
	require.ErrorIs(t, unix.Rename(path, path+".bak"), syscall.ESTALE)
	f.first.saveWithBackup(nil)
	f.RequireFile("cut.edl", []byte("original edit edit edit"))
	require.Empty(t, f.second.readConflictCopies())
}

// testCopyAfterRefusedOverwrite shortens the kernel's inode by an overwrite that moves to a branch. sendfile does not ask for the size.
func testCopyAfterRefusedOverwrite(t *testing.T, f *fixture) {
	const stored = "the colleague's longer content"
	f.loadFile("log")
	f.PutFile("log", []byte(stored))
	require.Empty(t, f.first.startShell().runCommand("exec 3>>log"))
	f.first.listNames("")
	runWithoutFork(func() { require.ErrorIs(t, saveInPlace(f.first.getPath("log"), "ours"), syscall.ESTALE) })
	copied, err := readWithoutStat(f.first.getPath("log"), readBySendfile)
	require.NoError(t, err)
	require.Equal(t, stored, string(copied))
}
