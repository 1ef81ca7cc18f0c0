//go:build linux

package pinned

import (
	"path"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

const (
	// maxModuleDirectorySize is the number of entries up to which a program is expected to read many of them, in any order.
	maxModuleDirectorySize = 128
	// siblingWindow is the number of entries that one read may prefetch.
	siblingWindow = 32
)

// siblingReads follows the reads of small files in the first page of one directory. The zero value is ready.
// Each such file takes a round, and programs read modules, shaders and headers one after another.
type siblingReads struct {
	hasRead   bool
	extension string
	lastIndex int
	// nextIndex is the first entry that no prefetch has covered.
	nextIndex int
}

func isSmallFile(entry *Entry) bool {
	return entry.Mode.IsRegular() && entry.File.Size > 0 && entry.File.Size <= erasure.InlineLimit
}

// recordRead returns the files to prefetch, from the second read with one extension on. In a large directory, the reads must be in order.
func (s *siblingReads) recordRead(listed *page, name string) (siblings []*Entry) {
	index, isListed := listed.shownIndexes[name]
	if !isListed || !isSmallFile(&listed.entries[index]) || (s.hasRead && index == s.lastIndex) {
		return nil
	}
	previous := *s
	s.hasRead, s.extension, s.lastIndex = true, path.Ext(name), index
	if !previous.hasRead || previous.extension != s.extension {
		s.nextIndex = 0
		return nil
	}
	end := s.nextIndex + siblingWindow
	if len(listed.entries) > maxModuleDirectorySize {
		if index != previous.lastIndex+1 {
			return nil
		}
		s.nextIndex, end = max(s.nextIndex, index+1), index+1+siblingWindow
	}
	for ; s.nextIndex < min(end, len(listed.entries)); s.nextIndex++ {
		sibling := &listed.entries[s.nextIndex]
		if s.nextIndex != index && listed.isShown(s.nextIndex) && isSmallFile(sibling) && path.Ext(sibling.Name) == s.extension {
			siblings = append(siblings, sibling)
		}
	}
	return siblings
}

// prefetchSiblings follows the first read of n. It waits for no I/O. The caller holds the mutex.
func (f *FileSystem) prefetchSiblings(n *node) {
	listed := f.caches.pages.findPage(n.view.makePageKey(n.parent.entry.Path, ""))
	if listed == nil || !f.caches.Content.HasSpaceForReadAhead() {
		return
	}
	if siblings := n.parent.siblings.recordRead(listed, n.entry.Name); siblings != nil {
		go func() {
			for _, sibling := range siblings {
				n.view.openSmallFile(sibling).Prefetch(0, sibling.File.Size)
			}
		}()
	}
}
