package storage

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"slices"

	"github.com/google/btree"
)

const (
	memtableDegree = 16
	// entryOverhead approximates the memory of an entry besides its key and value.
	entryOverhead = 64
	// filterWordCount gives about 16 bits for each key of a full memtable.
	filterWordCount = 1 << 15
)

var hashSeed = maphash.MakeSeed()

// keyHash selects a key's cache slot and filter bits.
type keyHash uint64

func hashKey(key []byte) keyHash { return keyHash(maphash.Bytes(hashSeed, key)) }

func (h keyHash) getFilterBits() (wordIndex int, mask uint64) {
	return int(h % filterWordCount), 1<<(h>>40%64) | 1<<(h>>46%64) | 1<<(h>>52%64)
}

// entry is an immutable key with its value. An empty value means that the key is deleted or absent.
type entry struct {
	// prefix is the start of the key, padded with zeros. It covers the space and the
	// allocation, so most comparisons do not miss the CPU cache on data.
	prefix    [3]uint64
	data      []byte
	keyLength int
}

// newSearchEntry returns an entry without value that aliases key.
func newSearchEntry(key []byte) entry {
	padded := key
	if len(key) < 24 {
		padded = make([]byte, 24)
		copy(padded, key)
	}
	prefix := [3]uint64{binary.BigEndian.Uint64(padded), binary.BigEndian.Uint64(padded[8:]), binary.BigEndian.Uint64(padded[16:])}
	return entry{prefix, key, len(key)}
}

// newEntry copies key and value, because they may alias a much larger message.
func newEntry(key, value []byte) entry {
	data := append(append(make([]byte, 0, len(key)+len(value)), key...), value...)
	result := newSearchEntry(data[:len(key)])
	result.data = data
	return result
}

func (e *entry) getKey() []byte { return e.data[:e.keyLength:e.keyLength] }

func (e *entry) getValue() []byte {
	if len(e.data) == e.keyLength {
		return nil
	}
	return e.data[e.keyLength:]
}

func isEntryLess(a, b entry) bool {
	for i := range a.prefix {
		if a.prefix[i] != b.prefix[i] {
			return a.prefix[i] < b.prefix[i]
		}
	}
	return bytes.Compare(a.getKey(), b.getKey()) < 0
}

// memtable holds the last change of each key since a checkpoint, so a key that
// is overwritten many times reaches the index once.
type memtable struct {
	tree *btree.BTreeG[entry]
	// filter is a Bloom filter of the keys. It is nil while the tree is empty.
	filter []uint64
	// appliedBytes includes overwritten entries, because replay has to apply them.
	appliedBytes int64
	logBytes     int64
}

func newMemtable() *memtable {
	return &memtable{tree: btree.NewG(memtableDegree, isEntryLess)}
}

func (m *memtable) setEntry(item entry, hash keyHash) {
	if m.filter == nil {
		m.filter = make([]uint64, filterWordCount)
	}
	wordIndex, mask := hash.getFilterBits()
	m.filter[wordIndex] |= mask
	m.tree.ReplaceOrInsert(item)
	m.appliedBytes += int64(len(item.data)) + entryOverhead
}

// clone returns a copy that later writes to m do not affect.
func (m *memtable) clone() *memtable {
	return &memtable{tree: m.tree.Clone(), filter: slices.Clone(m.filter)}
}

// exceedsLimits reports whether the memtable has reached factor times the size that triggers a checkpoint.
func (m *memtable) exceedsLimits(limits *limits, factor int64) bool {
	return m.appliedBytes >= factor*limits.memtableSize || m.logBytes >= factor*limits.replaySize
}

// memtableStack lists memtables from newest to oldest.
type memtableStack []*memtable

func (s memtableStack) findEntry(key []byte, hash keyHash) (entry, bool) {
	wordIndex, mask := hash.getFilterBits()
	for _, table := range s {
		if table.filter == nil || table.filter[wordIndex]&mask != mask {
			continue
		}
		if item, found := table.tree.Get(newSearchEntry(key)); found {
			return item, true
		}
	}
	return entry{}, false
}
