package storage

import (
	"bytes"
	"io"
	"slices"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// segmentScan implements kv.SegmentScan. It verifies frames and their fragments without the index, and so only learns which
// segments are suspect. Whether their damage concerns a live fragment is left to the caller, which knows the references.
type segmentScan struct {
	scanProgress
	store *Store
	// remaining has the segments from that of next on, in order of ID.
	remaining []*segment
	input     sequentialReader
	// frames is nil between two segments.
	frames *frameReader
}

type scanProgress struct {
	// next is the address of the first frame that is not verified.
	next address
	// The scan covers the segments up to these. A compaction verifies what it copies into later ones.
	lastLog, lastPack segmentID
	// suspects is in ascending order.
	suspects []segmentID
}

// Code implements codec.Value.
func (p *scanProgress) Code(c *codec.Codec) {
	codec.Uint(c, &p.next)
	codec.Uint(c, &p.lastLog)
	codec.Uint(c, &p.lastPack)
	codec.Slice(c, &p.suspects, func(id *segmentID, c *codec.Codec) { codec.Uint(c, id) })
}

// OpenSegmentScan implements kv.SegmentScanner.
func (s *Store) OpenSegmentScan(progress []byte) kv.SegmentScan {
	scan := &segmentScan{store: s, input: sequentialReader{priority: kv.PriorityScrub}}
	if codec.Decode(progress, &scan.scanProgress) != nil {
		scan.scanProgress = scanProgress{lastLog: s.segments.findLastID(firstLogSegment), lastPack: s.segments.findLastID(firstPackSegment)}
	}
	scan.remaining = slices.DeleteFunc(s.segments.listSegments(), func(listed *segment) bool {
		lastID := scan.lastLog
		if listed.id.isPack() {
			lastID = scan.lastPack
		}
		return listed.id < scan.next.getSegment() || listed.id > lastID
	})
	slices.SortFunc(scan.remaining, func(a, b *segment) int { return int(a.id) - int(b.id) })
	return scan
}

func (s *segmentScan) IsFinished() bool       { return len(s.remaining) == 0 }
func (s *segmentScan) EncodeProgress() []byte { return codec.Encode(&s.scanProgress) }

func (s *segmentScan) IsVerified(value []byte) bool {
	id := parseLocation(value).address.getSegment()
	_, isSuspect := slices.BinarySearch(s.suspects, id)
	stored := s.store.segments.getSegment(id)
	return s.IsFinished() && !isSuspect && stored != nil && !stored.hasInvalidFragment.Load()
}

func (s *segmentScan) VerifyNextRun() int64 {
	if s.IsFinished() {
		return 0
	}
	source, initialBytes := s.remaining[0], s.input.readBytes
	if s.frames == nil {
		if _, end := s.store.log.getPendingRange(); !source.id.isPack() && source.id >= end.getSegment() {
			s.finishSegment(false) // The log still appends to it.
			return 0
		}
		s.next = max(s.next, source.id.getStart())
		s.frames = s.input.readFramesFrom(source, s.next.getOffset(), s.store.salt)
	}
	for s.input.readBytes == initialBytes {
		if !s.verifyFrame() {
			s.finishSegment(false)
			break
		}
		if s.next = s.frames.next; s.frames.frame.isEmpty() {
			s.finishSegment(s.hasOnlyZerosLeft())
			break
		}
	}
	return s.input.readBytes - initialBytes
}

func (s *segmentScan) verifyFrame() bool {
	isIntact := s.frames.readFrame() == nil
	return isIntact && s.frames.frame.visitRecords(func(key, value []byte, _ location) {
		isIntact = isIntact && (len(value) == 0 || !kv.IsFragmentKey(key) || s.store.options.VerifyFragment(key, value))
	}) == nil && isIntact
}

// hasOnlyZerosLeft tells the final seal from one that a lost write has left before further frames.
func (s *segmentScan) hasOnlyZerosLeft() bool {
	length := s.frames.size - s.next.getOffset() - frameHeaderSize
	if length > maxZeroFillSize {
		return false
	}
	rest := make([]byte, length)
	_, err := io.ReadFull(&s.input, rest)
	return err == nil && bytes.Equal(rest, zeros[:length])
}

func (s *segmentScan) finishSegment(isIntact bool) {
	source := s.remaining[0]
	if !isIntact && !source.isRemoved() {
		s.suspects = append(s.suspects, source.id)
	}
	s.remaining, s.next, s.frames = s.remaining[1:], (source.id + 1).getStart(), nil
	if s.IsFinished() {
		s.input.buffer, s.input.unread = nil, nil
	}
}
