//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// Lookup lets the kernel cache only the names of directories.
func (f *fileSystem) Lookup(interrupted <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer f.threads.UpdateThread(header.Pid, func(sender *thread) {
		sender.lastLookup = resolvedName{out.NodeId, header.NodeId, name}
		sender.reopening.recordLookup(out.NodeId)
		sender.repeatedStat.recordLookup(out.NodeId)
	})
	return f.serveRequest(interrupted, header, func(ctx context.Context, parent *node) error {
		if parent.volume == nil {
			return f.lookUpAllocation(ctx, parent, name, out)
		}
		if f.lookUpLocally(parent, name, out) {
			return nil
		}
		defer recordDuration(&f.metrics.lookupLatency, time.Now())
		var resolvedID uint64
		lookup := f.traceLookup(header.Pid, parent, name)
		defer func() { f.endLookup(lookup, resolvedID) }()
		if f.isAbsenceAssumed(lookup, parent, name) {
			return f.lookUpSnapshotDirectory(parent, name, out)
		}
		if f.lookUpForUnlink(lookup, parent, name, out) {
			return nil
		}
		if isFound, err := f.lookUpInScan(ctx, lookup, parent, name, out); isFound || err != nil {
			return err
		}
		defer f.threads.excludeWait(header.Pid, time.Now())
		f.startReads(lookup, parent)
		var sender procfs.Process
		var mayHaveEdit bool
		if f.runLocked(func() {
			isEdited := func(child *tree.Node) bool { return child != nil && child.Name == name && asNode(child).edit != nil }
			mayHaveEdit = isEdited(parent.Children[name]) || slices.ContainsFunc(parent.DetachedFiles, isEdited)
		}); mayHaveEdit {
			sender = f.threads.findProcess(header)
		}
		child, err := f.resolveName(ctx, parent, name, lookup, func(child *node) {
			resolvedID = child.ID
			lookup.recordFound(parent, child)
			if own := parent.findOwnEdit(name, sender); own != nil && child.FileType.IsRegular() {
				// The kernel does not learn of child, so it would never forget it.
				child.RemoveReferences(0)
				child = own.getKernelNode()
			}
			f.fillEntry(child, out, child.FileType.IsDir())
			out.SetEntryTimeout(max(out.EntryTimeout(), child.GetNameTimeout(lookup.read)))
		})
		if err == nil && child == nil {
			f.threads.UpdateThread(header.Pid, func(sender *thread) { sender.scan.recordAbsence() })
			return f.lookUpSnapshotDirectory(parent, name, out)
		}
		// Only the creation itself gets a tree.ErrOutdatedNode that the kernel repeats, and its repetition finds the name.
		if errors.Is(err, tree.ErrOutdatedNode) && procfs.IsCreatingName(header.Pid, name) {
			return syscall.ENOENT
		}
		return err
	})
}

// resolveName reads a name of parent, and returns its node, which it creates if necessary, or nil. It calls use with the mutex held.
func (f *fileSystem) resolveName(
	ctx context.Context, parent *node, name string, lookup *tracedLookup, use func(*node),
) (child *node, err error) {
	var isInodeTaken bool
	started, waitForParent := lookup.read, f.startParentRead(ctx, lookup, parent, name)
	check := func(found *tree.Entry) (err error) {
		if f.threads.recordLookupResult(lookup.threadID, found); !found.IsPresent() {
			waitForParent()
		}
		if err = parent.ConfirmParent(ctx, found, lookup.calledAt); err == nil {
			isInodeTaken, err = parent.IsInodeTaken(ctx, name, found)
		}
		return err
	}
	read := func() (found tree.Entry, err error) {
		found, err = parent.FinishRead(ctx, started, name)
		started = nil
		return found, err
	}
	err = f.refreshName(ctx, parent, name, read, check, func(current *node, found *tree.Entry) {
		if child = cmp.Or(current, asNode(parent.FindReturnedDirectory(name, found))); child != current {
			child.AttachTo(parent.Node, name)
			child.UpdateEntry(found)
		}
		if child == nil && found.IsPresent() {
			if child = f.addNode(parent.volume, parent, name, *found); isInodeTaken {
				child.SubstituteID = tree.MakeFileID(rand.Uint64())
			}
		}
		if child != nil {
			use(child)
		}
	})
	return child, err
}

// lookUpLocally answers for an unpublished file that has content.
func (f *fileSystem) lookUpLocally(parent *node, name string, out *fuse.EntryOut) (isFound bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	child := parent.getChild(name)
	isFound = child != nil && child.IsUnpublished() && !child.isEmptyCreation()
	if isFound {
		f.fillEntry(child, out, false)
	}
	return isFound
}

