//go:build linux

package mount

import (
	"cmp"
	"context"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/tree"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// listingPageSize is small enough for a program to use a page's attributes within tree.CacheTimeout.
const listingPageSize = 2000

// listing is an open directory. It keeps the attributes of one page.
type listing struct {
	mutex sync.Mutex
	// page follows earlierNames. The first one has the dot entries and this mount's unpublished files.
	page []listedName
	// earlierNames keeps each offset at its name for seekdir, whatever is deleted meanwhile.
	earlierNames []fuse.DirEntry
	// startAfter is the last stored path that was read, without the directory's.
	startAfter string
	// firstName is empty unless the listing is a partial one, for stats from that name on.
	firstName  string
	isComplete bool
	digest     tree.ListingDigest
	// localNames are those of the first page.
	localNames map[string]bool
	// openedAt is zero unless page is the first one, which the open has read from then until listedAt, and no request has got it yet.
	openedAt, listedAt time.Time
}

type listedName struct {
	name  string
	inode uint64
	// entry.ReadAt is zero if the kernel must get no attributes.
	entry tree.Entry
}

func (l *listedName) makeDirEntry(offset uint64) fuse.DirEntry {
	return fuse.DirEntry{Name: l.name, Ino: l.inode, Mode: kernel.GetUnixType(l.entry.FileType), Off: offset + 1}
}

func (l *listing) getPageOffset() uint64 { return uint64(len(l.earlierNames)) }

// OpenDir reads the first page in place of the directory's name, if the caller is opendir(3). That passes O_NONBLOCK,
// which a program that only syncs the directory, or resolves names in it, does not.
func (f *fileSystem) OpenDir(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, directory *node) error {
		l, isResolved := new(listing), f.isResolvedByCall(&in.InHeader)
		if in.Flags&syscall.O_NONBLOCK != 0 && directory.volume != nil {
			l.openedAt, isResolved = time.Now(), true
			f.runLocked(func() { l.rewind(directory) })
			page, err := f.listFiles(ctx, directory, l, listingPageSize)
			if err != nil {
				return err
			}
			f.runLocked(func() { l.page, l.listedAt = append(l.page, page...), time.Now() })
		}
		if err := directory.EnterDirectory(ctx, isResolved); err != nil {
			return err
		}
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.lastHandleID++
		out.Fh, f.listingHandles[f.lastHandleID] = f.lastHandleID, l
		return nil
	})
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
		f.threads.UpdateThread(in.Pid, func(sender *thread) { sender.repeatedStat = reopening{} })
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if in.Offset == 0 || l.localNames == nil {
			f.runLocked(func() {
				if !l.hasRecentFirstPage(directory) {
					l.rewind(directory)
				}
			})
		}
		if l.openedAt = (time.Time{}); in.Offset < l.getPageOffset() {
			fillEarlierNames(l.earlierNames[in.Offset:], out)
			return nil
		}
		for in.Offset >= l.getPageOffset()+uint64(len(l.page)) {
			if l.isComplete {
				return nil
			}
			if err := f.readNextPage(ctx, directory, l); err != nil {
				return err
			}
		}
		f.runLocked(func() { f.fillListing(directory, l.page[in.Offset-l.getPageOffset():], in.Offset, out) })
		return nil
	})
}

// hasRecentFirstPage reports whether the page of the open may still begin the listing. The caller holds the mutex.
func (l *listing) hasRecentFirstPage(directory *node) bool {
	return time.Since(l.openedAt) < tree.CacheTimeout && l.openedAt.After(directory.volume.LockedAt) &&
		!directory.HasNameChangeSince(l.listedAt)
}

func (l *listing) rewind(directory *node) {
	l.page, l.earlierNames, l.startAfter, l.isComplete, l.localNames = nil, nil, "", false, map[string]bool{}
	l.digest = tree.ListingDigest{}
	addName := func(name string, n *node) {
		l.page, l.localNames[name] = append(l.page, listedName{name, n.GetInode(), tree.Entry{FileType: n.FileType}}), true
	}
	addName(".", directory)
	addName("..", cmp.Or(directory.getParent(), directory))
	for name, child := range directory.Children {
		if child.IsUnpublished() {
			addName(name, asNode(child))
		}
	}
}

