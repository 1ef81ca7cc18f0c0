package record

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

const (
	// DirectoryName is the directory at the root of a working copy that holds its record and its trash.
	DirectoryName = ".ostraka"

	databaseName = "record.db"
	lockName     = "lock"
	ignoreName   = ".gitignore"
	// bucketPrefix starts the name of each pairing's bucket. A new encoding of value needs a new prefix.
	bucketPrefix     = "entries-3 "
	lockPollInterval = 20 * time.Millisecond
)

var errReplaced = errors.New("it was deleted or replaced during this command")

// store is the part of a record that one DirectoryName holds: that of the root, or of a mount point below it.
// The entries of a disk thus leave with the disk, and its trash is on the same filesystem.
type store struct {
	pairing
	bucket []byte
	// exists means that the database has bucket, or that legacy has a working copy with this root.
	exists bool
	legacy *legacyRecord
	// isUnwritable is set for the root of a mount in which the command can create no store.
	isUnwritable bool
	// lock is nil unless the command may write the store.
	lock *os.File
	// identity is that of DirectoryName.
	identity uint64
	trash    *Trash
	// markerErr is why the last update could not renew the marker, or nil.
	markerErr error

	// values has the entries in the scope of the command, and updates their unsaved encodings. Record.mutex guards both.
	values  map[string]*value
	updates map[string][]byte
}

func getStorePath(root, name string) string { return root + "/" + DirectoryName + "/" + name }

// hasStore follows no symbolic link, which could direct the writes to another directory.
func hasStore(root string) bool {
	info, err := os.Lstat(root + "/" + DirectoryName)
	return err == nil && info.IsDir()
}

