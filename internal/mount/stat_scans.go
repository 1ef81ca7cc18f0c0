//go:build linux

package mount

import (
	"context"
	"errors"
	"math"
	"path"
	"slices"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// An editor needs a current stat, and ls, du and git need thousands. A thread that asks about many files in the order of their paths
// gets their attributes from a page of the directory's listing (stat_pages.go), which one read renews after tree.CacheTimeout.

const (
	// maxExactStats is the number of files whose stats by one thread get a read of their own within tree.CacheTimeout.
	maxExactStats = 16
	// minScanLength is the number of stats in ascending order from which a page is likely to serve further ones.
	minScanLength = 4
	// A page has pageSizeFactor times as many names as its scan has had so far.
	pageSizeFactor = 16
	// maxWholePageSize is the number of names up to which a directory is read whole for stats in any order.
	maxWholePageSize = 200
	// minTreeScanPages is the number of pages after which a scan is likely to enter further directories without listing them, as Git does.
	minTreeScanPages = 2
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
	// pageCount is the number of pages for which those stats have waited.
	pageCount int
	// The last pathOpenCount opens with O_PATH were of ascending paths, up to lastOpenedPath, and no other open has followed them.
	lastOpenedPath string
	pathOpenCount  int
}

// countStat reports whether the stat of path needs a read of its own.
func (s *statScan) countStat(path string, now time.Time) (isExact bool) {
	if age := now.Sub(s.startedAt); age > tree.CacheTimeout {
		s.exactPaths, s.startedAt, s.isExceeded, s.wasExceeded = nil, now, false, s.isExceeded && age < 2*tree.CacheTimeout
	}
	if path < s.lastPath {
		s.length, s.pageCount = min(s.length, 0), 0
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
func (s *statScan) recordAbsence() { s.length = min(s.length, 0) }

// countPathOpen reports whether an open of path with O_PATH counts as a stat. Samba opens each listed name so. If a thread
// then opens the file through that descriptor, an outdated inode would make it fail, so a thread that opens files does not scan.
func (s *statScan) countPathOpen(path string) (isStat bool) {
	if path <= s.lastOpenedPath {
		s.pathOpenCount = 0
	}
	s.lastOpenedPath, s.pathOpenCount = path, s.pathOpenCount+1
	return s.pathOpenCount > maxExactStats
}

func (s *statScan) recordOpen() { s.pathOpenCount = 0 }

// isScanning reports whether the last stat has needed no read of its own, and was recent.
func (s *statScan) isScanning(now time.Time) bool {
	return (s.isExceeded || s.wasExceeded) && now.Sub(s.startedAt) < 2*tree.CacheTimeout && s.length >= 0
}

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
	if len(lookup.names) != 1 || path.Base(lookup.call.Path) != name {
		return false, nil
	}
	var parentPath string
	f.runLocked(func() { parentPath = parent.GetPath() })
	isExact, length, isTreeScan := true, 0, false
	f.threads.UpdateThread(lookup.threadID, func(sender *thread) {
		s, kind := &sender.scan, lookup.call.Kind
		if kind == procfs.CallStat || kind == procfs.CallOpenPath && s.countPathOpen(parentPath+name) {
			isExact, length = s.countStat(parentPath+name, time.Now()) || sender.repeatedStat != reopening{}, s.length
			isTreeScan = s.length >= minScanLength && s.pageCount >= minTreeScanPages
		}
	})
	if isExact {
		return false, nil
	}
	if err := f.waitForPageAhead(ctx, lookup.threadID, parent); err != nil {
		return false, err
	}
	if isTreeScan {
		defer f.runLocked(func() { f.readPagesAhead(parent, name) })
	}
	var isCovered, isSmall bool
	f.runLocked(func() {
		isFound, isCovered = f.fillFromPages(parent, name, out)
		isSmall = length >= 0 && parent.getChild(name) != nil && parent.WasListedWithAtMost(maxWholePageSize)
	})
	// Another page would not serve a name that a recent one has not served, such as a link.
	if isFound || isCovered || length < minScanLength && !isSmall {
		return isFound, nil
	}
	firstName, size := name, min(length*pageSizeFactor, listingPageSize)
	if isSmall {
		firstName, size = "", 2*maxWholePageSize
	}
	if err := f.readStatPage(ctx, lookup.threadID, parent, firstName, size); err != nil {
		return false, err
	}
	f.runLocked(func() { isFound, _ = f.fillFromPages(parent, name, out) })
	return isFound, nil
}

// refreshScannedDirectory precedes a stat of n. If that needs a read of a small directory, and its thread scans,
// one page serves the directory, the comparison, and the stats in it that follow.
func (f *fileSystem) refreshScannedDirectory(ctx context.Context, n *node, threadID uint32) error {
	var isScanning, isNeeded bool
	if f.threads.UpdateThread(threadID, func(sender *thread) { isScanning = sender.scan.isScanning(time.Now()) }); !isScanning {
		return nil
	}
	if err := f.waitForPageAhead(ctx, threadID, n); err != nil {
		return err
	}
	f.runLocked(func() {
		isSmall := n.IsSubdirectory() && n.IsAttached() && n.WasListedWithAtMost(maxWholePageSize)
		isNeeded = isSmall && (n.getRemainingTimeout() == 0 || n.NeedsComparison())
	})
	if !isNeeded {
		return nil
	}
	// The stat has its own rule for a directory that has lost its name.
	if err := f.readStatPage(ctx, threadID, n, "", 2*maxWholePageSize); !errors.Is(err, tree.ErrOutdatedNode) {
		return err
	}
	return nil
}

// readStatPage adds a page of up to size names from firstName on to directory. The thread with threadID waits for it.
func (f *fileSystem) readStatPage(ctx context.Context, threadID uint32, directory *node, firstName string, size int) error {
	l, startedAt := listing{firstName: firstName}, time.Now()
	defer f.threads.excludeWait(threadID, startedAt)
	if last := len(firstName) - 1; last >= 0 {
		l.startAfter = firstName[:last] + string([]byte{firstName[last] - 1, math.MaxUint8})
	}
	_, err := f.listFiles(ctx, directory, &l, size)
	f.threads.UpdateThread(threadID, func(sender *thread) {
		if sender.scan.pageCount++; time.Since(startedAt) > tree.CacheTimeout {
			sender.scan.length = -slowPagePenalty
		}
	})
	return err
}
