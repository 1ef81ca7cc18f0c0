package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
)

const (
	// databaseTimeout bounds the wait for another command's transaction.
	databaseTimeout = time.Minute
	// initialPageCount is the size of a new bbolt database.
	initialPageCount = 4
	minPageSize      = 4096
	// pageSizeOffset follows the page header, the magic number and the version.
	pageSizeOffset = 24
)

// hasDatabase is false for the partial file that a crash or a full disk leaves during the creation.
func hasDatabase(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Size() >= initialPageCount*max(readPageSize(path), minPageSize)
}

// readPageSize returns 0 after an error. A machine with other pages may have created the database.
func readPageSize(path string) int64 {
	var field [4]byte
	if file, err := os.Open(path); err == nil {
		_, _ = file.ReadAt(field[:], pageSizeOffset)
		_ = file.Close()
	}
	return int64(binary.NativeEndian.Uint32(field[:]))
}

// openForUpdate empties a partial file, which bbolt then initializes. bbolt takes the same lock, and releases it.
func openForUpdate(path string, flags int, mode os.FileMode) (*os.File, error) {
	file, err := os.OpenFile(path, flags&^os.O_CREATE|syscall.O_NOFOLLOW, mode)
	if err != nil || hasDatabase(path) {
		return file, err
	}
	err = syscall.Flock(int(file.Fd()), syscall.LOCK_EX)
	if err == nil && !hasDatabase(path) {
		err = file.Truncate(0)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// detachDatabase replaces path by a copy if it has another hard link, as after cp -al.
// bbolt writes in place, so the other working copy would get Bases that do not describe its files.
func detachDatabase(path string) error {
	if state, _ := localfs.StatFile(path); state == nil || !state.HasHardLinks {
		return nil
	}
	shared, err := os.OpenFile(path, os.O_RDWR|syscall.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	defer func() { _ = shared.Close() }()
	if err := syscall.Flock(int(shared.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	info, err := shared.Stat()
	if err != nil {
		return err
	}
	if current, err := localfs.StatFile(path); current == nil || !current.HasHardLinks || current.Inode != localfs.NewLocal(info).Inode {
		return err // Another command has held the lock, and detached one of the links.
	}
	directory := filepath.Dir(path)
	temporaryPath := directory + "/." + databaseName
	_ = os.Remove(temporaryPath) // A killed command may have left it.
	temporary, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	localfs.CopyAccess(temporaryPath, info)
	_, err = temporary.ReadFrom(shared)
	if err = errors.Join(err, temporary.Sync(), temporary.Close()); err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(temporaryPath))
	}
	return localfs.SyncPath(directory)
}

// runTransaction opens the database for one transaction. bbolt maps the file, and faults or panics if it is damaged.
func runTransaction(path string, isWritable bool, use func(*bbolt.Tx) error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%s is damaged: %v", path, cause)
		}
	}()
	options, run := &bbolt.Options{ReadOnly: !isWritable, Timeout: databaseTimeout}, (*bbolt.DB).View
	if isWritable {
		if err := detachDatabase(path); err != nil {
			return err
		}
		options.OpenFile, run = openForUpdate, (*bbolt.DB).Update
	}
	database, err := bbolt.Open(path, 0o600, options)
	if err != nil {
		return err
	}
	return errors.Join(run(database, use), database.Close())
}

func scanPrefix(cursor *bbolt.Cursor, prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		key, value := cursor.Seek([]byte(prefix))
		for key != nil && bytes.HasPrefix(key, []byte(prefix)) && yield(string(key), value) {
			key, value = cursor.Next()
		}
	}
}

// writeValues deletes each key whose value is nil.
func writeValues(bucket *bbolt.Bucket, values map[string][]byte) error {
	// bbolt splits pages only at the commit, so insertions in random order take quadratic time.
	for _, key := range slices.Sorted(maps.Keys(values)) {
		var err error
		if value := values[key]; value == nil {
			err = bucket.Delete([]byte(key))
		} else {
			err = bucket.Put([]byte(key), value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
