// Package record keeps what a working copy knows about its files, in the directory .ostraka at its root.
//
// A copy or backup of the working copy therefore has the record that describes it, and all accounts share one record.
// No transfer begins before its plan.Intent is on the disk, and a download moves the files that it replaces to a Trash.
package record

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"sync"

	"go.etcd.io/bbolt"
	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/localfs"
	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// Mode is what Open does if no record covers the Location.
type Mode uint8

// The values of Mode.
const (
	// ReadOnly writes nothing, and takes no lock.
	ReadOnly Mode = iota
	// UseExisting continues without a record.
	UseExisting
	// CreateIfPossible continues without a record if the directory cannot hold one.
	CreateIfPossible
	// Create fails in that case.
	Create
)

// Options are the parameters of Open.
type Options struct {
	Mode Mode
	// PrintMessage is unused with ReadOnly.
	PrintMessage func(format string, arguments ...any)
}

// Record has the entries of one Location.
type Record struct {
	// HasCreatedRoot means that Open has created the directory of the Location.
	HasCreatedRoot bool

	location Location
	options  Options
	pairing  pairing
	// scope is the local path at and below which the entries are locked and loaded. It includes the Location.
	scope string
	// stores begins with that of the Location's directory.
	stores []*store
	// trashes also has those of the working copies that were merged into this one.
	trashes []*Trash
	// lockCount includes the locks that were released.
	lockCount int

	mutex sync.Mutex // guards the fields below
	// owners maps a directory to the store that has the entries in it.
	owners map[string]*store
	// directories has each existing directory as this command first saw it.
	directories map[string]localfs.Directory
	// outerTrashes has those of other working copies around the Location, by their roots.
	outerTrashes map[string]*Trash

	saveMutex   sync.Mutex // orders the calls of Save, and guards the fields below
	filesystems []*os.File
	saveErr     error
}

func newRecord(location Location, options Options) (*Record, error) {
	resolved, err := location.resolvePairing()
	r := &Record{location: location, options: options, pairing: resolved, directories: map[string]localfs.Directory{}}
	r.scope, r.outerTrashes = r.getLocalPath(location.Name), map[string]*Trash{}
	return r, err
}

func (r *Record) getLocalPath(name string) string {
	if name == "" {
		return r.pairing.directory
	}
	return r.pairing.directory + "/" + name
}

// Open locks and reads the record of location. The caller must call Close.
func Open(ctx context.Context, location Location, options Options) (*Record, error) {
	r, err := newRecord(location, options)
	for isOpen := false; err == nil && !isOpen; {
		if isOpen, err = r.openTopStore(ctx); err != nil || !isOpen {
			r.Close()
		}
	}
	return r, err
}

// openTopStore returns false if it must be repeated with another root or scope.
func (r *Record) openTopStore(ctx context.Context) (bool, error) {
	locked, err := r.findTopStore()
	if err != nil {
		return false, err
	}
	scope := r.scope
	r.stores = []*store{locked}
	if err := r.lockStore(ctx, locked); err != nil {
		return false, err
	}
	top := locked
	if locked.lock != nil { // The command that held the lock may have created, migrated or merged the store.
		clear(r.directories)
		if top, err = r.findTopStore(); err != nil || top.pairing != locked.pairing || r.scope != scope {
			return false, err
		}
		top.lock = locked.lock
	}
	r.stores, r.trashes, r.owners = []*store{top}, []*Trash{top.trash}, map[string]*store{}
	for parent := range plan.IterateParents(r.pairing.directory + "/") {
		if len(parent) > len(top.directory) && len(parent) >= len(r.scope) && hasStore(parent) {
			break // findOwner merges that store.
		}
		r.owners[parent] = top
		if len(parent) > len(top.directory) && hasStore(parent) { // A merged working copy has left its trash there.
			r.trashes = append(r.trashes, &Trash{root: parent})
		}
	}
	if err := r.loadStore(top); err != nil {
		return false, err
	}
	if err := r.findOwner(ctx, r.pairing.directory); err != nil {
		return false, err
	}
	// Only all files of a replaced directory show whether it is a backup.
	for key, entry := range top.values {
		localPath, _ := parseKey(key)
		for count := r.countReplacedParents(top, localPath, entry); count > 0 && len(localPath) > len(top.directory); count-- {
			if localPath = plan.GetParentName(localPath); len(localPath) < len(r.scope) {
				r.scope = localPath
			}
		}
	}
	return r.scope == scope, nil
}

// findTopStore returns the outermost store at or above the Location on the same mount, or else a new one at its directory.
// A store within that one, as a command through a bind mount leaves it, must be merged as a whole, so the scope grows to its root.
func (r *Record) findTopStore() (*store, error) {
	top, err := r.findStore(r.pairing)
	for candidate := top; err == nil; {
		parent, hasParent := candidate.findParent()
		if !hasParent || r.statDirectory(candidate.directory).IsMountRoot {
			break
		}
		if top.exists && (top.legacy != nil || unix.Access(getStorePath(parent.directory, databaseName), unix.W_OK) != nil) {
			candidate = &store{pairing: parent}
			continue
		}
		if candidate, err = r.findStore(parent); err == nil && candidate.exists {
			if top.exists && len(top.directory) < len(r.scope) {
				r.scope = top.directory
			}
			top = candidate
		}
	}
	return top, err
}

