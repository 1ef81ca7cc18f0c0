package node

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/recovery"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

const shardBits = 5

// cacheEntry is the lock of one allocation, and its replica once that is loaded.
// A replica writes each change to the store at once, so eviction only drops the entry.
type cacheEntry struct {
	allocation cluster.AllocationID
	// isReferenced is guarded by the shard's mutex.
	isReferenced bool
	// isRewriting is set while the holder of mutex scans all of the replica's keys, so that requests do not wait for it.
	isRewriting atomic.Bool

	// readers is held, for reading, by the reads that have released mutex. See waitForReaders.
	readers     sync.RWMutex
	awaitedTail recovery.AwaitedTail

	mutex     sync.Mutex
	isEvicted bool
	replica   *replica.Replica
	// group is the epoch whose membership replica has.
	group *cluster.Group
	// summary is the last one that the repairer has observed.
	summary inventory.Summary
	holder  ballotHolder
	// parkedReads is in order of arrival.
	parkedReads    []pendingRead
	isTimerPending bool
	// changedAt is an elapsed time after which the replica has acknowledged nothing.
	changedAt       time.Duration
	isExpiryPending bool
	// deferredWrites is in order of arrival. Unless it is empty, one task of the disk queue serves it.
	deferredWrites []*deferredRequest
	// deferredDecision is the highest version for which commitWithoutWait has added to deferredWrites.
	deferredDecision uint64
}

// runRewrite requires the mutex.
func (e *cacheEntry) runRewrite(rewrite func()) {
	e.isRewriting.Store(true)
	rewrite()
	e.isRewriting.Store(false)
}

// replicaCache evicts with the CLOCK algorithm, so a hit only sets a flag.
type replicaCache struct {
	shardCapacity int
	shards        [1 << shardBits]cacheShard
}

type cacheShard struct {
	mutex   sync.Mutex
	entries map[cluster.AllocationID]*cacheEntry
	ring    []*cacheEntry
	// cursor is the index in ring of the last candidate for eviction.
	cursor int
	// evictedChangeAt is the latest changedAt of an evicted entry.
	evictedChangeAt time.Duration
}

func newReplicaCache(capacity int) *replicaCache {
	c := &replicaCache{shardCapacity: max(capacity>>shardBits, 1)}
	for i := range c.shards {
		c.shards[i].entries = map[cluster.AllocationID]*cacheEntry{}
	}
	return c
}

// lockEntry returns the allocation's only live entry, locked.
func (c *replicaCache) lockEntry(allocation cluster.AllocationID) *cacheEntry {
	entry := c.lockEntryIf(allocation, true)
	entry.waitForReaders()
	return entry
}

// lockEntryIf is lockEntry, but returns nil for an entry that is being rewritten, unless waitsForRewrite.
// It does not wait for the entry's readers.
func (c *replicaCache) lockEntryIf(allocation cluster.AllocationID, waitsForRewrite bool) *cacheEntry {
	shard := &c.shards[allocation.HashSerial()>>(64-shardBits)]
	for {
		entry := shard.getEntry(allocation, c.shardCapacity)
		if !waitsForRewrite && entry.isRewriting.Load() {
			return nil
		}
		entry.mutex.Lock()
		if !entry.isEvicted {
			return entry
		}
		entry.mutex.Unlock()
	}
}

func (s *cacheShard) getEntry(allocation cluster.AllocationID, capacity int) *cacheEntry {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry := s.entries[allocation]; entry != nil {
		entry.isReferenced = true
		return entry
	}
	entry := &cacheEntry{allocation: allocation, changedAt: s.evictedChangeAt}
	s.entries[allocation] = entry
	// The ring exceeds capacity only if all of its entries are in use.
	if len(s.ring) >= capacity && s.evictEntry() {
		s.ring[s.cursor] = entry
	} else {
		s.ring = append(s.ring, entry)
	}
	return entry
}

// evictEntry advances cursor to an entry that it evicts, and reports whether there is one.
func (s *cacheShard) evictEntry() bool {
	for range 2 * len(s.ring) {
		s.cursor = (s.cursor + 1) % len(s.ring)
		entry := s.ring[s.cursor]
		if entry.isReferenced {
			entry.isReferenced = false
			continue
		}
		if !entry.mutex.TryLock() {
			continue
		}
		isIdle := len(entry.parkedReads) == 0 && len(entry.deferredWrites) == 0 && !entry.hasReaders()
		if entry.isEvicted = isIdle; isIdle {
			s.evictedChangeAt = max(s.evictedChangeAt, entry.changedAt)
		}
		entry.mutex.Unlock()
		if isIdle {
			delete(s.entries, entry.allocation)
			return true
		}
	}
	return false
}
