package storage

import (
	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// ReadFragmentSpans implements kv.Store.
func (s *Store) ReadFragmentSpans(key []byte, spans kv.Spans) ([]byte, error) {
	return s.readFragment(key, spans, readBlocking)
}

func (v cachedView) ReadFragmentSpans(key []byte, spans kv.Spans) ([]byte, error) {
	return v.readFragment(key, spans, readCachedOnly)
}

// IsOnBulkDevice implements kv.Store.
func (s *Store) IsOnBulkDevice(value []byte) bool {
	return value != nil && s.needsSeek(parseLocation(value))
}

func (s *Store) needsSeek(source location) bool {
	stored := s.segments.getSegment(source.address.getSegment())
	return stored != nil && stored.device != s.segments.main
}

// readSpans returns the whole fragment if spans is nil.
func (s *Store) readSpans(source location, spans kv.Spans, mode readMode) ([]byte, error) {
	if spans == nil {
		fragment := bufferpool.Acquire(int(source.length))
		return fragment, s.readBytes(fragment, 0, len(fragment), source.address, mode)
	}
	first, last, size := int(source.length), 0, 0
	for start, end := range spans {
		first, last, size = min(first, start), end, size+end-start
	}
	if last > int(source.length) {
		return nil, kv.ErrSpanExceedsFragment
	}
	// A hard disk passes over the gaps of a fragment in a tenth of the time of a seek.
	readsGaps, bufferSize := s.needsSeek(source), size
	if readsGaps {
		bufferSize = last - first
	}
	buffer, offset := bufferpool.Acquire(bufferSize), 0
	if readsGaps {
		if err := s.readBytes(buffer, 0, len(buffer), source.address+address(first), mode); err != nil {
			return nil, err
		}
	}
	if mode == readCachedOnly && !readsGaps {
		s.startSpanReads(source, spans, buffer)
	}
	for start, end := range spans {
		if readsGaps {
			copy(buffer[offset:], buffer[start-first:end-first])
		} else if err := s.readBytes(buffer, offset, offset+end-start, source.address+address(start), mode); err != nil {
			return nil, err
		}
		offset += end - start
	}
	return buffer[:size], nil
}

// startSpanReads makes the device read all spans at once, because a cached read starts to read what it misses. It overwrites buffer.
func (s *Store) startSpanReads(source location, spans kv.Spans, buffer []byte) {
	isFirst := true
	for start, end := range spans {
		if spanAddress := source.address + address(start); !isFirst && !s.log.readUnsynced(buffer[:end-start], spanAddress) {
			s.segments.readCachedAt(buffer[:end-start], spanAddress)
		}
		isFirst = false
	}
}

// readBytes fills buffer[start:end] from source. Before the panic of a cache miss, it releases buffer.
func (s *Store) readBytes(buffer []byte, start, end int, source address, mode readMode) error {
	if s.log.readUnsynced(buffer[start:end], source) {
		return nil
	}
	if mode == readCachedOnly {
		switch s.segments.readCachedAt(buffer[start:end], source) {
		case cacheHit:
			return nil
		case cacheMissed:
			bufferpool.Release(buffer)
			panic(kv.ErrUncached)
		case cacheUnknown:
		}
	}
	_, err := queuedReader{s.segments, priorityForeground}.ReadAt(buffer[start:end], int64(source))
	return err
}
