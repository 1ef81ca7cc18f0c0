package storage

import (
	"cmp"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// maxRunGap takes a hard disk less time to pass than a seek.
	maxRunGap = 1 << 20
	// Smaller fragments share their pages with their neighbors, and are not worth a system call for a prefetch.
	minPrefetchSize = 16 << 10
)

// fragmentRead is a part of a run, which is a sequence of nearby fragments that one operation of the device reads.
type fragmentRead struct {
	key    []byte
	source location
	buffer []byte
	err    error
}

// ReadFragments implements kv.RunReader.
func (s *Store) ReadFragments(keys [][]byte, priority kv.Priority, byteLimit int) map[string]kv.FragmentResult {
	results := make(map[string]kv.FragmentResult, len(keys))
	var reads []fragmentRead
	for _, key := range keys {
		encoded := s.Get(key)
		if encoded == nil {
			continue
		}
		source := parseLocation(encoded)
		if byteLimit -= int(source.length); byteLimit < 0 {
			break
		}
		buffer := bufferpool.Acquire(int(source.length))
		if s.log.readUnsynced(buffer, source.address) || s.segments.readCachedAt(buffer, source.address) == cacheHit {
			results[string(key)] = kv.FragmentResult{Fragment: buffer}
		} else {
			bufferpool.Release(buffer) // A read that waits holds no memory.
			reads = append(reads, fragmentRead{key: key, source: source})
		}
	}
	slices.SortFunc(reads, func(a, b fragmentRead) int { return cmp.Compare(a.source.address, b.source.address) })
	for len(reads) > 0 {
		run := reads[:countRunLength(reads)]
		reads = reads[len(run):]
		err := s.segments.readRun(run, priority)
		for _, read := range run {
			// ReadFragment repeats any other failure, classifies it, and follows a fragment that a compaction has moved.
			if errors.Is(err, kv.ErrDeviceBusy) {
				results[string(read.key)] = kv.FragmentResult{Err: err}
			} else if err == nil && read.err == nil {
				results[string(read.key)] = kv.FragmentResult{Fragment: read.buffer}
			}
		}
	}
	return results
}

// countRunLength takes reads in order of address.
func countRunLength(reads []fragmentRead) (length int) {
	start := reads[0].source.address
	for length = 1; length < len(reads); length++ {
		previous, next := reads[length-1].source, reads[length].source
		isNear := next.address.getSegment() == start.getSegment() && next.address <= previous.address+address(previous.length)+maxRunGap
		if !isNear || next.address-start >= maxRunSize {
			break
		}
	}
	return length
}

// readRun submits all fragments before it waits for the first. Otherwise the disk would serve other readers between them.
func (s *segmentSet) readRun(run []fragmentRead, priority kv.Priority) error {
	return s.useFileInTurn(run[0].source.address, priority, func(file vfs.File) error {
		for _, read := range run {
			if len(run) > 1 && read.source.length >= minPrefetchSize {
				_ = file.Prefetch(read.source.address.getOffset(), int64(read.source.length)) // The read reports a failure.
			}
		}
		for index := range run {
			read := &run[index]
			read.buffer = bufferpool.Acquire(int(read.source.length))
			_, read.err = file.ReadAt(read.buffer, read.source.address.getOffset())
		}
		return nil
	})
}
