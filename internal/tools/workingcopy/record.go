package workingcopy

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// The key of a Base is "/", the stored name and a suffix of keySuffixes.
var keySuffixes = map[fs.FileMode]string{fs.ModeDir: "/", fs.ModeSymlink: "\x00"}

// Record holds the Bases of one Location. The database is open only during Load and Save, and Save writes only
// the changed keys, so commands on other parts of the same tree can run at the same time.
type Record struct {
	path   string
	anchor anchor
	// prefix is the key of the Location's directory, and name is Location.Name.
	prefix, name string
	// bases and isTracked are as Load read them.
	bases     map[string]*Base
	isTracked bool

	saveMutex sync.Mutex // orders the calls of Save, and guards the fields below
	// isSaved means that the database has the scope of prefix.
	isSaved bool
	// Save deletes mergedScopes and migratedKeys, whose Bases Load has added to updates.
	mergedScopes []*scope
	migratedKeys []string
	filesystems  []*os.File
	syncErr      error

	mutex sync.Mutex // guards the fields below
	// scopes maps the key of a directory to its owner.
	scopes map[string]*scope
	// directories caches the result of statScope for listParents.
	directories map[string]*scope
	// hiddenKeys has the Bases that a mount now covers. Save deletes them, or their files would count as deleted after an unmount.
	hiddenKeys map[string]*scope
	// updates has a nil value for a deletion.
	updates        map[string][]byte
	isNewlyTracked bool
}

// NewRecord returns an empty Record whose database lies in recordDirectory.
func NewRecord(recordDirectory string, location Location) (*Record, error) {
	name, anchor, err := location.makeRecordName()
	if err != nil {
		return nil, err
	}
	r := &Record{
		path: filepath.Join(recordDirectory, name), anchor: anchor, prefix: "/" + location.Prefix, name: location.Name,
		bases: map[string]*Base{}, updates: map[string][]byte{}, hiddenKeys: map[string]*scope{}, directories: map[string]*scope{},
	}
	r.scopes = map[string]*scope{r.prefix: r.statScope(r.prefix)}
	return r, nil
}

// Code implements codec.Value.
func (b *Base) Code(c *codec.Codec) {
	b.codeFields(c, &b.Local.ModTime.Nanoseconds)
	codec.Int(c, &b.Local.ModTime.Seconds)
	hasTimeOrigin := b.IsDownload || b.FutureFiles != ""
	hasOrigin := b.IsFetched || b.Parents != "" || hasTimeOrigin
	if c.HasTrailingFields(b.MayBeOutdated || hasOrigin) {
		c.Bool(&b.MayBeOutdated)
	}
	if c.HasTrailingFields(hasOrigin) {
		c.Bool(&b.IsFetched)
		c.String((*string)(&b.Parents))
		c.String((*string)(&b.ReplacedFiles))
	}
	if c.HasTrailingFields(hasTimeOrigin) {
		c.Bool(&b.IsDownload)
		c.String((*string)(&b.FutureFiles))
	}
}

func (b *Base) codeFields(c *codec.Codec, modTimeNanoseconds *int64) {
	codec.Int(c, &b.Local.Size)
	codec.Uint(c, &b.Local.Mode)
	codec.Int(c, modTimeNanoseconds)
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
	if !hasDatabase(r.path) {
		return nil
	}
	if err := runTransaction(r.path, false, r.readBuckets); err != nil {
		return fmt.Errorf("read %s, the record of the working copy: %w; delete it to continue without a record", r.path, err)
	}
	return nil
}

func (r *Record) readBuckets(transaction *bbolt.Tx) error {
	top := r.findTopScope(transaction)
	r.scopes[r.prefix] = top
	saved := r.listInnerScopes(transaction)
	if bucket := top.findBucket(transaction); bucket != nil {
		r.isSaved, r.isTracked = true, bucket.Get(trackedKey) != nil
		saved = slices.Insert(saved, 0, top)
	}
	r.isNewlyTracked = !r.isTracked && isTrackedWithoutScope(transaction, top.key)
	for _, source := range saved {
		if err := r.readScope(source, source.findBucket(transaction)); err != nil {
			return err
		}
	}
	return r.migrateBases(transaction)
}

// readScope merges a working copy into the one around it, which must keep the Bases when that subdirectory is deleted.
func (r *Record) readScope(source *scope, bucket *bbolt.Bucket) error {
	owner := source
	if source != r.scopes[r.prefix] {
		owner = r.findScope(source.key)
	}
	isMerged := owner.key != source.key
	if isMerged {
		r.mergedScopes = append(r.mergedScopes, source)
	}
	for key, value := range scanPrefix(bucket.Cursor(), r.prefix+r.name) {
		if !r.hasKey(key) {
			continue
		}
		if r.findScope(key) != owner {
			r.hiddenKeys[key] = owner
			continue
		}
		r.bases[key] = new(Base)
		if err := codec.Decode(bytes.Clone(value), r.bases[key]); err != nil {
			return fmt.Errorf("key %q: %w", key, err)
		}
		if isMerged {
			r.importBase(key, r.bases[key])
		}
	}
	return nil
}

