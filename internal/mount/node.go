//go:build linux

package mount

import (
	"context"
	"io/fs"
	"time"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// unknownSize is no file's size.
const unknownSize = -1

// node is one inode of the kernel.
type node struct {
	id uint64
	// volume is nil for the directory of all allocations, and for a directory of snapshots.
	volume   *volume
	fileType fs.FileMode
	// lock is held during each change of the node, up to the end of its commit.
	lock chan struct{}

	// fileSystem.mutex guards the fields below. Changes of edit, and of a file's stamp, need lock too.

	// A node that has lost its name keeps parent and name, which then locate its conflict copy.
	parent      *node
	name        string
	children    map[string]*node
	lookupCount uint64
	entry       entry
	// edit is nil unless the file has unsaved changes.
	edit    *edit
	handles []*fileHandle
	// trunk is nil unless the node is one of the branches of that node, which is the kernel's inode of its handles.
	trunk    *node
	branches []*node
	// joinedNode, unless nil, is the last node to which a lock has moved the handles of this inode.
	joinedNode *node
	// unsharedChanges were made through other inodes, and the pages of this one may still lack them.
	unsharedChanges []*modification
	// cachedAt is when the kernel was last permitted to use the file's name without a lookup, or zero after a later lookup.
	cachedAt time.Time
	// renamedAt is this mount's last rename of the file. hasUnresolvedName means that no lookup or listing has found it since.
	renamedAt         time.Time
	hasUnresolvedName bool
	// hasHadReader means that the file was opened for reading, other than by its creation.
	hasHadReader bool
	// detachedFiles has the files that have lost their name in the directory while they were open.
	detachedFiles []*node
	// removalVersion is the last version in which this mount removed a name from the directory.
	removalVersion uint64
	// lookupVersion is the last version at which a name of the directory was read.
	lookupVersion uint64
	// unmarkedVersion, unless 0, is the last version at which the directory was known to have its path, and had no marker.
	unmarkedVersion uint64
	// isRenamedAway means that another machine has renamed the directory since, and that its path has other files.
	isRenamedAway bool
	// mayBeRenamedAway means that the history was too long, or pruned, to rule that out.
	mayBeRenamedAway bool
	// substituteID, unless 0, is shown instead of the ID of a directory that another one had first.
	substituteID uint64
	// creation is nil unless an open on this mount has created the file, and it still has that name.
	creation *creation
	// nextFrameNames are the names in the directory that would continue a numbered sequence of opens.
	nextFrameNames map[string]bool
	// isUnlinked means that this mount has removed the file, so its changes are never saved.
	isUnlinked bool
	// hasOutdatedPages means that the kernel may have the pages or the size of an earlier version. A lock invalidates them.
	hasOutdatedPages bool
	// hasAdoptedVersion means that the node has ever taken another mount's version, or has had a branch.
	// hasOutdatedSize means that no reader has opened it since.
	hasAdoptedVersion, hasOutdatedSize bool
	kernelSize
	// hasPages means that the kernel may have cached some of the content.
	hasPages bool
	// shownSize is the last size in a reply to the kernel, or unknownSize.
	shownSize int64
	// failure is reported to every handle that has written, from then on.
	failure error
	// writerLockedIDs are the files that the last writer had locked.
	writerLockedIDs []uint64
	// savingOwner is the edit.lockOwner of the last save.
	savingOwner procfs.Process
	// copiedStamp is the content that a refused rename has kept as a conflict copy.
	copiedStamp stamp
}

// creation is the open with which a save by rename begins.
type creation struct {
	startedAt time.Time
	// minVersion was decided before the open returned.
	minVersion uint64
	// isMoved means that a rename has since taken the file from the name that was opened.
	isMoved bool
}

func (n *node) acquireLock(ctx context.Context) error {
	select {
	case n.lock <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *node) tryAcquireLock() bool {
	select {
	case n.lock <- struct{}{}:
		return true
	default:
		return false
	}
}

func (n *node) releaseLock() { <-n.lock }

func (n *node) isVolumeRoot() bool { return n.parent == nil || n.parent.volume == nil }

func (n *node) isSubdirectory() bool {
	return n.fileType.IsDir() && n.volume != nil && !n.isVolumeRoot()
}

func (n *node) isAttached() bool { return n.parent == nil || n.parent.children[n.name] == n }

func (n *node) attachTo(parent *node, name string) {
	n.parent, n.name, parent.children[name] = parent, name, n
}

func (n *node) detachFromParent() {
	if n.isAttached() {
		delete(n.parent.children, n.name)
		if len(n.handles) > 0 {
			n.parent.updateDetachedFiles(n)
		}
	}
}

// getPath returns the stored path. That of a directory ends with a slash, unless it is empty.
func (n *node) getPath() string {
	if n.isVolumeRoot() {
		return n.volume.prefix
	}
	return n.parent.getPath() + n.name + n.entry.suffix
}

// isUnpublished reports whether the node is a new file that other mounts cannot see yet.
func (n *node) isUnpublished() bool { return n.fileType.IsRegular() && !n.entry.isStored() }

// isDroppedCreation reports whether the node is a new file that has lost its edit and its name, which another file may have.
func (n *node) isDroppedCreation() bool {
	return n.isUnpublished() && n.edit == nil && !n.isUnlinked && !n.isAttached()
}

// isEmptyCreation reports whether the node is an unpublished file without content. It must not hide another mount's save of its name.
func (n *node) isEmptyCreation() bool {
	return n.isUnpublished() && n.creation != nil && n.getSize() == 0
}
