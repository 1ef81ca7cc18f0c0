package storage

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"iter"
	"math"
)

const (
	// entryOverhead approximates the memory of an entry besides its key and value.
	entryOverhead  = 64
	linkHeaderSize = 12
	minSlotCount   = 16
)

var hashSeed = maphash.MakeSeed()

// keyHash selects a key's slot in the cache and in a memtable, and its bits in the filter.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(maphash.Bytes(hashSeed, key)) }

// entry is an immutable key with its value. A nil value means that the key is deleted or absent.
type entry struct{ key, value []byte }

// link is a block of an arena: a reference (8 bytes), a length (4) and that much data.
// A key's link refers to its newest value, and a value's link to the previous one.
type link []byte

func (l link) getNext() reference     { return reference(binary.LittleEndian.Uint64(l)) }
func (l link) setNext(next reference) { binary.LittleEndian.PutUint64(l, uint64(next)) }

func (l link) getData() []byte {
	end := linkHeaderSize + int(binary.LittleEndian.Uint32(l[8:]))
	if end == linkHeaderSize {
		return nil
	}
	return l[linkHeaderSize:end:end]
}

// slot is 0, or the upper bits of a key's hash followed by the reference of its link.
type slot uint64

func (s slot) getKey() reference { return reference(s % (1 << referenceBits)) }

// entryTable holds every change since a checkpoint.
//
// It is a hash table with linear probing, because a search in a tree of this size misses the CPU cache at each level.
// Keys are put in order only for a scan. Reads may be concurrent with each other.
type entryTable struct {
	arena
	// slots has a length that is a power of two, and is at most half full.
	slots     []slot
	keyCount  int
	lastValue reference
	order     *keyOrder
	// appliedBytes includes overwritten entries, which use memory and which replay has to apply.
	appliedBytes int64
	logBytes     int64
}

// memtable shows the last change of each key, so a key that is overwritten many times reaches the index once.
type memtable struct {
	*entryTable
	// lastVisible hides the values that were written after a clone.
	lastVisible reference
}

// newMemtable takes a slotCount that is a power of two.
func newMemtable(slotCount int) *memtable {
	table := &entryTable{slots: make([]slot, slotCount)}
	table.order = newKeyOrder(table.getKey)
	return &memtable{table, math.MaxUint64}
}

func (t *entryTable) getKey(key reference) []byte { return link(t.getBlock(key)).getData() }

func (t *entryTable) addLink(next reference, data []byte) reference {
	added, block := t.allocateBlock(linkHeaderSize + len(data))
	link(block).setNext(next)
	binary.LittleEndian.PutUint32(block[8:], uint32(len(data)))
	copy(block[linkHeaderSize:], data)
	return added
}

// getFirstIndex uses only the bits of the hash that a slot keeps.
func (t *entryTable) getFirstIndex(hash keyHash) int {
	return int(uint64(hash>>referenceBits) * uint64(len(t.slots)) >> (64 - referenceBits))
}

// findSlot returns the slot of key, or the empty one that it would take.
func (t *entryTable) findSlot(key []byte, hash keyHash) *slot {
	for index := t.getFirstIndex(hash); ; index++ {
		s := &t.slots[index&(len(t.slots)-1)]
		if *s == 0 || ((*s^slot(hash))>>referenceBits == 0 && bytes.Equal(t.getKey(s.getKey()), key)) {
			return s
		}
	}
}

func (t *entryTable) growSlots() {
	previous := t.slots
	t.slots = make([]slot, 2*len(previous))
	for _, moved := range previous {
		for index := t.getFirstIndex(keyHash(moved)); moved != 0; index++ {
			if target := &t.slots[index&(len(t.slots)-1)]; *target == 0 {
				*target, moved = moved, 0
			}
		}
	}
}

// setEntry copies key and value.
func (t *entryTable) setEntry(key, value []byte) {
	if 2*t.keyCount >= len(t.slots) {
		t.growSlots()
	}
	t.appliedBytes += int64(len(key)+len(value)) + entryOverhead
	hash := hashKey(key)
	target := t.findSlot(key, hash)
	if *target == 0 {
		added := t.addLink(0, key)
		*target = slot(hash>>referenceBits<<referenceBits) | slot(added)
		t.keyCount++
		t.order.addKey(added)
	}
	keyLink := link(t.getBlock(target.getKey()))
	t.lastValue = t.addLink(keyLink.getNext(), value)
	keyLink.setNext(t.lastValue)
}

// getEntry returns false if m shows no change of key.
func (m *memtable) getEntry(key reference) (entry, bool) {
	keyLink := link(m.getBlock(key))
	value := keyLink.getNext()
	for value > m.lastVisible {
		value = link(m.getBlock(value)).getNext()
	}
	if value == 0 {
		return entry{}, false
	}
	return entry{keyLink.getData(), link(m.getBlock(value)).getData()}, true
}

// scanEntries iterates in key order over [lower, upper). A nil upper is no bound.
func (m *memtable) scanEntries(lower, upper []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		m.order.visitKeys(lower, upper, func(key reference) bool {
			item, isVisible := m.getEntry(key)
			return !isVisible || yield(item)
		})
	}
}

// clone returns a view that later writes to m do not affect. It shares m's memory, and so the lock that guards it.
func (m *memtable) clone() *memtable { return &memtable{m.entryTable, m.lastValue} }

// exceedsLimits reports whether the memtable has reached factor times the size that triggers a checkpoint.
func (m *memtable) exceedsLimits(limits *limits, factor int64) bool {
	return m.appliedBytes >= factor*limits.memtableSize || m.logBytes >= factor*limits.replaySize
}

// memtableStack lists memtables from newest to oldest.
type memtableStack []*memtable

func (s memtableStack) findValue(key []byte, hash keyHash) (value []byte, found bool) {
	for _, table := range s {
		if target := *table.findSlot(key, hash); target != 0 {
			if item, isVisible := table.getEntry(target.getKey()); isVisible {
				return item.value, true
			}
		}
	}
	return nil, false
}
