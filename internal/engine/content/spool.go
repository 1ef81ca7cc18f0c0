package content

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
)

const pageSize = 64 << 10

// SpoolSpace is where drafts keep the bytes that are not uploaded yet.
type SpoolSpace struct {
	// Directory takes what exceeds MaxMemoryBytes.
	Directory      string
	MaxMemoryBytes int64
	memoryBytes    atomic.Int64
}

// GetMemorySize returns the bytes that drafts keep in memory.
func (s *SpoolSpace) GetMemorySize() int64 { return s.memoryBytes.Load() }

// acquirePage returns nil if the memory is exhausted.
func (s *SpoolSpace) acquirePage() []byte {
	if s.memoryBytes.Add(pageSize) > s.MaxMemoryBytes {
		s.memoryBytes.Add(-pageSize)
		return nil
	}
	return bufferpool.Acquire(pageSize)
}

// spool is a byte string without gaps. Reads may be concurrent with each other.
type spool struct {
	space *SpoolSpace
	// A nil page is in file, at the same offset.
	pages [][]byte
	file  *os.File
}

func (s *spool) writeAt(data []byte, offset int64) error {
	for len(data) > 0 {
		index, length := int(offset/pageSize), min(len(data), int(pageSize-offset%pageSize))
		if index == len(s.pages) {
			s.pages = append(s.pages, s.space.acquirePage())
		}
		if page := s.pages[index]; page != nil {
			copy(page[offset%pageSize:], data)
		} else if err := s.writeToFile(data[:length], offset); err != nil {
			return fmt.Errorf("write unsaved content to the cache directory: %w", err)
		}
		data, offset = data[length:], offset+int64(length)
	}
	return nil
}

// WriteAt implements io.WriterAt for an offset of at most the length.
func (s *spool) WriteAt(data []byte, offset int64) (int, error) {
	if err := s.writeAt(data, offset); err != nil {
		return 0, err
	}
	return len(data), nil
}

func (s *spool) writeToFile(data []byte, offset int64) (err error) {
	if s.file == nil {
		if s.file, err = createUnlinkedFile(s.space.Directory); err != nil {
			return err
		}
	}
	_, err = s.file.WriteAt(data, offset)
	return err
}

// ReadAt implements io.ReaderAt for a range that was written.
func (s *spool) ReadAt(output []byte, offset int64) (int, error) {
	for unread := output; len(unread) > 0; {
		length := min(len(unread), int(pageSize-offset%pageSize))
		if page := s.pages[offset/pageSize]; page != nil {
			copy(unread, page[offset%pageSize:])
		} else if _, err := s.file.ReadAt(unread[:length], offset); err != nil {
			return 0, fmt.Errorf("read unsaved content from the cache directory: %w", err)
		}
		unread, offset = unread[length:], offset+int64(length)
	}
	return len(output), nil
}

func (s *spool) releaseSpace() {
	for _, page := range s.pages {
		s.space.memoryBytes.Add(-int64(len(page)))
	}
	bufferpool.Release(s.pages...)
	if s.file != nil {
		_ = s.file.Close() // The content is discarded.
	}
}

// createUnlinkedFile returns a file whose space the kernel frees even if the process is killed.
func createUnlinkedFile(directory string) (*os.File, error) {
	file, err := os.CreateTemp(directory, "temporary-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
