package storage

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"
)

const (
	cacheSlotCount     = 1 << 17
	maxCachedEntrySize = 512
)

// entryCache is a direct-mapped cache of current entries, including absent keys.
// A hit costs a hash and a comparison instead of a search in each memtable and level.
// Reading and filling require the store's read lock, and updating its write lock.
type entryCache struct {
	seed  maphash.Seed
	slots []atomic.Pointer[entry]
}

func newEntryCache() entryCache {
	return entryCache{maphash.MakeSeed(), make([]atomic.Pointer[entry], cacheSlotCount)}
}

// findEntry returns the slot of key, and its entry if that is cached.
func (c *entryCache) findEntry(key []byte) (*atomic.Pointer[entry], *entry) {
	slot := &c.slots[maphash.Bytes(c.seed, key)%cacheSlotCount]
	if item := slot.Load(); item != nil && bytes.Equal(item.getKey(), key) {
		return slot, item
	}
	return slot, nil
}

// updateEntry replaces a cached entry. It adds none, so keys that are never read evict nothing.
func (c *entryCache) updateEntry(item entry) {
	if slot, cached := c.findEntry(item.getKey()); cached != nil {
		fillCacheSlot(slot, item)
	}
}

func fillCacheSlot(slot *atomic.Pointer[entry], item entry) {
	if len(item.data) > maxCachedEntrySize {
		slot.Store(nil)
	} else {
		slot.Store(&item)
	}
}
