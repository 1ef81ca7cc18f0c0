package storage

import (
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const probeFileName = "PROBE"

// CheckFiles returns an error if a segment file is no longer in the store's directory, or the directory is inaccessible.
// Reads and writes do not notice that, because their descriptors stay valid until the process ends.
// It also repeats each open that has failed, so that the error lasts as long as its cause.
func (s *Store) CheckFiles() error {
	// A segment is listed only after its file exists, so the directory is read second.
	segments := s.segments.listSegments()
	isPresent := make(map[string]bool, len(segments))
	for _, d := range s.devices {
		names, err := d.fs.List(d.getPath(segmentDirectoryName))
		if err != nil {
			return err
		}
		for _, name := range names {
			isPresent[name] = true
		}
	}
	for _, segment := range segments {
		var err error
		if !isPresent[segment.id.getFileName()] {
			err = fmt.Errorf("%s does not exist", segment.getPath())
		} else if segment.hasOpenFailed.Load() {
			err = s.segments.openSegment(segment)
		}
		if err != nil && !segment.isRemoved() {
			return err
		}
	}
	_, formatErr := s.directory.fs.Stat(s.directory.getPath(formatFileName))
	// Pebble replaces the other files of the index while it runs.
	_, indexErr := s.directory.fs.Stat(s.directory.getPath(indexDirectoryName, lockFileName))
	return errors.Join(formatErr, indexErr)
}

// isRemoved is true from before the store deletes the segment's file.
func (s *segment) isRemoved() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.removed
}

// ProbeDevice writes and syncs a file that holds no data. It returns only the errors of a device that has failed.
// Others, such as a full filesystem or a deleted directory, leave the store readable.
func (s *Store) ProbeDevice() error { return s.main.probeDevice() }

// ProbeBulkDevice is ProbeDevice for Options.BulkDirectory, which must be set.
func (s *Store) ProbeBulkDevice() error { return s.bulk.probeDevice() }

func (d *device) probeDevice() error {
	file, err := d.fs.OpenReadWrite(d.getPath(probeFileName), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt([]byte{'\n'}, 0)
		err = errors.Join(err, file.SyncData(), file.Close())
	}
	if errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EROFS) {
		return fmt.Errorf("probe the disk: %w", err)
	}
	return nil
}
