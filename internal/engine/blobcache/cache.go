// Package blobcache keeps the decoded content of recently read small files.
//
// The cache never decides what a path contains. It proposes a blob ID, and the
// reader uses the content only if the metadata quorum returns that same ID.
// Blobs are immutable, so no invalidation is needed for correctness.
package blobcache

import (
	"container/list"
	"hash/maphash"
	"strings"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	shardCount = 16
	// entryOverhead approximates the bytes of an entry, its list element and its map slot.
	entryOverhead = 240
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
	// isReferenced is set by Get, which is cheaper than reordering the list.
	isReferenced bool
	element      *list.Element
}

func (e *entry) getCost() int64 { return int64(entryOverhead + len(e.key.Path) + cap(e.blob.Data)) }

type shard struct {
	mutex     sync.Mutex
	entries   map[Key]*entry
	queue     list.List // of *entry, in the order of eviction
	usedBytes int64
}

// Cache evicts by the second-chance algorithm, and is safe for concurrent use. A nil Cache stores nothing.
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
		cache.shards[index].entries = map[Key]*entry{}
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
	found := s.entries[key]
	if found == nil {
		return Blob{}
	}
	if !found.isReferenced {
		found.isReferenced = true // an unconditional store would take the cache line from other cores
	}
	return found.blob
}

// Contains reports whether key has a blob. It does not count as a use.
func (c *Cache) Contains(key Key) bool {
	if c == nil {
		return false
	}
	s := c.lockShard(key)
	defer s.mutex.Unlock()
	return s.entries[key] != nil
}

// Put replaces the blob under key, and evicts the entries that no longer fit. A replacement does not count as a use.
func (c *Cache) Put(key Key, blob Blob) {
	if c == nil {
		return
	}
	s := c.lockShard(key)
	defer s.mutex.Unlock()
	stored := s.entries[key]
	if stored == nil {
		// The path may be a part of a much longer string.
		stored = &entry{key: Key{key.Allocation, strings.Clone(key.Path)}}
		s.entries[stored.key], stored.element = stored, s.queue.PushBack(stored)
	} else {
		s.usedBytes -= stored.getCost()
	}
	stored.blob = blob
	s.usedBytes += stored.getCost()
	if stored.getCost() > c.shardCapacity {
		s.removeEntry(stored)
	}
	for s.usedBytes > c.shardCapacity {
		if oldest := s.queue.Front().Value.(*entry); oldest.isReferenced {
			oldest.isReferenced = false
			s.queue.MoveToBack(oldest.element)
		} else {
			s.removeEntry(oldest)
		}
	}
}

func (s *shard) removeEntry(removed *entry) {
	s.queue.Remove(removed.element)
	delete(s.entries, removed.key)
	s.usedBytes -= removed.getCost()
}
