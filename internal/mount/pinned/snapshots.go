//go:build linux

package pinned

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// SnapshotDirectoryName is that of the unlisted directory with one view for each snapshot.
	SnapshotDirectoryName = ".snapshots"
	// exactLookupCount is the number of lookups of a snapshot's name that the kernel does not cache. So a script that replaces
	// a snapshot reads the new one at once, and a program with many calls needs one read in each tree.CacheTimeout.
	exactLookupCount = 16
)

// snapshotDirectory shows the paths that begin with prefix in each snapshot of an allocation.
type snapshotDirectory struct {
	store  content.Store
	prefix string
	// listed is the result of the last listing, in order of ID.
	listed atomic.Pointer[[]history.Snapshot]
}

// snapshotName is the use of one snapshot's name.
type snapshotName struct {
	snapshotID uint64
	// lookupCount restarts after leaseDuration without a lookup.
	lookupCount  int
	lastLookupAt time.Time
}

// recordLookup returns how long the kernel may cache the result of a read that began at startedAt.
func (s *snapshotName) recordLookup(startedAt time.Time) time.Duration {
	if startedAt.Sub(s.lastLookupAt) > leaseDuration {
		s.lookupCount = 0
	}
	if s.lookupCount, s.lastLookupAt = s.lookupCount+1, startedAt; s.lookupCount <= exactLookupCount {
		return 0
	}
	return max(tree.CacheTimeout-time.Since(startedAt), 0)
}

// FillSnapshotDirectory answers a lookup of SnapshotDirectoryName, in the root of a file system with a router.
// previousID is the out.NodeId of the last call for that root, or 0.
func (f *FileSystem) FillSnapshotDirectory(previousID uint64, current *content.Store, prefix string, out *fuse.EntryOut) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	directory := f.nodes[previousID]
	if directory == nil {
		entry := Entry{Name: SnapshotDirectoryName, Mode: fs.ModeDir | kernel.DefaultPermissions[fs.ModeDir], ModTime: time.Now()}
		entry.Path, entry.File.Time = prefix+SnapshotDirectoryName+"/", entry.ModTime.UnixNano()
		directory = f.addNode(&node{snapshots: &snapshotDirectory{store: *current, prefix: prefix}, entry: entry})
	}
	f.fillEntry(directory, tree.CacheTimeout, out)
}

// lookUpSnapshot gives a reused name another node, so a program that is inside the earlier snapshot stays there.
func (f *FileSystem) lookUpSnapshot(ctx context.Context, directory *node, name string, out *fuse.EntryOut) error {
	startedAt := time.Now()
	f.caches.ReadCount.Add(1)
	snapshot, err := findSnapshot(ctx, &directory.snapshots.store, name)
	if errors.Is(err, engine.ErrSnapshotNotFound) || errors.Is(err, engine.ErrInvalid) {
		return syscall.ENOENT
	}
	var opened *View
	for err == nil && !f.fillSnapshot(directory, snapshot, opened, startedAt, out) {
		if opened, err = f.caches.OpenView(ctx, directory.snapshots.store, directory.snapshots.prefix, snapshot.Version); err == nil {
			opened.root.Name, opened.inodeSeed = name, makeInodeSeed(&opened.store, name, snapshot.Version)
		}
	}
	return err
}

// fillSnapshot returns false if snapshot has no node, and opened is nil.
func (f *FileSystem) fillSnapshot(directory *node, snapshot *history.Snapshot, opened *View, startedAt time.Time, out *fuse.EntryOut) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	root := directory.children[snapshot.Name]
	if root == nil || root.snapshotName.snapshotID != snapshot.ID {
		if opened == nil {
			return false
		}
		root = f.addChild(directory, opened, &opened.root)
		root.snapshotName.snapshotID = snapshot.ID
	}
	f.fillEntry(root, root.snapshotName.recordLookup(startedAt), out)
	return true
}

// listSnapshots takes an ID for a position, so a concurrent change neither repeats nor omits another name.
func (f *FileSystem) listSnapshots(ctx context.Context, directory *node, position uint64, out *fuse.DirEntryList) error {
	d := directory.snapshots
	if position == dotEntryCount || d.listed.Load() == nil {
		if err := d.readSnapshots(ctx); err != nil {
			return err
		}
	}
	for _, snapshot := range *d.listed.Load() {
		if own := snapshot.ID + dotEntryCount; own >= position {
			inode := computeInode(makeInodeSeed(&d.store, snapshot.Name, snapshot.Version), d.prefix)
			if addListedName(out, fuse.DirEntry{Name: snapshot.Name, Ino: inode, Mode: syscall.S_IFDIR, Off: own + 1}) == nil {
				break
			}
		}
	}
	return nil
}

func (d *snapshotDirectory) readSnapshots(ctx context.Context) error {
	var snapshots []history.Snapshot
	for query := (history.Query{Kind: history.QuerySnapshots}); ; query.StartAfter = snapshots[len(snapshots)-1].Name {
		result, err := d.store.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
		if err != nil {
			return err
		}
		if snapshots = append(snapshots, result.Answer.Snapshots...); !result.Answer.Truncated {
			break
		}
	}
	slices.SortFunc(snapshots, func(a, b history.Snapshot) int { return cmp.Compare(a.ID, b.ID) })
	d.listed.Store(&snapshots)
	return nil
}
