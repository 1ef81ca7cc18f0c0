//go:build linux

package mount

import (
	"context"
	"io/fs"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// An editor needs a current stat, and ls, du and git need thousands. A thread that asks about many files in the order of their paths
// gets their attributes from a page of the directory's listing, which one read renews after tree.CacheTimeout.

const (
	// maxExactStats is the number of files whose stats by one thread get a read of their own within tree.CacheTimeout.
	maxExactStats = 16
	// minScanLength is the number of stats in ascending order from which a page is likely to serve further ones.
	minScanLength = 4
	// A page has pageSizeFactor times as many names as its scan has had so far.
	pageSizeFactor = 16
	// slowPagePenalty is the number of stats without a page after one has expired before its arrival, so that overload adds little work.
	slowPagePenalty = 32
)

// statScan is the recent stats of one thread.
type statScan struct {
	// exactPaths are the first ones since startedAt, which moves with each wait for a read.
	exactPaths []string
	startedAt  time.Time
	// isExceeded means that there were further ones, and wasExceeded that of the second before.
	isExceeded, wasExceeded bool
	// The last length paths were ascending and present, up to lastPath.
	lastPath string
	length   int
	// pages has the last one of each directory on the way to lastPath, from the outermost on.
	pages []*statPage
}

// statPage has the entries of directory from one name on.
type statPage struct {
	directory *node
	path      string
	entries   map[string]*tree.Entry
}

// countStat reports whether the stat of path needs a read of its own.
func (s *statScan) countStat(path string, now time.Time) (isExact bool) {
	if age := now.Sub(s.startedAt); age > tree.CacheTimeout {
		s.exactPaths, s.startedAt, s.isExceeded, s.wasExceeded = nil, now, false, s.isExceeded && age < 2*tree.CacheTimeout
	}
	if path < s.lastPath {
		s.length = 0
	}
	if path != s.lastPath {
		s.lastPath, s.length = path, s.length+1
	}
	isExact = slices.Contains(s.exactPaths, path)
	if !isExact && len(s.exactPaths) < maxExactStats {
		s.exactPaths, isExact = append(s.exactPaths, path), true
	}
	s.isExceeded = s.isExceeded || !isExact
	return isExact && !s.wasExceeded
}

// recordAbsence ends a scan, because a search for names that are mostly absent would pay for both a page and a read.
func (s *statScan) recordAbsence() { s.length, s.pages = 0, nil }

// excludeWait keeps a distant cluster from making a scan look slow. The thread has waited for a read since startedAt.
func (t *threadTable) excludeWait(threadID uint32, startedAt time.Time) {
	t.UpdateThread(threadID, func(sender *thread) { sender.scan.startedAt = sender.scan.startedAt.Add(time.Since(startedAt)) })
}

// countExactStat is countStat for the node with nodeID. The kernel repeats a refused call only once,
// so the node that the repetition has just looked up needs no read.
func (t *threadTable) countExactStat(threadID uint32, path string, nodeID uint64) (isExact bool) {
	t.UpdateThread(threadID, func(sender *thread) {
		isExact = sender.scan.countStat(path, time.Now()) && sender.repeatedStat.lookedUpID != nodeID
		sender.repeatedStat = reopening{}
	})
	return isExact
}

// lookUpInScan answers the last lookup of a stat from a page, if its thread scans, and the page has the name.
func (f *fileSystem) lookUpInScan(
	ctx context.Context, lookup *tracedLookup, parent *node, name string, out *fuse.EntryOut,
) (isFound bool, _ error) {
	if len(lookup.names) != 1 || lookup.call.Kind != procfs.CallStat || path.Base(lookup.call.Path) != name {
		return false, nil
	}
	var parentPath string
	f.runLocked(func() { parentPath = parent.GetPath() })
	var page *statPage
	var isExact bool
	var length int
	f.threads.UpdateThread(lookup.threadID, func(sender *thread) {
		s := &sender.scan
		isExact, length = s.countStat(parentPath+name, time.Now()) || sender.repeatedStat != reopening{}, s.length
		s.pages = slices.DeleteFunc(s.pages, func(kept *statPage) bool { return isExact || !strings.HasPrefix(parentPath, kept.path) })
		if index := slices.IndexFunc(s.pages, func(kept *statPage) bool { return kept.directory == parent }); index >= 0 {
			page = s.pages[index]
		}
	})
	if isExact || f.fillFromPage(page, name, out) {
		return !isExact, nil
	}
	// Another page would not serve a name that a recent one has not served, such as a link.
	if length < minScanLength || page != nil && page.entries[name] != nil && page.entries[name].GetRemainingTimeout() > 0 {
		return false, nil
	}
	startedAt := time.Now()
	defer f.threads.excludeWait(lookup.threadID, startedAt)
	page, err := f.readStatPage(ctx, parent, name, min(length*pageSizeFactor, listingPageSize))
	if err != nil {
		return false, err
	}
	page.path = parentPath
	f.threads.UpdateThread(lookup.threadID, func(sender *thread) {
		sender.scan.pages = append(slices.DeleteFunc(sender.scan.pages, func(kept *statPage) bool { return kept.path == parentPath }), page)
		if time.Since(startedAt) > tree.CacheTimeout {
			sender.scan.length = -slowPagePenalty
		}
	})
	return f.fillFromPage(page, name, out), nil
}

func (f *fileSystem) readStatPage(ctx context.Context, directory *node, firstName string, size int) (*statPage, error) {
	last := len(firstName) - 1
	l := listing{startAfter: firstName[:last] + string([]byte{firstName[last] - 1, math.MaxUint8})}
	names, err := f.listFiles(ctx, directory, &l, size)
	page := &statPage{directory: directory, entries: make(map[string]*tree.Entry, len(names))}
	for i := range names {
		// The directory "a/" follows "a.b", but the file "a", which would hide it, precedes the page.
		if names[i].name >= firstName {
			page.entries[names[i].name] = &names[i].entry
		}
	}
	return page, err
}

// fillFromPage reports whether page, which may be nil, has a recent entry for name. A link needs its content.
func (f *fileSystem) fillFromPage(page *statPage, name string, out *fuse.EntryOut) (isFound bool) {
	if page == nil || page.entries[name] == nil {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	found := page.entries[name]
	if found.FileType == fs.ModeSymlink || found.ReadAt.Before(page.directory.volume.LockedAt) {
		return false
	}
	// The process may have unsaved content in a file that has lost the name.
	if slices.ContainsFunc(page.directory.DetachedFiles, func(detached *tree.Node) bool { return detached.Name == name }) {
		return false
	}
	child := f.mergeListedName(page.directory, name, found)
	if child != nil {
		f.fillEntry(child, out, child.FileType.IsDir())
	}
	return child != nil
}
