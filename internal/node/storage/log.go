package storage

import (
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/picoleta/ostraka/internal/base/kv"
)

// Writers wait while the pending frame exceeds a limit. The lower limit for bulk writes bounds the data that a
// small write's sync has to carry. It leaves room for the uploads that pass WaitForUploadCapacity together.
const (
	maxPendingBytes     = 8 << 20
	maxPendingBulkBytes = maxUploadShare + 1<<20
)

type syncWaiter struct {
	position address
	done     func()
}

// commitLog is the group-committed log. Records collect in the pending frame
// while the previous frame is written and synced.
type commitLog struct {
	writer         *segmentWriter // belongs to the commit in flight
	getSegmentSize func() int64
	fail           func(error)
	lazySyncDelay  time.Duration
	notifications  chan struct{}
	syncs          *syncQueue // nil if the system has no asynchronous sync
	commits        sync.WaitGroup
	synced         atomic.Uint64 // an address; changes under mutex
	// unsyncedBytes counts keys and values from the start of their Write, which may wait, to their sync.
	unsyncedBytes atomic.Int64

	mutex        sync.Mutex
	progressMade sync.Cond // the pending frame was taken, synced advanced, or the log stopped
	pending      frame
	committing   frame // the frame in flight; afterwards a spare buffer
	waiters      []syncWaiter
	readyCalls   []func()
	lazyTimer    *time.Timer
	uploadCredit uploadCredit
	// pendingTime is that of the pending frame's first record.
	pendingTime time.Time
	// idleReceiver is a receiver of syncs that runs no callback.
	idleReceiver int
	// saturation rises when a commit ends with the next one requested, and falls otherwise.
	saturation int

	isCommitting, isDispatching, isTimerArmed bool
	isSyncRequested, isRotationRequested      bool
	isStopped                                 bool
}

// start runs the log from end, up to which it is synced.
func (l *commitLog) start(end address, logger *slog.Logger) {
	l.progressMade.L = &l.mutex
	l.notifications = make(chan struct{}, 1)
	l.pending = newFrame(end, nil)
	l.synced.Store(uint64(end))
	l.isTimerArmed = true
	l.mutex.Lock()
	l.lazyTimer = time.AfterFunc(l.lazySyncDelay, l.syncLazily)
	l.mutex.Unlock()
	if l.writer.file.Fd() != vfs.InvalidFd {
		var err error
		if l.syncs, err = openSyncQueue(l.completeAsyncCommit); err != nil {
			logger.Debug("the log uses blocking syncs", "cause", err)
		}
	}
}

// stop waits for the commit in flight. Unsynced writes stay unsynced.
func (l *commitLog) stop() (err error) {
	l.mutex.Lock()
	l.isStopped = true
	l.lazyTimer.Stop()
	l.progressMade.Broadcast()
	l.mutex.Unlock()
	l.commits.Wait()
	if l.syncs != nil {
		err = l.syncs.close()
	}
	return errors.Join(err, l.writer.closeSegment())
}

func (l *commitLog) getSynced() address { return address(l.synced.Load()) }

// getPendingRange returns the start and the end of the pending frame.
func (l *commitLog) getPendingRange() (start, end address) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.pending.address, l.pending.getEnd()
}

// waitForCapacity applies backpressure to a write of size bytes.
func (l *commitLog) waitForCapacity(size int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitWhileFull(size)
	l.uploadCredit.observeWrite(size)
}

// IsLogFull reports whether a Write of size bytes would wait.
func (s *Store) IsLogFull(size int) bool {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	return s.log.isFull(size)
}

// WaitForLogCapacity is the wait of a Write of size bytes, for a caller that has yet to take its locks.
func (s *Store) WaitForLogCapacity(size int) {
	s.log.mutex.Lock()
	defer s.log.mutex.Unlock()
	s.log.waitWhileFull(size)
}

// isFull and waitWhileFull require the mutex.
func (l *commitLog) isFull(size int) bool {
	limit := maxPendingBytes
	if size >= bulkSize {
		limit = maxPendingBulkBytes
	}
	return len(l.pending.data) >= limit && !l.isStopped
}

func (l *commitLog) waitWhileFull(size int) {
	for l.isFull(size) {
		l.waitForNextFrame()
	}
}

// waitForNextFrame requires the mutex, and may return early.
func (l *commitLog) waitForNextFrame() {
	l.requestSync(l.pending.getEnd())
	l.startBlockingCommit()
	l.progressMade.Wait()
}

// appendRecords adds mutations to the pending frame, appends the location of
// each value to locations, and returns the end of the log.
func (l *commitLog) appendRecords(mutations []kv.Mutation, locations []location) ([]location, address) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pending.isEmpty() {
		l.pendingTime = time.Now()
	}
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

// syncLazily syncs only a frame that has been pending for lazySyncDelay, so frequent requests leave it nothing to do.
func (l *commitLog) syncLazily() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	delay := l.lazySyncDelay - time.Since(l.pendingTime)
	l.isTimerArmed = delay > 0 && !l.isStopped
	if l.isTimerArmed {
		l.lazyTimer.Reset(delay)
		return
	}
	l.requestSync(l.pending.getEnd())
	l.startCommit()
}

// requestSync requires the mutex. A position before the pending frame is synced or in flight.
func (l *commitLog) requestSync(position address) {
	l.isSyncRequested = l.isSyncRequested || position > l.pending.address
}

func (l *commitLog) afterSync(position address, done func()) {
	if position > l.getSynced() {
		l.mutex.Lock()
		if position > l.getSynced() {
			l.waiters = append(l.waiters, syncWaiter{position, done})
			l.requestSync(position)
			l.startCommit()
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
	l.startBlockingCommit()
	for l.getSynced() < position {
		if l.isStopped {
			return errClosed
		}
		l.progressMade.Wait()
	}
	return nil
}

// rotatePast waits until the log has left the given segment, or stays in it because the next one would have no headroom.
func (l *commitLog) rotatePast(id segmentID) error {
	l.mutex.Lock()
	if l.pending.address.getSegment() == id {
		l.isRotationRequested = true
		l.startBlockingCommit()
	}
	for l.isRotationRequested && !l.isStopped {
		l.progressMade.Wait()
	}
	start := l.pending.address
	l.mutex.Unlock()
	return l.waitForSync(start)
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
