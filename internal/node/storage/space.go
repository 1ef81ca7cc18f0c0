package storage

import (
	"errors"
	"io/fs"
	"math"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// minScaledReserveSize bounds the frequency of a tiny store's checkpoints.
	minScaledReserveSize = 1 << 20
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

// spaceSample has the measurements that belong to no device.
type spaceSample struct {
	time atomic.Int64 // of the last sample of the free space, since processStart
	// memtableBytes bounds the tables of the next checkpoints.
	memtableBytes atomic.Int64
	// writtenBytes counts the keys and values since Open. overdraftStart is its value when the metadata budget was last positive.
	writtenBytes, overdraftStart atomic.Int64
}

// Usage is the disk space of a store, in bytes. With a bulk device, all fields but Used describe that device.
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
	s.sampleMainDevice()
	last := s.getLastDevice()
	if last != s.main {
		last.sampleFreeSpace()
	}
	return Usage{last.getCapacity(), s.getUsedBytes(), last.getAvailableBytes(), last.getFilesystemFreeBytes()}
}

func (s *Store) sampleMainDevice() {
	s.main.sampleFreeSpace()
	// Pebble's metrics would wait for a stalled write of its manifest.
	if s.indexStall.getCause() == nil {
		s.sampleIndexSize()
	}
}

// getLastDevice returns the device on which large fragments stay.
func (s *Store) getLastDevice() *device { return s.devices[len(s.devices)-1] }

func (s *Store) getUsedBytes() (byteCount int64) {
	for _, d := range s.devices {
		byteCount += d.getUsedBytes()
	}
	return byteCount
}

// HasSpaceFor reports whether byteCount bytes of fragments fit, if they may use the reserve of the device on which they stay.
func (s *Store) HasSpaceFor(byteCount int64) bool {
	return s.GetUsage().Available > byteCount && (s.bulk == nil || s.main.getAvailableBytes() > byteCount+s.main.getWorkspaceSize())
}

// SetForeignBytes sets the size of the files outside the store that count toward Options.Capacity.
func (s *Store) SetForeignBytes(byteCount int64) { s.getLastDevice().foreignBytes.Store(byteCount) }

// sampleFreeSpaceIfDue is cheap enough to call for each request.
func (s *Store) sampleFreeSpaceIfDue() {
	now, sampleTime := int64(time.Since(processStart)), s.space.time.Load()
	interval := min(spaceSampleInterval*time.Duration(1+s.main.getFilesystemFreeBytes()/bytesPerSpaceSample), maxSpaceSampleInterval)
	if now-sampleTime > int64(interval) && s.space.time.CompareAndSwap(sampleTime, now) {
		s.sampleFreeSpace()
	}
}

func (s *Store) sampleFreeSpace() {
	for _, d := range s.devices {
		d.sampleFreeSpace()
	}
}

// GetSpaceLevel implements kv.Store. A full bulk device refuses only fragments.
func (s *Store) GetSpaceLevel() kv.SpaceLevel {
	s.sampleFreeSpaceIfDue()
	if s.bulk == nil {
		return s.main.getSpaceLevel()
	}
	return max(s.main.getSpaceLevel(), min(s.bulk.getSpaceLevel(), kv.SpaceReserved))
}

// GetMetadataBudget implements kv.Store. It leaves a quarter of the reserve. Below that, as when
// another program has filled the filesystem, a few further deletions fit in the log's headroom.
func (s *Store) GetMetadataBudget() int64 {
	s.sampleFreeSpaceIfDue()
	// Each byte is written to the log and to the index.
	budget, writtenBytes := (s.main.getAvailableBytes()-s.main.getReserveSize()/4)/2, s.space.writtenBytes.Load()
	if budget > 0 {
		s.space.overdraftStart.Store(writtenBytes)
	}
	if s.isLogFull() {
		return 0
	}
	return max(budget, s.getHeadroom()-(writtenBytes-s.space.overdraftStart.Load()))
}

func (s *Store) getSmallestReserveSize() int64 {
	return min(s.main.getReserveSize(), s.getLastDevice().getReserveSize())
}

// sampleIndexSize leaves out the tables that exist only during a compaction of the index, which can double a small one.
func (s *Store) sampleIndexSize() *pebble.Metrics {
	metrics := s.index.db.Metrics()
	transientBytes := metrics.Compact.InProgressBytes + int64(metrics.Table.Local.ObsoleteSize+metrics.Table.Local.ZombieSize)
	s.main.indexSize.Store(int64(metrics.DiskSpaceUsage()) - transientBytes)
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
	limits, reserve := &s.options.limits, max(s.getSmallestReserveSize(), minScaledReserveSize)
	limits.memtableSize, limits.replaySize = min(limits.memtableSize, reserve/8), min(limits.replaySize, reserve/4)
}

// getSegmentSize returns the size after which a segment is closed.
func (s *Store) getSegmentSize() int64 {
	size := max(s.getUsedBytes()/segmentGrowthDivisor, s.options.limits.minSegmentSize)
	return min(size, s.getMaxSegmentSize())
}

func (s *Store) getMaxSegmentSize() int64 {
	return min(maxSegmentSize, s.getSmallestReserveSize()/segmentsPerReserve)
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
