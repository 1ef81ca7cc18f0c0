//go:build linux

package pinned

import (
	"cmp"
	"context"
	"slices"
	"sort"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/kernel"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// dotEntryCount is the position of a directory's first stored entry.
const dotEntryCount = 2

// pageStart says that the entry at position follows the stored path startAfter.
type pageStart struct {
	position   uint64
	startAfter string
}

// Lookup implements fuse.RawFileSystem. It lets the kernel cache an absent name too.
func (f *FileSystem) Lookup(interrupted <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	return f.serveRequest(interrupted, header, func(ctx context.Context, r request) error {
		if r.view == nil {
			return f.lookUpSnapshot(ctx, r.node, name, out)
		}
		if f.fillKnownChild(r, name, out) {
			return nil
		}
		entry, err := f.findEntry(ctx, r.node, name)
		if entry != nil {
			f.fillChild(r, entry, out)
		} else {
			*out = fuse.EntryOut{}
			out.SetEntryTimeout(r.timeout)
		}
		return err
	})
}

// findEntry prefers a later page of a large directory, if a listing has left that in the cache.
func (f *FileSystem) findEntry(ctx context.Context, directory *node, name string) (*Entry, error) {
	path, v := directory.entry.Path, directory.view
	start := f.findPageStart(directory, func(start pageStart) bool { return start.startAfter >= path+name })
	if start.startAfter != "" && tree.CheckName(path, name, 0) == nil {
		if cached := f.caches.pages.findPage(v.makePageKey(path, start.startAfter)); cached != nil {
			if entry, isKnown := cached.findEntry(name); isKnown {
				return entry, nil
			}
		}
	}
	return v.FindEntry(ctx, &directory.entry, name)
}

// fillKnownChild renews a name whose page may have been evicted.
func (f *FileSystem) fillKnownChild(r request, name string, out *fuse.EntryOut) (isKnown bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	child, isKnown := r.children[name]
	if isKnown {
		f.fillEntry(child, r.timeout, out)
	}
	return isKnown
}

// OpenDir implements fuse.RawFileSystem.
func (f *FileSystem) OpenDir(interrupted <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if f.skipsOpens {
		return fuse.ENOSYS
	}
	return f.serveRequest(interrupted, &in.InHeader, func(_ context.Context, r request) error {
		if r.view != nil {
			out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_CACHE_DIR
		}
		return nil
	})
}

// FsyncDir implements fuse.RawFileSystem.
func (*FileSystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

// ReadDirPlus implements fuse.RawFileSystem. The offset of an entry is the position of the next one.
func (f *FileSystem) ReadDirPlus(interrupted <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, r request) error {
		position := max(in.Offset, dotEntryCount)
		for index := in.Offset; index < dotEntryCount; index++ {
			inode := [...]*node{r.node, cmp.Or(r.parent, r.node)}[index].getInode()
			addListedName(out, fuse.DirEntry{Name: ".."[:index+1], Ino: inode, Mode: syscall.S_IFDIR, Off: index + 1})
		}
		if r.view == nil {
			return f.listSnapshots(ctx, r.node, position, out)
		}
		return f.listEntries(ctx, r, position, out)
	})
}

// addListedName returns nil if out is full. The result tells the kernel nothing until it is filled.
func addListedName(out *fuse.DirEntryList, listed fuse.DirEntry) *fuse.EntryOut {
	entryOut := out.AddDirLookupEntry(listed)
	if entryOut != nil {
		*entryOut = fuse.EntryOut{}
	}
	return entryOut
}

// listEntries adds entries from position on. It reads no page after it has given out a reference, which an error would leak.
func (f *FileSystem) listEntries(ctx context.Context, r request, position uint64, out *fuse.DirEntryList) error {
	start := f.findPageStart(r.node, func(start pageStart) bool { return start.position > position })
	for hasAdded := false; !hasAdded; {
		listed, err := r.view.loadPage(ctx, r.entry.Path, start.startAfter)
		if err != nil {
			return err
		}
		end := start.position + uint64(len(listed.entries))
		for ; position < end; position++ {
			index := int(position - start.position)
			if entry := &listed.entries[index]; listed.isShown(index) {
				inode, mode := computeInode(r.view.inodeSeed, entry.Path), kernel.GetUnixType(entry.Mode.Type())
				entryOut := addListedName(out, fuse.DirEntry{Name: entry.Name, Ino: inode, Mode: mode, Off: position + 1})
				if entryOut == nil {
					return nil
				}
				f.fillChild(r, entry, entryOut)
				hasAdded = true
			}
		}
		if listed.isLast {
			break
		}
		start = pageStart{end, listed.getLastPath()}
		f.recordPageStart(r.node, start)
	}
	return nil
}

// findPageStart returns the last known one that is not too late.
func (f *FileSystem) findPageStart(directory *node, isTooLate func(pageStart) bool) pageStart {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	starts := directory.pageStarts
	if count := sort.Search(len(starts), func(index int) bool { return isTooLate(starts[index]) }); count > 0 {
		return starts[count-1]
	}
	return pageStart{position: dotEntryCount}
}

func (f *FileSystem) recordPageStart(directory *node, start pageStart) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	index, isKnown := slices.BinarySearchFunc(directory.pageStarts, start, func(a, b pageStart) int {
		return cmp.Compare(a.position, b.position)
	})
	if !isKnown {
		directory.pageStarts = slices.Insert(directory.pageStarts, index, start)
	}
}
