//go:build linux

package mount

import (
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/zeebo/xxh3"

	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// maxChangedDirectories bounds a directoryTimes to about 15 MiB.
const maxChangedDirectories = 100_000

// maxComparedNames is the size up to which a directory's time follows other machines. Each stat of one may cost a listing.
const maxComparedNames = 500

// directoryTimes has the last known change of a name in each directory, by inode number. Programs such as Git and Python's
// importer keep a listing until that time changes, so it must outlast the directory's node.
type directoryTimes struct {
	changes map[uint64]nameChange
	// listings has the last listing of each small directory whose time has not changed since.
	listings map[uint64]listingDigest
	// startedAt precedes no forgotten change. It is the least ctime of a directory.
	startedAt time.Time
}

type nameChange struct {
	changedAt time.Time
	// storedModTime is the directory's attribute at that time. Another value was set later, and takes precedence.
	storedModTime string
}

// listingDigest identifies the names that a directory had at version.
type listingDigest struct {
	hash, version uint64
	// storedModTime is as in nameChange.
	storedModTime string
}

func makeListingDigest(path string, answer *history.Answer) listingDigest {
	hash := xxh3.New()
	for i := range answer.Entries {
		// A marker does not change the names.
		if name := answer.Entries[i].Path[len(path):]; name != "" {
			_, _ = hash.WriteString(name + "\x00") // It never fails.
		}
	}
	return listingDigest{hash: hash.Sum64(), version: answer.Version}
}

// recordListing takes the first page of the directory n at path. Other names than in the last one change its time.
// The caller holds the mutex.
func (n *node) recordListing(path string, answer *history.Answer) {
	listings, digest := n.volume.directoryTimes.listings, makeListingDigest(path, answer)
	known, isKnown := listings[n.getInode()]
	if n.volume.isSnapshot() || digest.version < known.version {
		return
	}
	digest.storedModTime = n.entry.attributes[posixattr.ModTimeKey]
	if isKnown && digest.hash != known.hash && digest.storedModTime == known.storedModTime {
		n.recordNameChange()
	}
	if len(listings) >= maxChangedDirectories {
		clear(listings)
	}
	if !answer.Truncated && len(answer.Entries) <= maxComparedNames {
		listings[n.getInode()] = digest
	}
}

// hasComparedListing reports whether a stat of n must check its names. The caller holds the mutex.
func (n *node) hasComparedListing() bool {
	if !n.fileType.IsDir() || n.volume == nil {
		return false
	}
	_, isKnown := n.volume.directoryTimes.listings[n.getInode()]
	return isKnown
}

// compareListing precedes a stat of n. A program can keep only a listing that this mount has given, so no other directory costs a read.
func (f *fileSystem) compareListing(ctx context.Context, n *node) {
	var isNeeded bool
	f.runLocked(func() {
		if n.hasComparedListing() && n.isAttached() {
			// The root of an allocation has no entry that would be read.
			known := n.volume.directoryTimes.listings[n.getInode()]
			isNeeded = time.Since(n.listedAt) > cacheTimeout && (n.getPath() == "" || n.entry.version > known.version)
		}
	})
	if !isNeeded {
		return
	}
	// The stat of a mount point must not wait for a quorum. Any other directory has just had one.
	if n.id == fuse.FUSE_ROOT_ID {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, cacheTimeout)
		defer cancel()
	}
	if _, _, err := f.readListing(ctx, n, history.Query{Limit: maxComparedNames + 1, WithoutAttributes: true}); err != nil {
		f.runLocked(func() { n.listedAt = time.Now() })
	}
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
