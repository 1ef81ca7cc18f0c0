package workingcopy

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// databaseTimeout bounds the wait for another command's transaction.
const databaseTimeout = time.Minute

var (
	// basesBucket maps "/", the stored name and a suffix of keySuffixes to a Base. A new encoding needs a new bucket name.
	basesBucket = []byte("bases-1")
	// trackedBucket has "/" and the prefix of each Location on which a command has succeeded.
	trackedBucket = []byte("tracked-1")

	keySuffixes = map[fs.FileMode]string{fs.ModeDir: "/", fs.ModeSymlink: "\x00"}
)

// Record holds the Bases of one Location. The database is open only during Load and Save, and Save writes only
// the changed keys, so commands on other parts of the same tree can run at the same time.
type Record struct {
	path, directory string
	// prefix starts every key of this Location.
	prefix string
	// bases and trackedPrefixes are as Load read them.
	bases           map[string]*Base
	trackedPrefixes map[string]bool

	mutex sync.Mutex // guards the fields below
	// updates has a nil value for a deletion.
	updates        map[string][]byte
	isNewlyTracked bool
}

// NewRecord returns an empty Record whose database lies in recordDirectory.
func NewRecord(recordDirectory string, location Location) (*Record, error) {
	name, err := location.makeRecordName()
	return &Record{
		path: filepath.Join(recordDirectory, name), directory: location.Directory, prefix: "/" + location.Prefix,
		bases: map[string]*Base{}, trackedPrefixes: map[string]bool{}, updates: map[string][]byte{},
	}, err
}

// Code implements codec.Value.
func (b *Base) Code(c *codec.Codec) {
	codec.Int(c, &b.Local.Size)
	codec.Uint(c, &b.Local.Mode)
	codec.Int(c, &b.Local.ModTime)
	codec.Int(c, &b.Local.ChangeTime)
	codec.Uint(c, &b.Local.Inode)
	c.Bool(&b.Local.IsRecent)
	c.Array(b.Local.Digest[:])
	codec.Uint(c, &b.Version)
	c.String(&b.ETag)
	codec.Uint(c, &b.StoredMode)
}

// Load reads the database, if it exists.
func (r *Record) Load() error {
	// A crash during the creation can leave an empty file, which Save initializes.
	if info, err := os.Stat(r.path); err != nil || info.Size() == 0 {
		return nil
	}
	database, err := bbolt.Open(r.path, 0o600, &bbolt.Options{ReadOnly: true, Timeout: databaseTimeout})
	if err == nil {
		err = errors.Join(database.View(r.readBuckets), database.Close())
	}
	if err != nil {
		return fmt.Errorf("read %s, the record of the working copy: %w; delete it to continue without a record", r.path, err)
	}
	return nil
}

func (r *Record) readBuckets(transaction *bbolt.Tx) error {
	tracked := transaction.Bucket(trackedBucket)
	if tracked == nil {
		return nil
	}
	for key := range scanPrefix(tracked, "/") {
		r.trackedPrefixes[key] = true
	}
	for key, value := range scanPrefix(transaction.Bucket(basesBucket), r.prefix) {
		r.bases[key] = new(Base)
		if err := codec.Decode(bytes.Clone(value), r.bases[key]); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
	}
	return nil
}

func scanPrefix(bucket *bbolt.Bucket, prefix string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		cursor := bucket.Cursor()
		key, value := cursor.Seek([]byte(prefix))
		for bytes.HasPrefix(key, []byte(prefix)) && yield(string(key), value) {
			key, value = cursor.Next()
		}
	}
}

func (r *Record) makeKey(f *File) string {
	if f.Name == "" {
		return r.prefix
	}
	return r.prefix + f.Name + keySuffixes[f.Type]
}

