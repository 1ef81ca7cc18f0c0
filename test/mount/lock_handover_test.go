//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/client"
)

// These tests check what the next holder of a lock sees.

func mapFile(t *testing.T, file *os.File, size int) []byte {
	mapping, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(mapping)) })
	return mapping
}

// runWithoutFork keeps another test's child from closing an inherited descriptor, which can write or save its changes.
func runWithoutFork(action func()) {
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	action()
}

func testLockExpiresDirectoryTimes(t *testing.T, f *fixture) {
	f.PutFile("plugins/lock", nil)
	lock := f.first.openFile("plugins/lock", os.O_RDONLY)
	for _, prefix := range []string{"", "plugins/"} {
		f.first.listNames(prefix)
		before := f.first.statFile(prefix).Mtim
		f.PutFile(prefix+"new", nil)
		require.NoError(t, lockFile(lock, unix.LOCK_SH))
		require.NotEqual(t, before, f.first.statFile(prefix).Mtim, prefix)
		require.NoError(t, lockFile(lock, unix.LOCK_UN))
	}
}

func testBrokenLockGetsNoLaterPages(t *testing.T, f *fixture) {
	f.PutFile("database", []byte("old"))
	broken, other := f.first.openFile("database", os.O_RDONLY), f.first.openFile("database", os.O_RDONLY)
	require.NoError(t, lockFile(broken, unix.LOCK_SH))
	f.BreakLocks()
	f.second.writeFile("database", "new")
	require.ErrorIs(t, lockFile(other, unix.LOCK_SH), syscall.ESTALE)
	require.NotEqual(t, "new", readStart(broken))
	_ = lockFile(broken, unix.LOCK_UN) // It reports the loss.
	require.NoError(t, lockFile(other, unix.LOCK_SH))
}

func testWaiterReadsNoRefusedSave(t *testing.T, f *fixture) {
	f.PutFile("state", []byte("approved"))
	require.NoError(t, f.UpdateSettings(t.Context(), client.SettingsUpdate{QuotaBytes: new(int64(100))}))
	holder, waiter := f.first.openFile("state", os.O_RDWR), f.first.openFile("state", os.O_RDWR)
	require.NoError(t, lockFile(holder, unix.LOCK_EX))
	result := make(chan error)
	go func() { result <- lockFile(waiter, unix.LOCK_SH) }()
	// These take longer than the waiter's request needs to arrive. A later one is refused too.
	f.second.requireScript("! flock -n state true")
	writeTextAt(t, holder, strings.Repeat("rejected", 100), 0)
	require.ErrorIs(t, lockFile(holder, unix.LOCK_UN), syscall.EDQUOT)
	require.ErrorIs(t, <-result, syscall.EIO)
}

func testUnlockSavesOtherMapping(t *testing.T, f *fixture) {
	f.PutFile("counter", []byte("0"))
	f.PutFile("lock", nil)
	lock := f.first.openFile("lock", os.O_RDONLY)
	require.NoError(t, lockFile(lock, unix.LOCK_EX))
	runWithoutFork(func() {
		copy(mapFile(t, f.first.openFile("counter", os.O_RDWR), 1), "1")
		require.NoError(t, lockFile(lock, unix.LOCK_UN))
	})
	f.RequireFile("counter", []byte("1"))

	f.PutFile("locked", []byte("0"))
	require.NoError(t, lockFile(lock, unix.LOCK_EX))
	locked := f.first.openFile("locked", os.O_RDWR)
	require.NoError(t, lockRange(locked, unix.F_WRLCK, 8, 1))
	runWithoutFork(func() {
		copy(mapFile(t, locked, 1), "1")
		require.NoError(t, lockFile(lock, unix.LOCK_UN))
	})
	f.RequireFile("locked", []byte("1"))
}

// testMappingKeepsOtherWrites opens a file before and after another mount's save, so that it has two inodes.
func testMappingKeepsOtherWrites(t *testing.T, f *fixture) {
	openTwice := func(name string) (files [2]*os.File) {
		f.PutFile(name, []byte("0000"))
		files[0] = f.first.openFile(name, os.O_RDWR)
		f.second.writeFile(name, "1000")
		files[1] = f.first.openFile(name, os.O_RDWR)
		require.NoError(t, lockRange(files[0], unix.F_WRLCK, 0, 0))
		return files
	}
	for mappedIndex, name := range []string{"earlier", "later"} {
		files := openTwice(name)
		runWithoutFork(func() {
			mapFile(t, files[mappedIndex], 4)[1] = 'M'
			writeTextAt(t, files[1-mappedIndex], "W", 2)
		})
		require.NoError(t, lockRange(files[0], unix.F_UNLCK, 0, 0))
		f.RequireFile(name, []byte("1MW0"))
	}

	files := openTwice("closed")
	runWithoutFork(func() {
		mapFile(t, files[0], 4)[1] = 'M'
		require.NoError(t, files[1].Close())
	})
	f.RequireFile("closed", []byte("1M00"))
}

func testOpenUnderLockIsJoined(t *testing.T, f *fixture) {
	f.PutFile("index", []byte("0000"))
	locked := f.first.openFile("index", os.O_RDWR)
	f.second.writeFile("index", "1000")
	f.first.statFile("index")
	require.NoError(t, lockFile(locked, unix.LOCK_EX))
	later := f.first.openFile("index", os.O_RDWR)
	writeTextAt(t, locked, "A", 1)
	require.Equal(t, "1A00", readStart(later))
	writeTextAt(t, later, "B", 2)
	require.NoError(t, cmp.Or(later.Close(), lockFile(locked, unix.LOCK_UN)))
	f.RequireFile("index", []byte("1AB0"))
}

