package workingcopy

import (
	"errors"
	"fmt"
	"os"
)

// ErrNotDurable means that the filesystem of the working copy failed to write its files to the disk.
var ErrNotDurable = errors.New("the fetched files may not be on the disk")

// BeginLocalWrites precedes a download into the Location's directory, which must exist. Each later Save first makes the working
// copy durable: a download that a power loss undid or truncated would differ from its Base, and be uploaded as an edit.
// The filesystems are opened now, because syncfs reports only the errors since then. EndLocalWrites closes them.
func (r *Record) BeginLocalWrites() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	clear(r.directories) // The download creates directories, and an overlay filesystem gives others a new identity.
	for key, owner := range r.scopes {
		if key != r.prefix && key != owner.key {
			continue
		}
		directory, err := os.Open(r.getLocalPath(key))
		if err == nil {
			r.filesystems = append(r.filesystems, directory)
		} else if key == r.prefix { // A download cannot open an unreadable mount point either.
			return err
		}
	}
	return nil
}

// EndLocalWrites returns ErrNotDurable unless all writes since BeginLocalWrites are on the disk. It follows the last Save.
func (r *Record) EndLocalWrites(hasUnsyncedWrites bool) error {
	if hasUnsyncedWrites {
		r.syncWorkingCopy()
	}
	for _, directory := range r.filesystems {
		_ = directory.Close() // It was only read.
	}
	return r.syncErr
}

// syncWorkingCopy keeps the first error in r.syncErr, because the kernel reports it once.
func (r *Record) syncWorkingCopy() {
	for _, directory := range r.filesystems {
		if err := syncFilesystem(directory); err != nil && r.syncErr == nil {
			r.syncErr = fmt.Errorf("%w: sync %s: %w", ErrNotDurable, directory.Name(), err)
		}
	}
}
