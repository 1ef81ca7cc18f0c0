package storage

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// bulkSize is the size from which a write or a frame is bound by bandwidth instead of latency.
	bulkSize        = 128 << 10
	minZeroFillSize = 16 << 10
	maxZeroFillSize = 512 << 10
	directAlignment = 4 << 10
	// An inline write that waits holds a processor, and with it any garbage collection.
	// So after one that took maxInlineDuration, writes block normally for inlineBackoff.
	maxInlineDuration = 10 * time.Millisecond
	inlineBackoff     = 2 * time.Second
)

var zeros [maxZeroFillSize]byte

// segmentWriter appends synced frames to one segment. It is not safe for concurrent use.
type segmentWriter struct {
	segments *segmentSet
	segment  *segment
	file     vfs.File
	salt     uint64
	// stall, if set, makes writes wait for an exhausted resource instead of failing.
	stall *stall
	// These fields belong to the log's writer, and headroom.go describes them.
	headroom, allocatedEnd int64
	isStarted              atomic.Bool
	isNextPrepared         bool
	// smallFrameBytes counts the bytes since the last bulk frame.
	smallFrameBytes int64
	sealBuffer      [frameHeaderSize]byte
	// inlineResumeTime, since processStart, is the end of inlineBackoff.
	inlineResumeTime time.Duration
}

// createSegment closes the present segment, if any, and continues in a new one.
func (w *segmentWriter) createSegment(created *segment) error {
	if err := w.closeSegment(); err != nil {
		return err
	}
	return w.stall.retryOperation(func() error {
		file, err := w.openNewSegment(created)
		if err == nil {
			w.file, w.segment, created.creationTime = file, created, time.Now()
			w.segments.addSegment(created)
		}
		return err
	})
}

// closeSegment makes the final seal durable.
func (w *segmentWriter) closeSegment() error {
	file := w.file
	if file == nil {
		return nil
	}
	w.file = nil
	return errors.Join(file.SyncData(), file.Close())
}

func (w *segmentWriter) writeAt(data []byte, offset int64) error {
	err := w.stall.retryOperation(func() error {
		_, err := w.file.WriteAt(data, offset)
		return err
	})
	if err == nil {
		w.segment.growTo(offset + int64(len(data)))
	}
	return err
}

// writeInline is writeAt for a few bytes, by writeCached. If it returns false, writeAt must repeat the write.
func (w *segmentWriter) writeInline(data []byte, offset int64) bool {
	start := time.Since(processStart)
	if start < w.inlineResumeTime || w.file.Fd() == vfs.InvalidFd || !writeCached(w.file.Fd(), data, offset) {
		return false
	}
	if end := time.Since(processStart); end-start > maxInlineDuration {
		w.inlineResumeTime = end + inlineBackoff
	}
	w.segment.growTo(offset + int64(len(data)))
	return true
}

// writeBulk is writeAt, but the whole blocks that extend the file bypass the page cache. That takes a tenth of
// the CPU time, and an upload does not evict small files. No cached page of those blocks can exist, or become stale.
func (w *segmentWriter) writeBulk(data []byte, offset int64) error {
	const mask = directAlignment - 1
	start, end := (max(offset, w.segment.size.Load())+mask)&^mask-offset, (offset+int64(len(data)))&^mask-offset
	if start >= end || w.file.Fd() == vfs.InvalidFd {
		return w.writeAt(data, offset)
	}
	if err := w.writeAt(data[:start], offset); err != nil {
		return err
	}
	length, err := writeDirect(w.file, data[start:end], offset+start)
	if err != nil {
		return err
	}
	start += int64(length)
	return w.writeAt(data[start:], offset+start)
}

// commitFrame writes f, syncs it and seals it. The seal is not synced.
func (w *segmentWriter) commitFrame(f *frame) error {
	f.writeHeader(w.salt)
	write := w.writeAt
	if f.bulkBytes > len(f.data)/2 {
		write = w.writeBulk
	}
	if err := write(f.data, f.address.getOffset()); err != nil {
		return err
	}
	if err := w.file.SyncData(); err != nil {
		return err
	}
	return w.writeSeal(f.getEnd())
}

// canWriteInline reports whether f is small, and needs neither zeros nor further headroom after it.
func (w *segmentWriter) canWriteInline(f *frame, sizeLimit int64) bool {
	hasHeadroom := f.getEnd().getOffset()+w.headroom/recoveryDivisor <= w.allocatedEnd
	return len(f.data) < bulkSize && hasHeadroom && w.getZeroFillLength(f, sizeLimit) == 0
}

// submitFrame writes f and starts its sync, after which w belongs to receiver. If it returns false, commitFrame must follow.
func (w *segmentWriter) submitFrame(f *frame, syncs *syncQueue, receiver int) bool {
	f.writeHeader(w.salt)
	w.smallFrameBytes += int64(len(f.data))
	return w.writeInline(f.data, f.address.getOffset()) && syncs.submitSync(w.file.Fd(), receiver)
}

func (w *segmentWriter) writeSeal(start address) error {
	seal := frame{address: start, data: w.sealBuffer[:]}
	seal.writeHeader(w.salt)
	if w.writeInline(seal.data, start.getOffset()) {
		return nil
	}
	return w.writeAt(seal.data, start.getOffset())
}

// zeroFillAfter extends the file with zeros beyond f, up to sizeLimit, if f would
// grow it. A sync that overwrites allocated blocks writes no metadata and takes half the time;
// fallocate does not have that effect. The extension is at most the volume of
// recent small frames, so bulk data is not written twice and a new store stays small.
func (w *segmentWriter) zeroFillAfter(f *frame, sizeLimit int64) error {
	if len(f.data) >= bulkSize {
		w.smallFrameBytes = 0
		return nil
	}
	length := w.getZeroFillLength(f, sizeLimit)
	w.smallFrameBytes += int64(len(f.data))
	if length == 0 {
		return nil
	}
	return w.writeAt(zeros[:length], f.getEnd().getOffset())
}

func (w *segmentWriter) getZeroFillLength(f *frame, sizeLimit int64) int64 {
	end := f.getEnd().getOffset()
	length := min(w.smallFrameBytes+int64(len(f.data)), maxZeroFillSize, sizeLimit-end)
	if end+frameHeaderSize <= w.segment.size.Load() || length < minZeroFillSize {
		return 0
	}
	return length
}
