package storage

import (
	"errors"
	"io/fs"
	"math"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// The reserve is 1/reserveDivisor of the capacity, within these sizes, and at most 1/minReserveDivisor of it.
	// Space is low below twice the reserve.
	reserveDivisor    = 64
	minReserveDivisor = 16
	minReserveSize    = 8 << 20
	maxReserveSize    = 2 << 30
	// minScaledReserveSize bounds the frequency of a tiny store's checkpoints.
	minScaledReserveSize = 1 << 20
	// maxIndexWorkspace is about the largest output of one compaction of the index.
	maxIndexWorkspace = 256 << 20
	// minFreeInodeCount is enough for a checkpoint and a round of compaction.
	minFreeInodeCount = 16
	// reserveFileSize lets a checkpoint record deletes on a full disk, unless another program takes the space first.
	reserveFileSize = 2 << 20

	maxSegmentSize = 256 << 20
	// The reserve holds at least segmentsPerReserve segments, so that a compaction fits in it.
	segmentsPerReserve = 4
	// A large store has about segmentGrowthDivisor segments until they reach maxSegmentSize.
	segmentGrowthDivisor = 16

	// The interval between samples of the free space grows by spaceSampleInterval for each bytesPerSpaceSample of it.
	spaceSampleInterval    = 100 * time.Millisecond
	bytesPerSpaceSample    = 4 << 30
	maxSpaceSampleInterval = time.Second

	// unlimitedSize leaves room for sums.
	unlimitedSize = math.MaxInt64 / 4
)

var processStart = time.Now()

// spaceSample caches the measurements that need a system call or Pebble's mutex.
type spaceSample struct {
	time       atomic.Int64 // since processStart
	totalBytes atomic.Int64
	// segmentLimit is the filesystem's free space plus the size of the segments, so the store's own writes do not outdate it.
	segmentLimit atomic.Int64
	indexSize    atomic.Int64
	foreignBytes atomic.Int64
	// memtableBytes bounds the tables of the next checkpoints.
	memtableBytes atomic.Int64
	// writtenBytes counts the keys and values since Open. overdraftStart is its value when the metadata budget was last positive.
	writtenBytes, overdraftStart atomic.Int64
	forecast                     forecast
}

// Usage is the disk space of a store, in bytes.
type Usage struct {
	// Capacity is the size of the filesystem, or Options.Capacity if that is lower.
	Capacity int64
	// Used counts the store's segments and index.
	Used int64
	// Available is what the store can still write. Other programs on the filesystem reduce it too.
	Available int64
	// FilesystemFree is the free space of the filesystem, whatever Options.Capacity is.
	FilesystemFree int64
}

// GetUsage measures the store's disk space.
func (s *Store) GetUsage() Usage {
	s.sampleFreeSpace()
	// Pebble's metrics would wait for a stalled write of its manifest.
	if s.indexStall.getCause() == nil {
		s.sampleIndexSize()
	}
	return s.getSampledUsage()
}

// SetForeignBytes sets the size of the files outside the store that count toward Options.Capacity.
func (s *Store) SetForeignBytes(byteCount int64) { s.space.foreignBytes.Store(byteCount) }

// getRecentUsage is getSampledUsage, after a new sample if that is due.
func (s *Store) getRecentUsage() Usage {
	now, sampleTime := int64(time.Since(processStart)), s.space.time.Load()
	interval := min(spaceSampleInterval*time.Duration(1+s.getFilesystemFreeBytes()/bytesPerSpaceSample), maxSpaceSampleInterval)
	if now-sampleTime > int64(interval) && s.space.time.CompareAndSwap(sampleTime, now) {
		s.sampleFreeSpace()
	}
	return s.getSampledUsage()
}

// GetSpaceLevel implements kv.Store. Space is not low while compaction can free enough, because that level refuses saves
// and shortens the retention.
func (s *Store) GetSpaceLevel() kv.SpaceLevel {
	available, reserve := s.getRecentUsage().Available, s.getReserveSize()
	workspace := s.getWorkspaceSize()
	switch {
	case available < reserve/2:
		return kv.SpaceExhausted
	case available+s.space.forecast.roundBytes.Load() < workspace:
		return kv.SpaceReserved
	case available+s.space.forecast.totalBytes.Load() < workspace+reserve:
		return kv.SpaceLow
	}
	return kv.SpaceAvailable
}

// GetMetadataBudget implements kv.Store. It leaves a quarter of the reserve. Below that, as when
// another program has filled the filesystem, a few further deletions fit in the log's headroom.
func (s *Store) GetMetadataBudget() int64 {
	// Each byte is written to the log and to the index.
	budget, writtenBytes := (s.getRecentUsage().Available-s.getReserveSize()/4)/2, s.space.writtenBytes.Load()
	if budget > 0 {
		s.space.overdraftStart.Store(writtenBytes)
	}
	if s.isLogFull() {
		return 0
	}
	return max(budget, s.getHeadroom()-(writtenBytes-s.space.overdraftStart.Load()))
}

