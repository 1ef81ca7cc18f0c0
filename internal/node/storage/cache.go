package storage

import (
	"bytes"
	"sync/atomic"
)

const maxCachedEntrySize = 384

// entryCache is a direct-mapped cache of the index, including absent keys. A hit costs one comparison instead
// of a search in each level. It is valid for the keys that no memtable has, so a write does not touch it.
type entryCache []atomic.Pointer[cachedEntry]

type cachedEntry struct {
	entry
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
func (c entryCache) offerEntry(item entry, hash keyHash) {
	slot := c.getSlot(hash)
	if cached := slot.Load(); len(item.key)+len(item.value) <= maxCachedEntrySize && (cached == nil || !cached.isReferenced.Swap(false)) {
		slot.Store(&cachedEntry{entry: item})
	}
}

// removeEntry must be called for each key that a checkpoint changes, while its memtable still has it.
func (c entryCache) removeEntry(key []byte, hash keyHash) {
	slot := c.getSlot(hash)
	if cached := slot.Load(); cached != nil && bytes.Equal(cached.key, key) {
		slot.Store(nil)
	}
}
