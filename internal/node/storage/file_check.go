package storage

import (
	"errors"
	"fmt"
)

// CheckFiles returns an error if a segment file is no longer in the store's directory, or the directory is inaccessible.
// Reads and writes do not notice that, because their descriptors stay valid until the process ends.
func (s *Store) CheckFiles() error {
	// A segment is listed only after its file exists, so the directory is read second.
	segments := s.segments.listSegments()
	names, err := s.directory.fs.List(s.directory.getPath(segmentDirectoryName))
	if err != nil {
		return err
	}
	isPresent := make(map[string]bool, len(names))
	for _, name := range names {
		isPresent[name] = true
	}
	for _, segment := range segments {
		if !isPresent[segment.id.getFileName()] && !segment.isRemoved() {
			return fmt.Errorf("%s does not exist", s.directory.getSegmentPath(segment.id))
		}
	}
	_, formatErr := s.directory.fs.Stat(s.directory.getPath(formatFileName))
	_, indexErr := s.directory.fs.Stat(s.directory.getPath(indexDirectoryName))
	return errors.Join(formatErr, indexErr)
}

// isRemoved is true from before the store deletes the segment's file.
func (s *segment) isRemoved() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.removed
}