// testLocksGiveCurrentSize locks several files at once, because each lock expires the attributes of the others.
func testLocksGiveCurrentSize(t *testing.T, f *fixture) {
	const fileCount, roundCount = 8, 40
	var writers, readers [fileCount]*os.File
	for index := range fileCount {
		// The names differ only in their extension, so each lock guards the other files.
		name := fmt.Sprint("table.", index)
		writers[index] = f.second.openFile(name, os.O_RDWR|os.O_CREATE|os.O_EXCL)
		readers[index] = f.first.openFile(name, os.O_RDWR)
	}
	var calls errgroup.Group
	for index := range fileCount {
		calls.Go(func() error {
			for round := range roundCount {
				expected := int64(100 + round%2*100)
				writer, reader := writers[index], readers[index]
				// An unlock collects the mappings of the files that were opened under its lock.
				if index%2 == 1 {
					reopened, err := os.OpenFile(reader.Name(), os.O_RDWR, 0)
					if err != nil {
						return err
					}
					_, reader, readers[index] = reader.Close(), reopened, reopened
				}
				err := cmp.Or(writer.Truncate(expected), writer.Sync(), lockFile(reader, unix.LOCK_EX))
				size, seekErr := reader.Seek(0, io.SeekEnd)
				if err = cmp.Or(err, seekErr, lockFile(reader, unix.LOCK_UN)); err != nil || size != expected {
					return fmt.Errorf("size is %d, expected %d: %w", size, expected, err)
				}
			}
			return nil
		})
	}
	err := calls.Wait()
	for _, reader := range readers {
		err = cmp.Or(err, reader.Close())
	}
	require.NoError(t, err)
}

// testLockSetsSizeWithoutStat writes through a mapping, whose pages the kernel clips at its size without a request.
func testLockSetsSizeWithoutStat(t *testing.T, f *fixture) {
	f.PutFile("file", []byte("0000"))
	file := f.first.openFile("file", os.O_RDWR)
	mapping := mapFile(t, file, os.Getpagesize())
	f.second.writeFile("file", "11112222")
	require.NoError(t, lockFile(file, unix.LOCK_EX))
	copy(mapping[6:], "AA")
	require.NoError(t, lockFile(file, unix.LOCK_UN))
	f.RequireFile("file", []byte("111122AA"))

	created := f.first.openFile("new", os.O_RDWR|os.O_CREATE)
	f.second.writeFile("new", "theirs")
	require.NoError(t, lockFile(created, unix.LOCK_EX))
	readCount, err := unix.Sendfile(int(openFIFO(t).Fd()), int(created.Fd()), new(int64), 100)
	require.NoError(t, err)
	require.Equal(t, len("theirs"), readCount)
}

// mapInChild makes the kernel send each mapped write to name through the handle of another process. Each command then runs in that.
func (m *mount) mapInChild(name string) (runCommand func(string)) {
	const program = `
import fcntl, mmap, os, sys
descriptor = os.open(sys.argv[1], os.O_RDWR)
mapping = mmap.mmap(descriptor, 1)
for line in sys.stdin:
    exec(line)
    print(flush=True)`
	child := exec.Command("python3", "-c", program, m.getPath(name))
	input, inputErr := child.StdinPipe()
	output, outputErr := child.StdoutPipe()
	require.NoError(m.t, cmp.Or(inputErr, outputErr, child.Start()))
	m.t.Cleanup(func() { _, _ = input.Close(), child.Wait() })
	runCommand = func(command string) {
		_, writeErr := io.WriteString(input, command+"\n")
		_, readErr := output.Read(make([]byte, 1))
		require.NoError(m.t, cmp.Or(writeErr, readErr))
	}
	runCommand("pass")
	return runCommand
}

func testMappedWriteBesideIdleMapping(t *testing.T, f *fixture) {
	requirePrograms(t, "python3")
	mapTwice := func(name string) (*os.File, []byte, func(string)) {
		f.PutFile(name, []byte("0"))
		file := f.first.openFile(name, os.O_RDWR)
		mapping := mapFile(t, file, 1)
		runInChild := f.first.mapInChild(name)
		f.second.writeFile(name, "1")
		return file, mapping, runInChild
	}

	file, mapping, _ := mapTwice("locked")
	require.NoError(t, lockFile(file, unix.LOCK_EX))
	mapping[0]++
	require.NoError(t, lockFile(file, unix.LOCK_UN))
	f.RequireFile("locked", []byte("2"))

	_, mapping, runInChild := mapTwice("outdated")
	runInChild("fcntl.flock(descriptor, fcntl.LOCK_SH); mapping[0]; fcntl.flock(descriptor, fcntl.LOCK_UN)")
	mapping[0] = 'X'
	require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), syscall.ESTALE)
	f.RequireFile("outdated", []byte("1"))

	file, mapping, runInChild = mapTwice("fenced")
	runInChild("fcntl.flock(descriptor, fcntl.LOCK_SH); mapping[0]; fcntl.flock(descriptor, fcntl.LOCK_UN)")
	require.NoError(t, lockFile(file, unix.LOCK_EX))
	mapping[0] = 'X'
	f.BreakLocks()
	require.ErrorIs(t, unix.Msync(mapping, unix.MS_SYNC), syscall.EIO)
	f.RequireFile("fenced", []byte("1"))
}
