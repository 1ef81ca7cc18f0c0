package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// logTail describes where the valid frames of a segment end.
type logTail struct {
	segment *segment
	end     address
	// lastFrame is the start of the frame that ends at end, or end if replay read none.
	lastFrame address
	// stopReason is nil if a seal is at end.
	stopReason error
}

// replayLog applies the frames after the checkpoint to the memtable, and returns the tail of the last segment.
func (s *Store) replayLog(state checkpointState) (logTail, error) {
	lastID := s.segments.findLastID(state.replayStart.getSegment())
	for start := state.replayStart; ; start = start.getSegment().getNext().getStart() {
		tail, err := s.replaySegment(start)
		switch {
		case err != nil:
			return tail, err
		case tail.segment.id == lastID && tail.end < state.synced:
			return tail, newLostStateError("the log ends at %v, but was synced up to %v", tail.end, state.synced)
		case tail.segment.id == lastID:
			return tail, nil
		case tail.stopReason != nil:
			// A segment is sealed and synced before its successor is created.
			return tail, newLostStateError("%w", tail.stopReason)
		}
	}
}

func (s *Store) replaySegment(start address) (logTail, error) {
	tail := logTail{segment: s.segments.getSegment(start.getSegment()), end: start, lastFrame: start}
	if tail.segment == nil || tail.segment.size.Load() < start.getOffset() {
		return tail, newLostStateError("the log is missing at %v", start)
	}
	reader := s.segments.newFrameReader(tail.segment, start.getOffset(), s.salt)
	for {
		err := reader.readFrame()
		if err != nil && !errors.Is(err, errInvalidFrame) {
			return tail, classifyReadError(err)
		}
		if err != nil || reader.frame.isEmpty() {
			tail.stopReason = err
			return tail, nil
		}
		if err := reader.frame.visitRecords(s.applyRecord); err != nil {
			return tail, newLostStateError("%w", err)
		}
		tail.lastFrame, tail.end = tail.end, reader.next
	}
}

// checkTail tells a torn frame from a damaged one. A header is written only after
// all earlier frames are synced, so any header beyond the end proves damage.
// It reports whether the segment has only a seal and zeros after the end.
func (s *Store) checkTail(tail logTail) (isClean bool, err error) {
	isClean = tail.stopReason == nil
	fileEnd := tail.segment.id.getStart() + address(tail.segment.size.Load())
	buffer := make([]byte, min(scanBufferSize+frameHeaderSize, fileEnd-tail.end))
	for start := tail.end + frameHeaderSize; start < fileEnd; start += scanBufferSize {
		chunk := buffer[:min(address(len(buffer)), fileEnd-start)]
		if _, err := s.segments.readAt(chunk, start); err != nil {
			return false, classifyReadError(err)
		}
		if bytes.Equal(chunk, zeros[:len(chunk)]) {
			continue
		}
		isClean = false
		for offset := range len(chunk) - frameHeaderSize + 1 {
			if header := start + address(offset); isValidHeader(chunk[offset:], header, s.salt) {
				return false, newLostStateError("the frame at %v is damaged: a later frame at %v proves that it was synced", tail.end, header)
			}
		}
	}
	return isClean, nil
}

// reopenTail returns a writer that continues the log. Everything that replay applied is then durable.
func (s *Store) reopenTail(tail logTail) (*segmentWriter, error) {
	isClean, err := s.checkTail(tail)
	if err != nil {
		return nil, err
	}
	file, err := s.directory.fs.OpenReadWrite(tail.segment.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	writer := &segmentWriter{segments: s.segments, segment: tail.segment, file: file, salt: s.salt}
	if tail.end.getOffset() == 0 {
		// The segment is new, or the previous process may have ended before it synced the creation.
		err = errors.Join(file.Sync(), s.directory.syncDirectory(s.directory.getPath(segmentDirectoryName)))
	}
	if err == nil && !isClean && tail.segment.size.Load() > 0 {
		err = repairTail(writer, tail)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	writer.stall = &s.logStall
	return writer, nil
}

// repairTail syncs the last frame, and replaces a torn frame with zeros and a seal.
func repairTail(writer *segmentWriter, tail logTail) error {
	// After a failed sync, Linux marks the pages clean, so only writing them again makes them durable.
	lastFrame := make([]byte, tail.end-tail.lastFrame)
	if len(lastFrame) > 0 {
		if _, err := writer.segments.readAt(lastFrame, tail.lastFrame); err != nil {
			return err
		}
		if err := writer.writeAt(lastFrame, tail.lastFrame.getOffset()); err != nil {
			return err
		}
	}
	size := tail.segment.size.Load()
	for offset := tail.end.getOffset(); offset < size; offset += maxZeroFillSize {
		if err := writer.writeAt(zeros[:min(maxZeroFillSize, size-offset)], offset); err != nil {
			return err
		}
	}
	if err := writer.file.SyncData(); err != nil {
		return err
	}
	return writer.writeSeal(tail.end)
}
