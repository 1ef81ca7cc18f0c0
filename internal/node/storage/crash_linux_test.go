package storage

import (
	"errors"
	"io"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// pageCacheFS gives the log segments of a memory filesystem a descriptor, without which every commit is blocking.
type pageCacheFS struct{ vfs.FS }

func (f pageCacheFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := f.FS.Create(name, category)
	return addPageCache(name, file, err)
}

func (f pageCacheFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.OpenReadWrite(name, category, options...)
	return addPageCache(name, file, err)
}

func addPageCache(name string, file vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasSuffix(name, ".log") {
		return file, err
	}
	descriptor, err := unix.MemfdCreate("page-cache", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	cached := &pageCacheFile{File: file, cache: os.NewFile(uintptr(descriptor), name)}
	_, err = io.Copy(cached.cache, file)
	return cached, err
}

// pageCacheFile receives raw system calls in cache. Their bytes reach File, and so a crash image, at the start of a sync.
type pageCacheFile struct {
	vfs.File
	cache *os.File
}

func (f *pageCacheFile) Fd() uintptr  { return f.cache.Fd() }
func (f *pageCacheFile) Close() error { return errors.Join(f.cache.Close(), f.File.Close()) }

func (f *pageCacheFile) WriteAt(data []byte, offset int64) (int, error) {
	if _, err := f.File.WriteAt(data, offset); err != nil {
		return 0, err
	}
	return f.cache.WriteAt(data, offset)
}

func (f *pageCacheFile) SyncData() error {
	content, err := io.ReadAll(io.NewSectionReader(f.cache, 0, maxSegmentSize))
	if err == nil {
		_, err = f.File.WriteAt(content, 0)
	}
	if err != nil {
		return err
	}
	return f.File.SyncData()
}

// newAsynchronousOpener returns an opener whose stores use the kernel's AIO on a memory filesystem.
// Each completion syncs the segment there, and reports the result of that. The test fails if no commit was asynchronous.
func newAsynchronousOpener(t *testing.T) storeOpener {
	skipWithoutAIO(t)
	var completionCount atomic.Int64
	var closers sync.WaitGroup
	t.Cleanup(func() {
		closers.Wait()
		require.Positive(t, completionCount.Load())
	})
	return func(path string, options Options) (*Store, error) {
		options.FS = pageCacheFS{options.FS}
		store, err := Open(path, options)
		if err != nil {
			return nil, err
		}
		log, replaced := store.log, store.log.syncs
		// io_destroy waits for the kernel for tens of milliseconds.
		closers.Go(func() { assert.NoError(t, replaced.close()) })
		log.mutex.Lock()
		defer log.mutex.Unlock()
		log.syncs, err = openSyncQueue(func(receiver int, err error) {
			completionCount.Add(1)
			log.completeAsyncCommit(receiver, errors.Join(err, log.writer.file.SyncData()))
		})
		return store, err
	}
}

func TestPowerCutAtEveryOperationWithAsynchronousSyncs(t *testing.T) {
	t.Parallel()
	checkPowerCutAtEveryOperation(t, newAsynchronousOpener(t))
}

func TestFailureOfEveryOperationWithAsynchronousSyncs(t *testing.T) {
	checkFailureOfEveryOperation(t, newAsynchronousOpener(t))
}

func TestFailedAsynchronousSyncIsFatalAndNeverAcknowledged(t *testing.T) {
	checkFailedSync(t, newAsynchronousOpener(t))
}
