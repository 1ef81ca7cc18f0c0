package storage

import (
	"errors"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/resource"
)

// The log keeps allocated blocks after its end. They stay in its own file, because a program that
// fills the filesystem would take any block that the store frees. journal/bugs/exhausted-resources.md has the alternatives.
const (
	// The headroom takes deletes, and the promises that reads need, while the filesystem is full.
	// It is 1/headroomDivisor of the capacity, up to maxHeadroom, and is extended to twice that.
	headroomDivisor = 512
	maxHeadroom     = 512 << 10
	// The last 1/recoveryDivisor of it is for the recoveries that reads need: see isLogFull.
	recoveryDivisor = 2
	// Only the writes before FinishStartup may use the last 1/restartDivisor of it.
	restartDivisor = 4

	fullFilesystemSegmentSize = 2 * maxSegmentSize
	// nextSegmentFileName is an empty file with the headroom of the next log segment. One that a crash leaves is replaced.
	nextSegmentFileName = "NEXT"
)

func (s *Store) getHeadroom() int64 {
	return min(s.main.getCapacity()/headroomDivisor, maxHeadroom)
}

// isLogFull reports whether the log has only the headroom for recoveries and starts left.
func (s *Store) isLogFull() bool { return s.isHeadroomLow.Load() && s.isFilesystemFull() }

// FinishStartup makes writes wait for a full filesystem while enough of the log's headroom remains for further starts.
func (s *Store) FinishStartup() { s.log.writer.isStarted.Store(true) }

// getLogSegmentSize keeps the log in its segment while the filesystem is full, because the headroom is there.
// Otherwise the first commit leaves a segment that an operator has moved to the bulk device. Only the commit in flight may call it.
func (s *Store) getLogSegmentSize() int64 {
	if s.isFilesystemFull() {
		return fullFilesystemSegmentSize
	}
	if s.log.writer.segment.device == s.bulk {
		return 0
	}
	return s.getSegmentSize()
}

// prepareFrame allocates the blocks of f and the headroom, and writes the zeros that follow f unless the filesystem is full.
func (w *segmentWriter) prepareFrame(f *frame, sizeLimit int64) error {
	end := f.getEnd().getOffset()
	filledEnd := end + w.getZeroFillLength(f, sizeLimit)
	if filledEnd+w.headroom <= w.allocatedEnd || w.allocateBlocks(filledEnd+2*w.headroom) == nil {
		w.stall.store.isHeadroomLow.Store(false)
		return w.zeroFillAfter(f, sizeLimit)
	}
	// If the store itself has filled the filesystem, only deletes and their checkpoint can free it.
	w.segments.main.releaseReserve()
	w.stall.store.isHeadroomLow.Store(w.allocateBlocks(end+w.headroom/recoveryDivisor) != nil)
	if !w.isStarted.Load() {
		return nil
	}
	return w.stall.retryOperation(func() error { return w.allocateBlocks(end + w.headroom/restartDivisor) })
}

// allocateBlocks fails only on a full filesystem, and succeeds there for blocks that an earlier process has allocated.
// A filesystem that cannot preallocate gives the log no headroom.
func (w *segmentWriter) allocateBlocks(end int64) error {
	start := max(w.allocatedEnd, w.segment.size.Load())
	if end > start {
		if err := w.file.Preallocate(start, end-start); resource.IsExhausted(err) && !w.hasBlocksUpTo(end) {
			return &os.PathError{Op: "extend", Path: w.segment.getPath(), Err: err}
		}
	}
	w.allocatedEnd = max(w.allocatedEnd, end)
	return nil
}

// hasBlocksUpTo is for a full XFS, which refuses to preallocate even the blocks that a file has. The log has no holes,
// so its block count gives their end, except that the count may include a block of the extent tree.
func (w *segmentWriter) hasBlocksUpTo(end int64) bool {
	const countedBlockSize = 512
	var status syscall.Stat_t
	return syscall.Fstat(int(w.file.Fd()), &status) == nil && status.Blocks*countedBlockSize >= end+directAlignment
}

func (d *directory) getNextSegmentPath() string {
	return d.getPath(segmentDirectoryName, nextSegmentFileName)
}

// prepareNextSegment allocates the headroom before its segment exists, because a node cannot start
// on a full filesystem if its last segment has none. After an error, a rotation creates a segment without it.
func (w *segmentWriter) prepareNextSegment() error {
	d := w.segments.main
	file, err := d.fs.Create(d.getNextSegmentPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err = file.Preallocate(0, 2*w.headroom); !isDiskFull(err) {
		err = nil
	}
	if err := errors.Join(err, file.Close()); err != nil {
		return errors.Join(err, d.fs.Remove(d.getNextSegmentPath()))
	}
	w.isNextPrepared = true
	return nil
}

// openNewSegment uses the file of prepareNextSegment, if there is one.
func (w *segmentWriter) openNewSegment(created *segment) (vfs.File, error) {
	d := created.device
	if !w.isNextPrepared {
		return d.createSegmentFile(created.id)
	}
	if err := d.fs.Rename(d.getNextSegmentPath(), created.getPath()); err != nil {
		return nil, err
	}
	w.isNextPrepared = false
	file, err := d.fs.OpenReadWrite(created.getPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return d.syncNewSegmentFile(file)
}

// rotateSegment moves the log and its headroom to a new segment. A failure to free or to allocate the headroom loses no data.
func (w *segmentWriter) rotateSegment(id segmentID) error {
	if descriptor := w.file.Fd(); descriptor != vfs.InvalidFd {
		_ = syscall.Ftruncate(int(descriptor), w.segment.size.Load())
	}
	w.allocatedEnd = 0
	if w.segment.device != w.segments.main {
		// An earlier state of this segment ends with a seal too, so replay could not tell that it lacks frames.
		if err := errors.Join(w.closeSegment(), w.stall.retryOperation(w.stall.store.advanceBulkSerial)); err != nil {
			return err
		}
	}
	if err := w.createSegment(&segment{id: id, device: w.segments.main}); err != nil {
		return err
	}
	_ = w.allocateBlocks(2 * w.headroom)
	return nil
}
