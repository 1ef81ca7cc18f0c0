package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatFileName        = "FORMAT"
	lockFileName          = "LOCK"
	suspectMarkerFileName = "LOST"
	reserveFileName       = "RESERVE"
	temporaryFileName     = "TEMPORARY"
	indexDirectoryName    = "index"
	segmentDirectoryName  = "segments"
)

// directory is a locked data directory. The store ignores files in it that it did not create.
type directory struct {
	fs   vfs.FS
	path string
	lock io.Closer
}

func lockDirectory(filesystem vfs.FS, path string) (*directory, error) {
	d := &directory{fs: filesystem, path: path}
	if err := d.createDirectory(path); err != nil {
		return nil, err
	}
	lock, err := filesystem.Lock(d.getPath(lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock the directory, which another node may be using: %w", err)
	}
	d.lock = lock
	return d, nil
}

func (d *directory) getPath(names ...string) string {
	return d.fs.PathJoin(append([]string{d.path}, names...)...)
}

// createDirectory durably creates path and its missing parents.
func (d *directory) createDirectory(path string) error {
	parent := d.fs.PathDir(path)
	if _, err := d.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) || parent == path {
		return err
	}
	if err := d.createDirectory(parent); err != nil {
		return err
	}
	if err := d.fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	return d.syncDirectory(parent)
}

func (d *directory) syncDirectory(path string) error {
	file, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

func (d *directory) readFile(name string) ([]byte, error) {
	file, err := d.fs.Open(d.getPath(name))
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return content, errors.Join(err, file.Close())
}

func (d *directory) writeFile(name, content string) error {
	file, err := d.fs.Create(d.getPath(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.WriteString(file, content)
	return errors.Join(err, file.Sync(), file.Close())
}

// markSuspect makes Inspect verify the whole index. The marker counts even if it is empty, so it works on a full disk.
func (d *directory) markSuspect(cause error) error {
	return errors.Join(d.writeFile(suspectMarkerFileName, cause.Error()), d.syncDirectory(d.path))
}

// clearSuspectMarker needs no sync: a marker that reappears only repeats the verification.
func (d *directory) clearSuspectMarker() error {
	if err := d.fs.Remove(d.getPath(suspectMarkerFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// prepareNewStore clears what an interrupted creation left, and creates the first log segment. It requires checkPristine.
func (d *directory) prepareNewStore() error {
	if err := errors.Join(d.fs.RemoveAll(d.getPath(indexDirectoryName)), d.fs.MkdirAll(d.getPath(segmentDirectoryName), 0o700)); err != nil {
		return err
	}
	file, err := d.fs.Create(d.getSegmentPath(firstLogSegment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}
