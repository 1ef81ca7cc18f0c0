package storage

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// evictFiles drops the files that match pattern from the kernel's page cache.
func evictFiles(t *testing.T, pattern string) {
	paths, err := filepath.Glob(pattern)
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		if readCached(file.Fd(), make([]byte, 1), 0) == cacheUnknown {
			t.Skip("the filesystem of the temporary directory does not support RWF_NOWAIT")
		}
		require.NoError(t, file.Sync())
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(t, file.Close())
	}
}

func TestCachedViewMissesWhatTheKernelHasEvicted(t *testing.T) {
	path := t.TempDir()
	store, model := writeColdTables(t, nil, path)
	reads := listColdReads(t, model)
	// This opens the segment, and caches the fragment's location.
	reads["Fragment"](store)
	for name, directory := range map[string]string{"Fragment": segmentDirectoryName, "Scan": indexDirectoryName} {
		// A read without a wait starts the I/O, and succeeds if that ends during the system call.
		require.Eventually(t, func() bool {
			evictFiles(t, filepath.Join(path, directory, "0*"))
			return !kv.TryCached(func() { reads[name](store.GetCachedView()) })
		}, testTimeout/6, pollInterval, name)
		reads[name](store)
		require.True(t, kv.TryCached(func() { reads[name](store.GetCachedView()) }), name)
	}
}

// A read that submits I/O sleeps while the device's queue is full, and a raw system call then holds its processor.
func TestCacheMissSubmitsNoRead(t *testing.T) {
	const size = 1 << 20
	path := filepath.Join(t.TempDir(), "segment")
	require.NoError(t, os.WriteFile(path, make([]byte, size), 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	if _, isKnown := checkResidency(file.Fd(), 0, size); !isKnown || !hasOwnPageCache(file.Fd()) {
		t.Skip("the kernel or the filesystem of the temporary directory does not support cachestat")
	}
	countCachedPages := func() uint64 {
		var statistics unix.Cachestat_t
		require.NoError(t, unix.Cachestat(uint(file.Fd()), &unix.CachestatRange{}, &statistics, 0))
		return statistics.Cache
	}
	require.Equal(t, cacheHit, readCached(file.Fd(), make([]byte, 5000), 4000))
	require.Eventually(t, func() bool {
		evictFiles(t, path)
		return countCachedPages() == 0
	}, testTimeout, pollInterval)
	require.Equal(t, cacheMissed, readCached(file.Fd(), make([]byte, 5000), 4000))
	require.Zero(t, countCachedPages())

	// The range begins in the only cached page.
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_RANDOM))
	_, err = file.ReadAt(make([]byte, 1), 0)
	require.NoError(t, err)
	require.Equal(t, cacheMissed, readCached(file.Fd(), make([]byte, 2), pageSize-1))
	require.EqualValues(t, 1, countCachedPages())
}
