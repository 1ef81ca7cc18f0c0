package storage

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/kv"
)

// Writers wait while the pending frame exceeds a limit. The lower limit for bulk
// writes bounds the data that a small write's sync has to carry.
const (
	maxPendingBytes     = 8 << 20
	maxPendingBulkBytes = 2 << 20
)

type syncWaiter struct {
	position address
	done     func()
}

// commitLog is the group-committed log. Records collect in the pending frame
// while the previous frame is written and synced.
//
// Two workers run it. The one that finishes a sync also runs the callbacks, which
// saves a wake-up, while the other is free to commit. So a callback that waits
// for a blocked writer cannot deadlock the log.
type commitLog struct {
	writer         *segmentWriter // belongs to the worker that set isCommitting
	getSegmentSize func() int64
	fail           func(error)
	lazySyncDelay  time.Duration
	notifications  chan struct{}
	workers        sync.WaitGroup
	synced         atomic.Uint64 // an address; changes under mutex

	mutex         sync.Mutex
	workAvailable sync.Cond
	progressMade  sync.Cond // the pending frame was taken, synced advanced, or the log stopped
	pending       frame
	committing    frame // the frame in flight; afterwards a spare buffer
	waiters       []syncWaiter
	readyCalls    []func()
	lazyTimer     *time.Timer

	isCommitting, isDispatching, isTimerArmed bool
	isSyncRequested, isRotationRequested      bool
	isStopped                                 bool
}

// start runs the log from end, up to which it is synced.
func (l *commitLog) start(end address) {
	l.workAvailable.L, l.progressMade.L = &l.mutex, &l.mutex
	l.notifications = make(chan struct{}, 1)
	l.pending = newFrame(end, nil)
	l.synced.Store(uint64(end))
	l.isTimerArmed = true
	l.mutex.Lock()
	l.lazyTimer = time.AfterFunc(l.lazySyncDelay, l.syncLazily)
	l.mutex.Unlock()
	l.workers.Go(l.runWorker)
	l.workers.Go(l.runWorker)
}

// stop waits for the workers. Unsynced writes stay unsynced.
func (l *commitLog) stop() error {
	l.mutex.Lock()
	l.isStopped = true
	l.lazyTimer.Stop()
	l.workAvailable.Broadcast()
	l.progressMade.Broadcast()
	l.mutex.Unlock()
	l.workers.Wait()
	return l.writer.closeSegment()
}

func (l *commitLog) getSynced() address { return address(l.synced.Load()) }

// getPendingRange returns the start and the end of the pending frame.
func (l *commitLog) getPendingRange() (start, end address) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pending.address, l.pending.getEnd()
}

// waitForRoom applies backpressure to a write of size bytes.
func (l *commitLog) waitForRoom(size int) {
	limit := maxPendingBytes
	if size >= bulkSize {
		limit = maxPendingBulkBytes
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.pending.data) >= limit && !l.isStopped {
		l.requestSync(l.pending.getEnd())
		l.progressMade.Wait()
	}
}

// appendRecords adds mutations to the pending frame, appends the location of
// each value to locations, and returns the end of the log.
func (l *commitLog) appendRecords(mutations []kv.Mutation, locations []location) ([]location, address) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, mutation := range mutations {
		locations = append(locations, l.pending.appendRecord(mutation.Key, mutation.Value))
	}
	if !l.isTimerArmed {
		// A sync does not cancel the timer, so a busy log resets it once for each delay.
		l.isTimerArmed = true
		l.lazyTimer.Reset(l.lazySyncDelay)
	}
	return locations, l.pending.getEnd()
}

func (l *commitLog) syncLazily() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isTimerArmed = false
	l.requestSync(l.pending.getEnd())
}

// requestSync requires the mutex. A position before the pending frame is synced or in flight.
func (l *commitLog) requestSync(position address) {
	if position > l.pending.address && !l.isSyncRequested {
		l.isSyncRequested = true
		if !l.isCommitting {
			l.workAvailable.Signal()
		}
	}
}

