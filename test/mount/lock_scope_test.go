//go:build linux

package mount

import (
	"bufio"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// testLockCoversAllNodes uses the descriptors as SQLite does in a pool: it locks through one, and reads and writes through another.
func testLockCoversAllNodes(t *testing.T, f *fixture) {
	f.second.writeFile("file", "old")
	earlier := f.first.openFile("file", os.O_RDWR)
	require.Equal(t, "old", readStart(earlier))
	f.second.writeFile("file", "theirs")
	later := f.first.openFile("file", os.O_RDWR)

	require.NoError(t, lockRange(later, unix.F_WRLCK, 0, 0))
	require.Equal(t, "theirs", readStart(earlier))
	writeTextAt(t, earlier, " and ours", int64(len("theirs")))
	require.NoError(t, lockRange(later, unix.F_RDLCK, 0, 0))
	f.RequireFile("file", []byte("theirs and ours"))
	require.Equal(t, "theirs and ours", readStart(later))

	require.NoError(t, lockRange(later, unix.F_WRLCK, 0, 0))
	writeTextAt(t, earlier, "THEIRS", 0)
	require.NoError(t, lockRange(later, unix.F_UNLCK, 0, 0))
	f.RequireFile("file", []byte("THEIRS and ours"))
}

// pinToOneProcessor makes the kernel reuse the address of a closed file, which is the owner of its locks, for the next open.
// The caller must call unpin, because the end of a locked thread would stop the mounts that it has started for other tests.
func pinToOneProcessor(t *testing.T) (unpin func()) {
	runtime.LockOSThread()
	var permitted, selected unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &permitted))
	for index := 0; selected.Count() == 0; index++ {
		if permitted.IsSet(index) {
			selected.Set(index)
		}
	}
	require.NoError(t, unix.SchedSetaffinity(0, &selected))
	return func() {
		defer runtime.UnlockOSThread()
		require.NoError(t, unix.SchedSetaffinity(0, &permitted))
	}
}

// testReusedOwner delays the release of a closed file's lock by the save of a mapping.
func testReusedOwner(t *testing.T, f *fixture) {
	const dataSize = 4 << 20
	f.PutFile("lock", nil)
	f.PutFile("data", make([]byte, dataSize))
	theirs := f.second.openFile("lock", os.O_RDWR)
	defer pinToOneProcessor(t)()
	for round := range 5 {
		closed, data, content := f.first.openFile("lock", os.O_RDWR), f.first.openFile("data", os.O_RDWR), makeText(fmt.Sprint(round), dataSize)
		require.NoError(t, lockFile(closed, unix.LOCK_EX))
		mapping, err := unix.Mmap(int(data.Fd()), 0, dataSize, unix.PROT_WRITE, unix.MAP_SHARED)
		require.NoError(t, cmp.Or(err, data.Close()))
		copy(mapping, content)
		require.NoError(t, cmp.Or(unix.Munmap(mapping), closed.Close()))
		reopened := f.first.openFile("lock", os.O_RDWR)
		require.NoError(t, lockFile(reopened, unix.LOCK_SH))

		waitUntil(t, func() bool {
			stored, _, err := f.Get(t.Context(), "data")
			return err == nil && string(stored) == content
		})
		require.ErrorIs(t, lockFile(theirs, unix.LOCK_EX|unix.LOCK_NB), syscall.EAGAIN)
		require.NoError(t, cmp.Or(lockFile(reopened, unix.LOCK_UN), reopened.Close()))
	}
}

func testUnlockSavesJournal(t *testing.T, f *fixture) {
	f.PutFile("database", []byte("old"))
	for name, unlock := range map[string]func(*os.File) error{
		"unlock": func(file *os.File) error { return lockRange(file, unix.F_UNLCK, 0, 0) }, "close": (*os.File).Close,
	} {
		database, render := f.first.openFile("database", os.O_RDWR), f.first.openFile("render-"+name, os.O_WRONLY|os.O_CREATE)
		writeText(t, render, "begun before the lock")
		require.NoError(t, lockRange(database, unix.F_WRLCK, 0, 0))
		writeText(t, render, ", and incomplete")
		writeText(t, f.first.openFile("journal-"+name, os.O_WRONLY|os.O_CREATE), "undo")
		writeTextAt(t, database, "new", 0)
		require.NoError(t, unlock(database))
		f.RequireFile("journal-"+name, []byte("undo"))
		f.RequireAbsent("render-" + name)
	}
}

