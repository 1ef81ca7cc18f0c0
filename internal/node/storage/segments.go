package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/base/resource"
)

const (
	// maxOpenSegments applies to each device.
	maxOpenSegments = 1024
	maxDeviceCount  = 2
	scanBufferSize  = 256 << 10
)

// segment is one file of frames.
type segment struct {
	id           segmentID
	size         atomic.Int64
	device       *device
	creationTime time.Time
	// hasOpenFailed describes the last attempt to open the file.
	hasOpenFailed atomic.Bool
	// hasInvalidFragment marks a pack of this process with a fragment that was wrong in an intact frame. A running scan may not cover it.
	hasInvalidFragment atomic.Bool
	// isClaimed is set while a compactor writes, empties or removes the segment.
	isClaimed atomic.Bool

	// mutex is held for reading during I/O on file, and for writing to open or close it.
	mutex   sync.RWMutex
	file    vfs.File
	removed bool
}

func (s *segment) getPath() string { return s.device.getSegmentPath(s.id) }

func (s *segment) closeFile(remove bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.file != nil {
		err = s.file.Close()
	}
	s.file, s.removed = nil, s.removed || remove
	return err
}

// segmentSet tracks the segment files and reads from them.
type segmentSet struct {
	main *device

	mutex    sync.RWMutex
	segments map[segmentID]*segment
	// lastPack only increases, because reuse of an ID could misdirect a read that is in progress.
	lastPack segmentID
}

func (d *directory) getSegmentPath(id segmentID) string {
	return d.getPath(segmentDirectoryName, id.getFileName())
}

// createSegmentFile creates an empty segment with a durable directory entry.
func (d *directory) createSegmentFile(id segmentID) (vfs.File, error) {
	file, err := d.fs.Create(d.getSegmentPath(id), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return d.syncNewSegmentFile(file)
}

// syncNewSegmentFile returns file, or closes it after an error.
func (d *directory) syncNewSegmentFile(file vfs.File) (vfs.File, error) {
	// Without a journal, ext4 writes a new inode only when the file itself is synced.
	if err := errors.Join(file.Sync(), d.syncDirectory(d.getPath(segmentDirectoryName))); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// loadSegments takes the main device first.
func loadSegments(devices []*device) (*segmentSet, error) {
	set := &segmentSet{main: devices[0], segments: make(map[segmentID]*segment)}
	for _, d := range devices {
		names, err := d.fs.List(d.getPath(segmentDirectoryName))
		for _, name := range names {
			if id, valid := parseSegmentFileName(name); valid && err == nil {
				err = set.loadSegment(&segment{id: id, device: d})
			}
		}
		if err != nil {
			return nil, err
		}
	}
	set.lastPack = set.findLastID(firstPackSegment)
	return set, nil
}

func (s *segmentSet) allocatePackID() segmentID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastPack = s.lastPack.getNext()
	return s.lastPack
}

func (s *segmentSet) loadSegment(loaded *segment) error {
	if other := s.getSegment(loaded.id); other != nil {
		return fmt.Errorf("segment %s is also at %s: %w", loaded.getPath(), other.getPath(), syscall.EEXIST)
	}
	info, err := loaded.device.fs.Stat(loaded.getPath())
	if err != nil {
		return err
	}
	loaded.creationTime = info.ModTime()
	s.addSegment(loaded)
	loaded.growTo(info.Size())
	return nil
}

// isPristine reports whether nothing was ever written to the log.
func (s *segmentSet) isPristine() bool {
	segments := s.listSegments()
	return len(segments) == 0 || (len(segments) == 1 && segments[0].id == firstLogSegment && s.main.segmentBytes.Load() == 0)
}

func (s *segmentSet) addSegment(added *segment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.segments[added.id] = added
}

// growTo raises the recorded size. Only the segment's writer calls it.
func (s *segment) growTo(size int64) {
	if growth := size - s.size.Load(); growth > 0 {
		s.size.Store(size)
		s.device.addSegmentBytes(s.id, growth)
	}
}

// getSegment returns nil if the segment does not exist.
func (s *segmentSet) getSegment(id segmentID) *segment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.segments[id]
}

func (s *segmentSet) listSegments() []*segment {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	segments := make([]*segment, 0, len(s.segments))
	for _, segment := range s.segments {
		segments = append(segments, segment)
	}
	return segments
}

// findLastID returns the highest of first and the IDs of the segments of its kind.
func (s *segmentSet) findLastID(first segmentID) segmentID {
	last := first
	for _, segment := range s.listSegments() {
		if segment.id.isPack() == first.isPack() {
			last = max(last, segment.id)
		}
	}
	return last
}

