package record

import (
	"context"

	"golang.org/x/sys/unix"

	"github.com/picoleta/ostraka/internal/filesync/plan"
)

// findOwner sets r.owners for a directory in the scope. It opens the store of a mount point,
// and merges that of another working copy into the one around it, which must keep the entries when that directory is deleted.
func (r *Record) findOwner(ctx context.Context, directory string) error {
	if r.owners[directory] != nil {
		return nil
	}
	if err := r.findOwner(ctx, plan.GetParentName(directory)); err != nil {
		return err
	}
	outer, status := r.owners[plan.GetParentName(directory)], r.statDirectory(directory)
	r.owners[directory] = outer
	// A mount whose root this account may not write keeps a store in each of its topmost writable directories.
	isRoot := status.IsMountRoot || (outer.isUnwritable && isWritable(directory))
	if status.Identity == 0 || (!isRoot && !hasStore(directory)) {
		return nil
	}
	inner, err := r.lockInnerStore(ctx, outer.getDescendant(directory), isRoot)
	inner.isUnwritable = isRoot && !inner.exists && !isWritable(directory)
	r.trashes = append(r.trashes, inner.trash)
	if err != nil || (!isRoot && !inner.exists) {
		inner.releaseLock()
		return err
	}
	r.stores = append(r.stores, inner)
	if err := r.loadStore(inner); err != nil {
		return err
	}
	r.moveOuterEntries(outer, inner)
	if isRoot || outer.lock == nil {
		r.owners[directory] = inner
		if inner.lock == nil || len(inner.updates) == 0 {
			return nil
		}
		return inner.saveUpdates(inner.takeUpdates()) // The next Save deletes them from outer.
	}
	for key, entry := range inner.values {
		outer.setValue(key, entry)
	}
	clear(inner.values)
	defer inner.releaseLock()
	if err := outer.saveUpdates(outer.takeUpdates()); err != nil {
		return err
	}
	return inner.deleteBucket()
}

// moveOuterEntries gives inner the entries that only outer has, for the files that exist. The directory may be a new disk
// or a backup that never had the others, so their absence is no deletion.
func (r *Record) moveOuterEntries(outer, inner *store) {
	for key, entry := range outer.values {
		if len(key) > len(inner.directory) && isWithin(plan.GetParentName(key), inner.directory) {
			if outer.setValue(key, nil); inner.values[key] == nil && r.describesCopy(key, entry) {
				inner.setValue(key, entry)
			}
		}
	}
}

// describesCopy reports whether the file of key exists. It doubts a Base that this file does not resemble.
func (r *Record) describesCopy(key string, entry *value) bool {
	f := new(plan.File)
	f.LocalPath, f.Type = parseKey(key)
	if r.statFile(f); f.Local == nil || f.Type.IsDir() {
		return false
	}
	if entry.Base != nil && !entry.resemblesBase(f.Local) {
		entry.Doubt = plan.InBackup
	}
	entry.parents = nil
	return true
}

func isWritable(directory string) bool { return unix.Access(directory, unix.W_OK) == nil }

// lockInnerStore returns the store at p as the last command on it has left it.
func (r *Record) lockInnerStore(ctx context.Context, p pairing, isRoot bool) (*store, error) {
	// A command that began before the outer store existed takes its lock before it creates the database.
	mayBeCreated := !hasDatabase(getStorePath(p.directory, databaseName)) && unix.Access(getStorePath(p.directory, lockName), unix.W_OK) == nil
	locked, err := r.findStore(p)
	if err == nil && (locked.exists || mayBeCreated || (isRoot && isWritable(p.directory))) {
		err = r.lockStore(ctx, locked)
	}
	if err != nil || locked.lock == nil {
		return locked, err
	}
	inner, err := r.findStore(p)
	inner.lock = locked.lock
	return inner, err
}
