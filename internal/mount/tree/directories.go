//go:build linux

package tree

import (
	"context"
	"errors"
	"math"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The node of a directory stands for its marker, and not for its path: a process may keep it as its working directory while another
// mount gives its name to another one. Reads below it count only once it is confirmed, and changes of its names are conditional on it.
// A directory without a marker is known by the absence of one, by its parent, and by its files (unmarked_directories.go).

const (
	// CurrentVersion makes ConfirmDirectory read in any case.
	CurrentVersion = math.MaxUint64
	// maxMarkerVersions bounds the reads of FollowMarker.
	maxMarkerVersions = 100
)

// IsSameDirectory reports whether found, which was read at the path of n, is that directory. The caller holds the mutex.
func (n *Node) IsSameDirectory(found *Entry) bool {
	switch {
	case !n.FileType.IsDir() || !found.FileType.IsDir() || n.identity == identityLost:
		return false
	case n.Entry.IsStored():
		return found.Stamp == n.Entry.Stamp
	default:
		return !found.IsStored() || found.FileID == deriveDirectoryID(n.GetPath())
	}
}

// ListIdentifyingDirectories returns the directory n and its ancestors, up to the first whose marker is at its path.
// It omits the root of the volume, which is a path. The caller holds the mutex.
func (n *Node) ListIdentifyingDirectories() (directories []*Node) {
	for ; !n.IsVolumeRoot(); n = n.Parent {
		if directories = append(directories, n); n.Entry.IsStored() && !n.Entry.IsRemoved {
			break
		}
	}
	return directories
}

// ConfirmDirectory returns ErrOutdatedNode if something else has taken the path of n. It reads nothing if that was ruled out
// at minVersion or later. A rename writes all files that it moves, so for one file, minVersion need only be that file's version.
func (n *Node) ConfirmDirectory(ctx context.Context, minVersion uint64) error {
	return n.confirmDirectorySince(ctx, minVersion, time.Time{})
}

// confirmDirectorySince is ConfirmDirectory that also accepts a read which began after since, unless that is zero.
func (n *Node) confirmDirectorySince(ctx context.Context, minVersion uint64, since time.Time) error {
	if n.volume == nil {
		return nil
	}
	isRead := map[*Node]bool{}
	for {
		var reads errgroup.Group
		readCount := len(isRead)
		n.tree.runLocked(func() {
			for _, ancestor := range n.ListIdentifyingDirectories() {
				isRecent := !since.IsZero() && ancestor.Entry.ReadAt.After(since)
				if ancestor.Entry.Version < minVersion && !isRecent && !isRead[ancestor] {
					isRead[ancestor] = true
					reads.Go(func() error { return ancestor.refreshDirectory(ctx) })
				}
			}
		})
		if err := reads.Wait(); err != nil || len(isRead) == readCount {
			return err
		}
	}
}

// ReadDirectorySince reads what ConfirmParent needs for an absent name, beside the read of that name. ConfirmParent repeats a failure.
func (n *Node) ReadDirectorySince(ctx context.Context, calledAt time.Time) {
	_ = n.confirmDirectorySince(ctx, CurrentVersion, calledAt)
}

// ConfirmCreation precedes a creation in n that commits nothing. The kernel has held the lock of n since the lookup of that name.
func (n *Node) ConfirmCreation(ctx context.Context) error {
	var version uint64
	var calledAt time.Time
	n.tree.runLocked(func() { version, calledAt = n.LookupVersion, n.absenceCalledAt })
	return n.confirmDirectorySince(ctx, version, calledAt)
}

// ConfirmParent is ConfirmDirectory for what a lookup has found, whose system call began before calledAt.
//
// An absent name needs only that n had its path at some time during the call. If another directory has taken it before the read
// of the name, the absence is right for the path, and a new file goes where one that was open during that change would.
// The same holds for a directory without a marker, because each file in it confirms n again.
func (n *Node) ConfirmParent(ctx context.Context, found *Entry, calledAt time.Time) error {
	if found.isConfirmedBelow {
		return nil
	}
	if found.IsStored() {
		if err := n.ConfirmDirectory(ctx, found.FileVersion); err != nil {
			return err
		}
		return n.ConfirmUnmarkedDirectories(ctx, found.FileVersion)
	}
	if found.IsPresent() {
		return n.confirmDirectorySince(ctx, found.Version, calledAt)
	}
	n.tree.runLocked(func() { n.absenceCalledAt = calledAt })
	err := n.confirmDirectorySince(ctx, found.Version, calledAt)
	if !errors.Is(err, ErrOutdatedNode) {
		return err
	}
	// The kernel repeats no mkdir or symlink whose lookup has failed. While it may have reached n by a cached name,
	// the absence is the right answer for that path, and the creation itself gets ErrOutdatedNode.
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	for _, ancestor := range n.ListIdentifyingDirectories() {
		if ancestor.Entry.hasSuccessor && time.Since(ancestor.CachedAt) < 2*CacheTimeout {
			return nil
		}
	}
	return err
}

// refreshDirectory returns ErrOutdatedNode if the name of n has another directory, a file or a link. An absent name is no error.
func (n *Node) refreshDirectory(ctx context.Context) error {
	found, err := n.readOwnEntry(ctx)
	if err == nil {
		err = n.FollowMarker(ctx, &found)
	}
	if err != nil {
		return err
	}
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	switch {
	case found.Version < n.Entry.Version:
	case n.IsSameDirectory(&found):
		n.UpdateEntry(&found)
		// A directory that has returned to its name needs its node again, or a rename on this mount would not move its open files.
		if n.Parent.Children[n.Name] == nil && n.LookupCount > 0 && !n.IsUnlinked && found.Version >= n.Parent.RemovalVersion {
			n.AttachTo(n.Parent, n.Name)
		}
	case !found.IsPresent():
		n.Entry.Version, n.Entry.IsRemoved = found.Version, true
	default:
		n.Entry.hasSuccessor = found.FileType.IsDir()
		n.DetachFromParent()
		return ErrOutdatedNode
	}
	return nil
}

// FindReturnedDirectory returns the node, or nil, that found had under the same name before another mount renamed it and back.
// The caller holds the mutex.
func (n *Node) FindReturnedDirectory(name string, found *Entry) *Node {
	known := n.tree.nodes[n.volume.inodeOwnerIDs[found.FileID]]
	if known == nil || known.Parent != n || known.Name != name || known.IsUnlinked || !known.Entry.IsStored() {
		return nil
	}
	if found.Version < known.Entry.Version || !known.IsSameDirectory(found) {
		return nil
	}
	return known
}

// FollowMarker gives n the marker found, if the history shows that puts have written it in place, as `ostraka put -r` and S3 clients do.
// Each put makes a new file, but the directory stays. Without that history, found counts as another directory.
func (n *Node) FollowMarker(ctx context.Context, found *Entry) error {
	var known Entry
	var path string
	n.tree.runLocked(func() {
		if n.FileType.IsDir() && found.FileType.IsDir() && !n.IsSameDirectory(found) {
			known, path = n.Entry, strings.TrimSuffix(n.GetPath(), "/")
		}
	})
	later := *found
	for count := 0; path != "" && count < maxMarkerVersions && later.IsStored() && later.FileVersion > known.Version; count++ {
		earlier, err := n.volume.ReadPathAt(ctx, path, later.FileVersion-1)
		if errors.Is(err, engine.ErrVersionPruned) || errors.Is(err, engine.ErrPermission) {
			return nil
		}
		isRenamedHere := earlier.Stamp != later.Stamp && !later.ContentTime.Equal(later.ChangeTime)
		// A marker that was stored by its own rename has equal times. It has a proposed ID, which no put in place gives.
		hasReplacedMarker := earlier.IsStored() && later.FileID != earlier.FileID && later.FileID&history.ProposedFileIDBit != 0
		if err != nil || !earlier.FileType.IsDir() || isRenamedHere || hasReplacedMarker {
			return err
		}
		if earlier.ContentVersion == known.ContentVersion {
			n.tree.runLocked(func() {
				if n.Entry.Stamp == known.Stamp && n.Entry.Version <= found.Version {
					n.Entry = *found
				}
			})
			return nil
		}
		later = earlier
	}
	return nil
}

// EnterDirectory precedes an opendir or a chdir, whose node the kernel may have taken from its cache. No later call could correct that.
// isResolved means that a lookup of the same system call has found n.
func (n *Node) EnterDirectory(ctx context.Context, isResolved bool) error {
	if !isResolved {
		if err := n.ConfirmDirectory(ctx, CurrentVersion); err != nil {
			return err
		}
	}
	var version uint64
	if n.tree.runLocked(func() { version = n.Entry.Version }); n.volume != nil {
		if err := n.ConfirmUnmarkedDirectories(ctx, version); err != nil {
			return err
		}
	}
	n.tree.mutex.Lock()
	defer n.tree.mutex.Unlock()
	// The repetition then fails to find the name, or, in a working directory, finds it empty.
	if n.Entry.IsRemoved && n.IsAttached() {
		n.DetachFromParent()
		return ErrOutdatedNode
	}
	return nil
}
