//go:build linux

package mount

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// retryWhileUnavailable is for a mount with a short timeout, which a loaded machine can exceed.
func retryWhileUnavailable(t *testing.T, call func() error) {
	t.Helper()
	var err error
	waitUntil(t, func() bool { err = call(); return !errors.Is(err, syscall.EIO) })
	require.NoError(t, err)
}

// testOpenFilesOutlastOutage pauses nodes until an fsync and the uploads of a log and of a mapping have timed out.
func testOpenFilesOutlastOutage(t *testing.T, f *fixture, nodes []string) {
	const mappedSize = 32 << 20
	openFile := func(name string, flags int) (file *os.File) {
		retryWhileUnavailable(t, func() (err error) {
			file, err = os.OpenFile(f.first.getPath(name), os.O_CREATE|flags, 0o644)
			return err
		})
		t.Cleanup(func() { file.Close() })
		return file
	}
	busy, synced := openFile("busy", os.O_WRONLY|os.O_APPEND), openFile("synced", os.O_WRONLY|os.O_APPEND)
	mapped, content := openFile("mapped", os.O_RDWR), makeText("mapped", mappedSize)
	require.NoError(t, mapped.Truncate(mappedSize))
	mapping, err := unix.Mmap(int(mapped.Fd()), 0, mappedSize, unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()

	f.Cluster.Pause(nodes...)
	var calls errgroup.Group
	var appendErr, syncErr, mappingErr error
	calls.Go(func() error {
		for appendErr == nil {
			_, appendErr = busy.WriteString(content[:512<<10])
		}
		return nil
	})
	calls.Go(func() error {
		copy(mapping, content)
		mappingErr = unix.Msync(mapping, unix.MS_SYNC)
		return nil
	})
	writeText(t, synced, "uncertain")
	syncErr = synced.Sync()
	require.NoError(t, calls.Wait())
	f.Cluster.Resume(nodes...)
	for _, err := range []error{appendErr, syncErr, mappingErr} {
		require.ErrorIs(t, err, syscall.EIO)
	}
	f.Cluster.WaitHealthy()

	for name, log := range map[string]*os.File{"busy": busy, "synced": synced} {
		retryWhileUnavailable(t, func() error {
			_, err := log.WriteString("later")
			return cmp.Or(err, log.Sync())
		})
		stored, _, err := f.Get(t.Context(), name)
		require.NoError(t, err)
		require.True(t, bytes.HasSuffix(stored, []byte("later")), name)
	}
	retryWhileUnavailable(t, func() error { return lockFile(synced, unix.LOCK_EX) })
	retryWhileUnavailable(t, mapped.Sync)
	f.RequireFile("mapped", []byte(content))
}
