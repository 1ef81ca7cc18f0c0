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

// checkIndexRead stops the store if a read of the index failed. A cache miss is the cached view's panic.
func (s *Store) checkIndexRead(err error) {
	if getCacheMiss(err) != nil {
		panic(kv.ErrUncached)
	}
	if err != nil {
		s.fail(classifyReadError(fmt.Errorf("read the index: %w", err)))
	}
}

// Get implements kv.Reader.
func (s *Store) Get(key []byte) []byte { return s.getValue(key, readBlocking) }

func (s *Store) getValue(key []byte, mode readMode) []byte {
	hash := hashKey(key)
	s.mutex.RLock()
	value, found := s.memtables.findValue(key, hash)
	found = found || !s.filter.Load().mayContain(key, hash)
	if !found {
		value, found = s.cache.findValue(key, hash)
	}
	generation := s.generation
	s.mutex.RUnlock()
	if found {
		return value
	}

	item := s.loadEntry(s.index.db, key, mode)
	s.mutex.RLock()
	if _, isChanged := s.memtables.findValue(key, hash); !isChanged && generation == s.generation {
		s.cache.offerEntry(item, hash)
	}
	s.mutex.RUnlock()
	return item.value
}

// loadEntry returns a copy of the entry of key in reader, which is the index or a snapshot of it.
func (s *Store) loadEntry(reader pebble.Reader, key []byte, mode readMode) entry {
	item := entry{key: bytes.Clone(key)}
	s.checkIndexRead(readIndex(mode, func() error {
		value, closer, err := reader.Get(item.key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil
		}
		if err != nil {
			return err
		}
		item.value = bytes.Clone(value)
		return closer.Close()
	}))
	return item
}

// ReadFragment implements kv.Store.
func (s *Store) ReadFragment(key []byte) ([]byte, error) { return s.readFragment(key, readBlocking) }

func (s *Store) readFragment(key []byte, mode readMode) ([]byte, error) {
	var failedSource location
	var err error
	for {
		encoded := s.getValue(key, mode)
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
		if mode == readCachedOnly {
			switch s.segments.readCachedAt(fragment, source.address) {
			case cacheHit:
				return fragment, nil
			case cacheMissed:
				bufferpool.Release(fragment)
				panic(kv.ErrUncached)
			case cacheUnknown:
			}
		}
		if err = s.segments.readInTurn(fragment, source.address, kv.PriorityForeground); err == nil {
			return fragment, nil
		} else if errors.Is(err, kv.ErrDeviceBusy) {
			return nil, err
		}
		failedSource = source
	}
}

// NewIterator implements kv.Reader.
func (s *Store) NewIterator(lower, upper []byte) kv.Iterator {
	return s.newIterator(lower, upper, readBlocking)
}

func (s *Store) newIterator(lower, upper []byte, mode readMode) kv.Iterator {
	s.mutex.RLock()
	iterator, err := newMergingIterator(s, s.memtables, s.index.db, lower, upper, mode)
	s.mutex.RUnlock()
	s.checkIndexRead(err)
	return iterator
}

// NewSnapshot implements kv.Store.
func (s *Store) NewSnapshot() kv.Snapshot { return s.newSnapshot(readBlocking) }

func (s *Store) newSnapshot(mode readMode) kv.Snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	memtables := slices.Clone(s.memtables)
	memtables[0] = memtables[0].clone()
	return &snapshot{store: s, memtables: memtables, base: s.index.db.NewSnapshot(), filter: s.filter.Load(), mode: mode}
}

type snapshot struct {
	store     *Store
	memtables memtableStack
	base      *pebble.Snapshot
	// filter has every key of base that memtables do not shadow, because a filter only gains keys.
	filter *keyFilter
	mode   readMode
}

func (s *snapshot) Get(key []byte) []byte {
	hash := hashKey(key)
	s.store.mutex.RLock()
	value, found := s.memtables.findValue(key, hash)
	s.store.mutex.RUnlock()
	if found || !s.filter.mayContain(key, hash) {
		return value
	}
	return s.store.loadEntry(s.base, key, s.mode).value
}

func (s *snapshot) NewIterator(lower, upper []byte) kv.Iterator {
	iterator, err := newMergingIterator(s.store, s.memtables, s.base, lower, upper, s.mode)
	s.store.checkIndexRead(err)
	return iterator
}

func (s *snapshot) Close() {
	s.store.checkIndexRead(s.base.Close())
}
