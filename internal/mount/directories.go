//go:build linux

package mount

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The node of a directory stands for its marker, and not for its path: a process may keep it as its working directory while another
// mount gives its name to another one. Reads below it count only once it is confirmed, and changes of its names are conditional on it.
// A directory without a marker is known by the absence of one, by its parent, and by its files (unmarked_directories.go).

const (
	// currentVersion makes confirmDirectory read in any case.
	currentVersion = math.MaxUint64
	// maxMarkerVersions bounds the reads of followMarker.
	maxMarkerVersions = 100
)

// isSameDirectory reports whether found, which was read at the path of n, is that directory. The caller holds the mutex.
func (n *node) isSameDirectory(found *entry) bool {
	switch {
	case !n.fileType.IsDir() || !found.fileType.IsDir() || n.isRenamedAway:
		return false
	case n.entry.isStored():
		return found.stamp == n.entry.stamp
	default:
		return !found.isStored() || found.fileID == deriveDirectoryID(n.getPath())
	}
}

// listIdentifyingDirectories returns the directory n and its ancestors, up to the first whose marker is at its path.
// It omits the root of the volume, which is a path. The caller holds the mutex.
func (n *node) listIdentifyingDirectories() (directories []*node) {
	for ; !n.isVolumeRoot(); n = n.parent {
		if directories = append(directories, n); n.entry.isStored() && !n.entry.isRemoved {
			break
		}
	}
	return directories
}

// confirmDirectory returns errOutdatedNode if something else has taken the path of directory. It reads nothing if that was ruled out
// at minVersion or later. A rename writes all files that it moves, so for one file, minVersion need only be that file's version.
func (f *fileSystem) confirmDirectory(ctx context.Context, directory *node, minVersion uint64) error {
	if directory.volume == nil || directory.volume.isSnapshot() {
		return nil
	}
	isRead := map[*node]bool{}
	for {
		var reads errgroup.Group
		readCount := len(isRead)
		f.runLocked(func() {
			for _, n := range directory.listIdentifyingDirectories() {
				if n.entry.version < minVersion && !isRead[n] {
					isRead[n] = true
					reads.Go(func() error { return f.refreshDirectory(ctx, n) })
				}
			}
		})
		if err := reads.Wait(); err != nil || len(isRead) == readCount {
			return err
		}
	}
}

// confirmParent is confirmDirectory for what a lookup has found.
func (f *fileSystem) confirmParent(ctx context.Context, parent *node, found *entry) error {
	if found.isStored() {
		if err := f.confirmDirectory(ctx, parent, found.fileVersion); err != nil {
			return err
		}
		return f.confirmUnmarkedDirectories(ctx, parent, found.fileVersion)
	}
	err := f.confirmDirectory(ctx, parent, found.version)
	if found.isPresent() || !errors.Is(err, errOutdatedNode) {
		return err
	}
	// The kernel repeats no mkdir or symlink whose lookup has failed. While it may have reached parent by a cached name,
	// the absence is the right answer for that path, and the creation itself gets errOutdatedNode.
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, n := range parent.listIdentifyingDirectories() {
		if n.entry.hasSuccessor && time.Since(n.cachedAt) < 2*cacheTimeout {
			return nil
		}
	}
	return err
}

// refreshDirectory returns errOutdatedNode if the name of n has another directory, a file or a link. An absent name is no error.
func (f *fileSystem) refreshDirectory(ctx context.Context, n *node) error {
	found, err := f.readOwnEntry(ctx, n)
	if err == nil {
		err = f.followMarker(ctx, n, &found)
	}
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case found.version < n.entry.version:
	case n.isSameDirectory(&found):
		n.updateEntry(&found)
		// A directory that has returned to its name needs its node again, or a rename on this mount would not move its open files.
		if n.parent.children[n.name] == nil && n.lookupCount > 0 && !n.isUnlinked && found.version >= n.parent.removalVersion {
			n.attachTo(n.parent, n.name)
		}
	case !found.isPresent():
		n.entry.version, n.entry.isRemoved = found.version, true
	default:
		n.entry.hasSuccessor = found.fileType.IsDir()
		n.detachFromParent()
		return errOutdatedNode
	}
	return nil
}

