package record

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"time"

	"go.etcd.io/bbolt"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// tombstoneLifetime is how long the record knows the earlier content of a deleted file.
const tombstoneLifetime = 365 * 24 * time.Hour

// ErrNotDurable means that the filesystem of the working copy failed to write its files to the disk.
var ErrNotDurable = errors.New("the fetched files may not be on the disk")

// makeKey returns false for a device or another type that is not recorded.
func makeKey(f *plan.File) (string, bool) {
	suffix, isRecorded := keySuffixes[f.Type]
	return f.LocalPath + suffix, isRecorded
}

// OpenInnerStores opens the records below the Location that concern a scanned or a recorded file.
// If it has locked one, a command there may have ended since the scan, which is then older than the Bases.
func (r *Record) OpenInnerStores(ctx context.Context, scanned []*plan.File) (hasLocked bool, err error) {
	lockCount := r.lockCount
	for _, f := range scanned {
		f.LocalPath = r.getLocalPath(f.Name)
		key, _ := makeKey(f)
		if err := r.findOwner(ctx, plan.GetParentName(key)); err != nil {
			return false, err
		}
	}
	for index := 0; index < len(r.stores); index++ { //nolint:intrange // findOwner appends to r.stores.
		for _, key := range slices.Collect(maps.Keys(r.stores[index].values)) {
			if err := r.findOwner(ctx, plan.GetParentName(key)); err != nil {
				return false, err
			}
		}
	}
	return r.lockCount > lockCount, nil
}

// AttachEntries gives each scanned file its entry, and returns the other recorded files with their local state.
// Those that are outside lie beside the Location in a replaced directory, and have no Name.
func (r *Record) AttachEntries(ctx context.Context, scanned []*plan.File) (unscanned, outside []*plan.File, err error) {
	for hasLocked := true; hasLocked; { // A merged store adds keys to an earlier one.
		if hasLocked, err = r.OpenInnerStores(ctx, scanned); err != nil {
			return nil, nil, err
		}
	}
	isScanned := make(map[string]bool, len(scanned))
	for _, f := range scanned {
		key, isRecorded := makeKey(f)
		if isRecorded {
			isScanned[key] = true
			r.attachEntry(f, key)
		}
	}
	for _, s := range r.stores {
		for key := range s.values {
			if isScanned[key] {
				continue
			}
			isScanned[key] = true
			f := new(plan.File)
			f.LocalPath, f.Type = parseKey(key)
			if !r.attachEntry(f, key) || !r.statFile(f) {
				continue
			}
			if isWithin(key, r.getLocalPath(r.location.Name)) {
				f.Name = strings.TrimPrefix(f.LocalPath[len(r.pairing.directory):], "/")
				unscanned = append(unscanned, f)
			} else {
				outside = append(outside, f)
			}
		}
	}
	return unscanned, outside, nil
}

func (r *Record) attachEntry(f *plan.File, key string) (exists bool) {
	owner := r.owners[plan.GetParentName(key)]
	entry := owner.values[key]
	if entry != nil {
		f.Entry, f.ReplacedParentCount = entry.Entry, r.countReplacedParents(owner, f.LocalPath, entry)
		f.Earlier = slices.Clone(f.Earlier)
		f.IsRecordCopied = entry.isCopiedTo(owner)
	}
	return entry != nil
}

// resemblesBase compares what a copy keeps.
func (v *value) resemblesBase(local *plan.Local) bool {
	return v.Base != nil && local.Size == v.Base.Local.Size && local.ModTime == v.Base.Local.ModTime
}

// isCopiedTo reports whether the entry was last updated in another DirectoryName than that of owner.
func (v *value) isCopiedTo(owner *store) bool {
	return len(v.parents) > 0 && v.parents[len(v.parents)-1] != owner.identity
}

// statFile sets f.Local if the file exists with f.Type, and reports whether it could tell.
func (r *Record) statFile(f *plan.File) bool {
	local, err := localfs.StatFile(f.LocalPath)
	if local != nil && local.Mode.Type() == f.Type && r.statDirectory(plan.GetParentName(f.LocalPath)).Identity != 0 {
		f.Local = local
	}
	return !errors.Is(err, fs.ErrPermission)
}

// HasDirectory reports whether the directory name has a Base, or contains a file with one.
func (r *Record) HasDirectory(name string) bool {
	for _, s := range r.stores {
		for key, entry := range s.values {
			if entry.Base != nil && strings.HasPrefix(key, r.getLocalPath(name)+"/") {
				return true
			}
		}
	}
	return false
}

// listParents returns the current value.parents for localPath.
func (r *Record) listParents(owner *store, localPath string) (identities []uint64) {
	for parent := plan.GetParentName(localPath); len(parent) > len(owner.directory); parent = plan.GetParentName(parent) {
		identities = append(identities, r.statDirectory(parent).Identity)
	}
	return append(identities, owner.identity)
}