func (s *Store) getReserveSize() int64 {
	capacity := s.getCapacity()
	return min(max(capacity/reserveDivisor, minReserveSize), maxReserveSize, capacity/minReserveDivisor)
}

// getWorkspaceSize returns the space that fragments must leave. A compaction of the index removes
// its inputs only at its end, and rewrites a small index as a whole.
func (s *Store) getWorkspaceSize() int64 {
	return max(s.getReserveSize(), min(s.space.indexSize.Load(), maxIndexWorkspace))
}

func (s *Store) getCapacity() int64 {
	if quota := s.options.Capacity; quota > 0 {
		return min(s.space.totalBytes.Load(), quota)
	}
	return s.space.totalBytes.Load()
}

func (s *Store) getSampledUsage() Usage {
	usage := Usage{Capacity: s.getCapacity(), Used: s.segments.totalSize.Load() + s.space.indexSize.Load()}
	usage.FilesystemFree = s.getFilesystemFreeBytes()
	usage.Available = usage.FilesystemFree
	if s.options.Capacity > 0 {
		usage.Available = min(usage.Available, s.getQuotaFreeBytes())
	}
	usage.Available = max(usage.Available-s.space.memtableBytes.Load(), 0)
	return usage
}

// getQuotaFreeBytes requires a positive Options.Capacity.
func (s *Store) getQuotaFreeBytes() int64 {
	return s.options.Capacity - s.segments.totalSize.Load() - s.space.indexSize.Load() - s.space.foreignBytes.Load()
}

// getFilesystemFreeBytes ignores Options.Capacity.
func (s *Store) getFilesystemFreeBytes() int64 {
	return max(s.space.segmentLimit.Load()-s.segments.totalSize.Load(), 0)
}

// sampleFreeSpace treats a filesystem that cannot report its size as unlimited, and one without inodes as full.
func (s *Store) sampleFreeSpace() {
	segmentBytes := s.segments.totalSize.Load()
	usage, err := s.directory.fs.GetDiskUsage(s.directory.path)
	if err != nil || usage.TotalBytes == 0 {
		usage = vfs.DiskUsage{AvailBytes: unlimitedSize, TotalBytes: unlimitedSize}
	} else if s.directory.lacksInodes() {
		usage.AvailBytes = 0
	}
	s.space.totalBytes.Store(int64(usage.TotalBytes))
	// A segment may have grown or gone during the call. The lower size errs toward less space.
	s.space.segmentLimit.Store(int64(usage.AvailBytes) + min(segmentBytes, s.segments.totalSize.Load()))
}

// lacksInodes is false for a filesystem that allocates them dynamically, which reports a total of 0.
func (d *directory) lacksInodes() bool {
	var status syscall.Statfs_t
	return d.fs == vfs.Default && syscall.Statfs(d.path, &status) == nil && status.Files > 0 && status.Ffree < minFreeInodeCount
}

// sampleIndexSize leaves out the tables that exist only during a compaction of the index, which can double a small one.
func (s *Store) sampleIndexSize() *pebble.Metrics {
	metrics := s.index.db.Metrics()
	transientBytes := metrics.Compact.InProgressBytes + int64(metrics.Table.Local.ObsoleteSize+metrics.Table.Local.ZombieSize)
	s.space.indexSize.Store(int64(metrics.DiskSpaceUsage()) - transientBytes)
	return metrics
}

// sampleMemtableSize requires the mutex.
func (s *Store) sampleMemtableSize() {
	var byteCount int64
	for _, table := range s.memtables {
		byteCount += table.appliedBytes
	}
	s.space.memtableBytes.Store(byteCount)
}

// fitLimitsToReserve makes a small store checkpoint often enough for each checkpoint to fit, and to free its garbage in time.
func (s *Store) fitLimitsToReserve() {
	limits, reserve := &s.options.limits, max(s.getReserveSize(), minScaledReserveSize)
	limits.memtableSize, limits.replaySize = min(limits.memtableSize, reserve/8), min(limits.replaySize, reserve/4)
}

// getSegmentSize returns the size after which a segment is closed.
func (s *Store) getSegmentSize() int64 {
	usage := s.getSampledUsage()
	return min(max(usage.Used/segmentGrowthDivisor, s.options.limits.minSegmentSize), maxSegmentSize, s.getReserveSize()/segmentsPerReserve)
}

// releaseReserve reports whether it removed the reserve file.
func (d *directory) releaseReserve() bool {
	return d.fs.Remove(d.getPath(reserveFileName)) == nil
}

// createReserve allocates the reserve file unless it exists.
func (d *directory) createReserve() error {
	path := d.getPath(reserveFileName)
	if _, err := d.fs.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	file, err := d.fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Preallocate(0, reserveFileSize), file.Close())
}