// AttachBase sets f.Base and f.IsTracked.
func (r *Record) AttachBase(f *File) {
	key := r.makeKey(f)
	f.Base = r.bases[key]
	for parent := range IterateParents(key) {
		f.IsTracked = f.IsTracked || r.trackedPrefixes[key[:len(parent)+1]]
	}
}

// FindDirectories returns the names of the directories that have a Base, or contain a file with one.
func (r *Record) FindDirectories() map[string]bool {
	names := map[string]bool{}
	for key := range r.bases {
		for parent := range IterateParents(strings.TrimPrefix(key, r.prefix)) {
			names[parent] = true
		}
	}
	return names
}

// SetBase records that both sides of f have the same content. Like DeleteBase, it may run concurrently, also with Save.
func (r *Record) SetBase(f *File) {
	if base := f.MakeBase(); f.Base == nil || base != *f.Base {
		r.addUpdate(r.makeKey(f), codec.Encode(&base))
	}
}

// DeleteBase records that f exists on neither side.
func (r *Record) DeleteBase(f *File) { r.addUpdate(r.makeKey(f), nil) }

// RetainBases deletes the Bases of all other files than these.
func (r *Record) RetainBases(files []*File) {
	retained := make(map[string]*Base, len(r.bases))
	for _, f := range files {
		if key := r.makeKey(f); r.bases[key] != nil {
			retained[key] = r.bases[key]
		}
	}
	for key := range r.bases {
		if retained[key] == nil {
			r.addUpdate(key, nil)
		}
	}
	r.bases = retained
}

func (r *Record) addUpdate(key string, value []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updates[key] = value
}

// MarkTracked records that each file which exists on both sides has a Base.
func (r *Record) MarkTracked() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isNewlyTracked = !r.trackedPrefixes[r.prefix]
}

// Save commits the updates since the last call. With hasLocalWrites it first makes the working copy durable:
// a download that a power loss undid or truncated would differ from its Base, and be uploaded as an edit.
func (r *Record) Save(hasLocalWrites bool) error {
	r.mutex.Lock()
	updates, isNewlyTracked := r.updates, r.isNewlyTracked
	r.updates, r.isNewlyTracked = map[string][]byte{}, false
	r.mutex.Unlock()
	if len(updates) == 0 && !isNewlyTracked {
		return nil
	}
	if hasLocalWrites {
		if err := r.syncWorkingCopy(); err != nil {
			return err
		}
	}
	// The directory may be new, or a user may have deleted it.
	if err := os.MkdirAll(filepath.Dir(r.path), 0o700); err != nil {
		return err
	}
	database, err := bbolt.Open(r.path, 0o600, &bbolt.Options{Timeout: databaseTimeout})
	if err != nil {
		return fmt.Errorf("open %s: %w", r.path, err)
	}
	err = database.Update(func(transaction *bbolt.Tx) error { return r.writeBuckets(transaction, updates, isNewlyTracked) })
	return errors.Join(err, database.Close())
}

func (r *Record) syncWorkingCopy() error {
	directory, err := os.Open(r.directory)
	if err != nil {
		return err
	}
	return errors.Join(syncFilesystem(directory), directory.Close())
}

func (r *Record) writeBuckets(transaction *bbolt.Tx, updates map[string][]byte, isNewlyTracked bool) error {
	bases, basesErr := transaction.CreateBucketIfNotExists(basesBucket)
	tracked, trackedErr := transaction.CreateBucketIfNotExists(trackedBucket)
	if err := errors.Join(basesErr, trackedErr); err != nil {
		return err
	}
	// bbolt splits pages only at the commit, so insertions in random order take quadratic time.
	for _, key := range slices.Sorted(maps.Keys(updates)) {
		var err error
		if value := updates[key]; value == nil {
			err = bases.Delete([]byte(key))
		} else {
			err = bases.Put([]byte(key), value)
		}
		if err != nil {
			return err
		}
	}
	if isNewlyTracked {
		return tracked.Put([]byte(r.prefix), nil)
	}
	return nil
}