// fillEntry gives the kernel one more reference to n. The caller holds the mutex.
func (f *fileSystem) fillEntry(n *node, out *fuse.EntryOut, mayCacheName bool) {
	n.AddReference()
	out.NodeId, n.hasUnresolvedName = n.ID, false
	f.fillAttributes(n, &out.Attr)
	// The kernel follows a cached link without any request that could validate it.
	if mayCacheName && (n.FileType.IsDir() || n.FileType.IsRegular() && !f.isUsedBySamba.Load()) {
		out.SetEntryTimeout(n.getRemainingTimeout())
		n.RecordCachedName()
	} else if time.Since(n.CachedAt) > tree.CacheTimeout {
		// The kernel may process two replies that are closer in either order.
		n.CachedAt = time.Time{}
	}
	out.SetAttrTimeout(n.getAttributeTimeout())
}

// refreshName reads a name, passes that to check, and updates or detaches its node.
// It then calls use with the mutex held, and with that node or nil.
func (f *fileSystem) refreshName(
	ctx context.Context, parent *node, name string,
	read func() (tree.Entry, error), check func(*tree.Entry) error, use func(*node, *tree.Entry),
) error {
	for {
		var child *node
		f.runLocked(func() { child = parent.getChild(name) })
		found, err := read()
		if err == nil && child != nil {
			err = child.FollowMarker(ctx, &found)
		}
		if err == nil {
			err = f.settleUncertainSave(ctx, parent, name, &found)
		}
		if err == nil {
			err = check(&found)
		}
		if err != nil {
			return err
		}
		var isMerged, isRemoved bool
		merge := func(locked *node) {
			parent.LookupVersion = max(parent.LookupVersion, found.Version)
			parent.expireListedName(name)
			// This mount may have removed the name after the read.
			if isRemoved = child != nil && parent.getChild(name) == nil && found.Version < parent.RemovalVersion; isRemoved {
				return
			}
			if isMerged = f.mergeEntry(parent.getChild(name), &found, locked); isMerged {
				use(parent.getChild(name), &found)
			}
			child = parent.getChild(name)
		}
		if f.runLocked(func() { merge(nil) }); !isMerged && !isRemoved {
			busy := child
			if err := busy.acquireLock(ctx); err != nil {
				return err
			}
			f.runLocked(func() { merge(busy) })
			busy.releaseLock()
		}
		if isMerged {
			return nil
		}
	}
}

// mergeEntry updates n, which may be nil, from what a read found under its name, or detaches it if that is another file or version.
// It returns false if that needs the lock of n, because the difference may be a commit in progress.
// The caller holds the mutex, and the lock of locked unless that is nil.
func (f *fileSystem) mergeEntry(n *node, found *tree.Entry, locked *node) bool {
	switch {
	case n == nil || found.Version < n.Entry.Version && found.Stamp != n.Entry.Stamp:
		return true
	case found.Stamp == n.Entry.Stamp && found.FileType == n.FileType, n.IsSameDirectory(found):
		n.UpdateEntry(found)
		return true
	case n == locked:
	case n.tryAcquireLock():
		defer n.releaseLock()
	default:
		return false
	}
	isAppended := found.FileID == n.Entry.FileID && found.AppendBase == n.Entry.AppendBase
	switch {
	case n.IsUnpublished():
		// A read from before the creation may have found a file that was deleted since.
		if n.isEmptyCreation() && found.Size > 0 && found.Version >= n.creation.MinVersion {
			n.DetachFromParent()
		}
	case !isAppended || found.FileType != n.FileType || (n.edit != nil && !n.edit.IsOnlyAppend()):
		n.DetachFromParent()
	case found.Content != nil || (len(n.handles) == 0 && n.edit == nil):
		n.adoptVersion(found)
	default:
		// A listing lacks the extents that the open file needs.
		return false
	}
	return true
}

// adoptVersion replaces the stored content of a file, and moves any unsaved appends to its end. The caller holds both locks.
func (n *node) adoptVersion(found *tree.Entry) {
	if n.edit != nil {
		n.edit.Rebase(n.Entry.Size, found.Content)
	}
	n.setAdoptedVersion(found)
}

// setAdoptedVersion leaves any edit to the caller, which holds both locks.
func (n *node) setAdoptedVersion(found *tree.Entry) {
	n.recordAdoptedSize(n.Entry.Size, found.Size)
	n.Entry, n.hasOutdatedPages, n.hasOutdatedSize, n.hasAdoptedVersion = *found, true, true, true
}

// refreshNode reads the name of n again, unless n has lost it. Of unpublished files, only an empty one needs that, and only withData.
func (f *fileSystem) refreshNode(ctx context.Context, n *node, withData bool) error {
	var parent *node
	var name string
	var isRoot, isAttached bool
	f.runLocked(func() {
		parent, name, isRoot = n.getParent(), n.Name, n.IsVolumeRoot()
		isAttached = n.IsAttached() && (!n.IsUnpublished() || withData && n.isEmptyCreation())
	})
	switch {
	case isRoot:
		return n.RefreshRoot(ctx)
	case isAttached:
		read := func() (tree.Entry, error) { return parent.ReadName(ctx, name, withData) }
		return f.refreshName(ctx, parent, name, read, func(*tree.Entry) error { return nil }, func(*node, *tree.Entry) {})
	default:
		return nil
	}
}
