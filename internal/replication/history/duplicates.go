package history

import (
	"slices"
	"sort"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	minCachedBatches    = 8
	maxCachedOperations = 1 << 16
)

// operationCache holds the operation IDs of the batches in (floor, head.Version]
// of the history that ends with head. The hash in head makes the cache
// invalid as soon as Apply continues another history.
type operationCache struct {
	head  Head
	floor uint64
	// entries is in history order.
	entries []cachedOperation
	// depth is the number of batches to keep. It follows the lag of recent
	// operations, so that only allocations with lagging writers use memory.
	depth uint64
}

type cachedOperation struct {
	id      cluster.UniqueID
	version uint64
}

// idFilter is a Bloom filter with one hash function. It saves a map lookup for most cache entries.
type idFilter [16]uint64

func (f *idFilter) locateBit(id cluster.UniqueID) (word *uint64, mask uint64) {
	hash := id.Origin + id.Sequence
	return &f[hash/64%uint64(len(f))], 1 << (hash % 64)
}

// findDuplicates sets results[i] for each operation that is not stale and occurs
// in a batch above its KnownVersion. firstIndexes is that of indexOperations.
func (c *operationCache) findDuplicates(reader kv.Reader, allocation cluster.AllocationID, parent *State,
	operations []Operation, firstIndexes map[cluster.UniqueID]int, results []Result,
) {
	var filter idFilter
	lowestVersion := parent.Head.Version
	for i := range operations {
		if operation := &operations[i]; !parent.IsStale(operation.KnownVersion) {
			lowestVersion = min(lowestVersion, operation.KnownVersion)
			word, mask := filter.locateBit(operation.ID)
			*word |= mask
		}
	}
	c.loadRange(reader, allocation, parent.Head, lowestVersion)

	var record *Record
	var recordVersion uint64
	for position := c.findFirstAbove(lowestVersion); position < len(c.entries); position++ {
		entry := &c.entries[position]
		if word, mask := filter.locateBit(entry.id); *word&mask == 0 {
			continue
		}
		i, found := firstIndexes[entry.id]
		if !found || results[i].Duplicate || entry.version <= operations[i].KnownVersion || parent.IsStale(operations[i].KnownVersion) {
			continue
		}
		if recordVersion != entry.version {
			record, recordVersion = mustLoadRecord(reader, allocation, entry.version), entry.version
		}
		results[i] = record.Outcome.Results[position-c.findFirstAbove(entry.version-1)]
		results[i].Duplicate = true
	}
}

// findFirstAbove returns the position of the first entry above version.
func (c *operationCache) findFirstAbove(version uint64) int {
	return sort.Search(len(c.entries), func(position int) bool { return c.entries[position].version > version })
}

// loadRange makes the cache cover (floor, head.Version] of the history that ends with head.
func (c *operationCache) loadRange(reader kv.Reader, allocation cluster.AllocationID, head Head, floor uint64) {
	if c.head != head {
		*c = operationCache{head: head, floor: head.Version}
	}
	c.depth = max(c.depth, 2*(head.Version-floor))
	if floor >= c.floor {
		return
	}
	var loaded []cachedOperation
	for version := floor + 1; version <= c.floor; version++ {
		loaded = appendOperationIDs(loaded, version, mustLoadRecord(reader, allocation, version).decodeBatch().Operations)
	}
	c.entries, c.floor = slices.Concat(loaded, c.entries), floor
}

// appendBatch adds the child of c.head, and evicts the oldest batches.
func (c *operationCache) appendBatch(head Head, operations []Operation) {
	c.head, c.entries = head, appendOperationIDs(c.entries, head.Version, operations)
	c.depth = min(max(c.depth, minCachedBatches+1)-1, DuplicateWindow)
	c.floor = max(c.floor, head.Version-min(head.Version, c.depth))
	if excess := len(c.entries) - maxCachedOperations; excess > 0 {
		c.floor = max(c.floor, c.entries[excess-1].version)
	}
	evictedCount := c.findFirstAbove(c.floor)
	c.entries = c.entries[evictedCount:]
	if evictedCount > len(c.entries) {
		c.entries = slices.Clone(c.entries)
	}
}

func appendOperationIDs(entries []cachedOperation, version uint64, operations []Operation) []cachedOperation {
	for i := range operations {
		entries = append(entries, cachedOperation{id: operations[i].ID, version: version})
	}
	return entries
}
