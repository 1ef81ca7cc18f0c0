package storage

import "github.com/picoleta/ostraka/internal/base/kv"

// ReadFragmentFromDisk implements kv.DirectReader, with kv.PriorityScrub.
func (s *Store) ReadFragmentFromDisk(key []byte) ([]byte, error) {
	if encoded := s.Get(key); encoded != nil {
		fragment, isIntact := s.readDirectOrEvict(key, parseLocation(encoded))
		if isIntact {
			return fragment, nil
		}
	}
	// This read classifies a failure, and follows a fragment that a compaction has moved.
	return s.ReadFragment(key)
}

// readDirectOrEvict removes the segment from the page cache if the disk has no intact fragment at source.
func (s *Store) readDirectOrEvict(key []byte, source location) (fragment []byte, isIntact bool) {
	fragment = make([]byte, source.length)
	if s.log.readUnsynced(fragment, source.address) {
		return fragment, true
	}
	stored := s.segments.getSegment(source.address.getSegment())
	if stored == nil {
		return nil, false
	}
	err := stored.device.queue.runOperation(kv.PriorityScrub, func() error {
		return stored.readFromDisk(fragment, source.address.getOffset())
	})
	if err == nil && s.options.VerifyFragment(key, fragment) {
		return fragment, true
	}
	if file, err := stored.device.fs.Open(stored.getPath()); err == nil {
		evictCachedPages(file)
		_ = file.Close() // It was only read.
	}
	return nil, false
}
