//go:build linux

package mount

import (
	"context"
	"io/fs"
	"strings"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/posixattr"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	maxNameLength = 255
	// maxUnopenedCount is the number of lookups without an open after which a thread's lookups are taken for those of stat.
	maxUnopenedCount = 3
	// lockUseTimeout is how long after a lock stat stays exact. SQLite uses it to find another machine's journal.
	lockUseTimeout = 10 * time.Second
)

// contentScope is how much of a file's content a read of its name brings.
type contentScope int

const (
	withoutContent contentScope = iota
	withInlineContent
	// withStripe also covers a file of one stripe, even if that is cached.
	withStripe
)

// Lookup lets the kernel cache the name of a file only for a thread that seems not to open it.
// So an open begins with a lookup, which is its one quorum read, and brings a small file's content.
func (f *fileSystem) Lookup(interrupted <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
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
		scope, mayCacheName := f.predictUse(header.Pid, parent, name)
		var child *node
		err := f.refreshName(ctx, parent, name, scope, func(current *node, found *entry) {
			if child = current; child == nil && found.isPresent() {
				child = f.addNode(parent.volume, parent, name, *found)
			}
			if child != nil {
				f.fillEntry(child, out, mayCacheName || child.fileType.IsDir())
			}
		})
		f.threads.updateThread(header.Pid, func(sender *thread) { sender.recordLookup(name, child) })
		if err == nil && child == nil {
			return f.lookUpAbsentName(ctx, parent, name, out)
		}
		return err
	})
}

// predictUse judges a lookup by what followed the thread's previous ones, because the kernel does not name the system call.
func (f *fileSystem) predictUse(threadID uint32, parent *node, name string) (scope contentScope, mayCacheName bool) {
	var sender thread
	var isKnown, usesLocks bool
	f.threads.updateThread(threadID, func(found *thread) { sender = *found })
	f.runLocked(func() {
		isKnown, usesLocks = parent.children[name] != nil, len(parent.volume.locks) > 0 || time.Since(parent.volume.lockedAt) < lockUseTimeout
	})
	if sender.unreadCount == 0 && sender.hasRead && !isKnown {
		scope = withStripe
	} else if sender.unreadCount < maxUnopenedCount {
		scope = withInlineContent
	}
	return scope, (sender.unopenedCount >= maxUnopenedCount && !usesLocks) || parent.volume.isSnapshot()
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
	out.NodeId = n.id
	f.fillAttributes(n, &out.Attr)
	out.SetAttrTimeout(n.entry.getRemainingTimeout())
	// An open through a cached link would reach its earlier target.
	isCheckedAtOpen := n.fileType.IsRegular() && !f.isUsedBySamba.Load()
	if mayCacheName && (n.fileType.IsDir() || isCheckedAtOpen || n.volume.isSnapshot()) {
		out.SetEntryTimeout(out.AttrTimeout())
		n.cachedAt = time.Now()
	} else if time.Since(n.cachedAt) > cacheTimeout {
		// The kernel may process two replies that are closer in either order.
		n.cachedAt = time.Time{}
	}
}

// checkName reports whether name, with the longest suffix, fits the limits in the directory parentPath.
func checkName(parentPath, name string) error {
	if len(name) > maxNameLength || len(parentPath)+len(name)+len(posixattr.LinkSuffix) > history.MaxPathLength {
		return syscall.ENAMETOOLONG
	}
	return nil
}

// readName reads what is stored under a name of parent, with one quorum read.
func (f *fileSystem) readName(ctx context.Context, parent *node, name string, scope contentScope) (entry, error) {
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
	if err := checkName(parentPath, name); err != nil {
		return entry{}, err
	}
	// Unlike a search for any file in the directory, a read of its marker waits for no write to those files.
	if hasMarker {
		if found, err := f.readPath(ctx, v, parentPath+name+"/", withoutContent); err != nil || found.fileType.IsDir() {
			return found, err
		}
	}
	return f.readPath(ctx, v, parentPath+name, scope)
}

// readPath returns the file at path, else the symbolic link, else the directory. A path that ends with a slash is only a marker.
func (f *fileSystem) readPath(ctx context.Context, v *volume, path string, scope contentScope) (found entry, err error) {
	query, startedAt := history.Query{Kind: history.QueryFile, Path: path, MayPin: true}, time.Now()
	if !strings.HasSuffix(path, "/") {
		query.FallbackSuffix = posixattr.LinkSuffix
	}
	result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query, WithData: scope != withoutContent, WithStripe: scope == withStripe})
	if err != nil {
		return entry{}, err
	}
	answer := result.Answer
	if blob, isInline := answer.GetInlineBlob(); isInline && result.Data != nil {
		f.cache.AddBlob(v.Allocation, blob, result.Data)
	} else if data := result.TakeStripe(); len(data) > 0 && int64(len(data)) == answer.File.Extents[0].Blob.Size {
		f.cache.AddBlob(v.Allocation, answer.File.Extents[0].Blob, data)
	}
	candidates := answer.Entries
	if answer.File != nil {
		candidates = []history.Entry{{Path: path, File: *answer.File}}
	}
	for i := 0; i < len(candidates) && !found.isPresent(); i++ {
		if candidate := f.convertEntry(&candidates[i]); candidates[i].Path == strings.TrimSuffix(path, "/")+candidate.suffix {
			found = candidate
			source := v.makeFileSource(candidates[i].Path, found.fileVersion, answer.Version)
			found.content = content.NewVersion(source, candidates[i].File.Extents)
		}
	}
	found.version, found.readAt = answer.Version, startedAt
	return found, nil
}

func (f *fileSystem) convertEntry(listed *history.Entry) entry {
	if listed.IsPrefix || (strings.HasSuffix(listed.Path, "/") && listed.File.Size > 0) {
		return f.makeImplicitDirectory(listed.Path)
	}
	return makeEntry(listed.Path, &listed.File)
}

// refreshName reads a name, and updates or detaches its node. It then calls use with the mutex held, and with that node or nil.
func (f *fileSystem) refreshName(ctx context.Context, parent *node, name string, scope contentScope, use func(*node, *entry)) error {
	for {
		var child *node
		f.runLocked(func() { child = parent.children[name] })
		found, err := f.readName(ctx, parent, name, scope)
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
	case n == nil || found.isSupersededBy(&n.entry):
		return true
	case found.stamp == n.entry.stamp && found.fileType == n.fileType, found.fileType.IsDir() && n.fileType.IsDir():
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
	if found.version >= known.version {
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
	n.entry, n.hasOutdatedPages = *found, true
}

// refreshNode reads the name of n again, unless n has lost it. Of unpublished files, only an empty one needs that, and only with content.
func (f *fileSystem) refreshNode(ctx context.Context, n *node, scope contentScope) error {
	var parent *node
	var name string
	var isRoot, isAttached bool
	f.runLocked(func() {
		parent, name, isRoot = n.parent, n.name, n.isVolumeRoot()
		isAttached = n.isAttached() && (!n.isUnpublished() || scope != withoutContent && n.isEmptyCreation())
	})
	switch {
	case isRoot:
		return f.refreshRoot(ctx, n)
	case isAttached:
		return f.refreshName(ctx, parent, name, scope, func(*node, *entry) {})
	default:
		return nil
	}
}

// refreshRoot reads the marker of a mounted prefix. The root of an allocation has none.
func (f *fileSystem) refreshRoot(ctx context.Context, root *node) error {
	if f.config.Prefix == "" {
		return nil
	}
	found, err := f.readPath(ctx, root.volume, f.config.Prefix, withoutContent)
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
