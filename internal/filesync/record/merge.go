package record

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// markerFormat names the empty file that each update of the database renames: its time in Unix nanoseconds, and its transaction ID.
// A merge of two copies keeps one database, but the marker of each. The names sort by time.
const markerFormat = ".state-%020d-%d"

type marker struct {
	path          string
	transactionID int
}

// listMarkers returns the oldest first. During a transaction, no other command renames one.
func (s *store) listMarkers() (markers []marker, err error) {
	children, err := os.ReadDir(getStorePath(s.directory, ""))
	for _, child := range children {
		var updatedAt int64
		m := marker{path: getStorePath(s.directory, child.Name())}
		if _, err := fmt.Sscanf(child.Name(), markerFormat, &updatedAt, &m.transactionID); err == nil {
			markers = append(markers, m)
		}
	}
	return markers, err
}

// isMerged reports whether the files may include edits of a copy that never had the Bases of transaction committedID.
// A database that precedes the newest marker has replaced a newer file, so it was restored, and its files with it.
func isMerged(markers []marker, committedID int) bool {
	return len(markers) > 1 && markers[len(markers)-1].transactionID <= committedID
}

// markMerged sets a Doubt that ends as soon as a command finds the file equal to its Base.
func (v *value) markMerged() {
	if v.Base != nil && v.Doubt == plan.NoDoubt {
		v.Doubt = plan.Merged
	}
}

// resolveMerge leaves one marker. It first marks all entries, because those outside this command's scope need the evidence too.
func (s *store) resolveMerge() error {
	var markers []marker
	var needsMarks bool
	err := s.readBucket(func(bucket *bbolt.Bucket) (err error) {
		markers, err = s.listMarkers()
		needsMarks = bucket != nil && isMerged(markers, bucket.Tx().ID())
		return err
	})
	if err != nil || len(markers) < 2 {
		return err
	}
	if needsMarks {
		err = runTransaction(getStorePath(s.directory, databaseName), true, func(transaction *bbolt.Tx) error {
			return transaction.ForEach(func(_ []byte, bucket *bbolt.Bucket) error { return markBucket(bucket) })
		})
	}
	if err == nil {
		err = removeMarkers(markers[1:])
	}
	return s.wrapWriteError(err)
}

func markBucket(bucket *bbolt.Bucket) error {
	marked := map[string][]byte{}
	for key, encoded := range scanPrefix(bucket.Cursor(), "") {
		var entry value
		if err := codec.Decode(encoded, &entry); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		entry.markMerged()
		marked[key] = codec.Encode(&entry)
	}
	return writeValues(bucket, marked)
}

func removeMarkers(markers []marker) error {
	for _, m := range markers {
		if err := os.Remove(m.path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// renewMarker precedes the commit of transaction, so that no copy with other Bases has the same marker.
func (s *store) renewMarker(transaction *bbolt.Tx) error {
	markers, err := s.listMarkers()
	if err != nil {
		return err
	}
	path := getStorePath(s.directory, fmt.Sprintf(markerFormat, time.Now().UnixNano(), transaction.ID()))
	if len(markers) > 0 {
		return os.Rename(markers[0].path, path)
	}
	return os.WriteFile(path, nil, 0o666)
}
