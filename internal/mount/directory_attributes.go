//go:build linux

package mount

import (
	"context"
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/posixattr"
)

// maxChangedDirectories bounds a directoryTimes to about 15 MiB.
const maxChangedDirectories = 100_000

// directoryTimes has the last known change of a name in each directory, by inode number. Programs such as Git and Python's
// importer keep a listing until that time changes, so it must outlast the directory's node.
type directoryTimes struct {
	changes map[uint64]nameChange
	// listings has the last listing of each directory whose time has not changed since.
	listings map[uint64]listingDigest
	// startedAt precedes no forgotten change. It is the least ctime of a directory.
	startedAt time.Time
}

type nameChange struct {
	changedAt time.Time
	// storedModTime is the directory's attribute at that time. Another value was set later, and takes precedence.
	storedModTime string
}

// recordNameChange follows the creation or the removal of a name in the directory n. The caller holds the mutex.
func (n *node) recordNameChange() {
	times, now := &n.volume.directoryTimes, time.Now()
	if len(times.changes) >= maxChangedDirectories {
		clear(times.changes)
		times.startedAt = now
	}
	delete(times.listings, n.getInode())
	times.changes[n.getInode()] = nameChange{now, n.entry.attributes[posixattr.ModTimeKey]}
}

// applyNameChanges returns the mtime and the ctime that n shows, given the stored ones. The caller holds the mutex.
func (n *node) applyNameChanges(modTime, changeTime time.Time) (_, _ time.Time) {
	if !n.fileType.IsDir() || n.volume == nil || n.volume.isSnapshot() {
		return modTime, changeTime
	}
	change, isChanged := n.volume.directoryTimes.changes[n.getInode()]
	if isChanged && change.storedModTime == n.entry.attributes[posixattr.ModTimeKey] {
		modTime = change.changedAt
	}
	for _, later := range []time.Time{change.changedAt, n.volume.directoryTimes.startedAt} {
		if later.After(changeTime) {
			changeTime = later
		}
	}
	return modTime, changeTime
}

// findInodeOwner returns the node that shows the ID of the directory found, unless that is at name in parent too.
// The caller holds the mutex.
func (f *fileSystem) findInodeOwner(parent *node, name string, found *entry) *node {
	if !found.fileType.IsDir() {
		return nil
	}
	owner := f.nodes[parent.volume.inodeOwnerIDs[found.fileID]]
	if owner == nil || owner.entry.fileID != found.fileID || owner.getPath() == parent.getPath()+name+"/" {
		return nil
	}
	return owner
}

// isInodeTaken reports whether another directory shows the ID of found, which has no node yet. A rename keeps an ID that was derived
// from a path, and the next directory without a marker at that path derives it again. Nothing stored tells that one of the rename.
func (f *fileSystem) isInodeTaken(ctx context.Context, parent *node, name string, found *entry) (bool, error) {
	var owner *node
	f.runLocked(func() {
		if child := parent.children[name]; child == nil || !child.isSameDirectory(found) {
			owner = f.findInodeOwner(parent, name, found)
		}
	})
	if owner == nil {
		return false, nil
	}
	// The owner may be the same directory, under its name before another mount's rename.
	if err := f.refreshDirectory(ctx, owner); errors.Is(err, errOutdatedNode) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if owner.entry.isRemoved {
		owner.detachFromParent()
		return false, nil
	}
	return f.findInodeOwner(parent, name, found) == owner, nil
}
