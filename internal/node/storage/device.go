package storage

import (
	"sync/atomic"
	"syscall"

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
	// maxIndexWorkspace is about the largest output of one compaction of the index.
	maxIndexWorkspace = 256 << 20
	// minFreeInodeCount is enough for a checkpoint and a round of compaction.
	minFreeInodeCount = 16
)

// device is a directory with segments. It caches the measurements of its space that need a system call or Pebble's mutex.
type device struct {
	*directory
	// quota is Options.Capacity on the store's last device, and otherwise 0.
	quota int64
	// logBytes is the part of segmentBytes in log segments.
	segmentBytes, logBytes atomic.Int64
	totalBytes             atomic.Int64
	// segmentLimit is the filesystem's free space plus segmentBytes, so the store's own writes do not outdate it.
	segmentLimit            atomic.Int64
	indexSize, foreignBytes atomic.Int64
	// incomingBytes bounds what earlier writes will yet add: the tables of the memtables, or on the bulk device the main one's log.
	incomingBytes *atomic.Int64
	// unsyncedBytes is the log's, on a main device beside a bulk one. If the log filled that, no migration could commit its checkpoint.
	unsyncedBytes *atomic.Int64
	// sharesFilesystem is set on a bulk device whose incoming bytes are on its filesystem already.
	sharesFilesystem bool
	forecast         forecast
	queue            *deviceQueue
	// openSegments has those with a descriptor, from the oldest. The segmentSet's mutex guards it.
	// Each device has its own, because closing a file waits for its reads, which may hang.
	openSegments []*segment
}

// getSpaceLevel is not low while compaction can free enough, because that level refuses saves and shortens the retention.
func (d *device) getSpaceLevel() kv.SpaceLevel {
	// Bytes move between the available space and the forecast, and are added to one before they leave the other.
	roundBytes, totalBytes := d.forecast.roundBytes.Load(), d.forecast.totalBytes.Load()
	available := d.getAvailableBytes()
	roundBytes, totalBytes = max(roundBytes, d.forecast.roundBytes.Load()), max(totalBytes, d.forecast.totalBytes.Load())
	switch reserve, workspace := d.getReserveSize(), d.getWorkspaceSize(); {
	case available < reserve/2:
		return kv.SpaceExhausted
	case available+roundBytes < workspace:
		return kv.SpaceReserved
	case available+totalBytes < workspace+reserve:
		return kv.SpaceLow
	}
	return kv.SpaceAvailable
}

func (d *device) getCapacity() int64 {
	if d.quota > 0 {
		return min(d.totalBytes.Load(), d.quota)
	}
	return d.totalBytes.Load()
}

func (d *device) getReserveSize() int64 {
	capacity := d.getCapacity()
	return min(max(capacity/reserveDivisor, minReserveSize), maxReserveSize, capacity/minReserveDivisor)
}

// getWorkspaceSize returns the space that fragments must leave. A compaction of the index removes
// its inputs only at its end, and rewrites a small index as a whole.
func (d *device) getWorkspaceSize() int64 {
	return max(d.getReserveSize(), min(d.indexSize.Load(), maxIndexWorkspace))
}

func (d *device) getUsedBytes() int64 { return d.segmentBytes.Load() + d.indexSize.Load() }

func (d *device) getAvailableBytes() int64 {
	incomingBytes := d.incomingBytes.Load()
	// Bytes leave this count only after their segment has grown, so it is read first.
	if d.unsyncedBytes != nil {
		incomingBytes += d.unsyncedBytes.Load()
	}
	filesystemBytes := d.getFilesystemFreeBytes()
	if !d.sharesFilesystem {
		filesystemBytes -= incomingBytes
	}
	return max(min(filesystemBytes, d.getQuotaFreeBytes()-incomingBytes), 0)
}

// isOnFilesystemOf is false if that is unknown.
func (d *directory) isOnFilesystemOf(other *directory) bool {
	var own, others syscall.Stat_t
	return d.fs == vfs.Default && syscall.Stat(d.path, &own) == nil && syscall.Stat(other.path, &others) == nil && own.Dev == others.Dev
}

func (d *device) getFreeBytes() int64 { return min(d.getFilesystemFreeBytes(), d.getQuotaFreeBytes()) }

func (d *device) getQuotaFreeBytes() int64 {
	if d.quota <= 0 {
		return unlimitedSize
	}
	return d.quota - d.getUsedBytes() - d.foreignBytes.Load()
}

func (d *device) getFilesystemFreeBytes() int64 {
	return max(d.segmentLimit.Load()-d.segmentBytes.Load(), 0)
}

// sampleFreeSpace treats a filesystem that cannot report its size as unlimited, and one without inodes as full.
// It keeps the last sample while the directory is unmounted or inaccessible.
func (d *device) sampleFreeSpace() {
	segmentBytes := d.segmentBytes.Load()
	usage, err := d.fs.GetDiskUsage(d.path)
	if err != nil && d.totalBytes.Load() > 0 {
		return
	}
	if err != nil || usage.TotalBytes == 0 {
		usage = vfs.DiskUsage{AvailBytes: unlimitedSize, TotalBytes: unlimitedSize}
	} else if d.lacksInodes() {
		usage.AvailBytes = 0
	}
	d.totalBytes.Store(int64(usage.TotalBytes))
	// A segment may have grown or gone during the call. The lower size errs toward less space.
	d.segmentLimit.Store(int64(usage.AvailBytes) + min(segmentBytes, d.segmentBytes.Load()))
}

// lacksInodes is false for a filesystem that allocates them dynamically, which reports a total of 0.
func (d *device) lacksInodes() bool {
	var status syscall.Statfs_t
	return d.fs == vfs.Default && syscall.Statfs(d.path, &status) == nil && status.Files > 0 && status.Ffree < minFreeInodeCount
}

func (d *device) addSegmentBytes(id segmentID, byteCount int64) {
	d.segmentBytes.Add(byteCount)
	if !id.isPack() {
		d.logBytes.Add(byteCount)
	}
}