// countReplacedParents returns 0 if the record was copied together with the directories.
func (r *Record) countReplacedParents(owner *store, localPath string, entry *value) (count int) {
	current := r.listParents(owner, localPath)
	if len(entry.parents) != len(current) || entry.parents[len(current)-1] != owner.identity {
		return 0
	}
	for entry.parents[count] != current[count] {
		count++
	}
	return count
}

// UpdateEntry notes f.Entry for the next Save. It may run concurrently, also with Save.
func (r *Record) UpdateEntry(f *plan.File) {
	key, isRecorded := makeKey(f)
	if !isRecorded {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	owner := r.owners[plan.GetParentName(key)]
	previous, entry := owner.values[key], &value{Entry: f.Entry}
	entry.Earlier = slices.Clone(f.Earlier)
	switch {
	case f.Base != nil && (f.Local != nil || previous == nil):
		entry.parents = r.listParents(owner, f.LocalPath)
	case f.Base != nil:
		entry.parents = previous.parents
	case f.Doubt == plan.NoDoubt && f.Intent == plan.Intent{}:
		if entry.deletedAt = time.Now().Unix(); previous != nil && previous.deletedAt != 0 {
			entry.deletedAt = previous.deletedAt
		}
		// Without earlier content, a tombstone still tells a file that a merge brings back from a new one.
		wasStored := previous != nil && (previous.Base != nil || previous.deletedAt != 0) && !f.Type.IsDir()
		if (len(f.Earlier) == 0 && !wasStored) || time.Since(time.Unix(entry.deletedAt, 0)) > tombstoneLifetime {
			entry = nil
		}
	}
	if !reflect.DeepEqual(entry, previous) {
		owner.setValue(key, entry)
	}
}

// BeginLocalWrites precedes a download. Each later Save first makes the working copy durable:
// a download that a power loss undid or truncated would differ from its Base, and be uploaded as an edit.
// The filesystems are opened now, because syncfs reports only the errors since then.
func (r *Record) BeginLocalWrites() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	for _, s := range r.stores {
		if r.owners[s.directory] != s {
			continue // It was merged.
		}
		existing := s.directory
		for r.statDirectory(existing).Identity == 0 && existing != "" {
			existing = plan.GetParentName(existing)
		}
		if directory, err := os.Open(existing + "/"); err == nil {
			r.filesystems = append(r.filesystems, directory)
		} else if s == r.stores[0] { // A download cannot open an unreadable mount point either.
			return err
		}
	}
	return nil
}

// Save writes the updates since the last call to the disk. It repeats its first error, which the kernel reports once.
func (r *Record) Save() error {
	r.saveMutex.Lock()
	defer r.saveMutex.Unlock()
	updates := map[*store]map[string][]byte{}
	r.mutex.Lock()
	for _, s := range r.stores {
		if len(s.updates) > 0 {
			updates[s] = s.takeUpdates()
		}
	}
	r.mutex.Unlock()
	for _, directory := range r.filesystems {
		if len(updates) == 0 || errors.Is(r.saveErr, ErrNotDurable) {
			break
		}
		if err := localfs.SyncFilesystem(directory); err != nil {
			r.saveErr = fmt.Errorf("%w: sync %s: %w", ErrNotDurable, directory.Name(), err)
		}
	}
	for s, values := range updates {
		if s.lock != nil && r.saveErr == nil {
			r.saveErr = s.saveUpdates(values)
		}
	}
	return r.saveErr
}

// CreateDirectory creates the Location's directory. It gives those above the Location their recorded permissions,
// because the default ones would count as a chmod.
func (r *Record) CreateDirectory() error {
	top := r.stores[0]
	if top.lock == nil {
		return os.MkdirAll(r.pairing.directory+"/", 0o777)
	}
	for directory := range plan.IterateParents(r.pairing.directory + "/") {
		if _, err := os.Lstat(directory + "/"); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		err := localfs.ChangeDirectory(plan.GetParentName(directory)+"/", func() error { return os.MkdirAll(directory, 0o777) })
		if err == nil && directory != r.getLocalPath(r.location.Name) {
			err = top.restorePermissions(directory)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *store) restorePermissions(directory string) error {
	return s.readBucket(func(bucket *bbolt.Bucket) error {
		var entry value
		if bucket == nil || codec.Decode(bucket.Get([]byte(directory[len(s.directory):]+"/")), &entry) != nil || entry.Base == nil {
			return nil
		}
		info, err := os.Lstat(directory)
		if err != nil {
			return err
		}
		return os.Chmod(directory, info.Mode()&^fs.ModePerm|entry.Base.Local.Mode.Perm())
	})
}
