package storage

import (
	"fmt"
	"slices"
	"sync"
	"time"
)

// ioPriority orders the operations that wait for a device. The log and the index never wait, because every request depends on them.
type ioPriority uint8

const (
	priorityForeground ioPriority = iota
	priorityRepair
	priorityCompaction
	priorityScrub
	priorityCount
)

// journal/hard-disks.md has the measurements behind these values.
const (
	// preemptionSize is what a long transfer moves between two calls of yield.
	preemptionSize = 512 << 10
	// starvedLeaseTime is how long a starved priority keeps the device.
	starvedLeaseTime = 25 * time.Millisecond
	// hardDiskStallTimeout is the time without a completed operation after which no request waits for a hard disk.
	hardDiskStallTimeout = 3 * time.Second
)

// ErrBulkStalled means that a fragment was not read, because the bulk device hangs. It proves nothing about the stored bytes.
var ErrBulkStalled = fmt.Errorf("the disk of --bulk-dir has completed no operation for %v", hardDiskStallTimeout)

// A priority is starved once it has waited for this long, and then precedes the others.
var starvationTimes = [priorityCount]time.Duration{
	priorityRepair: 100 * time.Millisecond, priorityCompaction: 200 * time.Millisecond, priorityScrub: time.Second,
}

// queueDepths bounds the operations in flight. A background one starts only while fewer than background of any priority are.
type queueDepths struct{ foreground, background int }

var (
	flashDepths    = queueDepths{foreground: 128, background: 16}
	hardDiskDepths = queueDepths{foreground: 8, background: 1}
)

// deviceQueue orders the reads of one device's segments, and the writes of its packs.
// Each waiter is a blocked goroutine, so the node's worker pools bound its length.
type deviceQueue struct {
	depths queueDepths
	// stallTimeout is 0 for the main device, without which the node can serve nothing.
	stallTimeout time.Duration

	mutex                            sync.Mutex
	foregroundCount, backgroundCount int
	// A progress time is when an operation of that kind last ended, or began while none was in flight.
	foregroundProgressTime, backgroundProgressTime time.Time
	// A waiter receives whether it was starved.
	waiters [priorityCount][]chan bool
	// waitStarts has the time at which each priority last had the device, or began to wait.
	waitStarts [priorityCount]time.Time
}

// deviceLease permits one operation at a time. Its holder must not wait for another lease.
type deviceLease struct {
	queue          *deviceQueue
	priority       ioPriority
	protectedUntil time.Time
	// isForRequest ends a wait once the device has stalled, because the holder is a worker that the other device's requests need too.
	isForRequest bool
	// isRefused is the result of such a wait. The lease then permits no operation.
	isRefused bool
}

// acquireLease waits without a limit.
func (q *deviceQueue) acquireLease(priority ioPriority) deviceLease {
	return q.grantLease(deviceLease{queue: q, priority: priority})
}

// acquireRequestLease requires a check of isRefused, as does each yield.
func (q *deviceQueue) acquireRequestLease(priority ioPriority) deviceLease {
	return q.grantLease(deviceLease{queue: q, priority: priority, isForRequest: true})
}

func (q *deviceQueue) grantLease(lease deviceLease) deviceLease {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case lease.isForRequest && q.isStalledFor(lease.priority):
		lease.isRefused = true
	case len(q.waiters[lease.priority]) == 0 && q.canStart(lease.priority):
		q.addOperations(lease.priority, 1)
	default:
		q.waitForAdmission(&lease, len(q.waiters[lease.priority]))
	}
	return lease
}

func (l *deviceLease) release() {
	if q := l.queue; !l.isRefused {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.addOperations(l.priority, -1)
		q.admitWaiters()
	}
}

// yield lets more urgent operations pass. The holder stays ahead of its own priority, so that its run is sequential.
func (l *deviceLease) yield() {
	if q := l.queue; !time.Now().Before(l.protectedUntil) {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.addOperations(l.priority, -1)
		q.waitForAdmission(l, 0)
	}
}

func (q *deviceQueue) isStalled() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.isStalledFor(priorityRepair)
}

