package record

import (
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"syscall"
	"time"

	"github.com/zeebo/xxh3"
	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// A merge of two copies of a working copy keeps the newer database, whose Bases do not describe the edits of the other copy.
// So in a record that another directory has written, each file that was changed before that record arrived is a conflict.
// Beside the marker of an earlier copy, each changed file is. journal/merged-working-copies.md has the alternatives.

// markerFormat names the empty directory that each update of the database renames. It has the time of the update in Unix nanoseconds,
// as does the sequence number of the updated bucket. The names sort by time.
// rsync would fail to read a file that is renamed during a backup, and can omit a link.
const markerFormat = ".state-%020d"

// writerTagMask selects the bits of that time, 66 µs, which instead identify the DirectoryName of the update.
const writerTagMask = 1<<16 - 1

// computeWriterTag omits the file handle that is part of s.identity, because FUSE does not keep it between mounts.
func (s *store) computeWriterTag() uint64 {
	return xxh3.HashString(localfs.StatDirectory(s.directory+"/"+DirectoryName).Label) & writerTagMask
}

func (s *store) getMarkerPath(updatedAt uint64) string {
	return getStorePath(s.directory, fmt.Sprintf(markerFormat, updatedAt))
}

// listMarkers returns their times, oldest first. During a transaction, no other command renames one.
func (s *store) listMarkers() (markers []uint64, err error) {
	children, err := os.ReadDir(getStorePath(s.directory, ""))
	for _, child := range children {
		var updatedAt uint64
		if _, err := fmt.Sscanf(child.Name(), markerFormat, &updatedAt); err == nil && fmt.Sprintf(markerFormat, updatedAt) == child.Name() {
			markers = append(markers, updatedAt)
		}
	}
	return markers, err
}

func (s *store) removeMarkers(markers []uint64) error {
	for _, updatedAt := range markers {
		// Tools put placeholders such as .gitkeep into empty directories. The removal of path reports any that remain.
		path := s.getMarkerPath(updatedAt)
		if info, err := os.Lstat(path); err == nil && info.IsDir() {
			children, _ := os.ReadDir(path)
			for _, child := range children {
				_ = syscall.Unlink(path + "/" + child.Name())
			}
		}
		if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func getUpdateTime(transaction *bbolt.Tx) (updatedAt uint64) {
	_ = transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error { // It returns only the errors of this function.
		updatedAt = max(updatedAt, bucket.Sequence())
		return nil
	})
	return updatedAt
}

// renewMarker leaves one marker, which no copy with other Bases has. It precedes the commit, so a crash looks like a restore.
// A sticky directory or a lack of inodes can prevent that. The update then goes ahead under the earlier marker, and Close reports it.
func (s *store) renewMarker(bucket *bbolt.Bucket) error {
	updatedAt := max(uint64(time.Now().UnixNano()), getUpdateTime(bucket.Tx())+writerTagMask+1)&^writerTagMask | s.computeWriterTag()
	if s.markerErr = s.replaceMarkers(s.getMarkerPath(updatedAt)); s.markerErr != nil {
		return nil //nolint:nilerr // See above.
	}
	// A commit that outlasted the rename at a power cut would look like a merge.
	return errors.Join(localfs.SyncPath(getStorePath(s.directory, "")), bucket.SetSequence(updatedAt))
}

func (s *store) replaceMarkers(path string) error {
	markers, err := s.listMarkers()
	if err != nil {
		return err
	}
	if len(markers) > 0 {
		if err := s.removeMarkers(markers[1:]); err != nil {
			return err
		}
		// overlayfs renames no directory of a lower layer, but does remove it.
		if err := os.Rename(s.getMarkerPath(markers[0]), path); err == nil || errors.Is(err, fs.ErrPermission) {
			return err
		}
	}
	if err := createMirror(path, getStorePath(s.directory, "")); err != nil {
		return err
	}
	return s.removeMarkers(markers[:min(len(markers), 1)])
}

// merge is the evidence that a store has files of another copy. The zero value means none.
type merge struct {
	// hasEarlierMarker means that the marker of an earlier copy lies beside the latest database.
	// A database that precedes a marker has replaced a newer one instead, so it was restored, and its files with it.
	hasEarlierMarker bool
	// arrivedAt is 0 unless another DirectoryName has written the database. It then does not precede the arrival of the database here.
	// A fresh copy has one too: after rsync --update --delete, nothing tells it from a merge into an existing copy.
	arrivedAt int64
}

func (s *store) findMerge(transaction *bbolt.Tx) (m merge, err error) {
	markers, err := s.listMarkers()
	updatedAt := getUpdateTime(transaction)
	m.hasEarlierMarker = len(markers) > 0 && markers[0] < updatedAt && markers[len(markers)-1] <= updatedAt
	if updatedAt != 0 && updatedAt&writerTagMask != s.computeWriterTag() {
		m.arrivedAt = s.findArrivalTime(updatedAt)
	}
	return m, err
}

// findArrivalTime uses only the times that no copying can set. It returns math.MaxInt64 if the filesystem has none:
// FAT reports the modification time as the change time, and exfat-fuse has no birth times either.
func (s *store) findArrivalTime(updatedAt uint64) int64 {
	database, _ := localfs.StatFile(getStorePath(s.directory, databaseName))
	markedAt := localfs.StatDirectory(s.getMarkerPath(updatedAt)).BirthTime
	if database == nil || (markedAt == 0 && database.ChangeTime <= database.ModTime.GetTime().UnixNano()) {
		return math.MaxInt64
	}
	return max(markedAt, database.ChangeTime)
}

// markEntry sets a Doubt that ends as soon as a command finds the file equal to its Base. It reports whether entry has changed.
func (s *store) markEntry(m merge, key string, entry *value) bool {
	if m == (merge{}) || entry.Doubt != plan.NoDoubt {
		return false
	}
	localPath, fileType := parseKey(key)
	local, _ := localfs.StatFile(localPath)
	exists := local != nil && local.Mode.Type() == fileType
	if exists && entry.resemblesBase(local) {
		return false // A later edit derives from this Base, also if no command sees the file before.
	}
	// A chmod advances the change time of an earlier edit, and a modification time can lie in the future.
	precedesArrival := exists && m.arrivedAt != 0 &&
		(local.ChangeTime < m.arrivedAt || local.ModTime.GetTime().Before(time.Unix(0, m.arrivedAt)))
	// A merge can also delete a file that the other copy never had.
	if !fileType.IsDir() && (precedesArrival || (m.hasEarlierMarker && (exists || entry.Base != nil))) {
		entry.Doubt = plan.Merged
	}
	return entry.Doubt == plan.Merged
}

// resolveMerge marks all entries before an update removes the evidence, which those outside this command's scope need too.
func (s *store) resolveMerge() error {
	var m merge
	path := getStorePath(s.directory, databaseName)
	if !hasDatabase(path) {
		return nil
	}
	err := runTransaction(path, false, func(transaction *bbolt.Tx) (err error) {
		m, err = s.findMerge(transaction)
		return err
	})
	if err != nil || m == (merge{}) {
		return s.wrapReadError(err)
	}
	err = runTransaction(path, true, func(transaction *bbolt.Tx) error {
		return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error { return s.markBucket(m, bucket) })
	})
	if err != nil || !s.exists || s.legacy != nil { // loadStore saves a new bucket.
		return s.wrapWriteError(err)
	}
	return s.saveUpdates(nil)
}

func (s *store) markBucket(m merge, bucket *bbolt.Bucket) error {
	marked := map[string][]byte{}
	for name, encoded := range scanPrefix(bucket.Cursor(), "") {
		var entry value
		if err := codec.Decode(encoded, &entry); err != nil {
			return fmt.Errorf("key %q: %w", name, err)
		}
		if s.markEntry(m, s.directory+name, &entry) {
			marked[name] = codec.Encode(&entry)
		}
	}
	return writeValues(bucket, marked)
}
