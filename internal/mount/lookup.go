//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const maxNameLength = 255

// Lookup lets the kernel cache only the names of directories. It reads no content, because the kernel holds the directory's lock.
func (f *fileSystem) Lookup(interrupted <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	defer f.threads.UpdateThread(header.Pid, func(sender *thread) {
		sender.lastLookup = resolvedName{out.NodeId, header.NodeId, name}
		sender.reopening.recordLookup(out.NodeId)
		sender.repeatedStat.recordLookup(out.NodeId)
	})
	return f.serveRequest(interrupted, header, func(ctx context.Context, parent *node) error {
		if parent.volume == nil && parent.parent != nil {
			return f.lookUpSnapshot(ctx, parent, name, out)
		}
		if parent.volume == nil {
			return f.lookUpAllocation(ctx, parent, name, out)
		}
		if f.lookUpLocally(parent, name, out) {
			return nil
		}
		defer recordDuration(&f.metrics.lookupLatency, time.Now())
		var sender procfs.Process
		var mayHaveEdit bool
		if f.runLocked(func() {
			isEdited := func(child *node) bool { return child != nil && child.name == name && child.edit != nil }
			mayHaveEdit = isEdited(parent.children[name]) || slices.ContainsFunc(parent.detachedFiles, isEdited)
		}); mayHaveEdit {
			sender = f.threads.findProcess(header)
		}
		child, err := f.resolveName(ctx, parent, name, func(child *node) {
			if own := parent.findOwnEdit(name, sender); own != nil && child.fileType.IsRegular() {
				// The kernel does not learn of child, so it would never forget it.
				if child.lookupCount == 0 {
					child.detachFromParent()
					delete(f.nodes, child.id)
				}
				child = own.getKernelNode()
			}
			f.fillEntry(child, out, child.fileType.IsDir())
		})
		if err == nil && child == nil {
			return f.lookUpSnapshotDirectory(parent, name, out)
		}
		// Only the creation itself gets an errOutdatedNode that the kernel repeats, and its repetition finds the name.
		if errors.Is(err, errOutdatedNode) && procfs.IsCreatingName(header.Pid, name) {
			return syscall.ENOENT
		}
		return err
	})
}

