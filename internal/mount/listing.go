//go:build linux

package mount

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// listingPageSize is small enough for a program to use a page's attributes within cacheTimeout.
const listingPageSize = 2000

// listing is an open directory. It keeps one page, so its memory does not depend on the directory's size.
type listing struct {
	mutex sync.Mutex
	// page starts at pageOffset. The first one has the dot entries and this mount's unpublished files.
	page       []listedName
	pageOffset uint64
	// startAfter is the last stored path that was read, without the directory's.
	startAfter string
	isComplete bool
	// localNames are those of the first page.
	localNames map[string]bool
}

type listedName struct {
	name  string
	inode uint64
	// entry.readAt is zero if the kernel must get no attributes.
	entry entry
}

func (f *fileSystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastID++
	out.Fh, f.listingHandles[f.lastID] = f.lastID, new(listing)
	return fuse.OK
}

func (f *fileSystem) ReleaseDir(in *fuse.ReleaseIn) {
	f.runLocked(func() { delete(f.listingHandles, in.Fh) })
}

// FsyncDir has nothing to do, because each change of a name is committed before it returns.
func (*fileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

func (f *fileSystem) ReadDirPlus(interrupted <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, directory *node) error {
		var l *listing
		f.runLocked(func() { l = f.listingHandles[in.Fh] })
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if in.Offset == 0 || in.Offset < l.pageOffset || l.localNames == nil {
			f.runLocked(func() { l.rewind(directory) })
		}
		for in.Offset >= l.pageOffset+uint64(len(l.page)) {
			if l.isComplete {
				return nil
			}
			if err := f.readNextPage(ctx, directory, l); err != nil {
				return err
			}
		}
		f.runLocked(func() { f.fillListing(directory, l.page[in.Offset-l.pageOffset:], in.Offset, out) })
		return nil
	})
}

func (l *listing) rewind(directory *node) {
	l.page, l.pageOffset, l.startAfter, l.isComplete, l.localNames = nil, 0, "", false, map[string]bool{}
	addName := func(name string, n *node) {
		l.page, l.localNames[name] = append(l.page, listedName{name, n.getInode(), entry{fileType: n.fileType}}), true
	}
	addName(".", directory)
	addName("..", cmp.Or(directory.parent, directory))
	for name, child := range directory.children {
		if child.isUnpublished() {
			addName(name, child)
		}
	}
}

func (f *fileSystem) readNextPage(ctx context.Context, directory *node, l *listing) (err error) {
	var page []listedName
	switch {
	case directory.volume != nil:
		page, err = f.listFiles(ctx, directory, l)
	case directory.parent != nil:
		page, err = f.listSnapshots(ctx, directory.parent.volume)
	default:
		page, err = f.listAllocations(ctx)
	}
	if err == nil {
		l.isComplete = l.isComplete || directory.volume == nil
		l.page, l.pageOffset = page, l.pageOffset+uint64(len(l.page))
	}
	return err
}

// listFiles reads the page after l.startAfter. It omits the names that Linux cannot represent, and those that another type has.
func (f *fileSystem) listFiles(ctx context.Context, directory *node, l *listing) (page []listedName, err error) {
	v, startedAt := directory.volume, time.Now()
	if err := v.pathLock.Acquire(ctx, sharedWeight); err != nil {
		return nil, err
	}
	defer v.pathLock.Release(sharedWeight)
	query := history.Query{Kind: history.QueryList, Delimiter: "/", WithMarkers: true, Limit: listingPageSize}
	f.runLocked(func() { query.Path = directory.getPath() })
	query.StartAfter = query.Path + l.startAfter
	result, err := v.ReadQuorum(ctx, coordinator.ReadOptions{Query: query})
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{"": true}
	for i := range l.page {
		isListed[l.page[i].name] = true
	}
	for i := range result.Answer.Entries {
		stored := &result.Answer.Entries[i]
		found := f.convertEntry(stored)
		found.version, found.readAt, l.startAfter = result.Answer.Version, startedAt, stored.Path[len(query.Path):]
		name := strings.TrimSuffix(l.startAfter, found.suffix)
		if !isListed[name] && !l.localNames[name] && checkName(query.Path, name) == nil && !strings.Contains(name, "\x00") {
			page, isListed[name] = append(page, listedName{name, found.fileID ^ v.inodeMask, found}), true
		}
	}
	l.isComplete = !result.Answer.Truncated
	return page, nil
}

// fillListing adds names from offset on, with the attributes of those that are recent enough. The caller holds the mutex.
func (f *fileSystem) fillListing(directory *node, names []listedName, offset uint64, out *fuse.DirEntryList) {
	for i := range names {
		name, found := names[i].name, &names[i].entry
		offset++
		entryOut := out.AddDirLookupEntry(fuse.DirEntry{Name: name, Ino: names[i].inode, Mode: getUnixType(found.fileType), Off: offset})
		if entryOut == nil {
			return
		}
		*entryOut = fuse.EntryOut{}
		if found.getRemainingTimeout() == 0 || found.version < directory.removalVersion || !f.mergeEntry(directory.children[name], found, nil) {
			continue
		}
		child := directory.children[name]
		if child == nil {
			child = f.addNode(directory.volume, directory, name, *found)
		}
		f.fillEntry(child, entryOut, true)
	}
}