// removeSegment needs no directory sync: a segment that reappears is still dead.
func (s *segmentSet) removeSegment(target *segment) error {
	_ = target.closeFile(true) // The descriptor was only read.
	if err := target.device.fs.Remove(target.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.segments, target.id)
	target.device.addSegmentBytes(target.id, -target.size.Load())
	return nil
}

// readAt fills buffer from start, without a wait in the device's queue. It fails with fs.ErrNotExist if the segment was removed.
func (s *segmentSet) readAt(buffer []byte, start address) (length int, err error) {
	err = s.useFile(start, func(file vfs.File) (err error) {
		length, err = readFileAt(file, buffer, start.getOffset())
		return err
	})
	return length, err
}

// readInTurn is readAt through the device's queue, unless the page cache has the bytes.
func (s *segmentSet) readInTurn(buffer []byte, start address, priority kv.Priority) error {
	if s.readCachedAt(buffer, start) == cacheHit {
		return nil
	}
	return s.useFileInTurn(start, priority, func(file vfs.File) error {
		_, err := file.ReadAt(buffer, start.getOffset())
		return err
	})
}

// useFileInTurn is useFile as one operation of the device's queue, which thus also bounds the opens.
func (s *segmentSet) useFileInTurn(start address, priority kv.Priority, use func(vfs.File) error) error {
	source := s.getSegment(start.getSegment())
	if source == nil {
		return s.useFile(start, use)
	}
	return source.device.queue.runOperation(priority, func() error { return s.useFile(start, use) })
}

// useFile calls use with the open file of start's segment.
func (s *segmentSet) useFile(start address, use func(vfs.File) error) error {
	source := s.getSegment(start.getSegment())
	for source != nil {
		source.mutex.RLock()
		if source.file != nil {
			defer source.mutex.RUnlock()
			return use(source.file)
		}
		source.mutex.RUnlock()
		if err := s.openSegment(source); err != nil {
			return err
		}
	}
	return fmt.Errorf("read at %v: %w", start, fs.ErrNotExist)
}

// readCachedAt is readAt without a wait. Opening a file may read the disk, so a closed segment is a miss.
func (s *segmentSet) readCachedAt(buffer []byte, start address) cacheResult {
	source := s.getSegment(start.getSegment())
	if source == nil {
		return cacheUnknown
	}
	if !source.mutex.TryRLock() {
		return cacheMissed
	}
	defer source.mutex.RUnlock()
	if source.file == nil {
		return cacheMissed
	}
	return readFileCached(source.file, buffer, start.getOffset())
}

// readFileAt is file.ReadAt, but cheaper for a small range in the page cache.
func readFileAt(file vfs.File, buffer []byte, offset int64) (int, error) {
	if len(buffer) < bulkSize && readFileCached(file, buffer, offset) == cacheHit {
		return len(buffer), nil
	}
	return file.ReadAt(buffer, offset)
}

func (s *segmentSet) openSegment(target *segment) error {
	s.mutex.Lock()
	d := target.device
	d.openSegments = append(d.openSegments, target)
	var evicted *segment
	if len(d.openSegments) > min(maxOpenSegments, resource.ShareFileCache.CountDescriptors()/maxDeviceCount) {
		evicted, d.openSegments = d.openSegments[0], d.openSegments[1:]
	}
	s.mutex.Unlock()
	if evicted != nil {
		_ = evicted.closeFile(false) // the descriptor was only read
	}

	target.mutex.Lock()
	defer target.mutex.Unlock()
	if target.removed {
		return fmt.Errorf("open %s: %w", target.id.getFileName(), fs.ErrNotExist)
	}
	if target.file != nil {
		return nil
	}
	var options []vfs.OpenOption
	if d != s.main {
		// A request names all fragments that it needs, so the kernel's readahead would only take disk time.
		options = append(options, vfs.RandomReadsOption)
	}
	file, err := d.fs.Open(target.getPath(), options...)
	target.hasOpenFailed.Store(err != nil)
	if err == nil {
		target.file = file
	}
	return err
}

// ReadAt implements io.ReaderAt over addresses.
func (s *segmentSet) ReadAt(buffer []byte, start int64) (int, error) {
	return s.readAt(buffer, address(start))
}

// newFrameReader reads the frames of source from the given file offset.
func (s *segmentSet) newFrameReader(source *segment, offset int64, salt uint64) *frameReader {
	start, size := source.id.getStart()+address(offset), source.size.Load()
	input := io.NewSectionReader(s, int64(start), size-offset)
	return &frameReader{input: bufio.NewReaderSize(input, int(min(input.Size(), scanBufferSize))), size: size, salt: salt, next: start}
}

func (s *segmentSet) closeFiles() (err error) {
	for _, segment := range s.listSegments() {
		err = errors.Join(err, segment.closeFile(true))
	}
	return err
}