// createFiles keeps the modification time of the root, which a transfer stores. Each account that may write the root may write them.
func (s *store) createFiles() error {
	root, directory := s.directory+"/", s.directory+"/"+DirectoryName
	template, err := os.Stat(root)
	if err != nil {
		return err
	}
	if !hasStore(s.directory) {
		if err := os.Mkdir(directory, 0o777); err != nil && !hasStore(s.directory) {
			return err
		}
		_ = os.Chtimes(root, time.Time{}, template.ModTime()) // Only its owner may.
	}
	for name, content := range map[string]string{lockName: "", databaseName: "", ignoreName: "*\n"} {
		file, err := os.OpenFile(getStorePath(s.directory, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err == nil {
			_, err = file.WriteString(content)
			err = errors.Join(err, file.Close())
		}
		if err != nil && !errors.Is(err, fs.ErrExist) {
			return err
		}
	}
	s.copyAccess()
	return nil
}

func (s *store) copyAccess() {
	// The local cluster keeps its credentials in a directory of that name, whose permissions its user may have narrowed.
	if _, err := os.Lstat(getStorePath(s.directory, "dev")); err == nil {
		return
	}
	if template, err := os.Stat(s.directory + "/"); err == nil {
		for _, name := range []string{"", lockName, databaseName, ignoreName, trashName} {
			localfs.CopyAccess(getStorePath(s.directory, name), template)
		}
	}
}

// lockScope waits until no other process runs a command on scope, above it or below it, and calls onWait once if one does.
func (s *store) lockScope(ctx context.Context, scope string, onWait func()) error {
	if err := s.createFiles(); err != nil {
		return err
	}
	file, err := os.OpenFile(getStorePath(s.directory, lockName), os.O_RDWR|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	// The locks are taken outermost first, so no two commands wait for each other.
	name, onFirstWait := scope[min(len(s.directory), len(scope)):], sync.OnceFunc(onWait)
	for parent := range plan.IterateParents(name + "/") {
		// Each name has one byte, so one empty file serves all of them.
		region := syscall.Flock_t{Type: syscall.F_RDLCK, Start: int64(xxh3.HashString(parent) >> 2), Len: 1}
		if parent == name {
			region.Type = syscall.F_WRLCK
		}
		if err := lockRegion(ctx, file, &region, onFirstWait); err != nil {
			return errors.Join(err, file.Close())
		}
	}
	s.lock = file
	return nil
}

func lockRegion(ctx context.Context, file *os.File, region *syscall.Flock_t, onWait func()) error {
	for ctx.Err() == nil {
		err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, region)
		if isHeld := errors.Is(err, syscall.EAGAIN) || errors.Is(err, syscall.EACCES); !isHeld {
			return err
		}
		onWait()
		time.Sleep(lockPollInterval)
	}
	return ctx.Err()
}

func (s *store) releaseLock() {
	if s.lock != nil {
		_ = s.lock.Close() // It was not written.
		s.lock = nil
	}
}

// readBucket passes nil to read if the bucket does not exist.
func (s *store) readBucket(read func(*bbolt.Bucket) error) error {
	path := getStorePath(s.directory, databaseName)
	return s.wrapReadError(runTransaction(path, false, func(transaction *bbolt.Tx) error { return read(transaction.Bucket(s.bucket)) }))
}

func (s *store) wrapReadError(err error) error {
	if path := getStorePath(s.directory, databaseName); err != nil && !errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("read %s, the record of the working copy: %w; delete it to continue without a record", path, err)
	}
	return err
}

func (s *store) loadValues(scope string) error {
	return s.readBucket(func(bucket *bbolt.Bucket) error {
		if bucket == nil {
			return errReplaced
		}
		m, err := s.findMerge(bucket.Tx()) // A command without the lock has not resolved it.
		if err != nil {
			return err
		}
		for name, encoded := range scanPrefix(bucket.Cursor(), scope[min(len(s.directory), len(scope)):]) {
			if key := s.directory + name; isWithin(key, scope) {
				s.values[key] = new(value)
				if err := codec.Decode(encoded, s.values[key]); err != nil {
					return fmt.Errorf("key %q: %w", name, err)
				}
				s.markEntry(m, key, s.values[key])
			}
		}
		return nil
	})
}

// setValue deletes key if entry is nil.
func (s *store) setValue(key string, entry *value) {
	if entry == nil {
		delete(s.values, key)
		s.updates[key[len(s.directory):]] = nil
	} else {
		s.values[key], s.updates[key[len(s.directory):]] = entry, codec.Encode(entry)
	}
}

func (s *store) takeUpdates() map[string][]byte {
	updates := s.updates
	s.updates = map[string][]byte{}
	return updates
}

func (s *store) readIdentity() uint64 {
	return localfs.StatDirectory(s.directory + "/" + DirectoryName).Identity
}

// saveUpdates writes only the changed keys, and keeps the database open only meanwhile, so commands on other scopes can run.
func (s *store) saveUpdates(updates map[string][]byte) error {
	if s.readIdentity() != s.identity {
		return s.wrapWriteError(errReplaced)
	}
	return s.wrapWriteError(runTransaction(getStorePath(s.directory, databaseName), true, func(transaction *bbolt.Tx) error {
		bucket, err := transaction.CreateBucketIfNotExists(s.bucket)
		if err != nil {
			return err
		}
		return errors.Join(s.renewMarker(bucket), writeValues(bucket, updates))
	}))
}

func (s *store) wrapWriteError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("write %s/%s, the record of the working copy: %w", s.directory, DirectoryName, err)
}

// deleteBucket also removes DirectoryName, unless that has another pairing or a trash.
func (s *store) deleteBucket() error {
	var otherBucket []byte
	err := runTransaction(getStorePath(s.directory, databaseName), true, func(transaction *bbolt.Tx) error {
		err := transaction.DeleteBucket(s.bucket)
		if otherBucket, _ = transaction.Cursor().First(); err != nil || otherBucket != nil {
			return err
		}
		markers, err := s.listMarkers()
		return errors.Join(err, s.removeMarkers(markers))
	})
	for _, name := range []string{trashName, databaseName, lockName, ignoreName, ""} {
		if err != nil || otherBucket != nil {
			break
		}
		if err := os.Remove(getStorePath(s.directory, name)); err != nil && !localfs.IsAbsent(err) {
			break
		}
	}
	return s.wrapWriteError(err)
}
