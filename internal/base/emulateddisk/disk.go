// Package emulateddisk gives a directory the timing of a hard disk, for benchmarks and local clusters. The content is stored normally.
//
// The disk serves one operation at a time, in order of arrival. It does not reorder them as a real one can, and
// opening, listing and deleting files cost nothing.
package emulateddisk

import (
	"sync"
	"time"
)

const (
	// readAheadTime is how long the disk continues a transfer into its buffer while it waits for the next operation.
	readAheadTime = 3 * time.Millisecond
	// cacheSize only has to keep a range from a request's prefetch until its next attempt.
	cacheSize = 4 << 20
)

// Timing describes a disk. The zero value means no emulation.
type Timing struct {
	SeekTime       time.Duration
	BytesPerSecond int64
}

// HardDisk is a disk with 7,200 revolutions a minute.
var HardDisk = Timing{SeekTime: 8 * time.Millisecond, BytesPerSecond: 200e6}

func (t Timing) getTransferTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) / float64(t.BytesPerSecond) * float64(time.Second))
}

// extent is a range of a file. One with an empty path is adjacent to no other.
type extent struct {
	path           string
	offset, length int64
}

type disk struct {
	Timing
	mutex     sync.Mutex
	last      extent
	busyUntil time.Time
	// cacheOrder has the keys of isCached, from the oldest.
	isCached    map[extent]bool
	cacheOrder  []extent
	cachedBytes int64
}

// transferExtent returns when the disk would have read or written target.
func (d *disk) transferExtent(target extent) {
	d.mutex.Lock()
	idleTime, positioningTime := max(time.Since(d.busyUntil), 0), d.SeekTime
	start := d.busyUntil.Add(idleTime)
	if gap := target.offset - d.last.offset - d.last.length; target.path != "" && target.path == d.last.path && gap >= 0 {
		if skipTime := d.getTransferTime(gap); skipTime < d.SeekTime && idleTime <= readAheadTime {
			positioningTime = skipTime - idleTime
		}
	}
	end := start.Add(positioningTime + d.getTransferTime(target.length))
	d.last, d.busyUntil = target, end
	d.mutex.Unlock()
	time.Sleep(time.Until(end))
}

func (d *disk) hasCached(target extent) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isCached[target]
}

func (d *disk) addToCache(target extent) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isCached[target] {
		return
	}
	for d.cachedBytes > cacheSize {
		oldest := d.cacheOrder[0]
		delete(d.isCached, oldest)
		d.cacheOrder, d.cachedBytes = d.cacheOrder[1:], d.cachedBytes-oldest.length
	}
	d.isCached[target], d.cacheOrder, d.cachedBytes = true, append(d.cacheOrder, target), d.cachedBytes+target.length
}
