// Package deadline tracks the time by which a call must have a write quorum.
//
// A read needs one member fewer than a write. A call without a write quorum can therefore finish a slow read, and then
// wait for the whole timeout of each further step. With one Deadline for all its steps, it fails within the promised 5 s.
//
// Only waits for a quorum count. Time that the call spends on anything else, such as its body, moves the deadline.
// All times are those of wire.Clock.GetElapsed.
package deadline

import (
	"sync"
	"time"
)

const (
	// Timeout is how long a call may wait for a write quorum.
	Timeout = 4 * time.Second
	// minStall is the shortest read that counts alone. A shorter one is progress, and its sum with Timeout stays below 5 s.
	minStall = 600 * time.Millisecond
	// maxStallGap ends a stall. A call that has not waited for this long has the whole Timeout again.
	maxStallGap = 500 * time.Millisecond
	// Shorter reads that are at most maxSeriesGap apart count once they total minStall. They are progress, so they cost at most maxSeriesCost.
	maxSeriesGap  = 50 * time.Millisecond
	maxSeriesCost = 1500 * time.Millisecond
)

// Deadline belongs to one call, and is safe for concurrent use. The zero value has the whole Timeout left.
type Deadline struct {
	mutex sync.Mutex
	// stallStart and stallEnd bound the last series of slow reads. stallEnd is 0 if there is none.
	stallStart, stallEnd time.Duration
	// seriesStart and seriesEnd bound the last series of shorter reads.
	seriesStart, seriesEnd time.Duration
}

// GetTime returns the deadline of a step that begins at now. It may be earlier than now.
func (d *Deadline) GetTime(now time.Duration) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isStalledAt(now) {
		return d.stallStart + Timeout
	}
	if duration := d.seriesEnd - d.seriesStart; duration >= minStall && now-d.seriesEnd <= maxSeriesGap {
		return now + Timeout - min(duration, maxSeriesCost)
	}
	return now + Timeout
}

// RecordRead counts a wait for a read quorum. Waits that overlap count once.
func (d *Deadline) RecordRead(start, end time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if end-start < minStall {
		if d.seriesEnd == 0 || start-d.seriesEnd > maxSeriesGap {
			d.seriesStart = start
		}
		d.seriesEnd = max(d.seriesEnd, end)
		return
	}
	if start < d.stallStart || !d.isStalledAt(start) {
		d.stallStart = start
	}
	d.stallEnd = end
}

// RecordWriteQuorum restores the whole Timeout, after a step that a write quorum has answered.
func (d *Deadline) RecordWriteQuorum() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.stallEnd, d.seriesEnd = 0, 0
}

func (d *Deadline) isStalledAt(now time.Duration) bool {
	return d.stallEnd != 0 && now-d.stallEnd <= maxStallGap
}