// findReturnedDirectory returns the node, or nil, that found had under the same name before another mount renamed it and back.
// The caller holds the mutex.
func (f *fileSystem) findReturnedDirectory(parent *node, name string, found *entry) *node {
	n := f.nodes[parent.volume.inodeOwnerIDs[found.fileID]]
	if n == nil || n.parent != parent || n.name != name || n.isUnlinked || !n.entry.isStored() || found.version < n.entry.version {
		return nil
	}
	if !n.isSameDirectory(found) {
		return nil
	}
	return n
}

// readOwnEntry reads the name of n without content, and again if this mount renames n meanwhile.
func (f *fileSystem) readOwnEntry(ctx context.Context, n *node) (found entry, err error) {
	for isRenamed := true; isRenamed && err == nil; {
		var parent *node
		var name string
		f.runLocked(func() { parent, name = n.parent, n.name })
		found, err = f.readName(ctx, parent, name, false)
		f.runLocked(func() { isRenamed = n.parent != parent || n.name != name })
	}
	return found, err
}

// followMarker gives n the marker found, if the history shows that puts have written it in place, as `ostraka put -r` and S3 clients do.
// Each put makes a new file, but the directory stays. Without that history, found counts as another directory.
func (f *fileSystem) followMarker(ctx context.Context, n *node, found *entry) error {
	var known entry
	var path string
	f.runLocked(func() {
		if n.fileType.IsDir() && found.fileType.IsDir() && !n.isSameDirectory(found) {
			known, path = n.entry, strings.TrimSuffix(n.getPath(), "/")
		}
	})
	later := *found
	for count := 0; path != "" && count < maxMarkerVersions && later.isStored() && later.fileVersion > known.version; count++ {
		earlier, err := f.readPathAt(ctx, n.volume, path, later.fileVersion-1)
		if errors.Is(err, engine.ErrVersionPruned) || errors.Is(err, engine.ErrPermission) {
			return nil
		}
		isRenamedHere := earlier.stamp != later.stamp && !later.contentTime.Equal(later.changeTime)
		// A marker that was stored by its own rename has equal times. It has a proposed ID, which no put in place gives.
		hasReplacedMarker := earlier.isStored() && later.fileID != earlier.fileID && later.fileID&history.ProposedFileIDBit != 0
		if err != nil || !earlier.fileType.IsDir() || isRenamedHere || hasReplacedMarker {
			return err
		}
		if earlier.contentVersion == known.contentVersion {
			f.runLocked(func() {
				if n.entry.stamp == known.stamp && n.entry.version <= found.version {
					n.entry = *found
				}
			})
			return nil
		}
		later = earlier
	}
	return nil
}

// enterDirectory precedes an opendir or a chdir, whose node the kernel may have taken from its cache. No later call could correct that.
func (f *fileSystem) enterDirectory(ctx context.Context, n *node) error {
	if err := f.confirmDirectory(ctx, n, currentVersion); err != nil {
		return err
	}
	var version uint64
	if f.runLocked(func() { version = n.entry.version }); n.volume != nil {
		if err := f.confirmUnmarkedDirectories(ctx, n, version); err != nil {
			return err
		}
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The repetition then fails to find the name, or, in a working directory, finds it empty.
	if n.entry.isRemoved && n.isAttached() {
		n.detachFromParent()
		return errOutdatedNode
	}
	return nil
}

func (f *fileSystem) Access(interrupted <-chan struct{}, in *fuse.AccessIn) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) (err error) {
		if n.fileType.IsDir() {
			return f.enterDirectory(ctx, n)
		}
		if err := f.refreshIfExpired(ctx, n); err != nil {
			return err
		}
		f.runLocked(func() { err = n.checkAccess(in.Uid, in.Mask) })
		return err
	})
}
