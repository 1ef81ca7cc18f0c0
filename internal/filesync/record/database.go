package record

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"maps"
	"os"
	"runtime/debug"
	"slices"
	"syscall"
	"time"

	"go.etcd.io/bbolt"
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
