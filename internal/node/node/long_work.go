package node

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/replication/replica"
)

// A connection's reader serves many allocations, so it neither does long work nor waits for it. The goroutine that does marks
// the entry as busy and releases its mutex. That excludes all others from the replica, but lets a reader queue its request.

const (
	// progressInterval is well below the timeout of a sender that gets no sign of progress.
	progressInterval = time.Second
	// maxProgressReports lets the senders time out behind work that hangs.
	maxProgressReports = 30
)

// ProgressReporter is a Responder that can restart its sender's timeout.
type ProgressReporter interface {
	ReportProgress()
}

// longWork is guarded by the mutex of its cacheEntry. Only the goroutine that does the work sets cacheEntry.work.
type longWork struct {
	isEnded chan struct{}
	// waiters counts the goroutines that wait for the work, until each has had the mutex again.
	waiters *sync.WaitGroup
	// unordered has the requests that wait for the work, apart from cacheEntry.deferredWrites.
	unordered []*deferredRequest
}

// lockExclusive acquires the mutex once no long work is running.
func (e *cacheEntry) lockExclusive() {
	e.mutex.Lock()
	e.waitForLongWork()
}

// waitForLongWork requires the mutex, and releases it while it waits.
func (e *cacheEntry) waitForLongWork() {
	for work := e.work; work != nil; work = e.work {
		work.waiters.Add(1)
		e.mutex.Unlock()
		<-work.isEnded
		e.mutex.Lock()
		work.waiters.Done()
	}
}

// beginLongWork is called by the holder of the entry, which may use only the replica and the ballot holder until endLongWork.
func (n *Node) beginLongWork(entry *cacheEntry) {
	if entry.isHeldByReader {
		replica.RefuseLongWork()
	}
	if entry.work == nil {
		entry.work = &longWork{isEnded: make(chan struct{}), waiters: new(sync.WaitGroup)}
		n.scheduleProgressReport(entry, entry.work, maxProgressReports)
		entry.mutex.Unlock()
	}
}

// endLongWork does nothing unless beginLongWork has preceded it.
func (n *Node) endLongWork(entry *cacheEntry) {
	work := entry.work
	if work == nil {
		return
	}
	entry.mutex.Lock()
	entry.work, entry.wokenWaiters = nil, work.waiters
	close(work.isEnded)
	for _, deferred := range work.unordered {
		n.submitPrefetch(deferred, func() { n.serveUnordered(deferred) })
	}
}

// unlockAndYield is unlockReplica, and returns once those who waited for the last long work have had the mutex.
// A catch-up would otherwise take it again first, and starve the requests through any number of long batches.
func (n *Node) unlockAndYield(entry *cacheEntry) {
	waiters := entry.wokenWaiters
	entry.wokenWaiters = nil
	n.unlockReplica(entry)
	if waiters != nil {
		waiters.Wait()
	}
}

func (n *Node) scheduleProgressReport(entry *cacheEntry, work *longWork, remainingCount int) {
	n.env.Clock.AfterFunc(progressInterval, func() {
		entry.mutex.Lock()
		defer entry.mutex.Unlock()
		if entry.work != work || remainingCount == 0 {
			return
		}
		for _, queue := range [][]*deferredRequest{entry.deferredWrites, work.unordered} {
			for _, deferred := range queue {
				if deferred.reporter != nil {
					deferred.reporter.ReportProgress()
				}
			}
		}
		n.scheduleProgressReport(entry, work, remainingCount-1)
	})
}
