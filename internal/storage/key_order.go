package storage

import (
	"bytes"
	"slices"
	"sync"

	"github.com/google/btree"

	"github.com/picoleta/ostraka/internal/kv"
)

const partitionTreeDegree = 16

// keyOrder sorts the cells of a memtable on demand. It partitions them by key space and allocation, so
// a scan sorts only the keys that its own allocation has added to that space since the previous scan.
type keyOrder struct {
	partitions map[string]*partition
	tree       *btree.BTreeG[*partition]
}

// partition holds the cells whose keys have one prefix.
type partition struct {
	prefix string
	// mutex lets one of several concurrent readers sort.
	mutex sync.Mutex
	// cells[:sortedCount] is in key order.
	cells       []*cell
	sortedCount int
}

func newKeyOrder() *keyOrder {
	isLess := func(a, b *partition) bool { return a.prefix < b.prefix }
	return &keyOrder{partitions: map[string]*partition{}, tree: btree.NewG(partitionTreeDegree, isLess)}
}

func getPartitionPrefix(key []byte) []byte { return key[:min(len(key), kv.PrefixLength)] }

func (o *keyOrder) addCell(added *cell) {
	prefix := getPartitionPrefix(added.getKey())
	target := o.partitions[string(prefix)]
	if target == nil {
		target = &partition{prefix: string(prefix)}
		o.partitions[target.prefix] = target
		o.tree.ReplaceOrInsert(target)
	}
	target.cells = append(target.cells, added)
}

// visitCells calls visit in key order for the cells in [lower, upper), until it returns false. A nil upper is no bound.
func (o *keyOrder) visitCells(lower, upper []byte, visit func(*cell) bool) {
	o.tree.AscendGreaterOrEqual(&partition{prefix: string(getPartitionPrefix(lower))}, func(p *partition) bool {
		if upper != nil && p.prefix >= string(upper) {
			return false
		}
		cells := p.sortCells()
		for _, c := range cells[searchCells(cells, lower):] {
			if upper != nil && bytes.Compare(c.getKey(), upper) >= 0 || !visit(c) {
				return false
			}
		}
		return true
	})
}

// searchCells returns the index of the first of the sorted cells whose key is at least key.
func searchCells(cells []*cell, key []byte) int {
	index, _ := slices.BinarySearchFunc(cells, key, func(c *cell, key []byte) int { return bytes.Compare(c.getKey(), key) })
	return index
}

// sortCells returns all cells in key order. The result is valid until the next addCell.
func (p *partition) sortCells() []*cell {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	added := slices.Clone(p.cells[p.sortedCount:])
	slices.SortFunc(added, func(a, b *cell) int { return bytes.Compare(a.getKey(), b.getKey()) })
	// Merging from the end moves each sorted cell once, and compares only a few of them.
	end := p.sortedCount
	for index, c := range slices.Backward(added) {
		start := searchCells(p.cells[:end], c.getKey())
		copy(p.cells[start+index+1:], p.cells[start:end])
		p.cells[start+index], end = c, start
	}
	p.sortedCount = len(p.cells)
	return p.cells
}
