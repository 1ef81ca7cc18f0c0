// Package colddisk emulates a disk whose data is not in the page cache, beneath the storage code.
package colddisk

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FS is a filesystem on which reads of the files that Open returns miss the page cache. A range is cached
// from a blocking read until the next read without a wait, so a repeated read of a fragment is cold again.
type FS struct {
	vfs.FS
	// Includes selects the cold files. If it is nil, all are.
	Includes    func(path string) bool
	waitForDisk func(path string)
}

// New returns a filesystem that calls waitForDisk in each blocking read.
func New(base vfs.FS, waitForDisk func(path string)) *FS {
	return &FS{FS: base, waitForDisk: waitForDisk}
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil || (f.Includes != nil && !f.Includes(path)) {
		return file, err
	}
	return &coldFile{File: file, path: path, waitForDisk: f.waitForDisk, readCounts: map[int64]int{}}, nil
}

// coldFile implements storage.CachingFile.
type coldFile struct {
	vfs.File
	path        string
	waitForDisk func(path string)

	mutex sync.Mutex
	// readCounts has, for each offset, the blocking reads that no read without a wait has followed.
	readCounts map[int64]int
}

// Fd hides the descriptor, which would reach the kernel's page cache.
func (f *coldFile) Fd() uintptr { return vfs.InvalidFd }

func (f *coldFile) ReadAt(buffer []byte, offset int64) (int, error) {
	f.waitForDisk(f.path)
	f.mutex.Lock()
	f.readCounts[offset]++
	f.mutex.Unlock()
	return f.File.ReadAt(buffer, offset)
}

func (f *coldFile) ReadCachedAt(buffer []byte, offset int64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.readCounts[offset] == 0 {
		return false
	}
	f.readCounts[offset]--
	_, err := f.File.ReadAt(buffer, offset)
	return err == nil
}
