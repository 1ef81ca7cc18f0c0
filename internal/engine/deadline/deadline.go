// Package deadline tracks the time by which a call must have a write quorum.
//
// A read needs one member fewer than a write. A call without a write quorum could therefore finish its reads, and then
// wait for the whole timeout of each further step. So all steps of a call follow one rule: the call may wait for Timeout
// after its last contact with a write quorum. Time that it spends on anything else, such as its body, does not count.
//
// All times are those of wire.Clock.GetElapsed.
package deadline

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Timeout is how long a call may wait for a write quorum.
	Timeout = 4 * time.Second
	// maxWaitGap ends a series of waits. A call that has not waited for this long has the whole Timeout again.
	maxWaitGap = 500 * time.Millisecond
)

// Deadline belongs to one call, and is safe for concurrent use. The zero value has the whole Timeout left.
type Deadline struct {
	mutex sync.Mutex
	// waitDuration is the part of Timeout that the call had used at lastWaitEnd.
	waitDuration, lastWaitEnd time.Duration
	isAdmitted                atomic.Bool
}

// IsAdmitted reports whether MarkAdmitted has been called.
func (d *Deadline) IsAdmitted() bool { return d.isAdmitted.Load() }

// MarkAdmitted exempts the further steps of the call from pacing.
func (d *Deadline) MarkAdmitted() { d.isAdmitted.Store(true) }

// GetTime returns the deadline of a step that begins at now. It may be earlier than now.
func (d *Deadline) GetTime(now time.Duration) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now-d.lastWaitEnd > maxWaitGap {
		return now + Timeout
	}
	return now + Timeout - d.waitDuration
}

// RecordRead counts a wait that may have ended without a write quorum. Waits that overlap count once.
func (d *Deadline) RecordRead(start, end time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.waitDuration == 0 || start-d.lastWaitEnd > maxWaitGap {
		d.waitDuration, d.lastWaitEnd = 0, start
	}
	end = max(end, d.lastWaitEnd)
	d.waitDuration, d.lastWaitEnd = max(d.waitDuration+end-max(start, d.lastWaitEnd), end-start), end
}

// RecordContact discounts the waits before contactAt, a time at which a write quorum was reachable.
func (d *Deadline) RecordContact(contactAt time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waitDuration = min(d.waitDuration, max(d.lastWaitEnd-contactAt, 0))
}

// RecordWriteQuorum restores the whole Timeout, after a step that a write quorum has answered.
func (d *Deadline) RecordWriteQuorum() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.waitDuration = 0
}
