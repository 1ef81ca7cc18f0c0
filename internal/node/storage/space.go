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
	// The reserve is 1/reserveDivisor of the capacity, up to maxReserveSize. Space is low below twice the reserve.
	reserveDivisor = 16
	maxReserveSize = 2 << 30
	// reserveFileSize is enough to reopen the index and log deletes after another program has filled the disk.
	reserveFileSize = 2 << 20

	maxSegmentSize = 256 << 20
	// A segment is at most 1/minSegmentCount of the capacity, so that its compaction fits in the reserve.
	minSegmentCount = 64
	// A large store has about segmentGrowthDivisor segments until they reach maxSegmentSize.
	segmentGrowthDivisor = 16

	// The interval between samples of the free space grows by spaceSampleInterval for each bytesPerSpaceSample of it.
	spaceSampleInterval    = 100 * time.Millisecond
	bytesPerSpaceSample    = 4 << 30
	maxSpaceSampleInterval = time.Second
	diskFullRetryDelay     = time.Second
)

var processStart = time.Now()

// spaceSample caches the measurements that need a system call or Pebble's mutex.
type spaceSample struct {
	time                 atomic.Int64 // since processStart
	totalBytes           atomic.Int64
	freeBytes, indexSize atomic.Int64
}

// Usage is the disk space of a store, in bytes.
type Usage struct {
	// Capacity is the size of the filesystem, or Options.Capacity if that is lower.
	Capacity int64
	// Used counts the store's segments and index.
	Used int64
	// Available is what the store can still write. Other programs on the filesystem reduce it too.
	Available int64
}

// GetUsage measures the store's disk space.
func (s *Store) GetUsage() Usage {
	s.sampleFreeSpace()
	s.sampleIndexSize()
	return s.getSampledUsage()
}

// GetSpaceLevel implements kv.Store.
func (s *Store) GetSpaceLevel() kv.SpaceLevel {
	now, sampleTime := int64(time.Since(processStart)), s.space.time.Load()
	interval := min(spaceSampleInterval*time.Duration(1+s.space.freeBytes.Load()/bytesPerSpaceSample), maxSpaceSampleInterval)
	if now-sampleTime > int64(interval) && s.space.time.CompareAndSwap(sampleTime, now) {
		s.sampleFreeSpace()
	}
	usage := s.getSampledUsage()
	switch reserve := min(usage.Capacity/reserveDivisor, maxReserveSize); {
	case usage.Available < reserve:
		return kv.SpaceReserved
	case usage.Available < 2*reserve:
		return kv.SpaceLow
	}
	return kv.SpaceAvailable
}

func (s *Store) getSampledUsage() Usage {
	usage := Usage{
		Capacity:  s.space.totalBytes.Load(),
		Used:      s.segments.totalSize.Load() + s.space.indexSize.Load(),
		Available: s.space.freeBytes.Load(),
	}
	if quota := s.options.Capacity; quota > 0 {
		usage.Capacity = min(usage.Capacity, quota)
		usage.Available = min(usage.Available, max(quota-usage.Used, 0))
	}
	return usage
}

// sampleFreeSpace treats a filesystem that cannot report its size as unlimited.
func (s *Store) sampleFreeSpace() {
	usage, err := s.directory.fs.GetDiskUsage(s.directory.path)
	if err != nil {
		usage = vfs.DiskUsage{AvailBytes: math.MaxInt64, TotalBytes: math.MaxInt64}
	}
	s.space.totalBytes.Store(int64(usage.TotalBytes))
	s.space.freeBytes.Store(int64(usage.AvailBytes))
}

func (s *Store) sampleIndexSize() *pebble.Metrics {
	metrics := s.index.db.Metrics()
	s.space.indexSize.Store(int64(metrics.DiskSpaceUsage()))
	return metrics
}

// getSegmentSize returns the size after which a segment is closed.
func (s *Store) getSegmentSize() int64 {
	usage := s.getSampledUsage()
	return min(max(usage.Used/segmentGrowthDivisor, s.options.limits.minSegmentSize), maxSegmentSize, usage.Capacity/minSegmentCount)
}

// retryWhileDiskFull runs write and, unless waitForSpace is nil, repeats it until the disk has room.
func retryWhileDiskFull(waitForSpace, write func() error) error {
	for {
		err := write()
		if waitForSpace == nil || !isDiskFull(err) {
			return err
		}
		if closed := waitForSpace(); closed != nil {
			return errors.Join(closed, err)
		}
	}
}

// waitForSpace frees the reserve file, or else pauses. Meanwhile reads work, and writes stay unacknowledged.
func (s *Store) waitForSpace() error {
	if s.directory.releaseReserve() {
		return nil
	}
	s.options.Logger.Warn("writes are stalled until the disk has free space")
	return s.sleep(diskFullRetryDelay)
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
