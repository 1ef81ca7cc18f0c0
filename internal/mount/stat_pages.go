//go:build linux

package mount

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/mount/tree"
)

// maxNamesAhead is the number of names after a stat among which the pages of directories are read ahead.
const maxNamesAhead = 32

// statPage is a page of any listing of a directory. It answers the stats of all threads that scan, but never says that a name is absent.
type statPage struct {
	// names is in the order of the stored paths, which are after startAfter, and up to lastPath unless isLast.
	names                []listedName
	startAfter, lastPath string
	isLast               bool
	readAt               time.Time
}

// findIndex returns that of the first name whose stored path is at least path.
func (p *statPage) findIndex(path string) (index int, isFound bool) {
	return slices.BinarySearchFunc(p.names, path, func(listed listedName, path string) int {
		return strings.Compare(listed.name+listed.entry.Suffix, path)
	})
}

// findEntry returns nil unless p has a file or a directory with name.
func (p *statPage) findEntry(name string) *tree.Entry {
	for _, suffix := range []string{"", "/"} {
		if index, isFound := p.findIndex(name + suffix); isFound && p.names[index].name == name {
			return &p.names[index].entry
		}
	}
	return nil
}

// addStatPage keeps page until it expires. The caller holds the mutex.
func (f *fileSystem) addStatPage(directory *node, page *statPage) {
	directory.pages = append(directory.pages, page)
	time.AfterFunc(tree.CacheTimeout-time.Since(page.readAt), func() {
		f.runLocked(func() {
			directory.pages = slices.DeleteFunc(directory.pages, func(kept *statPage) bool { return kept == page })
		})
	})
}

// expireListedName follows a read of name in the directory n, which no older page may contradict. The caller holds the mutex.
func (n *node) expireListedName(name string) {
	for _, page := range n.pages {
		if found := page.findEntry(name); found != nil {
			found.ReadAt = time.Time{}
		}
	}
}

// fillFromPages answers a lookup from the latest page of directory whose range has name. isCovered means that there is a recent one.
// A link needs its content. The caller holds the mutex.
func (f *fileSystem) fillFromPages(directory *node, name string, out *fuse.EntryOut) (isFound, isCovered bool) {
	for _, page := range slices.Backward(directory.pages) {
		isRecent := time.Since(page.readAt) < tree.CacheTimeout && page.readAt.After(directory.volume.LockedAt)
		if !isRecent || name <= page.startAfter || !page.isLast && name > page.lastPath {
			continue
		}
		// The process may have unsaved content in a file that has lost the name.
		isDetached := slices.ContainsFunc(directory.DetachedFiles, func(detached *tree.Node) bool { return detached.Name == name })
		found := page.findEntry(name)
		if found == nil || isDetached {
			return false, true
		}
		child := f.mergeListedName(directory, name, found)
		if child != nil {
			f.fillEntry(child, out, child.FileType.IsDir())
		}
		return child != nil, true
	}
	return false, false
}

// readPagesAhead starts to read the small directories that follow name in the latest page of directory. The caller holds the mutex.
func (f *fileSystem) readPagesAhead(directory *node, name string) {
	if len(directory.pages) == 0 {
		return
	}
	page := directory.pages[len(directory.pages)-1]
	index, _ := page.findIndex(name)
	for i := index; i < min(index+maxNamesAhead, len(page.names)); i++ {
		child := directory.getChild(page.names[i].name)
		if child == nil || !child.FileType.IsDir() || len(child.pages) > 0 || child.pageAhead != nil {
			continue
		}
		if child.WasListedWithAtMost(maxWholePageSize) {
			child.pageAhead = make(chan struct{})
			go func() {
				_, _ = f.listFiles(f.lifetime, child, new(listing), 2*maxWholePageSize) // A stat that needs the page repeats the read.
				f.runLocked(func() {
					close(child.pageAhead)
					child.pageAhead = nil
				})
			}()
		}
	}
}

// waitForPageAhead lets the thread with threadID wait for any read of directory by readPagesAhead, until its page would be useless.
func (f *fileSystem) waitForPageAhead(ctx context.Context, threadID uint32, directory *node) error {
	var isDone <-chan struct{}
	if f.runLocked(func() { isDone = directory.pageAhead }); isDone == nil {
		return nil
	}
	defer f.threads.excludeWait(threadID, time.Now())
	select {
	case <-isDone:
	case <-time.After(tree.CacheTimeout):
	case <-ctx.Done():
	}
	return ctx.Err()
}