func (r *Record) importBase(key string, base *Base) {
	r.bases[key] = base
	r.addUpdate(key, codec.Encode(base))
}

// hasKey reports whether a key that starts with r.prefix and r.name belongs to the Location, and not to a longer name.
func (r *Record) hasKey(key string) bool {
	suffix := key[len(r.prefix)+len(r.name):]
	return r.name == "" || suffix == "" || suffix[0] == '/' || suffix[0] == 0
}

// IsWorkingCopy reports whether Load found an earlier recursive command that covers the Location.
func (r *Record) IsWorkingCopy() bool { return r.isTracked || r.isNewlyTracked || len(r.bases) > 0 }

func (r *Record) makeKey(f *File) string {
	if f.Name == "" {
		return r.prefix
	}
	return r.prefix + f.Name + keySuffixes[f.Type]
}

// GetBase returns the Base that Load read for f, or nil.
func (r *Record) GetBase(f *File) *Base { return r.bases[r.makeKey(f)] }

// AttachBases sets the Base of each file, and binds the file to the mount that has its path now.
// A subdirectory that an older one has replaced loses the Bases of its older files, and of those that it lacks.
func (r *Record) AttachBases(files ...*File) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, f := range files {
		key := r.makeKey(f)
		r.findScope(key)
		f.Base = r.bases[key]
		r.applyUnrecordedTransfers(f)
	}
	getChangeTimes := sync.OnceValue(r.collectChangeTimes)
	movedBackups := r.findMovedBackups(files, getChangeTimes)
	backups := maps.Clone(movedBackups)
	// A file that is recorded under another name was moved within the working copy, which is an edit.
	isMoved := func(f *File) bool {
		return !movedBackups.hasParentOf(r.makeKey(f)) && getChangeTimes().hasFile(f.Local)
	}
	for _, f := range files {
		key := r.makeKey(f)
		isOlder := f.Base != nil && f.Local != nil && f.Local.isOlderFile(&f.Base.Local)
		if isOlder && !isMoved(f) {
			r.addRenamedDirectories(backups, f)
			r.updates[key] = f.invalidateBase()
		}
	}
	r.findCopiedDirectories(backups, files, isMoved)
	if len(backups) == 0 {
		return
	}
	for _, f := range files {
		switch key := r.makeKey(f); {
		case f.Base == nil || !backups.hasParentOf(key):
		case f.Local == nil:
			r.updates[key] = f.invalidateBase()
		case movedBackups.hasParentOf(key):
			f.IsInBackup = hasChangedStat(f) // Two files can have one change time.
		default:
			f.IsInBackup = !hasRecordedChangeTime(f) && !isMoved(f)
		}
	}
}

// changeTimeSet has the makeFileKey of recorded files, and maps their makeContentKey to Base.IsFetched.
type changeTimeSet map[[2]uint64]bool

func makeFileKey(local *Local) [2]uint64 { return [2]uint64{local.Inode, uint64(local.ChangeTime)} }

// makeContentKey, unlike makeFileKey, is the same after a chmod.
func makeContentKey(local *Local) [2]uint64 {
	return [2]uint64{local.Inode, binary.BigEndian.Uint64([]byte(hashSizeAndTime(local)))}
}

func (s changeTimeSet) addFile(base *Base) {
	s[makeFileKey(&base.Local)], s[makeContentKey(&base.Local)] = true, base.IsFetched
}

func (s changeTimeSet) hasFile(local *Local) bool { return s[makeFileKey(local)] }

// collectChangeTimes returns all recorded files. A Base that it cannot read only turns an edit into a conflict.
func (r *Record) collectChangeTimes() changeTimeSet {
	changeTimes := changeTimeSet{}
	_ = runTransaction(r.path, false, func(transaction *bbolt.Tx) error {
		changeTimes = r.readChangeTimes(transaction)
		return nil
	})
	for _, base := range r.bases {
		changeTimes.addFile(base)
	}
	return changeTimes
}

// readChangeTimes reads the whole scope and all unscoped Bases, because a file can come from outside the Location.
func (r *Record) readChangeTimes(transaction *bbolt.Tx) changeTimeSet {
	changeTimes := changeTimeSet{}
	var base unscopedBase
	for bucket, decoded := range map[*bbolt.Bucket]codec.Value{
		r.scopes[r.prefix].findBucket(transaction): &base.Base, transaction.Bucket(unscopedBucket): &base,
	} {
		if bucket == nil {
			continue
		}
		for _, value := range scanPrefix(bucket.Cursor(), "/") {
			if base = (unscopedBase{}); codec.Decode(value, decoded) == nil {
				changeTimes.addFile(&base.Base)
			}
		}
	}
	return changeTimes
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
func (r *Record) SetBase(f *File) { r.replaceBase(f, f.MakeBase()) }

// SetFetchedBase is SetBase after a download of f.
func (r *Record) SetFetchedBase(f *File) {
	base := f.MakeBase()
	base.IsFetched = base.IsFetched || f.Base == nil || f.Base.ETag != base.ETag
	base.IsDownload = base.IsDownload || f.Base == nil || !base.hasSameContentAndTime(f.Base)
	if f.Base != nil && f.Base.ETag != base.ETag {
		base.ReplacedFiles = base.ReplacedFiles.appendFile(&f.Base.Local)
	}
	r.replaceBase(f, base)
}

func (r *Record) replaceBase(f *File, base Base) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if base.Parents = r.hashParents(f); f.Base == nil || base != *f.Base {
		r.updates[r.makeKey(f)] = codec.Encode(&base)
	}
}

