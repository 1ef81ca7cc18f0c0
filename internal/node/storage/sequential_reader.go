package storage

import (
	"errors"
	"io"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// sequentialReader reads a segment in aligned runs, through its device's queue and past the page cache.
// Each run begins where the last has ended, so an otherwise idle disk never seeks.
type sequentialReader struct {
	source   *segment
	priority kv.Priority
	// offset is that of the first byte after unread, and end the size of the segment when the reader began.
	offset, end    int64
	buffer, unread []byte
	readBytes      int64
}

// readFramesFrom makes r read source, and keeps its buffer.
func (r *sequentialReader) readFramesFrom(source *segment, offset int64, salt uint64) *frameReader {
	r.source, r.offset, r.end, r.unread = source, offset, source.size.Load(), nil
	return &frameReader{input: r, size: r.end, salt: salt, next: source.id.getStart() + address(offset)}
}

func (r *sequentialReader) Read(target []byte) (int, error) {
	if len(r.unread) == 0 {
		length := min(maxRunSize-r.offset%directAlignment, r.end-r.offset)
		if length <= 0 {
			return 0, io.EOF
		}
		if int64(len(r.buffer)) < length {
			r.buffer = make([]byte, length)
		}
		run := r.buffer[:length]
		if err := r.source.device.queue.runOperation(r.priority, func() error { return r.source.readFromDisk(run, r.offset) }); err != nil {
			return 0, err
		}
		r.unread, r.offset, r.readBytes = run, r.offset+length, r.readBytes+length
	}
	length := copy(target, r.unread)
	r.unread = r.unread[length:]
	return length, nil
}

// readFromDisk bypasses the page cache if the filesystem can.
func (s *segment) readFromDisk(buffer []byte, offset int64) error {
	// O_DIRECT applies to the open file, so the descriptor of the other readers cannot be shared.
	file, err := s.device.fs.Open(s.getPath())
	if err != nil {
		return err
	}
	defer file.Close()
	if err = readDirect(file, buffer, offset); errors.Is(err, errors.ErrUnsupported) {
		_, err = file.ReadAt(buffer, offset)
	}
	return err
}
