//go:build linux

package tree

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
	listings map[uint64]ListingDigest
	// startedAt precedes no forgotten change. It is the least ctime of a directory.
	startedAt time.Time
}

type nameChange struct {
	changedAt time.Time
	// storedModTime is the directory's attribute at that time. Another value was set later, and takes precedence.
	storedModTime string
}

// RecordNameChange follows the creation or the removal of a name in the directory n. The caller holds the mutex.
func (n *Node) RecordNameChange() {
	times, now := &n.volume.directoryTimes, time.Now()
	if len(times.changes) >= maxChangedDirectories {
		clear(times.changes)
		times.startedAt = now
	}
	delete(times.listings, n.GetInode())
	times.changes[n.GetInode()] = nameChange{now, n.Entry.Attributes[posixattr.ModTimeKey]}
}

// ApplyNameChanges returns the mtime and the ctime that n shows, given the stored ones. The caller holds the mutex.
func (n *Node) ApplyNameChanges(modTime, changeTime time.Time) (_, _ time.Time) {
	if !n.FileType.IsDir() || n.volume == nil {
		return modTime, changeTime
	}
	change, isChanged := n.volume.directoryTimes.changes[n.GetInode()]
	if isChanged && change.storedModTime == n.Entry.Attributes[posixattr.ModTimeKey] {
		modTime = change.changedAt
	}
	for _, later := range []time.Time{change.changedAt, n.volume.directoryTimes.startedAt} {
		if later.After(changeTime) {
			changeTime = later
		}
	}
	return modTime, changeTime
}

// findInodeOwner returns the node that shows the ID of the directory found, unless that is at name in n too.
// The caller holds the mutex.
func (n *Node) findInodeOwner(name string, found *Entry) *Node {
	if !found.FileType.IsDir() {
		return nil
	}
	owner := n.tree.nodes[n.volume.inodeOwnerIDs[found.FileID]]
	if owner == nil || owner.Entry.FileID != found.FileID || owner.GetPath() == n.GetPath()+name+"/" {
		return nil
	}
	return owner
}

// IsInodeTaken reports whether another directory shows the ID of found, which has no node yet. A rename keeps an ID that was derived
// from a path, and the next directory without a marker at that path derives it again. Nothing stored tells that one of the rename.
func (n *Node) IsInodeTaken(ctx context.Context, name string, found *Entry) (bool, error) {
	var owner *Node
	n.tree.runLocked(func() {
		if child := n.Children[name]; child == nil || !child.IsSameDirectory(found) {
			owner = n.findInodeOwner(name, found)
		}
	})
	if owner == nil {
		return false, nil
	}
	// The owner may be the same directory, under its name before another mount's rename.
	if err := owner.refreshDirectory(ctx); errors.Is(err, ErrOutdatedNode) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	if owner.Entry.IsRemoved {
		owner.DetachFromParent()
		return false, nil
	}
	return n.findInodeOwner(name, found) == owner, nil
}

// NeedsLookup reports whether found is a directory whose identity or inode number takes further reads. The caller holds the mutex.
func (n *Node) NeedsLookup(name string, found *Entry) bool {
	if known := n.Children[name]; known != nil && known.FileType.IsDir() && found.FileType.IsDir() {
		return !known.IsSameDirectory(found)
	}
	return n.findInodeOwner(name, found) != nil || n.FindReturnedDirectory(name, found) != nil
}

// ForgetNameChanges follows a change of the stored time of n, which then shows. The caller holds the mutex.
func (n *Node) ForgetNameChanges() { delete(n.volume.directoryTimes.changes, n.GetInode()) }

// HasNameChangeSince reports whether RecordNameChange may have followed since. The caller holds the mutex.
func (n *Node) HasNameChangeSince(since time.Time) bool {
	times := &n.volume.directoryTimes
	return times.changes[n.GetInode()].changedAt.After(since) || times.startedAt.After(since)
}
