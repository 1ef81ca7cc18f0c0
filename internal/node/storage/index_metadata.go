package storage

import (
	"bytes"
	"errors"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/resource"
)

// metadataQueue runs, in order, Pebble's changes to its directory other than the writing of tables. Pebble stops for good
// if one of them fails, so on an exhausted resource they wait.
//
// Pebble also rewrites its options and its manifest whenever it opens. That changes no content, so on a full filesystem those
// changes stay queued and Open succeeds. The directory then is as after a crash between two of them, from which Pebble recovers.
// The first change after Open runs the queue, so no checkpoint is reported as durable before it is.
type metadataQueue struct {
	stall     *stall
	isServing *atomic.Bool
	// hasDeferredChanges is set while changes has one whose caller has returned.
	hasDeferredChanges atomic.Bool

	mutex   sync.Mutex
	changes []metadataChange
	// failure is the error of a change whose caller has returned. Every later change depends on that one.
	failure error
}

type metadataChange struct {
	apply func() error
	// isSync marks a change that must not be repeated after a failure.
	isSync bool
}

func (q *metadataQueue) applyChange(change metadataChange) error {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.changes = append(q.changes, change)
	for q.failure == nil {
		next, isServing := q.changes[0], q.isServing.Load()
		var err error
		if isServing && !next.isSync {
			err = q.stall.retryOperation(next.apply)
		} else {
			err = next.apply()
		}
		if !isServing && !next.isSync && resource.IsExhausted(err) {
			q.hasDeferredChanges.Store(true)
			return nil
		}
		q.changes = q.changes[1:]
		if len(q.changes) == 0 {
			q.hasDeferredChanges.Store(false)
			q.changes = nil
			return err
		}
		q.failure = err
	}
	q.changes = nil
	return q.failure
}

func (q *metadataQueue) applyWrite(apply func() error) error {
	return q.applyChange(metadataChange{apply: apply})
}

func isTable(name string) bool { return strings.HasSuffix(name, ".sst") }

// createMetadataFile creates any file of Pebble but a table.
func (f *indexFS) createMetadataFile(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	// Pebble creates the marker that names a new manifest before the manifest's
	// directory entry is synced. A power cut could keep only the marker.
	isMarker, file := strings.HasPrefix(f.PathBase(name), "marker.manifest."), &queuedFile{queue: &f.metadata}
	err := f.metadata.applyWrite(func() (err error) {
		if isMarker {
			err = f.directory.syncDirectory(f.PathDir(name))
		}
		if err == nil {
			file.File, err = f.FS.Create(name, category)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return file, nil
}

// Rename implements vfs.FS.
func (f *indexFS) Rename(oldName, newName string) error {
	return f.metadata.applyWrite(func() error { return f.FS.Rename(oldName, newName) })
}

// Remove implements vfs.FS. A queued removal may find that an earlier change has renamed the file.
func (f *indexFS) Remove(name string) error {
	// The removal of a table may free the space for which the queue waits. Only a queued edit of the manifest must precede it.
	if isTable(name) && !f.metadata.hasDeferredChanges.Load() {
		return f.FS.Remove(name)
	}
	return f.metadata.applyWrite(func() error {
		if err := f.FS.Remove(name); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	})
}

// OpenDir implements vfs.FS.
func (f *indexFS) OpenDir(name string) (vfs.File, error) {
	directory, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &queuedFile{File: directory, queue: &f.metadata}, nil
}

// queuedFile is a directory, or a file that Pebble only appends to. File is nil until the queue has created it.
type queuedFile struct {
	vfs.File
	queue *metadataQueue
}

func (f *queuedFile) Write(data []byte) (int, error) {
	unwritten := bytes.Clone(data)
	err := f.queue.applyWrite(func() error {
		length, err := f.File.Write(unwritten)
		unwritten = unwritten[length:]
		return err
	})
	if err != nil {
		return 0, err
	}
	return len(data), nil
}

func (f *queuedFile) Sync() error {
	return f.queue.applyChange(metadataChange{apply: func() error { return f.File.Sync() }, isSync: true})
}

func (f *queuedFile) Close() error {
	return f.queue.applyChange(metadataChange{apply: func() error { return f.File.Close() }, isSync: true})
}

func (f *queuedFile) SyncData() error                  { return f.Sync() }
func (f *queuedFile) SyncTo(int64) (bool, error)       { return true, f.Sync() }
func (f *queuedFile) Preallocate(_, _ int64) (_ error) { return nil }
func (f *queuedFile) Fd() uintptr                      { return vfs.InvalidFd }