func testDatabaseUnlockKeepsOtherFiles(t *testing.T, f *fixture) {
	const sqliteLockOffset = 1 << 30
	f.PutFile("clips.db", nil)
	f.PutFile("render", []byte("old"))
	database := f.first.openFile("clips.db", os.O_RDWR)
	require.NoError(t, lockRange(database, unix.F_WRLCK, sqliteLockOffset, 512))
	render := f.first.openFile("render", os.O_WRONLY|os.O_TRUNC)
	writeText(t, render, "first half, ")
	writeText(t, f.first.openFile("clips.db-journal", os.O_RDWR|os.O_CREATE), "undo")
	require.NoError(t, lockRange(database, unix.F_UNLCK, 0, 0))
	f.RequireFile("clips.db-journal", []byte("undo"))
	f.RequireFile("render", []byte("old"))
	writeText(t, render, "second half")
	require.NoError(t, render.Close())
	f.RequireFile("render", []byte("first half, second half"))
}

// testConflictOfAnotherFile writes a second file that the lock guards.
func testConflictOfAnotherFile(t *testing.T, f *fixture) {
	f.PutFile("database", []byte("old"))
	f.PutFile("database.scene", []byte("old"))
	database, scene := f.first.openFile("database", os.O_RDWR), f.first.openFile("database.scene", os.O_RDWR)
	require.NoError(t, lockRange(database, unix.F_WRLCK, 0, 0))
	writeTextAt(t, scene, "own", 0)
	f.PutFile("database.scene", []byte("colleague"))
	writeTextAt(t, database, "new", 0)
	require.NoError(t, database.Close())
	f.RequireFile("database", []byte("new"))
	require.ErrorIs(t, scene.Close(), syscall.ESTALE)
	f.RequireFile("database.scene", []byte("colleague"))
}

// testLockBesideOutdatedEdit also requires that the refused lock is not left held.
func testLockBesideOutdatedEdit(t *testing.T, f *fixture) {
	f.PutFile("records", []byte("old old"))
	reader, writer := f.first.openFile("records", os.O_RDONLY), f.first.startShell()
	require.Empty(t, writer.runCommand("{ printf abc; exec sleep 1000; } 2>/dev/null 1<>records & writer=$!"))
	defer writer.runCommand("kill $writer; wait")
	waitUntil(t, func() bool { return readStart(reader) == "abc old" })
	theirs := f.second.openFile("records", os.O_RDWR)
	require.NoError(t, lockRange(theirs, unix.F_WRLCK, 4, 3))
	writeTextAt(t, theirs, "new", 4)
	require.NoError(t, lockRange(theirs, unix.F_UNLCK, 4, 3))

	require.ErrorIs(t, lockRange(reader, unix.F_RDLCK, 4, 3), syscall.ESTALE)
	waitUntil(t, func() bool { return lockRange(theirs, unix.F_WRLCK, 4, 3) == nil })
}

// job is a shell loop that runs each command from one FIFO, and writes its exit code to another. It ends with the test.
type job struct {
	t                   *testing.T
	commands, exitCodes *os.File
}

func openFIFO(t *testing.T) *os.File {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, unix.Mkfifo(path, 0o600))
	fifo, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	t.Cleanup(func() { fifo.Close() })
	return fifo
}

// startJob runs launcher in m, with the job's loop in $JOB.
func (m *mount) startJob(launcher string) *job {
	j := &job{m.t, openFIFO(m.t), openFIFO(m.t)}
	loop := fmt.Sprintf(`cd /; while read -r line; do sh -c "$line"; echo $? >%s; done <%s`, j.exitCodes.Name(), j.commands.Name())
	require.Empty(m.t, m.startShell().runCommand(fmt.Sprintf("export JOB='%s'; { %s\n} >/dev/null 2>&1", loop, launcher)))
	require.True(m.t, j.tryCommand("true"))
	return j
}

func (j *job) tryCommand(command string) (hasSucceeded bool) {
	writeText(j.t, j.commands, command+"\n")
	require.NoError(j.t, j.exitCodes.SetReadDeadline(time.Now().Add(clustertest.ConvergenceTimeout)))
	exitCode, err := bufio.NewReader(j.exitCodes).ReadString('\n')
	require.NoError(j.t, err)
	return exitCode == "0\n"
}

