package harddisk

import (
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// Each file is contiguous, and a seek away from every other. The filesystem's journal precedes the first.
	fileSpacing       = 1 << 33
	journalRecordSize = 8 << 10
)

// FS charges the files below one directory to a Model. It has no page cache, and each sync commits the filesystem's journal.
type FS struct {
	vfs.FS
	Model
	// IsTimed makes each transfer wait for its service time, in order of arrival. It is meant for a synctest bubble.
	IsTimed   bool
	directory string

	mutex       sync.Mutex
	fileOffsets map[string]int64
	busyUntil   time.Time
}

// NewFS returns base with the files below directory on a hard disk.
func NewFS(base vfs.FS, directory string) *FS {
	return &FS{FS: base, directory: directory + "/", fileOffsets: map[string]int64{}}
}

// MeasureWork returns the disk's work during operation.
func (f *FS) MeasureWork(operation func()) Counters {
	initial := f.GetCounters()
	operation()
	return f.GetCounters().Subtract(initial)
}

func (f *FS) runTransfer(transfer Transfer) {
	f.mutex.Lock()
	delay := max(time.Until(f.busyUntil), 0) + f.ChargeTransfer(transfer)
	f.busyUntil = time.Now().Add(delay)
	f.mutex.Unlock()
	if f.IsTimed {
		time.Sleep(delay)
	}
}

func (f *FS) wrapFile(path string, opened vfs.File, err error) (vfs.File, error) {
	if err != nil || !strings.HasPrefix(path, f.directory) {
		return opened, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.fileOffsets[path] == 0 {
		f.fileOffsets[path] = int64(len(f.fileOffsets)+1) * fileSpacing
	}
	return &file{File: opened, disk: f, offset: f.fileOffsets[path]}, nil
}

// Open implements vfs.FS.
func (f *FS) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	opened, err := f.FS.Open(path, options...)
	return f.wrapFile(path, opened, err)
}

// OpenDir implements vfs.FS.
func (f *FS) OpenDir(path string) (vfs.File, error) {
	opened, err := f.FS.OpenDir(path)
	return f.wrapFile(path, opened, err)
}

// Create implements vfs.FS.
func (f *FS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	opened, err := f.FS.Create(path, category)
	return f.wrapFile(path, opened, err)
}

// file implements storage.CachingFile. It does not charge Read and Write, which the store uses for no segment.
type file struct {
	vfs.File
	disk   *FS
	offset int64
}

// Fd hides the descriptor, through which the store would bypass the model.
func (f *file) Fd() uintptr { return vfs.InvalidFd }

func (f *file) ReadCachedAt([]byte, int64) bool { return false }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	f.disk.runTransfer(Transfer{Offset: f.offset + offset, Length: int64(len(buffer))})
	return f.File.ReadAt(buffer, offset)
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	f.disk.runTransfer(Transfer{Offset: f.offset + offset, Length: int64(len(data)), IsWrite: true})
	return f.File.WriteAt(data, offset)
}

func (f *file) commitJournal() {
	f.disk.runTransfer(Transfer{Length: journalRecordSize, IsWrite: true})
	f.disk.RecordSync()
}

func (f *file) Sync() error {
	f.commitJournal()
	return f.File.Sync()
}

func (f *file) SyncData() error {
	f.commitJournal()
	return f.File.SyncData()
}