func (l *commitLog) afterSync(position address, done func()) {
	if position > l.getSynced() {
		l.mutex.Lock()
		if position > l.getSynced() {
			l.waiters = append(l.waiters, syncWaiter{position, done})
			l.requestSync(position)
			l.mutex.Unlock()
			return
		}
		l.mutex.Unlock()
	}
	done()
}

// waitForSync does not depend on the progress of callbacks.
func (l *commitLog) waitForSync(position address) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.requestSync(position)
	for l.getSynced() < position {
		if l.isStopped {
			return errClosed
		}
		l.progressMade.Wait()
	}
	return nil
}

// rotatePast waits until the log has left the given segment.
func (l *commitLog) rotatePast(id segmentID) error {
	l.mutex.Lock()
	if l.pending.address.getSegment() == id {
		l.isRotationRequested = true
		l.workAvailable.Signal()
	}
	for l.pending.address.getSegment() == id && !l.isStopped {
		l.progressMade.Wait()
	}
	l.mutex.Unlock()
	return l.waitForSync(id.getNext().getStart())
}

// readUnsynced fills buffer from start and returns true if those bytes are not yet synced.
func (l *commitLog) readUnsynced(buffer []byte, start address) bool {
	if start.getSegment().isPack() || start < l.getSynced() {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if start < l.getSynced() {
		return false
	}
	source := &l.pending
	if start < source.address {
		source = &l.committing
	}
	copy(buffer, source.data[start-source.address:])
	return true
}

// releaseBuffers frees the memory of past bursts if nothing is unsynced.
func (l *commitLog) releaseBuffers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isCommitting && l.pending.isEmpty() {
		l.pending, l.committing = newFrame(l.pending.address, nil), frame{}
	}
}

func (l *commitLog) hasWork() bool {
	return !l.isCommitting && (l.isSyncRequested || l.isRotationRequested)
}

func (l *commitLog) runWorker() {
	l.mutex.Lock()
	for !l.isStopped {
		if l.hasWork() {
			l.commitPending()
			l.dispatchCallbacks()
		} else {
			l.workAvailable.Wait()
		}
	}
	l.mutex.Unlock()
}

// commitPending requires the mutex, and releases it during I/O.
func (l *commitLog) commitPending() {
	segmentSize := l.getSegmentSize()
	next := l.pending.getEnd()
	if l.isRotationRequested || next.getOffset() >= segmentSize {
		next = next.getSegment().getNext().getStart()
	}
	l.committing, l.pending = l.pending, newFrame(next, l.committing.data)
	l.isCommitting, l.isSyncRequested, l.isRotationRequested = true, false, false
	l.progressMade.Broadcast()

	l.mutex.Unlock()
	err := l.writeFrame(&l.committing, next, segmentSize)
	if err != nil && !errors.Is(err, errClosed) {
		l.fail(fmt.Errorf("commit the log at %v: %w", l.committing.address, err))
	}
	l.mutex.Lock()

	if err != nil {
		l.isStopped = true
	} else {
		l.isCommitting = false
		l.advanceSynced(next)
	}
	l.progressMade.Broadcast()
}

func (l *commitLog) writeFrame(f *frame, next address, segmentSize int64) error {
	if err := l.writer.zeroFillAfter(f, segmentSize); err != nil {
		return err
	}
	if err := l.writer.commitFrame(f); err != nil {
		return err
	}
	if next != f.getEnd() {
		return l.writer.createSegment(next.getSegment())
	}
	return nil
}

func (l *commitLog) advanceSynced(synced address) {
	l.synced.Store(uint64(synced))
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter syncWaiter) bool {
		if waiter.position <= synced {
			l.readyCalls = append(l.readyCalls, waiter.done)
		}
		return waiter.position <= synced
	})
	signal(l.notifications)
}

// dispatchCallbacks requires the mutex, and releases it during the calls.
func (l *commitLog) dispatchCallbacks() {
	if l.isDispatching {
		return
	}
	l.isDispatching = true
	for len(l.readyCalls) > 0 {
		calls := l.readyCalls
		l.readyCalls = make([]func(), 0, len(calls))
		if l.hasWork() {
			l.workAvailable.Signal()
		}
		l.mutex.Unlock()
		for _, done := range calls {
			done()
		}
		l.mutex.Lock()
	}
	l.isDispatching = false
}
