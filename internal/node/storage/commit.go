package storage

import (
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/wait"
)

// A commit writes, syncs and seals the pending frame. One is in flight at a time.
//
// The usual, small commit needs no thread to wake: the goroutine that requests it writes the frame and
// submits the sync, and the receiver of the result runs the callbacks. Any other commit blocks a goroutine of its own.

// receiverCount lets one receiver complete commits while the other runs callbacks.
// So a callback that waits for a blocked writer cannot deadlock the log.
const receiverCount = 2

// The kernel runs an asynchronous sync on the submitter's CPU, where it waits behind a burst of requests. So a
// saturated log, whose commits share a wake-up among many writes anyway, uses blocking syncs: journal/node-wake-ups.md.
const (
	maxSaturation   = 16
	blockSaturation = maxSaturation / 2
)

// claimCommit reports whether the caller must start a commit. It requires the mutex.
func (l *commitLog) claimCommit() bool {
	if l.isCommitting || l.isStopped || (!l.isSyncRequested && !l.isRotationRequested) {
		return false
	}
	l.isCommitting = true
	l.commits.Add(1)
	return true
}

// startBlockingCommit starts a requested commit. It requires the mutex, and does not release it.
func (l *commitLog) startBlockingCommit() {
	if l.claimCommit() {
		go l.commitPending()
	}
}

// startCommit starts a requested commit. It requires the mutex, and may release it.
func (l *commitLog) startCommit() {
	if !l.claimCommit() {
		return
	}
	segmentSize, end := l.getSegmentSize(), l.pending.getEnd()
	if l.syncs == nil || l.saturation >= blockSaturation || l.mustRotate(segmentSize) || !l.writer.canWriteInline(&l.pending, segmentSize) {
		go l.commitPending()
		return
	}
	l.takePending(end)
	receiver := l.idleReceiver
	l.mutex.Unlock()
	if !l.writer.submitFrame(&l.committing, l.syncs, receiver) {
		go l.commitTaken(end, segmentSize)
	}
	l.mutex.Lock()
}

func (l *commitLog) mustRotate(segmentSize int64) bool {
	return l.isRotationRequested || l.pending.getEnd().getOffset() >= segmentSize
}

// takePending moves the pending frame to committing, and starts a new one at next. It requires the mutex.
func (l *commitLog) takePending(next address) {
	l.committing, l.pending = l.pending, newFrame(next, l.committing.data)
	l.isSyncRequested, l.isRotationRequested = false, false
	l.progressMade.Broadcast()
}

func (l *commitLog) commitPending() {
	l.mutex.Lock()
	segmentSize := l.getSegmentSize()
	if l.mustRotate(segmentSize) {
		l.mutex.Unlock()
		// The sample of the free space may be older than the write that filled the filesystem.
		if isDiskFull(l.writer.prepareNextSegment()) {
			segmentSize = fullFilesystemSegmentSize
		}
		l.mutex.Lock()
		l.isRotationRequested = l.isRotationRequested && segmentSize != fullFilesystemSegmentSize
	}
	next := l.pending.getEnd()
	if l.mustRotate(segmentSize) {
		next = next.getSegment().getNext().getStart()
	}
	l.takePending(next)
	l.mutex.Unlock()
	l.commitTaken(next, segmentSize)
}

// commitTaken commits l.committing with blocking system calls. next is the address of the following frame.
func (l *commitLog) commitTaken(next address, segmentSize int64) {
	f := &l.committing
	err := l.writer.prepareFrame(f, segmentSize)
	if err == nil {
		err = l.writer.commitFrame(f)
	}
	if err == nil && next != f.getEnd() {
		err = l.writer.rotateSegment(next.getSegment())
	}
	l.finishCommit(0, err)
}

func (l *commitLog) completeAsyncCommit(receiver int, err error) {
	if err == nil {
		err = l.writer.writeSeal(l.committing.getEnd())
	}
	l.finishCommit(receiver, err)
}

// finishCommit starts the next commit and runs the callbacks. receiver is the caller's index, if it is one.
func (l *commitLog) finishCommit(receiver int, err error) {
	if err != nil && !errors.Is(err, errClosed) {
		l.fail(fmt.Errorf("commit the log at %v: %w", l.committing.address, err))
	}
	defer l.commits.Done()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil {
		l.isStopped = true
	} else {
		l.isCommitting = false
		l.unsyncedBytes.Add(-int64(l.committing.recordBytes))
		l.advanceSynced(l.pending.address)
	}
	l.progressMade.Broadcast()
	if l.isSyncRequested {
		l.saturation = min(l.saturation+1, maxSaturation)
	} else {
		l.saturation = max(l.saturation-1, 0)
	}
	if l.isDispatching {
		l.startCommit()
		return
	}
	l.isDispatching, l.idleReceiver = true, (receiver+1)%receiverCount
	l.startCommit()
	l.dispatchCallbacks()
	l.isDispatching = false
}

func (l *commitLog) advanceSynced(synced address) {
	l.synced.Store(uint64(synced))
	l.waiters = slices.DeleteFunc(l.waiters, func(waiter syncWaiter) bool {
		if waiter.position <= synced {
			l.readyCalls = append(l.readyCalls, waiter.done)
		}
		return waiter.position <= synced
	})
	wait.SendSignal(l.notifications)
}

// dispatchCallbacks requires the mutex, and releases it during the calls.
func (l *commitLog) dispatchCallbacks() {
	for len(l.readyCalls) > 0 {
		calls := l.readyCalls
		l.readyCalls = make([]func(), 0, len(calls))
		l.mutex.Unlock()
		for _, done := range calls {
			done()
		}
		l.mutex.Lock()
	}
}