// resolveName reads a name of parent, and returns its node, which it creates if necessary, or nil. It calls use with the mutex held.
func (f *fileSystem) resolveName(ctx context.Context, parent *node, name string, use func(*node)) (child *node, err error) {
	var isInodeTaken bool
	check := func(found *entry) (err error) {
		if err = f.confirmParent(ctx, parent, found); err == nil {
			isInodeTaken, err = f.isInodeTaken(ctx, parent, name, found)
		}
		return err
	}
	err = f.refreshName(ctx, parent, name, false, check, func(current *node, found *entry) {
		if child = cmp.Or(current, f.findReturnedDirectory(parent, name, found)); child != current {
			child.attachTo(parent, name)
			child.updateEntry(found)
		}
		if child == nil && found.isPresent() {
			if child = f.addNode(parent.volume, parent, name, *found); isInodeTaken {
				child.substituteID = makeFileID(rand.Uint64())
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
	child := parent.children[name]
	isFound = child != nil && child.isUnpublished() && !child.isEmptyCreation()
	if isFound {
		f.fillEntry(child, out, false)
	}
	return isFound
}

// fillEntry gives the kernel one more reference to n. The caller holds the mutex.
func (f *fileSystem) fillEntry(n *node, out *fuse.EntryOut, mayCacheName bool) {
	n.lookupCount++
	out.NodeId, n.hasUnresolvedName = n.id, false
	if n.isSubdirectory() && n.substituteID == 0 {
		n.volume.inodeOwnerIDs[n.entry.fileID] = n.id
	}
	f.fillAttributes(n, &out.Attr)
	// The kernel follows a cached link without any request that could validate it.
	if mayCacheName && (n.fileType.IsDir() || n.fileType.IsRegular() && !f.isUsedBySamba.Load()) {
		out.SetEntryTimeout(n.getRemainingTimeout())
		n.recordCachedName()
	} else if time.Since(n.cachedAt) > cacheTimeout {
		// The kernel may process two replies that are closer in either order.
		n.cachedAt = time.Time{}
	}
	out.SetAttrTimeout(n.getAttributeTimeout())
}

// checkName reports whether name fits the limits in the directory parentPath, with suffixLength further bytes in its stored path.
func checkName(parentPath, name string, suffixLength int) error {
	if len(name) > maxNameLength || len(parentPath)+len(name)+suffixLength > history.MaxPathLength {
		return syscall.ENAMETOOLONG
	}
	return nil
}

// readName reads what is stored under a name of parent, with one quorum read.
func (f *fileSystem) readName(ctx context.Context, parent *node, name string, withData bool) (entry, error) {
	if found, isKnown := f.findUnchangingEntry(parent, name); isKnown {
		return found, nil
	}
	v := parent.volume
	if err := v.pathLock.Acquire(ctx, sharedWeight); err != nil {
		return entry{}, err
	}
	defer v.pathLock.Release(sharedWeight)
	var parentPath string
	var hasMarker bool
	f.runLocked(func() {
		child := parent.children[name]
		parentPath, hasMarker = parent.getPath(), child != nil && child.fileType.IsDir() && child.entry.isStored()
	})
	if err := checkName(parentPath, name, 0); err != nil {
		return entry{}, err
	}
	// Unlike a search for any file in the directory, a read of its marker waits for no write to those files.
	if hasMarker {
		if found, err := f.readPath(ctx, v, parentPath+name+"/", false); err != nil || found.fileType.IsDir() {
			return found, err
		}
	}
	return f.readPath(ctx, v, parentPath+name, withData)
}

// readPath returns the file at path, else the symbolic link, else the directory. A path that ends with a slash is only a marker.
func (f *fileSystem) readPath(ctx context.Context, v *volume, path string, withData bool) (found entry, err error) {
	query, startedAt := history.Query{Kind: history.QueryFile, Path: path}, time.Now()
	if !strings.HasSuffix(path, "/") {
		query.FallbackSuffix = posixattr.LinkSuffix
	}
	var result engine.ReadResult
	singleAttempt := v.Store
	singleAttempt.Timeout = 0
	err = engine.RepeatWhileUnavailable(ctx, v.Timeout, func() (err error) {
		result, err = singleAttempt.ReadQuorum(ctx, coordinator.ReadOptions{Query: query, WithData: withData})
		withData = false // Only a read of the content must wait for missing fragments.
		return err
	})
	if err != nil {
		return entry{}, err
	}
	answer := result.Answer
	if blob, isInline := answer.GetInlineBlob(); isInline && result.Data != nil {
		f.cache.AddBlob(v.Allocation, blob, result.Data)
	}
	candidates := answer.Entries
	if answer.File != nil {
		candidates = []history.Entry{{Path: path, File: *answer.File}}
	}
	for i := 0; i < len(candidates) && !found.isPresent(); i++ {
		if candidate := f.convertEntry(&candidates[i]); candidates[i].Path == strings.TrimSuffix(path, "/")+candidate.suffix {
			found = candidate
			found.version = answer.Version
			found.content = content.NewFileVersion(v.makeEntrySource(candidates[i].Path, &found), &candidates[i].File)
		}
	}
	found.version, found.readAt = answer.Version, startedAt
	return found, nil
}

// readPathAt is readPath at an earlier version of the allocation.
func (f *fileSystem) readPathAt(ctx context.Context, v *volume, path string, version uint64) (entry, error) {
	return f.readPath(ctx, f.newVolume(v.Handle.AtVersion(version), v.Allocation, v.inodeMask), path, false)
}

func (f *fileSystem) convertEntry(listed *history.Entry) entry {
	if listed.IsPrefix || (strings.HasSuffix(listed.Path, "/") && listed.File.Size > 0) {
		implicit := f.makeImplicitDirectory(listed.Path)
		implicit.hasContentAtMarkerPath = !listed.IsPrefix
		return implicit
	}
	return makeEntry(listed.Path, &listed.File)
}

// refreshName reads a name, passes that to check, and updates or detaches its node.
// It then calls use with the mutex held, and with that node or nil.
func (f *fileSystem) refreshName(
	ctx context.Context, parent *node, name string, withData bool, check func(*entry) error, use func(*node, *entry),
) error {
	for {
		var child *node
		f.runLocked(func() { child = parent.children[name] })
		found, err := f.readName(ctx, parent, name, withData)
		if err == nil && child != nil {
			err = f.followMarker(ctx, child, &found)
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
			parent.lookupVersion = max(parent.lookupVersion, found.version)
			// This mount may have removed the name after the read.
			if isRemoved = child != nil && parent.children[name] == nil && found.version < parent.removalVersion; isRemoved {
				return
			}
			if isMerged = f.mergeEntry(parent.children[name], &found, locked); isMerged {
				use(parent.children[name], &found)
			}
			child = parent.children[name]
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
func (f *fileSystem) mergeEntry(n *node, found *entry, locked *node) bool {
	switch {
	case n == nil || found.version < n.entry.version && found.stamp != n.entry.stamp:
		return true
	case found.stamp == n.entry.stamp && found.fileType == n.fileType, n.isSameDirectory(found):
		n.updateEntry(found)
		return true
	case n == locked:
	case n.tryAcquireLock():
		defer n.releaseLock()
	default:
		return false
	}
	isAppended := found.fileID == n.entry.fileID && found.appendBase == n.entry.appendBase
	switch {
	case n.isUnpublished():
		// A read from before the creation may have found a file that was deleted since.
		if n.isEmptyCreation() && found.size > 0 && found.version >= n.creation.minVersion {
			n.detachFromParent()
		}
	case !isAppended || found.fileType != n.fileType || (n.edit != nil && !n.edit.isAppend):
		n.detachFromParent()
	case found.content != nil || (len(n.handles) == 0 && n.edit == nil):
		n.adoptVersion(found)
	default:
		// A listing lacks the extents that the open file needs.
		return false
	}
	return true
}

// updateEntry takes a later reading of the same content.
func (n *node) updateEntry(found *entry) {
	known := n.entry
	if found.version >= max(known.version, known.attributeVersion) {
		n.entry = *found
	}
	if n.entry.readAt, n.entry.content = found.readAt, found.content; found.content == nil {
		n.entry.content = known.content
	}
}

// adoptVersion replaces the stored content of a file, and moves any unsaved appends to its end. The caller holds both locks.
func (n *node) adoptVersion(found *entry) {
	if e := n.edit; e != nil {
		e.draft.ReplacePrefix(n.entry.size, found.content)
		e.shared, e.size = sharedContent{version: found.content}, e.draft.GetSize()
	}
	n.setAdoptedVersion(found)
}

// setAdoptedVersion leaves any edit to the caller, which holds both locks.
func (n *node) setAdoptedVersion(found *entry) {
	n.recordAdoptedSize(n.entry.size, found.size)
	n.entry, n.hasOutdatedPages, n.hasOutdatedSize, n.hasAdoptedVersion = *found, true, true, true
}

// refreshNode reads the name of n again, unless n has lost it. Of unpublished files, only an empty one needs that, and only withData.
func (f *fileSystem) refreshNode(ctx context.Context, n *node, withData bool) error {
	var parent *node
	var name string
	var isRoot, isAttached bool
	f.runLocked(func() {
		parent, name, isRoot = n.parent, n.name, n.isVolumeRoot()
		isAttached = n.isAttached() && (!n.isUnpublished() || withData && n.isEmptyCreation())
	})
	switch {
	case isRoot:
		return f.refreshRoot(ctx, n)
	case isAttached:
		return f.refreshName(ctx, parent, name, withData, func(*entry) error { return nil }, func(*node, *entry) {})
	default:
		return nil
	}
}

// refreshRoot reads the marker of a mounted prefix. The root of an allocation has none.
func (f *fileSystem) refreshRoot(ctx context.Context, root *node) error {
	if f.config.Prefix == "" {
		return nil
	}
	found, err := f.readPath(ctx, root.volume, f.config.Prefix, false)
	if err != nil {
		return err
	}
	if found.fileType != fs.ModeDir {
		implicit := f.makeImplicitDirectory(f.config.Prefix)
		implicit.version, implicit.readAt = found.version, found.readAt
		found = implicit
	}
	f.runLocked(func() { root.updateEntry(&found) })
	return nil
}
