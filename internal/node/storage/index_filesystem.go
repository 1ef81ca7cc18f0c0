package storage

import (
	"bufio"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	indexRetryDelay = time.Second
	readRetryDelay  = 100 * time.Millisecond
	tableBufferSize = 64 << 10
)

// indexFS is the filesystem as Pebble sees it.
type indexFS struct {
	vfs.FS
	directory *directory
	metadata  metadataQueue
	hasFailed atomic.Bool
	// While isServing is set, a read that the device fails is repeated for readRetryTimeout.
	isServing        *atomic.Bool
	readRetryTimeout time.Duration
}

func (f *indexFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if !isTable(name) {
		return f.createMetadataFile(name, category)
	}
	// Pebble retries a failed compaction at once.
	if f.hasFailed.Swap(false) {
		time.Sleep(indexRetryDelay)
	}
	// The table would take the space for which the queue waits.
	if f.metadata.hasDeferredChanges.Load() {
		if err := f.metadata.applyWrite(func() error { return nil }); err != nil {
			return nil, err
		}
	}
	file, err := f.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return newBufferedFile(file), nil
}

func (f *indexFS) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	// Pebble shares the result of opening a table with its compactions and ingestions, so that must not fail with a miss.
	// It opens each table in the background, so a request rarely gets here. A scan's second descriptor is not shared.
	if !slices.Contains(options, vfs.SequentialReadsOption) {
		setReportsMisses(false)
	}
	var file vfs.File
	var waiting *stall
	if f.isServing.Load() {
		waiting = f.metadata.stall // A failed read of the index would stop the store.
	}
	err := waiting.retryOperation(func() (err error) {
		file, err = f.FS.Open(name, options...)
		return err
	})
	if err != nil {
		return nil, err
	}
	return readOnlyFile{file, f}, nil
}

// readOnlyFile reads through readFileAt.
type readOnlyFile struct {
	vfs.File
	filesystem *indexFS
}

// ReadAt outlasts a short failure of the device, because a failed read of the index stops the node.
func (f readOnlyFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if shouldReportMisses() {
		switch readFileCached(f.File, buffer, offset) {
		case cacheHit:
			return len(buffer), nil
		case cacheMissed:
			return 0, &cacheMiss{file: f.File, offset: offset, length: len(buffer)}
		case cacheUnknown:
		}
	}
	for totalDelay := time.Duration(0); ; totalDelay += readRetryDelay {
		length, err := readFileAt(f.File, buffer, offset)
		if err == nil || !isDeviceError(err) || !f.filesystem.isServing.Load() || totalDelay >= f.filesystem.readRetryTimeout {
			return length, err
		}
		time.Sleep(readRetryDelay)
	}
}

// bufferedFile collects the writes of a table, which Pebble would issue 4 KiB at a time.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func newBufferedFile(file vfs.File) vfs.File {
	return bufferedFile{file, bufio.NewWriterSize(file, tableBufferSize)}
}

func (f bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }

func (f bufferedFile) Sync() error     { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f bufferedFile) SyncData() error { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f bufferedFile) Close() error    { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
