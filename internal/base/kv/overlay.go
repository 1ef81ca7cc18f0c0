package kv

import "bytes"

// Overlay is a Reader that shows a set of mutations on top of a base Reader,
// which it never writes to. Reads may be concurrent with each other only.
type Overlay struct {
	base      Reader
	mutations mutationSet
	// undoLog has one entry for each write of the open transaction.
	undoLog       []undoEntry
	inTransaction bool
	// The initial arrays of the slices have room for the writes of one save.
	initialMutations [3]Mutation
	initialUndoLog   [2]undoEntry
}

// undoEntry is the mutation that a write replaced. If existed is false, only its key is set.
type undoEntry struct {
	mutation Mutation
	existed  bool
}

// NewOverlay returns an overlay without mutations.
func NewOverlay(base Reader) *Overlay {
	o := &Overlay{base: base}
	o.mutations.sorted, o.undoLog = o.initialMutations[:0], o.initialUndoLog[:0]
	return o
}

// GetBase returns the reader below the mutations.
func (o *Overlay) GetBase() Reader { return o.base }

// SetBase replaces the base, for example with the store that the previous base was written to.
func (o *Overlay) SetBase(base Reader) { o.base = base }

// Set retains key and value. A nil value deletes the key.
func (o *Overlay) Set(key, value []byte) {
	previous, existed := o.mutations.putMutation(Mutation{Key: key, Value: value})
	if o.inTransaction {
		o.undoLog = append(o.undoLog, undoEntry{Mutation{Key: key, Value: previous.Value}, existed})
	}
}

// Delete retains key, and hides it in the base.
func (o *Overlay) Delete(key []byte) { o.Set(key, nil) }

// RunTransaction calls write, and reverts all of its writes if it returns false. Transactions do not nest.
func (o *Overlay) RunTransaction(write func() bool) {
	o.inTransaction = true
	if !write() {
		for i := len(o.undoLog) - 1; i >= 0; i-- {
			if entry := o.undoLog[i]; entry.existed {
				o.mutations.putMutation(entry.mutation)
			} else {
				o.mutations.removeMutation(entry.mutation.Key)
			}
		}
	}
	o.inTransaction, o.undoLog = false, o.undoLog[:0]
}

// ScanMutations iterates over the mutations in key order.
func (o *Overlay) ScanMutations(yield func(Mutation) bool) { o.mutations.visitMutations(nil, yield) }

// AppendMutations appends the last mutation of each key, in key order.
func (o *Overlay) AppendMutations(mutations []Mutation) []Mutation {
	for mutation := range o.ScanMutations {
		mutations = append(mutations, mutation)
	}
	return mutations
}

// HasMutation reports whether the overlay sets or deletes a key in [lower, upper).
func (o *Overlay) HasMutation(lower, upper []byte) bool {
	return o.findMutation(lower, upper, false).Key != nil
}

// findMutation returns the first mutation in [lower, upper), or the zero Mutation.
func (o *Overlay) findMutation(lower, upper []byte, excludeLower bool) (found Mutation) {
	o.mutations.visitMutations(lower, func(mutation Mutation) bool {
		if excludeLower && bytes.Equal(mutation.Key, lower) {
			return true
		}
		if bytes.Compare(mutation.Key, upper) < 0 {
			found = mutation
		}
		return false
	})
	return found
}

// Get implements Reader.
func (o *Overlay) Get(key []byte) []byte {
	if mutation, found := o.mutations.getMutation(key); found {
		return mutation.Value
	}
	return o.base.Get(key)
}

// NewIterator implements Reader.
func (o *Overlay) NewIterator(lower, upper []byte) Iterator {
	base := o.base.NewIterator(lower, upper)
	if !o.HasMutation(lower, upper) {
		return base
	}
	return &overlayIterator{overlay: o, base: base, lower: lower, upper: upper}
}

// overlayIterator merges the mutations with the base. Both inputs are at or after the current key.
type overlayIterator struct {
	overlay      *Overlay
	lower, upper []byte
	base         Iterator
	baseValid    bool
	// mutation has a nil key once the mutations are exhausted.
	mutation   Mutation
	atMutation bool
}

func (i *overlayIterator) SeekGE(key []byte) bool {
	if bytes.Compare(key, i.lower) < 0 {
		key = i.lower
	}
	// key may alias the base's current key, which the base's seek invalidates.
	i.mutation = i.overlay.findMutation(key, i.upper, false)
	i.baseValid = i.base.SeekGE(key)
	return i.selectInput()
}

func (i *overlayIterator) Next() bool {
	if i.atMutation {
		i.advanceMutation()
	} else if i.baseValid {
		i.baseValid = i.base.Next()
	}
	return i.selectInput()
}

func (i *overlayIterator) advanceMutation() {
	i.mutation = i.overlay.findMutation(i.mutation.Key, i.upper, true)
}

// selectInput skips deleted and replaced keys, and selects the input with the lower key.
func (i *overlayIterator) selectInput() bool {
	for ; i.mutation.Key != nil; i.advanceMutation() {
		if i.baseValid {
			order := bytes.Compare(i.base.Key(), i.mutation.Key)
			if order < 0 {
				break
			}
			if order == 0 {
				i.baseValid = i.base.Next()
			}
		}
		if i.mutation.Value != nil {
			i.atMutation = true
			return true
		}
	}
	i.atMutation = false
	return i.baseValid
}

func (i *overlayIterator) Key() []byte {
	if i.atMutation {
		return i.mutation.Key
	}
	return i.base.Key()
}

func (i *overlayIterator) Value() []byte {
	if i.atMutation {
		return i.mutation.Value
	}
	return i.base.Value()
}

func (i *overlayIterator) Close() { i.base.Close() }
