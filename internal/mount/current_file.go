//go:build linux

package mount

import (
	"context"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// reopening is an open that has failed with tree.ErrOutdatedNode, and that the kernel repeats once. It is zero if there is none.
type reopening struct {
	// refusedID is the node of the failed request, and lookedUpID that of the thread's last lookup since.
	refusedID, lookedUpID uint64
}

// resolvedName is the result of a lookup.
type resolvedName struct {
	nodeID, parentID uint64
	name             string
}

// recordLookup takes 0 for a failed lookup, which ends the repetition.
func (r *reopening) recordLookup(nodeID uint64) {
	if nodeID == 0 {
		*r = reopening{}
	} else if r.refusedID != 0 {
		r.lookedUpID = nodeID
	}
}

func (r reopening) isRepeatedBy(n *node) bool { return n.ID == r.lookedUpID || n.ID == r.refusedID }

func (f *fileSystem) expectReopening(threadID uint32, refused *node) {
	f.threads.UpdateThread(threadID, func(sender *thread) { sender.reopening = reopening{refusedID: refused.ID} })
}

func (f *fileSystem) takeReopening(threadID uint32) (taken reopening, lastLookup resolvedName) {
	f.threads.UpdateThread(threadID, func(sender *thread) {
		taken, lastLookup, sender.reopening = sender.reopening, sender.lastLookup, reopening{}
	})
	return taken, lastLookup
}

// useCurrentFile calls use, with the mutex held, if n has the version that its name had at some time during the caller's system call.
// Otherwise it returns tree.ErrOutdatedNode. It reads the name itself, unless a lookup is known to belong to the call.
func (f *fileSystem) useCurrentFile(
	ctx context.Context, n *node, refused reopening, isResolvedByCall, withData bool, use func() error,
) (err error) {
	var isUsed, isAttached bool
	var parent *node
	var name string
	useIf := func(isCurrent func() bool) {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		// A node that keeps its name lacks its content only if a save on this mount has overtaken the read.
		if isUsed = isCurrent() && n.Entry.Content != nil; isUsed {
			err = use()
		}
		parent, name, isAttached = n.getParent(), n.Name, n.IsAttached()
	}
	useIf(func() bool { return n.ID == refused.lookedUpID || isResolvedByCall && n.IsAttached() })
	for !isUsed && isAttached {
		if err := f.refreshNode(ctx, n, withData); err != nil {
			return err
		}
		// After a rename on this mount, the read of the earlier name says nothing about n.
		useIf(func() bool { return n.IsAttached() && n.getParent() == parent && n.Name == name })
	}
	if !isUsed && n.ID == refused.refusedID {
		isCurrent, err := f.refreshUnnamedFile(ctx, n)
		if err != nil {
			return err
		}
		useIf(func() bool { return isCurrent || n.IsUnlinked || n.IsUnpublished() && n.edit != nil })
	}
	if !isUsed {
		return tree.ErrOutdatedNode
	}
	return err
}

// isUnusedFile reports whether n is a stored file of which no program needs a particular version. The caller holds the mutex.
func (n *node) isUnusedFile() bool {
	return n.FileType.IsRegular() && n.Entry.IsStored() && !n.IsUnlinked && len(n.handles) == 0 && n.edit == nil
}

// refreshUnnamedFile updates a node that the kernel may reach without a lookup: by a bind mount, or by a descriptor with O_PATH.
// No other node can take its place there, so it adopts the current version of its file, unless it is in use.
func (f *fileSystem) refreshUnnamedFile(ctx context.Context, n *node) (isCurrent bool, err error) {
	found, err := n.ReadOwnName(ctx)
	if err != nil {
		return false, err
	}
	if err := n.acquireLock(ctx); err != nil {
		return false, err
	}
	defer n.releaseLock()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case found.FileID != n.Entry.FileID:
		return false, nil
	case found.Stamp == n.Entry.Stamp:
		n.UpdateEntry(&found)
	case found.Version < n.Entry.Version:
	case n.isUnusedFile():
		n.adoptVersion(&found)
	default:
		return false, nil
	}
	return true, nil
}

// supportsDirectIO is true since Linux 6.6. Before it, a direct handle cannot be mapped, and its writes do not update cached pages.
func (f *fileSystem) supportsDirectIO() bool {
	return f.server.KernelSettings().Flags64()&fuse.CAP_DIRECT_IO_ALLOW_MMAP != 0
}

// bypassOutdatedCache keeps the new handle h from the pages and the size that the kernel has of an earlier version of its node.
// The reply to an open has no attributes, and the kernel drops those of any reply that an invalidation or another reply overtakes.
// So only direct reads are certain to reach the end. A writable handle can miss it only if a later version exists, so that its save
// conflicts. The caller holds the mutex; an invalidation without pages waits for no request.
func (f *fileSystem) bypassOutdatedCache(h *fileHandle, out *fuse.OpenOut) {
	n := h.node
	if !n.hasAdoptedVersion {
		return
	}
	if n.hasOutdatedSize && n.hasOutdatedPages {
		f.server.InodeNotify(n.ID, withoutPages, 0)
	}
	// Only an open for reading has checked the kernel's size, from which an append continues.
	n.hasOutdatedSize = n.hasOutdatedSize && !h.isReadable
	out.OpenFlags &^= fuse.FOPEN_KEEP_CACHE
	if !h.isWritable && f.supportsDirectIO() {
		h.hasDirectReads = true
		out.OpenFlags |= fuse.FOPEN_DIRECT_IO
	}
}

// findOwnEdit returns the node, or nil, in which p has unsaved content for a name of the directory n that another file has by now.
// A program that opens its output again, as ffmpeg does, must not read another's save into its own. The caller holds the mutex.
func (n *node) findOwnEdit(name string, p procfs.Process) *node {
	for _, detached := range slices.Backward(n.DetachedFiles) {
		child := asNode(detached)
		e := child.edit
		hasName := child.Name == name && child.Parent == n.Node && !child.IsUnlinked
		if e == nil || !hasName || e.IsOnlyAppend() || e.HasFailed || e.IsFenced || e.Size == 0 {
			continue
		}
		if !p.IsHidden() && (e.Saver == p || e.Saver.UserID == p.UserID && e.Writers[p.ID]) {
			return child
		}
	}
	return nil
}