// IsHardDiskBusy implements kv.HardDiskStore. Background work does not count, because it yields.
func (s *Store) IsHardDiskBusy() bool {
	if s.bulk == nil {
		return false
	}
	s.bulk.queue.mutex.Lock()
	defer s.bulk.queue.mutex.Unlock()
	return s.bulk.queue.foregroundCount > 0
}

// The following methods require the mutex.

// waitForAdmission releases the mutex while it waits at index among the waiters of its priority.
func (q *deviceQueue) waitForAdmission(lease *deviceLease, index int) {
	waiters, admitted := &q.waiters[lease.priority], make(chan bool, 1)
	if len(*waiters) == 0 {
		q.waitStarts[lease.priority] = time.Now()
	}
	*waiters = slices.Insert(*waiters, index, admitted)
	q.admitWaiters()
	for !lease.isRefused {
		var stallCheck <-chan time.Time
		if lease.isForRequest && q.stallTimeout > 0 && len(admitted) == 0 {
			stallCheck = time.After(q.stallTimeout / 8)
		}
		q.mutex.Unlock()
		select {
		case wasStarved := <-admitted:
			if q.mutex.Lock(); wasStarved {
				lease.protectedUntil = time.Now().Add(starvedLeaseTime)
			}
			return
		case <-stallCheck:
			q.mutex.Lock()
		}
		if index = slices.Index(*waiters, admitted); index >= 0 && q.isStalledFor(lease.priority) {
			*waiters, lease.isRefused = slices.Delete(*waiters, index, index+1), true
		}
	}
}

// isStalledFor lets foreground reads continue beside a write that hangs, as on a frozen filesystem.
func (q *deviceQueue) isStalledFor(priority ioPriority) bool {
	if q.stallTimeout == 0 {
		return false
	}
	return (q.foregroundCount > 0 && time.Since(q.foregroundProgressTime) >= q.stallTimeout) ||
		(priority != priorityForeground && q.backgroundCount > 0 && time.Since(q.backgroundProgressTime) >= q.stallTimeout)
}

func (q *deviceQueue) canStart(priority ioPriority) bool {
	if priority == priorityForeground {
		return q.foregroundCount < q.depths.foreground
	}
	return q.foregroundCount+q.backgroundCount < q.depths.background
}

func (q *deviceQueue) addOperations(priority ioPriority, count int) {
	now, total, progressTime := time.Now(), &q.foregroundCount, &q.foregroundProgressTime
	if priority != priorityForeground {
		total, progressTime, q.waitStarts[priority] = &q.backgroundCount, &q.backgroundProgressTime, now
	}
	if count < 0 || *total == 0 {
		*progressTime = now
	}
	*total += count
}

func (q *deviceQueue) admitWaiters() {
	admit := func(priority ioPriority, isStarved bool) {
		q.addOperations(priority, 1)
		q.waiters[priority][0] <- isStarved
		q.waiters[priority] = q.waiters[priority][1:]
	}
	for priority := priorityRepair; priority < priorityCount && q.backgroundCount < q.depths.background; priority++ {
		if len(q.waiters[priority]) > 0 && time.Since(q.waitStarts[priority]) >= starvationTimes[priority] {
			admit(priority, true)
		}
	}
	for priority := range priorityCount {
		for len(q.waiters[priority]) > 0 && q.canStart(priority) {
			admit(priority, false)
		}
	}
}

// queuedReader implements io.ReaderAt over addresses.
type queuedReader struct {
	segments *segmentSet
	priority ioPriority
}

func (r queuedReader) ReadAt(buffer []byte, start int64) (length int, err error) {
	source := r.segments.getSegment(address(start).getSegment())
	if source == nil {
		return r.segments.readAt(buffer, address(start))
	}
	acquireLease := source.device.queue.acquireLease
	if r.priority == priorityForeground {
		acquireLease = source.device.queue.acquireRequestLease
	}
	lease := acquireLease(r.priority)
	defer lease.release()
	for piece := range slices.Chunk(buffer, preemptionSize) {
		if length > 0 {
			lease.yield()
		}
		if lease.isRefused {
			return length, ErrBulkStalled
		}
		pieceLength, err := r.segments.readAt(piece, address(start)+address(length))
		if length += pieceLength; err != nil {
			return length, err
		}
	}
	return length, nil
}
