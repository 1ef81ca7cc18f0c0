package kv

import (
	"errors"
	"iter"
)

// ErrSpanExceedsFragment is an error of Store.ReadFragmentSpans that says nothing of the fragment's integrity.
var ErrSpanExceedsFragment = errors.New("span exceeds the fragment")

// Spans yields the start and the end of ascending, disjoint parts of a fragment. It can be used repeatedly.
type Spans = iter.Seq2[int, int]

// CutSpans is Store.ReadFragmentSpans for a store that reads only whole fragments.
func CutSpans(store Store, key []byte, spans Spans) (joined []byte, err error) {
	fragment, err := store.ReadFragment(key)
	if err != nil {
		return nil, err
	}
	for start, end := range spans {
		if end > len(fragment) {
			return nil, ErrSpanExceedsFragment
		}
		joined = append(joined, fragment[start:end]...)
	}
	return joined, nil
}
