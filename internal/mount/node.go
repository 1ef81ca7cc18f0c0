//go:build linux

package mount

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/mount/bases"
	"github.com/picoleta/ostraka/internal/mount/frames"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// unknownSize is no file's size.
const unknownSize = -1

// node is one inode of the kernel, with its handles and its unsaved changes.
type node struct {
	*tree.Node
	// volume is nil for the directory of all allocations.
	volume *volume
	// lock is held during each change of the node, up to the end of its commit.
	lock chan struct{}

	// fileSystem.mutex guards the fields below. Changes of edit, and of a file's stamp, need lock too.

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
	// renamedAt is this mount's last rename of the file. hasUnresolvedName means that no lookup or listing has found it since.
	renamedAt         time.Time
	hasUnresolvedName bool
	// hasHadReader means that the file was opened for reading, other than by its creation.
	hasHadReader bool
	// creation is nil unless an open on this mount has created the file, and it still has that name.
	creation *bases.Origin
	// frames follows the opens of the files in the directory.
	frames frames.Sequences
	// pages are the listings of the directory from the last tree.CacheTimeout, in the order of their arrival.
	pages []*statPage
	// pageAhead is nil unless a page is being read for a scan that has yet to reach the directory. It is closed after that.
	pageAhead chan struct{}
	// isCreatedHere means that this mount has made the directory, and hasHadCollision that a creation in it has found its name taken.
	isCreatedHere, hasHadCollision bool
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
	copiedStamp tree.Stamp
}

// asNode returns nil for nil.
func asNode(n *tree.Node) *node {
	if n == nil {
		return nil
	}
	return n.Owner.(*node)
}

// IsOpen implements tree.Owner.
func (n *node) IsOpen() bool { return len(n.handles) > 0 }

// getParent needs the mutex.
func (n *node) getParent() *node { return asNode(n.Parent) }

// getChild returns nil if name has no node. The caller holds the mutex.
func (n *node) getChild(name string) *node { return asNode(n.Children[name]) }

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

// isDroppedCreation reports whether the node is a new file that has lost its edit and its name, which another file may have.
func (n *node) isDroppedCreation() bool {
	return n.IsUnpublished() && n.edit == nil && !n.IsUnlinked && !n.IsAttached()
}

// isEmptyCreation reports whether the node is an unpublished file without content. It must not hide another mount's save of its name.
func (n *node) isEmptyCreation() bool {
	return n.IsUnpublished() && n.creation != nil && n.getSize() == 0
}