// findStore returns the store whose root is at p, which need not exist.
func (r *Record) findStore(p pairing) (*store, error) {
	s := &store{pairing: p, trash: &Trash{root: p.directory}, values: map[string]*value{}, updates: map[string][]byte{}}
	var err error
	// A record that this account may not read must not count as absent.
	if path := getStorePath(p.directory, databaseName); hasStore(p.directory) &&
		(hasDatabase(path) || errors.Is(unix.Access(path, unix.F_OK), fs.ErrPermission)) {
		if err = r.nameBucket(s); err == nil {
			err = s.readBucket(func(bucket *bbolt.Bucket) error {
				s.exists = bucket != nil
				return nil
			})
		}
	}
	// A legacy record includes the working copies below it, except for those on other mounts.
	if err == nil && !s.exists && (isWithin(r.pairing.directory, p.directory) || r.statDirectory(p.directory).IsMountRoot) {
		s.legacy, s.exists, err = r.findLegacyRecord(p)
	}
	return s, err
}

func (r *Record) nameBucket(s *store) error {
	identity, err := r.location.GetIdentity()
	s.bucket = []byte(bucketPrefix + identity + "\x00" + s.prefix)
	return err
}

// lockStore leaves s.lock nil if the command continues without writing s.
func (r *Record) lockStore(ctx context.Context, s *store) error {
	mode := r.options.Mode
	if mode == ReadOnly || (mode == UseExisting && !s.exists) {
		return nil
	}
	if _, err := os.Lstat(s.directory + "/"); err != nil && mode == Create {
		if err := os.MkdirAll(s.directory, 0o777); err != nil {
			return err
		}
		r.HasCreatedRoot = true
	}
	if (s.exists || mode == Create) && !hasStore(s.directory) {
		_ = localfs.ChangeDirectory(s.directory+"/", s.createFiles) // lockScope reports a failure.
	}
	err := s.lockScope(ctx, r.scope, func() { r.options.PrintMessage("waiting for another command on %s", r.location.Directory) })
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if err == nil {
		r.lockCount++
	}
	return r.handleCreationError(s, s.wrapWriteError(err))
}

// handleCreationError returns nil if the command continues without s.
func (r *Record) handleCreationError(s *store, err error) error {
	if err == nil || s.exists || r.options.Mode != CreateIfPossible {
		return err
	}
	s.releaseLock()
	r.options.PrintMessage("%s/ gets no record, so the next change of a stored file is a conflict: %v", s.directory, err)
	return nil
}

// loadStore also creates a new store, if it is locked.
func (r *Record) loadStore(s *store) error {
	s.identity = s.readIdentity()
	if s.lock != nil {
		if err := s.resolveMerge(); err != nil {
			return r.handleCreationError(s, err)
		}
	}
	if s.exists && s.legacy == nil {
		return s.loadValues(r.scope)
	}
	if s.legacy != nil && (s.exists || r.options.Mode != UseExisting) {
		if err := r.importLegacyRecord(s); err != nil {
			return err
		}
	}
	if s.lock == nil {
		return nil
	}
	if err := r.nameBucket(s); err != nil {
		return err
	}
	if err := s.saveUpdates(s.takeUpdates()); err != nil {
		return r.handleCreationError(s, err)
	}
	if err := errors.Join(localfs.SyncPath(getStorePath(s.directory, "")), localfs.SyncPath(s.directory+"/")); err != nil {
		return s.wrapWriteError(err)
	}
	if s.legacy != nil {
		s.legacy.deleteImportedKeys()
	}
	return nil
}

// statDirectory follows no symbolic link in any component of directory.
func (r *Record) statDirectory(directory string) localfs.Directory {
	status, isCached := r.directories[directory]
	if isCached || (directory != "" && r.statDirectory(plan.GetParentName(directory)).Identity == 0) {
		return status
	}
	if directory == "" {
		status = localfs.StatDirectory("/")
	} else {
		status = localfs.StatDirectory(directory)
	}
	if status.Identity != 0 {
		r.directories[directory] = status
	}
	return status
}

// IsWorkingCopy reports whether a record existed at or above the Location, or, after AttachEntries, below it.
func (r *Record) IsWorkingCopy() bool {
	for _, s := range r.stores {
		if s.exists {
			return true
		}
	}
	return false
}

// Close releases the locks. It does not call Save.
func (r *Record) Close() {
	for _, s := range r.stores {
		if s.lock != nil {
			s.copyAccess() // A download may have changed the permissions of the root.
		}
		s.releaseLock()
		if s.markerErr != nil {
			r.options.PrintMessage("%s/ keeps an outdated marker, which can hide a merge of two copies or turn edits into conflicts; "+
				"correct the cause: %v", s.directory, s.markerErr)
			s.markerErr = nil
		}
	}
	for _, directory := range r.filesystems {
		_ = directory.Close() // It was only read.
	}
}
