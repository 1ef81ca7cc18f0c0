package storage

import (
	"bytes"
	"sync/atomic"
)

const maxCachedEntrySize = 384

// entryCache is a direct-mapped cache of current entries, including absent keys.
// A hit costs one comparison instead of a search in each memtable and level.
// Reading and filling require the store's read lock, and updating its write lock.
type entryCache []atomic.Pointer[cachedEntry]

type cachedEntry struct {
	key, value []byte
	// isReferenced lets an entry that had a hit survive one miss, so that rare keys do not evict hot ones.
	isReferenced atomic.Bool
}

func (c entryCache) getSlot(hash keyHash) *atomic.Pointer[cachedEntry] {
	return &c[hash%keyHash(len(c))]
}

func (c entryCache) findValue(key []byte, hash keyHash) (value []byte, found bool) {
	cached := c.getSlot(hash).Load()
	if cached == nil || !bytes.Equal(cached.key, key) {
		return nil, false
	}
	if !cached.isReferenced.Load() {
		cached.isReferenced.Store(true)
	}
	return cached.value, true
}

// offerEntry may cache an entry that a read did not find.
func (c entryCache) offerEntry(item *entry, hash keyHash) {
	slot := c.getSlot(hash)
	if cached := slot.Load(); len(item.data) <= maxCachedEntrySize && (cached == nil || !cached.isReferenced.Swap(false)) {
		slot.Store(&cachedEntry{key: item.getKey(), value: item.getValue()})
	}
}

// updateEntry replaces a cached entry. It adds none, so keys that are never read evict nothing.
func (c entryCache) updateEntry(item *entry, hash keyHash) {
	slot := c.getSlot(hash)
	switch cached := slot.Load(); {
	case cached == nil || !bytes.Equal(cached.key, item.getKey()):
	case len(item.data) > maxCachedEntrySize:
		slot.Store(nil)
	default:
		cached.key, cached.value = item.getKey(), item.getValue()
	}
}
