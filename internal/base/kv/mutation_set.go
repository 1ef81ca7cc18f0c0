package kv

import (
	"bytes"
	"slices"

	"github.com/google/btree"
)

const (
	// maxSliceLength is the size up to which inserting into a sorted slice is cheaper than into a tree.
	maxSliceLength = 64
	treeDegree     = 16
)

// mutationSet holds one mutation for each key, in key order. The zero value is empty.
type mutationSet struct {
	// sorted is unused once tree is set.
	sorted []Mutation
	tree   *btree.BTreeG[Mutation]
}

func (s *mutationSet) searchSlice(key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(s.sorted, key, func(m Mutation, key []byte) int { return bytes.Compare(m.Key, key) })
}

func (s *mutationSet) getMutation(key []byte) (Mutation, bool) {
	if s.tree != nil {
		return s.tree.Get(Mutation{Key: key})
	}
	if index, found := s.searchSlice(key); found {
		return s.sorted[index], true
	}
	return Mutation{}, false
}

func (s *mutationSet) putMutation(mutation Mutation) (previous Mutation, existed bool) {
	if len(s.sorted) == maxSliceLength {
		s.moveToTree()
	}
	if s.tree != nil {
		return s.tree.ReplaceOrInsert(mutation)
	}
	index, existed := s.searchSlice(mutation.Key)
	if existed {
		previous, s.sorted[index] = s.sorted[index], mutation
	} else {
		s.sorted = slices.Insert(s.sorted, index, mutation)
	}
	return previous, existed
}

func (s *mutationSet) moveToTree() {
	s.tree = btree.NewG(treeDegree, func(a, b Mutation) bool { return bytes.Compare(a.Key, b.Key) < 0 })
	for _, mutation := range s.sorted {
		s.tree.ReplaceOrInsert(mutation)
	}
	s.sorted = nil
}

func (s *mutationSet) removeMutation(key []byte) {
	if s.tree != nil {
		s.tree.Delete(Mutation{Key: key})
	} else if index, found := s.searchSlice(key); found {
		s.sorted = slices.Delete(s.sorted, index, index+1)
	}
}

// visitMutations calls visit in key order from lower on, until it returns false.
func (s *mutationSet) visitMutations(lower []byte, visit func(Mutation) bool) {
	if s.tree != nil {
		s.tree.AscendGreaterOrEqual(Mutation{Key: lower}, visit)
		return
	}
	for index, _ := s.searchSlice(lower); index < len(s.sorted) && visit(s.sorted[index]); index++ {
	}
}
