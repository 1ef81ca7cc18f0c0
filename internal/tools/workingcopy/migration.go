package workingcopy

import (
	"bytes"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// unscopedBucket holds the Bases of the first format, which knew a directory only by its path.
var unscopedBucket = []byte("bases-1")

// unscopedTrackedBucket has the key of each directory on which a command of the first format has succeeded.
var unscopedTrackedBucket = []byte("tracked-1")

// isTrackedWithoutScope reports whether the directory with key is, or is in, a working copy of the first format.
func isTrackedWithoutScope(transaction *bbolt.Tx, key string) bool {
	if bucket := transaction.Bucket(unscopedTrackedBucket); bucket != nil {
		for tracked := range scanPrefix(bucket.Cursor(), "/") {
			if strings.HasPrefix(key, tracked) {
				return true
			}
		}
	}
	return false
}

// unscopedBase is a Base in the first format.
type unscopedBase struct{ Base }

// Code implements codec.Value for decoding.
func (b *unscopedBase) Code(c *codec.Codec) {
	var nanoseconds int64
	b.codeFields(c, &nanoseconds)
	b.Local.ModTime = MakeTimestamp(time.Unix(0, nanoseconds))
}

// migrateBases moves the unscoped Bases of the Location into scopes.
// If they describe another directory that had this path, it keeps only those whose files are unchanged.
func (r *Record) migrateBases(transaction *bbolt.Tx) error {
	bucket := transaction.Bucket(unscopedBucket)
	if bucket == nil {
		return nil
	}
	bases, isUnchanged := map[string]*Base{}, map[string]bool{}
	hasRecordedFile := map[string]bool{}
	getChangeTimes := sync.OnceValue(func() changeTimeSet { return r.readChangeTimes(transaction) })
	var hasOlderFile, hasOlderTopFile bool
	var lastChangeTime int64
	for key, value := range scanPrefix(bucket.Cursor(), r.prefix+r.name) {
		if !r.hasKey(key) {
			continue
		}
		var base unscopedBase
		if err := codec.Decode(bytes.Clone(value), &base); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		bases[key] = &base.Base
		lastChangeTime = max(lastChangeTime, base.Local.ChangeTime)
		if info, err := os.Lstat(r.getLocalPath(key)); err == nil && !info.IsDir() {
			local := NewLocal(info)
			if local.HasSameStat(&base.Local) {
				isUnchanged[key] = true
			}
			isMoved := local.Inode != base.Local.Inode && getChangeTimes().hasFile(local)
			for parent := range IterateParents(key) {
				hasRecordedFile[parent+"/"] = hasRecordedFile[parent+"/"] || local.Inode == base.Local.Inode || isMoved
			}
			if local.isOlderFile(&base.Local) && !isMoved {
				hasOlderFile, hasOlderTopFile = true, hasOlderTopFile || getDirectoryKey(key) == r.prefix
			}
		}
	}
	hasExisted := len(isUnchanged) > 0 || r.scopes[r.prefix].birthTime <= lastChangeTime
	// Beside an unchanged file, an older one in a subdirectory concerns only that, which AttachBases handles.
	isReplaced := hasOlderTopFile || (hasOlderFile && len(isUnchanged) == 0)
	isSameDirectory := hasExisted && !isReplaced
	isSearched := map[string]bool{}
	hasMovedFile := func(directoryKey string) bool {
		if !isSearched[directoryKey] {
			isSearched[directoryKey], hasRecordedFile[directoryKey] = true, containsAnyFile(r.getLocalPath(directoryKey), getChangeTimes())
		}
		return hasRecordedFile[directoryKey]
	}
	for key, base := range bases {
		if isSameDirectory && r.mayBeUnmounted(key, hasRecordedFile, hasMovedFile) {
			if r.bases[key] == nil {
				r.bases[key] = base.makeInvalidCopy()
			}
			continue // A later command migrates it, if the disk returns.
		}
		r.migratedKeys = append(r.migratedKeys, key)
		if r.bases[key] == nil && (isSameDirectory || isUnchanged[key]) {
			r.importBase(key, base)
		}
	}
	return nil
}

// mayBeUnmounted reports whether key is absent from a subdirectory that has none of its recorded files, as a mount point without its disk.
// The first format does not tell that from a deletion.
func (r *Record) mayBeUnmounted(key string, hasRecordedFile map[string]bool, hasMovedFile func(directoryKey string) bool) bool {
	if hasRecordedFile[getDirectoryKey(key)] {
		return false
	}
	if _, err := os.Lstat(r.getLocalPath(key)); err == nil {
		return false
	}
	directory := r.findExistingDirectory(getDirectoryKey(key))
	return directory.key != r.scopes[r.prefix].key && !hasRecordedFile[directory.key] && !hasMovedFile(directory.key)
}

// containsAnyFile ignores what it cannot read.
func containsAnyFile(directory string, files changeTimeSet) bool {
	children, _ := os.ReadDir(directory)
	return slices.ContainsFunc(children, func(child os.DirEntry) bool {
		if child.IsDir() {
			return containsAnyFile(directory+"/"+child.Name(), files)
		}
		info, err := child.Info()
		return err == nil && files.hasFile(NewLocal(info))
	})
}

func deleteMigratedKeys(transaction *bbolt.Tx, keys []string) error {
	bucket := transaction.Bucket(unscopedBucket)
	for index := 0; bucket != nil && index < len(keys); index++ {
		if err := bucket.Delete([]byte(keys[index])); err != nil {
			return err
		}
	}
	return nil
}