// BeginUpload drops the digest from the Base of f, and is saved before the upload. If the command is then killed,
// a return of the local file to its earlier content still counts as an edit.
func (r *Record) BeginUpload(f *File) {
	if f.Base != nil && f.Base.Local.Digest != (Digest{}) {
		base := *f.Base
		base.Local.Digest = Digest{}
		r.addUpdate(r.makeKey(f), codec.Encode(&base))
	}
}

// BeginDownload is BeginUpload for a file with a Base. It keeps the digest, which the next download needs if this one fails.
func (r *Record) BeginDownload(f *File) {
	f.Base.MayBeOutdated = true
	r.addUpdate(r.makeKey(f), codec.Encode(f.Base))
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

// DeleteAbsentBases deletes the Base of each file that is neither among stored nor in the local directory.
func (r *Record) DeleteAbsentBases(stored []*File) {
	others := maps.Clone(r.bases)
	for _, f := range stored {
		delete(others, r.makeKey(f))
	}
	for key := range others {
		info, err := os.Lstat(r.getLocalPath(key))
		hasOtherType := err == nil && key != strings.TrimRight(key, "/\x00")+keySuffixes[info.Mode().Type()]
		if hasOtherType || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
			r.addUpdate(key, nil)
		}
	}
}

func (r *Record) addUpdate(key string, value []byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.updates[key] = value
}

// MarkTracked lets the record also serve commands on subdirectories. It does nothing for a Location with a Name.
func (r *Record) MarkTracked() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.name == "" {
		r.isNewlyTracked = !r.isTracked
	}
}

// Save commits the updates since the last call. After an error, the Record must not be saved again.
func (r *Record) Save() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	updates := r.takeUpdates()
	if len(updates) == 0 && len(r.migratedKeys) == 0 {
		return nil
	}
	r.syncWorkingCopy()
	if r.syncErr != nil {
		return r.syncErr
	}
	// The directory may be new, or a user may have deleted it.
	if err := os.MkdirAll(filepath.Dir(r.path), 0o700); err != nil {
		return err
	}
	err := runTransaction(r.path, true, func(transaction *bbolt.Tx) error { return r.writeBuckets(transaction, updates) })
	r.mergedScopes, r.migratedKeys = nil, nil
	return err
}

// takeUpdates groups the updates by scope. It leaves them pending until a download has created the directory.
func (r *Record) takeUpdates() map[*scope]map[string][]byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	top := r.scopes[r.prefix]
	// On an overlay filesystem, the first write in a directory gives it another birth time.
	if isFirstDownload := !r.isSaved && len(r.filesystems) > 0; isFirstDownload || top.identity == "" {
		top.directoryStatus = r.statScope(top.key).directoryStatus
	}
	if top.identity == "" {
		return nil
	}
	updates := map[*scope]map[string][]byte{}
	setValue := func(owner *scope, key string, value []byte) {
		if updates[owner] == nil {
			updates[owner] = map[string][]byte{}
		}
		updates[owner][key] = value
	}
	for key, owner := range r.hiddenKeys {
		setValue(owner, key, nil)
	}
	clear(r.hiddenKeys)
	for key, value := range r.updates {
		setValue(r.findScope(key), key, value)
	}
	if r.isNewlyTracked {
		setValue(top, string(trackedKey), []byte{1})
	}
	for owner := range updates {
		if owner != top { // A command covers the whole of each mount below it.
			setValue(owner, string(trackedKey), []byte{1})
		}
	}
	r.updates, r.isNewlyTracked, r.isSaved = map[string][]byte{}, false, r.isSaved || updates[top] != nil
	return updates
}

func (r *Record) writeBuckets(transaction *bbolt.Tx, updates map[*scope]map[string][]byte) error {
	for _, merged := range r.mergedScopes {
		if err := merged.deleteBucket(transaction); err != nil {
			return err
		}
	}
	for owner, values := range updates {
		bucket, err := owner.openBucket(transaction)
		if err == nil {
			err = writeValues(bucket, values)
		}
		if err != nil {
			return err
		}
	}
	return deleteMigratedKeys(transaction, r.migratedKeys)
}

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
