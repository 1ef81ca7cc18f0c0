package storage

import (
	"bytes"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	partitionTreeDegree = 16
	// maxUnsortedFiles bounds the sort at the start of a listing, for which all writers wait.
	maxUnsortedFiles = 1024
)

// keyOrder sorts the keys of a memtable on demand. It partitions them by key space and allocation, so
// a scan sorts only the keys that its own allocation has added to that space since the previous scan.
type keyOrder struct {
	getKey     func(reference) []byte
	partitions map[partitionPrefix]*partition
	tree       *btree.BTreeG[*partition]
}

// partitionPrefix is the start of a key, padded with zeros.
type partitionPrefix [kv.PrefixLength]byte

func getPartitionPrefix(key []byte) (prefix partitionPrefix) {
	copy(prefix[:], key)
	return prefix
}

// partition holds the keys that have one prefix.
type partition struct {
	prefix partitionPrefix
	// mutex lets one of several concurrent readers sort.
	mutex sync.Mutex
	// keys[:sortedCount] is in order.
	keys        []reference
	sortedCount int
}

func newKeyOrder(getKey func(reference) []byte) *keyOrder {
	isLess := func(a, b *partition) bool { return bytes.Compare(a.prefix[:], b.prefix[:]) < 0 }
	return &keyOrder{getKey: getKey, partitions: map[partitionPrefix]*partition{}, tree: btree.NewG(partitionTreeDegree, isLess)}
}

func (o *keyOrder) addKey(added reference) {
	prefix := getPartitionPrefix(o.getKey(added))
	target := o.partitions[prefix]
	if target == nil {
		target = &partition{prefix: prefix}
		o.partitions[prefix] = target
		o.tree.ReplaceOrInsert(target)
	}
	target.keys = append(target.keys, added)
	if kv.Space(prefix[0]) == kv.SpaceFile && len(target.keys)-target.sortedCount > maxUnsortedFiles {
		o.sortKeys(target)
	}
}

// visitKeys calls visit in order for the keys in [lower, upper), until it returns false. A nil upper is no bound.
func (o *keyOrder) visitKeys(lower, upper []byte, visit func(reference) bool) {
	o.tree.AscendGreaterOrEqual(&partition{prefix: getPartitionPrefix(lower)}, func(p *partition) bool {
		// No key of the partition is below its prefix without padding.
		if upper != nil && bytes.Compare(bytes.TrimRight(p.prefix[:], "\x00"), upper) >= 0 {
			return false
		}
		keys := o.sortKeys(p)
		for _, key := range keys[o.searchKeys(keys, lower):] {
			if (upper != nil && bytes.Compare(o.getKey(key), upper) >= 0) || !visit(key) {
				return false
			}
		}
		return true
	})
}

// searchKeys returns the index of the first of the sorted keys that is at least target.
func (o *keyOrder) searchKeys(keys []reference, target []byte) int {
	index, _ := slices.BinarySearchFunc(keys, target, func(key reference, target []byte) int { return bytes.Compare(o.getKey(key), target) })
	return index
}

// sortKeys returns all keys of p in order. The result is valid until the next addKey.
func (o *keyOrder) sortKeys(p *partition) []reference {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := p.keys[p.sortedCount:]
	slices.SortFunc(added, func(a, b reference) int { return bytes.Compare(o.getKey(a), o.getKey(b)) })
	if end := p.sortedCount; end > 0 {
		// Merging from the end moves each sorted key once, and compares only a few of them.
		for index, key := range slices.Backward(slices.Clone(added)) {
			start := o.searchKeys(p.keys[:end], o.getKey(key))
			copy(p.keys[start+index+1:], p.keys[start:end])
			p.keys[start+index], end = key, start
		}
	}
	p.sortedCount = len(p.keys)
	return p.keys
}