func (f *fileSystem) readNextPage(ctx context.Context, directory *node, l *listing) (err error) {
	var page []listedName
	if directory.volume == nil {
		page, err = f.listAllocations(ctx)
	} else {
		page, err = f.listFiles(ctx, directory, l, listingPageSize)
	}
	if err == nil {
		l.isComplete = l.isComplete || directory.volume == nil
		for i := range l.page {
			l.earlierNames = append(l.earlierNames, l.page[i].makeDirEntry(l.getPageOffset()))
		}
		l.page = page
	}
	return err
}

// listFiles reads the page after l.startAfter. It omits the names that Linux cannot represent, and those that another type has.
func (f *fileSystem) listFiles(ctx context.Context, directory *node, l *listing, pageSize int) (page []listedName, err error) {
	v, startedAt, startAfter := directory.volume, time.Now(), l.startAfter
	path, answer, err := directory.ReadListing(ctx, history.Query{StartAfter: l.startAfter, Limit: uint32(pageSize)})
	if err == nil {
		err = directory.ConfirmDirectory(ctx, answer.Version)
	}
	if err == nil {
		err = directory.ConfirmUnmarkedDirectories(ctx, tree.FindLastFileVersion(answer))
	}
	if err != nil {
		return nil, err
	}
	isListed := map[string]bool{"": true}
	for i := range l.page {
		isListed[l.page[i].name] = true
	}
	for i := range answer.Entries {
		stored := &answer.Entries[i]
		found := f.tree.ConvertEntry(stored)
		found.Version, found.ReadAt, l.startAfter = answer.Version, startedAt, stored.Path[len(path):]
		name := strings.TrimSuffix(l.startAfter, found.Suffix)
		// The directory "a/" follows "a.b", but the file "a", which would hide it, may precede a partial listing.
		isOmitted := isListed[name] || l.localNames[name] || name < l.firstName
		if !isOmitted && tree.CheckName(path, name, 0) == nil && !strings.Contains(name, "\x00") {
			page, isListed[name] = append(page, listedName{name, found.FileID ^ v.InodeMask, found}), true
		}
	}
	l.digest.AddPage(path, answer, startedAt)
	l.isComplete = !answer.Truncated
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if l.isComplete && l.firstName == "" {
		directory.RecordListing(l.digest)
	}
	f.addStatPage(directory, &statPage{page, startAfter, l.startAfter, l.isComplete, startedAt})
	return page, nil
}

func fillEarlierNames(names []fuse.DirEntry, out *fuse.DirEntryList) {
	for _, name := range names {
		if out.AddDirLookupEntry(name) == nil {
			return
		}
	}
}

// fillListing adds names from offset on, with the attributes of those that are recent enough. The caller holds the mutex.
func (f *fileSystem) fillListing(directory *node, names []listedName, offset uint64, out *fuse.DirEntryList) {
	for i := range names {
		name, found := names[i].name, &names[i].entry
		listed, known := names[i].makeDirEntry(offset+uint64(i)), directory.getChild(name)
		if known != nil && known.SubstituteID != 0 {
			listed.Ino = known.GetInode()
		}
		entryOut := out.AddDirLookupEntry(listed)
		if entryOut == nil {
			return
		}
		*entryOut = fuse.EntryOut{}
		if child := f.mergeListedName(directory, name, found); child != nil {
			f.fillEntry(child, entryOut, true)
		}
	}
}

// mergeListedName returns the node of a name that a listing has found, or nil if that needs a read. The caller holds the mutex.
func (f *fileSystem) mergeListedName(directory *node, name string, found *tree.Entry) *node {
	isOutdated := found.GetRemainingTimeout() == 0 || found.Version < directory.RemovalVersion
	if isOutdated || directory.NeedsLookup(name, found) || !f.mergeEntry(directory.getChild(name), found, nil) {
		return nil
	}
	if child := directory.getChild(name); child != nil {
		return child
	}
	return f.addNode(directory.volume, directory, name, *found)
}
