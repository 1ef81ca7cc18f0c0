package storage

import "errors"

// ReadFragmentFromDisk implements kv.DirectReader.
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
	// O_DIRECT applies to the open file, so the descriptor of the other readers cannot be shared.
	file, err := s.directory.fs.Open(stored.getPath())
	if err != nil {
		return nil, false
	}
	defer file.Close()
	err = readDirect(file, fragment, source.address.getOffset())
	isIntact = err == nil && s.options.VerifyFragment(key, fragment)
	if !isIntact && !errors.Is(err, errors.ErrUnsupported) {
		evictCachedPages(file)
	}
	return fragment, isIntact
}
