package storage

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/kv"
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
	value, found := s.memtables.findValue(key, hash)
	if found = found || !s.filter.Load().mayContain(key, hash); !found {
		value, found = s.cache.findValue(key, hash)
	}
	generation := s.generation
	s.mutex.RUnlock()
	if found {
		return value
	}

	item := s.loadEntry(s.index.db, key)
	s.mutex.RLock()
	if _, isChanged := s.memtables.findValue(key, hash); !isChanged && generation == s.generation {
		s.cache.offerEntry(item, hash)
	}
	s.mutex.RUnlock()
	return item.value
}

// loadEntry returns a copy of the entry of key in reader, which is the index or a snapshot of it.
func (s *Store) loadEntry(reader pebble.Reader, key []byte) entry {
	ownKey := bytes.Clone(key)
	value, closer, err := reader.Get(ownKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return entry{key: ownKey}
	}
	s.checkIndexRead(err)
	item := entry{ownKey, bytes.Clone(value)}
	s.checkIndexRead(closer.Close())
	return item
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
			return nil, classifyFragmentError(fmt.Errorf("read the fragment at %v: %w", source.address, err))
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
	value, found := s.memtables.findValue(key, hashKey(key))
	s.store.mutex.RUnlock()
	if found {
		return value
	}
	return s.store.loadEntry(s.base, key).value
}

func (s *snapshot) NewIterator(lower, upper []byte) kv.Iterator {
	iterator, err := newMergingIterator(s.store, s.memtables, s.base, lower, upper)
	s.store.checkIndexRead(err)
	return iterator
}

func (s *snapshot) Close() {
	s.store.checkIndexRead(s.base.Close())
}
