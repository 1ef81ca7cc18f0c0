package storage

import (
	"bytes"
	"hash/maphash"
	"iter"
)

// entryOverhead approximates the memory of an entry besides its key and value.
const entryOverhead = 64

var hashSeed = maphash.MakeSeed()

// keyHash selects a key's cache slot and memtable cell.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(maphash.Bytes(hashSeed, key)) }

// entry is an immutable key with its value. An empty value means that the key is deleted or absent.
type entry struct {
	data      []byte
	keyLength int
}

// newEntry copies key and value, because they may alias a much larger message.
func newEntry(key, value []byte) entry {
	return entry{append(append(make([]byte, 0, len(key)+len(value)), key...), value...), len(key)}
}

func (e *entry) getKey() []byte { return e.data[:e.keyLength:e.keyLength] }

func (e *entry) getValue() []byte {
	if len(e.data) == e.keyLength {
		return nil
	}
	return e.data[e.keyLength:]
}

// cell holds the last entry of one key.
type cell struct {
	entry
	// epoch is the memtable's at the time of the write.
	epoch uint64
	// older is the last entry of an earlier epoch, which a clone may still read.
	older *cell
	// collision is another key's cell with the same hash.
	collision *cell
}

// memtable holds the last change of each key since a checkpoint, so a key that
// is overwritten many times reaches the index once.
//
// It is a hash table, because a search in a tree of this size misses the CPU cache at each level.
// Keys are put in order only for a scan. Reads may be concurrent with each other.
type memtable struct {
	cells map[keyHash]*cell
	order *keyOrder
	// epoch is the number of earlier clones. Entries of later epochs are invisible.
	epoch uint64
	// appliedBytes includes overwritten entries, because replay has to apply them.
	appliedBytes int64
	logBytes     int64
}

func newMemtable() *memtable { return &memtable{cells: map[keyHash]*cell{}, order: newKeyOrder()} }

// findCell searches the cells that share the hash of first.
func findCell(first *cell, key []byte) *cell {
	for first != nil && !bytes.Equal(first.getKey(), key) {
		first = first.collision
	}
	return first
}

func (m *memtable) setEntry(item entry, hash keyHash) {
	m.appliedBytes += int64(len(item.data)) + entryOverhead
	first := m.cells[hash]
	target := findCell(first, item.getKey())
	if target == nil {
		target = &cell{entry: item, epoch: m.epoch, collision: first}
		m.cells[hash] = target
		m.order.addCell(target)
		return
	}
	if target.epoch != m.epoch {
		target.older = new(*target)
	}
	target.entry, target.epoch = item, m.epoch
}

// selectVisible returns the version of c that m shows, or nil.
func (m *memtable) selectVisible(c *cell) *cell {
	for c != nil && c.epoch > m.epoch {
		c = c.older
	}
	return c
}

// scanEntries iterates in key order over [lower, upper). A nil upper is no bound.
func (m *memtable) scanEntries(lower, upper []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		m.order.visitCells(lower, upper, func(c *cell) bool {
			visible := m.selectVisible(c)
			return visible == nil || yield(visible.entry)
		})
	}
}

// clone returns a view that later writes to m do not affect. It shares m's memory, and so the lock that guards it.
func (m *memtable) clone() *memtable {
	view := *m
	m.epoch++
	return &view
}

// exceedsLimits reports whether the memtable has reached factor times the size that triggers a checkpoint.
func (m *memtable) exceedsLimits(limits *limits, factor int64) bool {
	return m.appliedBytes >= factor*limits.memtableSize || m.logBytes >= factor*limits.replaySize
}

// memtableStack lists memtables from newest to oldest.
type memtableStack []*memtable

func (s memtableStack) findEntry(key []byte, hash keyHash) (entry, bool) {
	for _, table := range s {
		if visible := table.selectVisible(findCell(table.cells[hash], key)); visible != nil {
			return visible.entry, true
		}
	}
	return entry{}, false
}
