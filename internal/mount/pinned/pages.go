//go:build linux

package pinned

import (
	"container/list"
	"sync"

	"golang.org/x/sync/singleflight"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// pageOverhead approximates the bytes of an empty page, its list element and its map.
const pageOverhead = 512

type pageKey struct {
	allocation    cluster.AllocationID
	version       uint64
	directoryPath string
	// startAfter is the last stored path of the preceding page, or empty.
	startAfter string
}

// page is consecutive entries of one directory, in the order of their stored paths. It is immutable.
type page struct {
	key pageKey
	// entries also has those that the view omits, so that the position of an entry does not depend on the size of pages.
	entries []Entry
	// shownIndexes has the index of the entry that the view shows for each name.
	shownIndexes map[string]int
	isLast       bool
	// isPlaceholder marks a directory that is not listed yet, and whose subtree exceeds the remainder of one read.
	isPlaceholder bool
	memorySize    int
}

func (p *page) isShown(index int) bool {
	shownIndex, isFound := p.shownIndexes[p.entries[index].Name]
	return isFound && shownIndex == index
}

// findEntry needs a name that sorts after key.startAfter. isKnown is false if a later page may have it.
func (p *page) findEntry(name string) (entry *Entry, isKnown bool) {
	if index, isFound := p.shownIndexes[name]; isFound {
		return &p.entries[index], true
	}
	// Of the stored paths of a name, that of a directory sorts last.
	return nil, p.isLast || p.key.directoryPath+name+"/" <= p.getLastPath()
}

// getLastPath needs a page that is not the last one.
func (p *page) getLastPath() string { return p.entries[len(p.entries)-1].Path }

// pageCache keeps the most recently used pages. It is safe for concurrent use.
type pageCache struct {
	capacityBytes int
	reads         singleflight.Group

	mutex     sync.Mutex
	elements  map[pageKey]*list.Element
	queue     list.List // of *page, least recently used first
	usedBytes int
}

// findPage may return nil.
func (c *pageCache) findPage(key pageKey) *page {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	element := c.elements[key]
	if element == nil {
		return nil
	}
	c.queue.MoveToBack(element)
	return element.Value.(*page)
}

// addPage replaces only a placeholder.
func (c *pageCache) addPage(added *page) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.elements == nil {
		c.elements = map[pageKey]*list.Element{}
	}
	if element := c.elements[added.key]; element != nil {
		if !element.Value.(*page).isPlaceholder {
			return
		}
		c.removePage(element)
	}
	for c.usedBytes+added.memorySize > c.capacityBytes && c.queue.Len() > 0 {
		c.removePage(c.queue.Front())
	}
	c.elements[added.key], c.usedBytes = c.queue.PushBack(added), c.usedBytes+added.memorySize
}

func (c *pageCache) removePage(element *list.Element) {
	removed := c.queue.Remove(element).(*page)
	delete(c.elements, removed.key)
	c.usedBytes -= removed.memorySize
}