func testLostLockFencesOrphans(t *testing.T, f *fixture) {
	requirePrograms(t, "flock", "setsid")
	f.PutFile("lock", nil)
	jobs := map[string]*job{
		"background": f.first.startJob(`flock --shared lock sh -c 'sh -c "$JOB" &'`),
		"daemon":     f.first.startJob(`flock --shared lock setsid --fork sh -c "$JOB"`),
	}
	unrelated := f.first.startJob(`setsid --fork sh -c "$JOB"`)
	f.BreakLocks()
	for name, holder := range jobs {
		require.False(t, holder.tryCommand("echo late | dd of="+f.first.getPath(name)), name)
		f.RequireAbsent(name)
	}
	require.True(t, unrelated.tryCommand("echo saved | dd of="+f.first.getPath("unrelated")))
}

// testLostLockFencesEndedWriter leaves a truncation to the release of a descriptor, which outlives the process that opened it.
func testLostLockFencesEndedWriter(t *testing.T, f *fixture) {
	requirePrograms(t, "flock")
	f.PutFile("data", []byte("old"))
	holder := f.first.startShell()
	require.Empty(t, holder.runCommand("exec 9>>lock; flock 9; keeper=$(exec 3>data; sleep 1000 >/dev/null 2>&1 9>&- & echo $!)"))
	f.BreakLocks()
	require.Empty(t, holder.runCommand("kill $keeper"))
	waitUntil(t, func() bool {
		stored, _, err := f.Get(t.Context(), "data")
		return strings.Contains(f.first.readLog(), "save failed") || (err == nil && len(stored) == 0)
	})
	f.RequireFile("data", []byte("old"))
}

func testRestartKeepsFence(t *testing.T, f *fixture) {
	checkFenceAfterRestart(t, f, f.startMount(f.GetName()), syscall.SIGKILL)
}

func testCleanRestartKeepsLock(t *testing.T, f *fixture) {
	checkFenceAfterRestart(t, f, f.startMount(f.GetName()), syscall.SIGTERM)
}

func checkFenceAfterRestart(t *testing.T, f *fixture, restarted *mount, signal syscall.Signal) {
	requirePrograms(t, "flock")
	f.PutFile("lock", nil)
	holder, path := restarted.startJob(`flock lock sh -c "$JOB" &`), restarted.getPath("result")
	restarted.stopProcess(signal)
	restarted = f.startMountWithCache(restarted.directory, restarted.cacheDirectory, f.GetName())

	require.True(t, holder.tryCommand("echo locked | dd of="+path), "nobody has taken the lock")
	f.BreakLocks()
	require.False(t, holder.tryCommand("echo late | dd of="+path))
	f.RequireFile("result", []byte("locked\n"))
	restarted.requireScript("echo unrelated | dd of=unrelated")
	require.True(t, holder.tryCommand("echo again | flock "+restarted.getPath("lock")+" dd of="+path))
	waitUntil(t, func() bool {
		records, err := filepath.Glob(filepath.Join(restarted.cacheDirectory, "locks", "*", "*"))
		return err == nil && len(records) == 0
	})
}

// fillLockOwners gives a file the limit of shared locks, which nobody renews. It returns a function that asks for another.
func fillLockOwners(t *testing.T, f *fixture) (acquireLock func() error) {
	fileID, locks := f.PutFile("crowded", nil).FileID, make([]history.Lock, history.MaxFileLocks)
	for index := range locks {
		locks[index] = history.Lock{FileID: fileID, Lease: uint64(index + 1), Sequence: 1, Ranges: []history.LockRange{{}}, Path: "crowded"}
	}
	f.SetLocks(locks...)
	acquireLock = func() error {
		_, err := f.Lock(t.Context(), "crowded", client.LockOptions{Shared: true})
		return err
	}
	require.ErrorContains(t, acquireLock(), "limit of 1024 lock owners")
	return acquireLock
}

