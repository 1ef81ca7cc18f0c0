//go:build linux

package mount

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// mapAndClose returns a mapping that has the only reference to its open file, so that munmap sends a release and waits for no reply.
func mapAndClose(path string, flags, protection, lockOperation int) (mapping []byte, err error) {
	runWithoutFork(func() {
		var file *os.File
		if file, err = os.OpenFile(path, flags, 0o644); err != nil {
			return
		}
		lockErr := lockFile(file, lockOperation)
		mapping, err = unix.Mmap(int(file.Fd()), 0, 1, protection, unix.MAP_SHARED)
		err = cmp.Or(lockErr, err, file.Close())
	})
	return mapping, err
}

// testConcurrentReleasesSaveMapping queues more releases than the mount's maxBackgroundRequests. Each needs the write of a mapped page.
func testConcurrentReleasesSaveMapping(t *testing.T, f *fixture) {
	var lockMappings [270][]byte
	var calls errgroup.Group
	calls.SetLimit(16)
	for index := range lockMappings {
		calls.Go(func() (err error) {
			path := f.first.getPath(fmt.Sprintf("counter.%d.lock", index))
			lockMappings[index], err = mapAndClose(path, os.O_RDONLY|os.O_CREATE, unix.PROT_READ, unix.LOCK_EX)
			return err
		})
	}
	require.NoError(t, calls.Wait())
	f.PutFile("counter", []byte("0"))
	counter, err := mapAndClose(f.first.getPath("counter"), os.O_RDWR, unix.PROT_READ|unix.PROT_WRITE, unix.LOCK_UN)
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			_ = unix.Unmount(f.first.directory, unix.MNT_FORCE|unix.MNT_DETACH) // It ends a deadlock.
		}
		require.NoError(t, unix.Munmap(counter))
	})
	counter[0] = '1'

	f.first.pauseProcess()
	for _, mapping := range lockMappings {
		err = cmp.Or(err, unix.Munmap(mapping))
	}
	require.NoError(t, cmp.Or(err, f.first.command.Process.Signal(syscall.SIGCONT)))
	waitUntil(t, func() bool { return f.second.readFile("counter") == "1" })
}

// runConcurrently pauses m while calls start, so that their requests overlap.
func (m *mount) runConcurrently(calls []func() error) error {
	var group errgroup.Group
	runWithoutFork(func() {
		var started sync.WaitGroup
		started.Add(len(calls))
		m.pauseProcess()
		for _, call := range calls {
			group.Go(func() error {
				started.Done()
				return call()
			})
		}
		started.Wait()
		require.NoError(m.t, m.command.Process.Signal(syscall.SIGCONT))
	})
	return group.Wait()
}

func checkSize(file *os.File, expected int64) error {
	size, err := file.Seek(0, io.SeekEnd)
	if err == nil && size != expected {
		return fmt.Errorf("size of %s is %d, expected %d", file.Name(), size, expected)
	}
	return err
}

// testUnlocksKeepTruncatedSize ends locks while their holder asks for the sizes of other locked files, which it has opened under them.
func testUnlocksKeepTruncatedSize(t *testing.T, f *fixture) {
	const fileCount, roundCount = 8, 8
	for round := range roundCount {
		var calls []func() error
		for index := range fileCount {
			lock := f.first.openFile(fmt.Sprintf("queue.%d.lock", index), os.O_RDONLY|os.O_CREATE)
			require.NoError(t, lockFile(lock, unix.LOCK_EX))
			calls = append(calls, func() error { return lockFile(lock, unix.LOCK_UN) })
		}
		var queues []*os.File
		for index := range fileCount {
			name := fmt.Sprint("queue.", round, "-", index)
			f.PutFile(name, []byte("record"))
			queues = append(queues, f.first.openFile(name, os.O_RDWR))
			require.NoError(t, os.Truncate(f.second.getPath(name), 1))
		}
		for _, queue := range queues {
			require.NoError(t, lockFile(queue, unix.LOCK_EX))
			calls = append(calls, func() error { return checkSize(queue, 1) })
		}
		require.NoError(t, f.first.runConcurrently(calls))
		for _, queue := range queues {
			require.NoError(t, queue.Close())
		}
	}
}
