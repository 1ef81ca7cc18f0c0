package kv

import "errors"

// ErrUncached is the panic value of a read through Store.GetCachedView that would wait for the disk.
// It is a panic because Reader has no errors, and no caller can continue without the value.
var ErrUncached = errors.New("read of the cached view would wait for the disk")

// TryCached calls read, and reports false if it has ended with ErrUncached.
// read must close its iterators and snapshots with defer, and the caller undoes any other effect.
func TryCached(read func()) (isCached bool) {
	defer func() {
		if isCached {
			return
		}
		if cause := recover(); cause != nil && cause != any(ErrUncached) {
			panic(cause)
		}
	}()
	read()
	return true
}

// RunDry calls run with a view of store's present keys whose writes stay in memory. Its reads wait for the
// disk and fill the store's caches, so that the same reads of the cached view succeed afterwards.
// The view is not safe for concurrent use, and its ReadFragment and NewSnapshot do not show those writes.
func RunDry(store Store, run func(view Store)) {
	snapshot := store.NewSnapshot()
	defer snapshot.Close()
	run(&dryView{Store: store, overlay: NewOverlay(snapshot)})
}

type dryView struct {
	Store
	overlay *Overlay
}

func (v *dryView) Get(key []byte) []byte { return v.overlay.Get(key) }
func (v *dryView) NewIterator(lower, upper []byte) Iterator {
	return v.overlay.NewIterator(lower, upper)
}
func (v *dryView) GetCachedView() Store { return v }

func (v *dryView) Write(mutations []Mutation) Position {
	for _, mutation := range mutations {
		v.overlay.Set(mutation.Key, mutation.Value)
	}
	return 0
}
