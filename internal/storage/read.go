package storage

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/picoleta/ostraka/internal/bufferpool"
	"github.com/picoleta/ostraka/internal/kv"
)

// checkIndexRead stops the store if a read of the index failed.
func (s *Store) checkIndexRead(err error) {
	if err != nil {
		s.fail(classifyReadError(fmt.Errorf("read the index: %w", err)))
	}
}

// Get implements kv.Reader.
func (s *Store) Get(key []byte) []byte {
	hash := hashKey(key)
	s.mutex.RLock()
	if value, found := s.cache.findValue(key, hash); found {
		s.mutex.RUnlock()
		return value
	}
	item, found := s.memtables.findEntry(key, hash)
	if found {
		s.cache.offerEntry(&item, hash)
		s.mutex.RUnlock()
		return item.getValue()
	}
	generation := s.generation
	s.mutex.RUnlock()

	item, err := loadEntry(s.index.db, key)
	s.checkIndexRead(err)

	s.mutex.RLock()
	if _, isChanged := s.memtables.findEntry(key, hash); !isChanged && generation == s.generation {
		s.cache.offerEntry(&item, hash)
	}
	s.mutex.RUnlock()
	return item.getValue()
}

// ReadFragment implements kv.Store.
func (s *Store) ReadFragment(key []byte) ([]byte, error) {
	var failedSource location
	var err error
	for {
		encoded := s.Get(key)
		if encoded == nil {
			return nil, kv.ErrFragmentAbsent
		}
		// Compaction may remove a segment between the lookup and the read. The key then has another location.
		source := parseLocation(encoded)
		if source == failedSource {
			if isEnvironmentError(err) {
				return nil, fmt.Errorf("read the fragment at %v: %w", source.address, err)
			}
			return nil, fmt.Errorf("%w: %v: %w", kv.ErrFragmentDamaged, source.address, err)
		}
		fragment := bufferpool.Acquire(int(source.length))
		if s.log.readUnsynced(fragment, source.address) {
			return fragment, nil
		}
		if _, err = s.segments.readAt(fragment, source.address); err == nil {
			return fragment, nil
		}
		failedSource = source
	}
}

// NewIterator implements kv.Reader.
func (s *Store) NewIterator(lower, upper []byte) kv.Iterator {
	s.mutex.RLock()
	iterator, err := newMergingIterator(s, s.memtables, s.index.db, lower, upper)
	s.mutex.RUnlock()
	s.checkIndexRead(err)
	return iterator
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	memtables := slices.Clone(s.memtables)
	memtables[0] = memtables[0].clone()
	return &snapshot{store: s, memtables: memtables, base: s.index.db.NewSnapshot()}
}

type snapshot struct {
	store     *Store
	memtables memtableStack
	base      *pebble.Snapshot
}

func (s *snapshot) Get(key []byte) []byte {
	s.store.mutex.RLock()
	item, found := s.memtables.findEntry(key, hashKey(key))
	s.store.mutex.RUnlock()
	if !found {
		var err error
		item, err = loadEntry(s.base, key)
		s.store.checkIndexRead(err)
	}
	return item.getValue()
}

func (s *snapshot) NewIterator(lower, upper []byte) kv.Iterator {
	iterator, err := newMergingIterator(s.store, s.memtables, s.base, lower, upper)
	s.store.checkIndexRead(err)
	return iterator
}

func (s *snapshot) Close() {
	s.store.checkIndexRead(s.base.Close())
}
