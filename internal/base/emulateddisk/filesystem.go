package emulateddisk

import (
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minDirectWriteSize is the size from which a write reaches the disk at once, as the store's direct writes do.
const minDirectWriteSize = 128 << 10

type filesystem struct {
	vfs.FS
	directory string
	disk      *disk
}

// Wrap returns base with the files below directory on one emulated disk. timing.BytesPerSecond must be positive.
func Wrap(base vfs.FS, directory string, timing Timing) vfs.FS {
	return &filesystem{base, directory, &disk{Timing: timing, busyUntil: time.Now(), isCached: map[extent]bool{}}}
}

func (f *filesystem) wrapFile(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	if relativePath, err := filepath.Rel(f.directory, path); err == nil && filepath.IsLocal(relativePath) {
		return &file{File: opened, path: path, disk: f.disk}, nil
	}
	return opened, nil
}

func (f *filesystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.Open(path, options...)
	return f.wrapFile(path, opened, err)
}

func (f *filesystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	opened, err := f.FS.Create(path, category)
	return f.wrapFile(path, opened, err)
}

func (f *filesystem) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.OpenReadWrite(path, category, options...)
	return f.wrapFile(path, opened, err)
}

// file implements storage.CachingFile.
type file struct {
	vfs.File
	path string
	disk *disk

	mutex sync.Mutex
	// writtenEnd is the highest offset written, and syncedEnd its value at the last sync.
	writtenEnd, syncedEnd, dirtyBytes int64
}

// Fd hides the descriptor, through which the store would bypass the emulation.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	if target := (extent{f.path, offset, int64(len(buffer))}); !f.disk.hasCached(target) {
		f.disk.transferExtent(target)
		f.disk.addToCache(target)
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *file) ReadCachedAt(buffer []byte, offset int64) bool {
	if !f.disk.hasCached(extent{f.path, offset, int64(len(buffer))}) {
		return false
	}
	_, err := f.File.ReadAt(buffer, offset)
	return err == nil
}

func (f *file) Write(data []byte) (int, error) {
	f.mutex.Lock()
	f.writtenEnd, f.dirtyBytes = f.writtenEnd+int64(len(data)), f.dirtyBytes+int64(len(data))
	f.mutex.Unlock()
	return f.File.Write(data)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	dirtyBytes := int64(len(data))
	if dirtyBytes >= minDirectWriteSize {
		f.disk.transferExtent(extent{f.path, offset, dirtyBytes})
		dirtyBytes = 0
	}
	f.mutex.Lock()
	f.writtenEnd, f.dirtyBytes = max(f.writtenEnd, offset+int64(len(data))), f.dirtyBytes+dirtyBytes
	f.mutex.Unlock()
	return f.File.WriteAt(data, offset)
}

// writeBack costs one operation for the buffered data, and one for the metadata of a file that has grown.
func (f *file) writeBack() {
	f.mutex.Lock()
	dirtyBytes, hasGrown := f.dirtyBytes, f.writtenEnd > f.syncedEnd
	f.dirtyBytes, f.syncedEnd = 0, f.writtenEnd
	f.mutex.Unlock()
	if dirtyBytes > 0 {
		f.disk.transferExtent(extent{length: dirtyBytes})
	}
	if hasGrown {
		f.disk.transferExtent(extent{})
	}
}

func (f *file) Sync() error {
	f.writeBack()
	return f.File.Sync()
}

func (f *file) SyncData() error {
	f.writeBack()
	return f.File.SyncData()
}