// testLockExpiresListedAttributes has a round for each change, so that the listing is still cached at the lock.
func testLockExpiresListedAttributes(t *testing.T, f *fixture) {
	f.PutFile("lock", nil)
	lock := f.first.openFile("lock", os.O_RDONLY)
	for _, name := range []string{"written", "replaced", "deleted", "open"} {
		fileID := f.PutFile(name, nil).FileID
		if name == "open" {
			f.first.openFile(name, os.O_RDONLY)
		}
		_, err := os.ReadDir(f.first.directory)
		require.NoError(t, err)
		switch name {
		case "deleted":
			_, err = f.Delete(t.Context(), name, client.DeleteOptions{})
		case "replaced":
			f.PutFile(name, []byte("undo"))
		default:
			_, err = f.PutBytes(t.Context(), name, []byte("undo"), client.PutOptions{Condition: client.Condition{IfFileID: fileID}})
		}
		require.NoError(t, cmp.Or(err, lockFile(lock, unix.LOCK_SH)))
		if name == "deleted" {
			require.ErrorIs(t, unix.Stat(f.first.getPath(name), new(unix.Stat_t)), syscall.ENOENT)
		} else {
			require.EqualValues(t, len("undo"), f.first.statFile(name).Size, name)
		}
		require.NoError(t, lockFile(lock, unix.LOCK_UN))
	}
}

// testSaveReachesLockedNodes saves through a later descriptor than that of the lock, and then reads through that one.
func testSaveReachesLockedNodes(t *testing.T, f *fixture) {
	f.second.writeFile("file", "old")
	locked := f.first.openFile("file", os.O_RDONLY)
	f.second.writeFile("file", "theirs")
	later := f.first.openFile("file", os.O_RDWR)
	require.NoError(t, lockFile(locked, unix.LOCK_EX))
	for text, save := range []func() error{later.Sync, later.Close} {
		require.Equal(t, readStart(later), readStart(locked))
		writeTextAt(t, later, fmt.Sprint("saved ", text), 0)
		require.NoError(t, save())
		require.Equal(t, fmt.Sprint("saved ", text), readStart(locked))
	}
}

// testUnlockWaitsForTruncation delays the release of a file by a second descriptor, as a full queue of the kernel does.
func testUnlockWaitsForTruncation(t *testing.T, f *fixture) {
	const releaseDelay, maxAwaitedDelay = 50 * time.Millisecond, 900 * time.Millisecond
	f.PutFile("lock", nil)
	f.PutFile("truncated", []byte("old"))
	lock := f.first.openFile("lock", os.O_RDONLY)
	for _, name := range []string{"truncated", "created"} {
		require.NoError(t, lockFile(lock, unix.LOCK_EX))
		// A child between its fork and its exec would delay the release further.
		syscall.ForkLock.RLock()
		file, openErr := os.OpenFile(f.first.getPath(name), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o644)
		duplicate, duplicateErr := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		closedAt, delays := time.Now(), make(chan time.Duration)
		closeErr := file.Close()
		time.AfterFunc(releaseDelay, func() {
			_ = unix.Close(duplicate)
			syscall.ForkLock.RUnlock()
			delays <- time.Since(closedAt)
		})
		unlockErr := lockFile(lock, unix.LOCK_UN)
		stored, _, err := f.Get(t.Context(), name)
		delay := <-delays
		require.NoError(t, cmp.Or(openErr, duplicateErr, closeErr, unlockErr))
		require.True(t, (err == nil && len(stored) == 0) || delay > maxAwaitedDelay, "%s: content %q, error %v", name, stored, err)
	}
}

func testCopyFromUnrefreshedFile(t *testing.T, f *fixture) {
	f.PutFile("file", []byte(makeText("old", 1<<20)))
	source, target := f.first.openFile("file", os.O_RDONLY), f.first.openFile("copy", os.O_WRONLY|os.O_CREATE)
	f.PutFile("file", []byte("new"))
	require.NoError(t, lockFile(source, unix.LOCK_SH))
	_, err := unix.CopyFileRange(int(source.Fd()), nil, int(target.Fd()), nil, 1<<20, 0)
	require.Error(t, err)
}

// testReadUnderLockBesideViewer lets another process read between the holder's lock and its read.
func testReadUnderLockBesideViewer(t *testing.T, f *fixture) {
	f.PutFile("counter", []byte("1"))
	holder := f.first.openFile("counter", os.O_RDWR)
	require.Equal(t, "1", readStart(holder))
	f.second.writeFile("counter", "2")
	require.NoError(t, lockRange(holder, unix.F_WRLCK, 0, 0))
	require.Equal(t, "2", f.first.requireScript("cat <>counter"))
	require.Equal(t, "2", readStart(holder))
	writeTextAt(t, holder, "3", 0)
	require.NoError(t, lockRange(holder, unix.F_UNLCK, 0, 0))
	f.RequireFile("counter", []byte("3"))
}
