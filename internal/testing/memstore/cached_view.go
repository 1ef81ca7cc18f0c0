package memstore

import "github.com/picoleta/ostraka/internal/base/kv"

// NewCachedView returns a cached view of store. Each lookup, fragment read and move of an iterator misses if isMiss returns true.
func NewCachedView(store kv.Store, isMiss func() bool) kv.Store {
	return &cachedView{Store: store, cache: isMiss}
}

type cacheModel func() (isMiss bool)

func (isMiss cacheModel) checkRead() {
	if isMiss() {
		panic(kv.ErrUncached)
	}
}

type cachedView struct {
	kv.Store
	cache cacheModel
}

func (v *cachedView) Get(key []byte) []byte {
	v.cache.checkRead()
	return v.Store.Get(key)
}

func (v *cachedView) ReadFragment(key []byte) ([]byte, error) {
	v.cache.checkRead()
	return v.Store.ReadFragment(key)
}

func (v *cachedView) NewIterator(lower, upper []byte) kv.Iterator {
	return &cachedIterator{v.Store.NewIterator(lower, upper), v.cache}
}

func (v *cachedView) NewSnapshot() kv.Snapshot {
	return &cachedSnapshot{v.Store.NewSnapshot(), v.cache}
}

type cachedSnapshot struct {
	kv.Snapshot
	cache cacheModel
}

func (s *cachedSnapshot) Get(key []byte) []byte {
	s.cache.checkRead()
	return s.Snapshot.Get(key)
}

func (s *cachedSnapshot) NewIterator(lower, upper []byte) kv.Iterator {
	return &cachedIterator{s.Snapshot.NewIterator(lower, upper), s.cache}
}

type cachedIterator struct {
	kv.Iterator
	cache cacheModel
}

func (i *cachedIterator) SeekGE(key []byte) bool {
	i.cache.checkRead()
	return i.Iterator.SeekGE(key)
}

func (i *cachedIterator) Next() bool {
	i.cache.checkRead()
	return i.Iterator.Next()
}
