package storage

import (
	"bytes"
	"errors"
	"io"
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/testing/kvtest"
)

// zeroedDiskFS has segments that read as zeros, unless the page cache answers.
type zeroedDiskFS struct{ vfs.FS }

func (f zeroedDiskFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(name, options...)
	if err == nil && strings.Contains(name, segmentDirectoryName) {
		file = zeroedDiskFile{file}
	}
	return file, err
}

type zeroedDiskFile struct{ vfs.File }

func (zeroedDiskFile) ReadCachedAt([]byte, int64) bool { return false }

func (f zeroedDiskFile) ReadAt(buffer []byte, offset int64) (int, error) {
	flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)
	if flags&unix.O_DIRECT == 0 && isFirstPageCached(f) {
		return f.File.ReadAt(buffer, offset)
	}
	clear(buffer)
	return len(buffer), err
}

func isFirstPageCached(file vfs.File) bool {
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&mapping[0])), 1, uintptr(unsafe.Pointer(&residency)))
	return unix.Munmap(mapping) == nil && errno == 0 && residency&1 != 0
}

func TestDirectReadFindsDamageThatThePageCacheHides(t *testing.T) {
	path, key, expected := t.TempDir(), makeFragmentKey(0), []byte("fragment")
	var filesystem unix.Statfs_t
	require.NoError(t, unix.Statfs(path, &filesystem))
	if filesystem.Type == unix.TMPFS_MAGIC {
		t.Skip("tmpfs has no disk")
	}
	options := newTestOptions(zeroedDiskFS{vfs.Default}, manualLimits)
	options.VerifyFragment = func(_, fragment []byte) bool { return bytes.Equal(fragment, expected) }
	store, err := Open(path, options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	kvtest.WaitForSync(store, store.Write([]kv.Mutation{{Key: key, Value: expected}}))
	// The seal after the frame has left the page dirty.
	require.NoError(t, store.log.writer.file.Sync())

	fragment, err := kv.GetDirectView(store).ReadFragment(key)
	require.NoError(t, err)
	require.Equal(t, make([]byte, len(expected)), fragment)
	fragment, err = store.ReadFragment(key)
	require.NoError(t, err)
	require.Equal(t, make([]byte, len(expected)), fragment, "the read that confirms the damage must not use the page cache either")
}

func TestDirectReadReturnsUnalignedRanges(t *testing.T) {
	path, content := t.TempDir()+"/file", kvtest.NewGenerator(1).GenerateBytes(2*directAlignment+100)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := vfs.Default.Open(path)
	require.NoError(t, err)
	defer file.Close()
	for _, offset := range []int{0, 1, directAlignment, len(content) - 1} {
		data := make([]byte, len(content)-offset)
		err := readDirect(file, data, int64(offset))
		if errors.Is(err, errors.ErrUnsupported) && offset == 0 {
			t.Skip("the filesystem has no direct I/O")
		}
		require.NoError(t, err)
		require.Equal(t, content[offset:], data)
	}
	require.ErrorIs(t, readDirect(file, make([]byte, 2), int64(len(content)-1)), io.EOF)
}
