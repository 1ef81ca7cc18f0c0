//go:build linux

package mount

import (
	"context"
	"path"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// The kernel looks up a name before it creates or deletes it. The commit is conditional on what that lookup would read, so the lookup
// may assume the likely answer. A wrong assumption costs a refused write, and changes no result.

// isLastLookup reports whether name in parent is certain to be what the call acts on. Its path must be spelled as that of the name,
// because the target of a symbolic link could also lead through it.
func (f *fileSystem) isLastLookup(lookup *tracedLookup, parent *node, name string) bool {
	f.runLocked(func() {
		for n := parent; n.Parent != nil; n = n.getParent() {
			name = path.Join(n.Name, name)
		}
	})
	return lookup.call.HasAbsolutePath(lookup.threadID, path.Join(f.config.Directory, name))
}

// isAbsenceAssumed reports whether the lookup of an exclusive creation needs no read. Programs expect most directories to exist,
// as mkdir -p does, unless they have just made the parent.
func (f *fileSystem) isAbsenceAssumed(lookup *tracedLookup, parent *node, name string) (isAssumed bool) {
	// A refusal of all writes would hide EEXIST.
	if v := parent.volume; len(lookup.names) != 1 || f.config.IsReadOnly || !v.hasWriteGrant.Load() || v.mayBeReadOnly.Load() {
		return false
	}
	f.runLocked(func() {
		isLikely := lookup.call.Kind == procfs.CallCreateFile || lookup.call.Kind == procfs.CallCreateName && parent.isCreatedHere
		isAssumed = isLikely && !parent.hasHadCollision && parent.getChild(name) == nil
	})
	return isAssumed && f.isLastLookup(lookup, parent, name)
}

// lookUpForUnlink answers the lookup of an unlink with the file that the name last had, if no program here uses that.
func (f *fileSystem) lookUpForUnlink(lookup *tracedLookup, parent *node, name string, out *fuse.EntryOut) (isFound bool) {
	if len(lookup.names) != 1 || lookup.call.Kind != procfs.CallUnlink || !f.isLastLookup(lookup, parent, name) {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	child := parent.getChild(name)
	if isFound = child != nil && child.isUnusedFile(); isFound {
		f.fillEntry(child, out, false)
	}
	return isFound
}

// startParentRead reads parent beside a name that is likely to be absent, which would otherwise take a second round after any commit.
// That is the name of a creation, or the next one of a search in an allocation that changes. It returns the wait for that read.
func (f *fileSystem) startParentRead(ctx context.Context, lookup *tracedLookup, parent *node, name string) func() {
	var isLikely bool
	f.threads.UpdateThread(lookup.threadID, func(sender *thread) { isLikely = sender.isMissChanging })
	isLikely = isLikely || lookup.call != nil && lookup.call.MayCreate
	var read sync.WaitGroup
	if f.runLocked(func() { isLikely = isLikely && parent.getChild(name) == nil }); isLikely {
		read.Go(func() { parent.ReadDirectorySince(ctx, lookup.calledAt) })
	}
	return read.Wait
}

// recordLookupResult follows the read of a name for a thread. A search goes through directories that are present.
func (t *threadTable) recordLookupResult(threadID uint32, found *tree.Entry) {
	t.UpdateThread(threadID, func(sender *thread) {
		if !found.IsPresent() {
			sender.missVersion, sender.isMissChanging = found.Version, sender.missVersion != 0 && sender.missVersion != found.Version
		} else if !found.FileType.IsDir() {
			sender.missVersion, sender.isMissChanging = 0, false
		}
	})
}
