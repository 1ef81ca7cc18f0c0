// Package blobcache keeps the decoded content of recently read small files.
//
// The cache never decides what a path contains. It proposes a blob ID, and the
// reader uses the content only if the metadata quorum returns that same ID.
// Blobs are immutable, so no invalidation is needed for correctness.
package blobcache

import (
	"container/list"
	"hash/maphash"
	"sync"

	"github.com/picoleta/ostraka/internal/cluster"
)

const (
	shardCount = 16
	// entryOverhead approximates the bytes of an entry, its list element and its map slot.
	entryOverhead = 224
)

// Key is the path under which a blob was last read.
type Key struct {
	Allocation cluster.AllocationID
	Path       string
}

// Blob is a cached blob. Data is shared, and must not be modified.
type Blob struct {
	ID   cluster.UniqueID
	Data []byte
}

type entry struct {
	key  Key
	blob Blob
}

func (e *entry) getCost() int64 { return int64(entryOverhead + len(e.key.Path) + cap(e.blob.Data)) }

type shard struct {
	mutex     sync.Mutex
	elements  map[Key]*list.Element
	recency   list.List // of *entry, most recently used first
	usedBytes int64
}

// Cache is a least-recently-used cache that is safe for concurrent use. A nil Cache stores nothing.
type Cache struct {
	seed          maphash.Seed
	shardCapacity int64
	shards        [shardCount]shard
}

// New returns a cache of at most capacityBytes, or nil if capacityBytes is 0.
func New(capacityBytes int64) *Cache {
	if capacityBytes <= 0 {
		return nil
	}
	cache := &Cache{seed: maphash.MakeSeed(), shardCapacity: capacityBytes / shardCount}
	for index := range cache.shards {
		cache.shards[index].elements = map[Key]*list.Element{}
	}
	return cache
}

func (c *Cache) lockShard(key Key) *shard {
	s := &c.shards[(maphash.String(c.seed, key.Path)+key.Allocation.Serial)%shardCount]
	s.mutex.Lock()
	return s
}

// Get returns the blob last stored under key, or the zero Blob.
func (c *Cache) Get(key Key) Blob {
	if c == nil {
		return Blob{}
	}
	s := c.lockShard(key)
	defer s.mutex.Unlock()
	element := s.elements[key]
	if element == nil {
		return Blob{}
	}
	s.recency.MoveToFront(element)
	return element.Value.(*entry).blob
}

// Put replaces the blob under key, and evicts the least recently used entries that no longer fit.
func (c *Cache) Put(key Key, blob Blob) {
	if c == nil {
		return
	}
	s := c.lockShard(key)
	defer s.mutex.Unlock()
	if element := s.elements[key]; element != nil {
		s.removeElement(element)
	}
	added := &entry{key: key, blob: blob}
	if added.getCost() > c.shardCapacity {
		return
	}
	s.elements[key] = s.recency.PushFront(added)
	for s.usedBytes += added.getCost(); s.usedBytes > c.shardCapacity; {
		s.removeElement(s.recency.Back())
	}
}

func (s *shard) removeElement(element *list.Element) {
	removed := s.recency.Remove(element).(*entry)
	delete(s.elements, removed.key)
	s.usedBytes -= removed.getCost()
}
