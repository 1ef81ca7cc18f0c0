package storage

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"math/rand/v2"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	formatVersion = 1
	// Every version of the format file starts with versionLayout and ends with checksumLayout.
	versionLayout  = "ostraka node storage\nversion %d\n"
	formatLayout   = versionLayout + "salt %016x\n"
	checksumLayout = "checksum %08x\n"

	formatFileName       = "FORMAT"
	lockFileName         = "LOCK"
	lostMarkerFileName   = "LOST"
	reserveFileName      = "RESERVE"
	temporaryFileName    = "TEMPORARY"
	indexDirectoryName   = "index"
	segmentDirectoryName = "segments"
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

// markLost makes every later Open fail with ErrLostState. The marker counts even
// if it is empty, so it works on a full disk.
func (d *directory) markLost(cause error) error {
	return errors.Join(d.writeFile(lostMarkerFileName, cause.Error()), d.syncDirectory(d.path))
}

func encodeFormat(version int, salt uint64) string {
	return appendChecksum(fmt.Sprintf(formatLayout, version, salt))
}

func appendChecksum(content string) string {
	return content + fmt.Sprintf(checksumLayout, crc32.ChecksumIEEE([]byte(content)))
}

// checkVersion returns ErrUnsupportedFormat if the format file is intact and has another version.
// It must precede any change to the directory, and any search for damage. loadFormat reports all other faults.
func (d *directory) checkVersion() error {
	stored, err := d.readFile(formatFileName)
	if isEnvironmentError(err) {
		return err
	}
	content := string(stored)
	checksumOffset := max(0, len(content)-len(appendChecksum("")))
	var version int
	if _, err := fmt.Sscanf(content, versionLayout, &version); err == nil && version != formatVersion && content == appendChecksum(content[:checksumOffset]) {
		return fmt.Errorf("%w: version is %d, and this release reads version %d", ErrUnsupportedFormat, version, formatVersion)
	}
	return nil
}

// loadFormat returns the salt of the store's frame checksums. If there is no
// store, it prepares one, which the caller completes with writeFormat.
func (d *directory) loadFormat() (salt uint64, isNew bool, err error) {
	if cause, err := d.readFile(lostMarkerFileName); err == nil {
		return 0, false, newLostStateError("an earlier run reported %q", cause)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return 0, false, classifyReadError(err)
	}
	content, err := d.readFile(formatFileName)
	if errors.Is(err, fs.ErrNotExist) {
		return rand.Uint64(), true, d.prepareNewStore()
	} else if err != nil {
		return 0, false, classifyReadError(err)
	}
	var version int
	if _, err := fmt.Sscanf(string(content), formatLayout, &version, &salt); err != nil || string(content) != encodeFormat(formatVersion, salt) {
		return 0, false, newLostStateError("file %s is damaged", formatFileName)
	}
	return salt, false, nil
}

// prepareNewStore clears what an interrupted creation left, and creates the first log segment.
func (d *directory) prepareNewStore() error {
	segments, err := loadSegments(d)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err == nil && !segments.isPristine() {
		return newLostStateError("file %s is missing", formatFileName)
	}
	if err := errors.Join(d.fs.RemoveAll(d.getPath(indexDirectoryName)), d.fs.MkdirAll(d.getPath(segmentDirectoryName), 0o700)); err != nil {
		return err
	}
	file, err := d.fs.Create(d.getSegmentPath(firstLogSegment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return file.Close()
}

// writeFormat is the last step of a store's creation, so the file proves that the index and the log existed.
func (d *directory) writeFormat(salt uint64) error {
	if err := errors.Join(d.writeFile(temporaryFileName, encodeFormat(formatVersion, salt)), d.syncDirectory(d.path)); err != nil {
		return err
	}
	if err := d.fs.Rename(d.getPath(temporaryFileName), d.getPath(formatFileName)); err != nil {
		return err
	}
	return d.syncDirectory(d.path)
}
