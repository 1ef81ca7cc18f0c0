package node

import (
	"math"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A request first runs on its connection's reader, and reads only what is cached. After a miss it is deferred:
// a worker prefetches by running it on a copy of the replica, without the lock, and then tries it again.
// A prefetch only fills caches. Each reply comes from the locked replica, so a race with a write can only cost another attempt.

// Priority is the class of a task that waits for the disk.
type Priority uint8

// The priorities.
const (
	PriorityForeground Priority = iota
	PriorityRepair
	// PriorityLog waits for the log, and so must not occupy a worker that could read.
	PriorityLog
	PriorityCount
)

// DiskQueue runs tasks that wait for the disk. It returns at once, and may be called with any lock held.
type DiskQueue func(class TaskClass, task func())

// TaskClass says how a DiskQueue schedules a task. Only PriorityForeground uses the other fields.
type TaskClass struct {
	Priority Priority
	// Allocations share the workers fairly, and so do the kinds of requests within one.
	Allocation cluster.AllocationID
	Kind       wire.Kind
	// Deadline, unless 0, is the elapsed time from which the queue may call Drop in place of the task.
	Deadline time.Duration
	Drop     func()
}

// WriteLog is the backpressure of a store's writes.
type WriteLog interface {
	// IsLogFull reports whether a write of size bytes would wait.
	IsLogFull(size int) bool
	WaitForLogCapacity(size int)
}

// getDeadline returns the elapsed time at which the sender of a request that has just arrived stops waiting, or 0.
func (n *Node) getDeadline(request wire.Request) time.Duration {
	if read, isRead := request.(*wire.Read); isRead && read.Timeout > 0 {
		return n.env.Clock.GetElapsed() + read.Timeout
	}
	return 0
}

func classifyRequest(request wire.AllocationRequest, responder Responder, deadline time.Duration) TaskClass {
	return TaskClass{
		Allocation: request.GetAllocation(), Kind: request.GetKind(), Deadline: deadline,
		Drop: func() { refuseUnlessOK(request, responder, wire.StatusNotReady) },
	}
}

// mustWaitForLog reports whether request would block on the log while it holds its replica's lock.
func (n *Node) mustWaitForLog(request wire.Request, payloadSize int) bool {
	return isOrdered(request) && n.isLogFull(payloadSize)
}

func (n *Node) isLogFull(size int) bool { return n.log != nil && n.log.IsLogFull(size) }

// attempt counts the tries of one use of a replica.
type attempt uint8

const (
	// inlineAttempt runs on the connection's reader.
	inlineAttempt attempt = 0
	// blockingAttempt waits for the disk under the lock. It guarantees progress if three prefetches have cached
	// too little, as when the device fails the read or the allocation changes faster than the disk reads.
	blockingAttempt attempt = 4
)

// statusDeferred is the status of a request that has to be tried again by a worker. It is never sent.
const statusDeferred wire.Status = math.MaxUint8

// maxDeferredWrites applies to one replica. It includes the Commits of commitWithoutWait, which deferralBudget does not count.
const maxDeferredWrites = 4096

// tryLocked runs use on the locked replica, and reports false if that has missed the cache.
// use must have no effect outside the replica before its last read.
func (a attempt) tryLocked(entry *cacheEntry, use func()) bool {
	if a < blockingAttempt {
		return entry.replica.TryCached(use)
	}
	use()
	return true
}

// getUnlockedStore returns the store for reads that hold no lock. A worker simply waits for them.
func (n *Node) getUnlockedStore(a attempt) kv.Store {
	if a == inlineAttempt {
		return n.store.GetCachedView()
	}
	return n.store
}

type deferredRequest struct {
	// sender is nil for a Commit that the node has derived from another request.
	sender      Sender
	request     wire.AllocationRequest
	responder   Responder
	attempt     attempt
	payloadSize int
	deadline    time.Duration
}

// isOrdered reports whether request must not overtake an earlier one that is ordered. An Accept that
// arrives before its parent is refused, and costs a catch-up. No safety rule depends on the order.
func isOrdered(request wire.Request) bool {
	switch request.(type) {
	case *wire.Prepare, *wire.Accept, *wire.Certify, *wire.Commit:
		return true
	}
	return false
}

// deferRequest leaves request to a worker, or refuses it if too many wait.
func (n *Node) deferRequest(sender Sender, request wire.AllocationRequest, payloadSize int, responder Responder) {
	responder, isAdmitted := n.deferralBudget.reserveBytes(responder, payloadSize)
	if !isAdmitted {
		refuseUnlessOK(request, responder, wire.StatusNotReady)
		return
	}
	deferred := &deferredRequest{sender: sender, request: request, responder: responder, attempt: inlineAttempt + 1}
	deferred.payloadSize, deferred.deadline = payloadSize, n.getDeadline(request)
	if !isOrdered(request) {
		n.submitPrefetch(deferred, func() { n.serveUnordered(deferred) })
		return
	}
	entry := n.cache.lockEntry(request.GetAllocation())
	status := n.enqueueWrite(entry, deferred)
	entry.mutex.Unlock()
	refuseUnlessOK(request, responder, status)
}

func (n *Node) serveUnordered(deferred *deferredRequest) {
	if !n.retryRequest(deferred) {
		n.submitPrefetch(deferred, func() { n.serveUnordered(deferred) })
	}
}

// enqueueWrite requires the entry's lock.
func (n *Node) enqueueWrite(entry *cacheEntry, deferred *deferredRequest) wire.Status {
	if len(entry.deferredWrites) >= maxDeferredWrites {
		return wire.StatusNotReady
	}
	entry.deferredWrites = append(entry.deferredWrites, deferred)
	if len(entry.deferredWrites) == 1 {
		n.submitPrefetch(deferred, func() { n.serveOrdered(entry, deferred) })
	}
	return wire.StatusOK
}

// serveOrdered serves the entry's deferred writes, of which first is the first. Each stays in the queue until it is served.
func (n *Node) serveOrdered(entry *cacheEntry, first *deferredRequest) {
	for first != nil && n.retryRequest(first) {
		first = entry.removeDeferredWrite()
	}
	if first != nil {
		n.submitPrefetch(first, func() { n.serveOrdered(entry, first) })
	}
}

// hasEarlierWrite reports whether a deferred write precedes an ordered request. A worker only tries the first of the queue.
func (e *cacheEntry) hasEarlierWrite(a attempt) bool {
	return a == inlineAttempt && len(e.deferredWrites) > 0
}

// removeDeferredWrite removes the first, and returns the next or nil.
func (e *cacheEntry) removeDeferredWrite() *deferredRequest {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.deferredWrites[0] = nil
	e.deferredWrites = e.deferredWrites[1:]
	if len(e.deferredWrites) > 0 {
		return e.deferredWrites[0]
	}
	e.deferredWrites, e.deferredDecision = nil, 0
	return nil
}

// commitWithoutWait is for a request that names a decision, but is correct without it. It requires the entry's lock.
func (n *Node) commitWithoutWait(entry *cacheEntry, decided history.Head) {
	if decided.Version <= entry.deferredDecision || (!n.isLogFull(0) && n.commitOrCatchUp(entry, decided, inlineAttempt)) {
		return
	}
	commit := &wire.Commit{Allocation: entry.allocation, Decided: decided}
	status := n.enqueueWrite(entry, &deferredRequest{request: commit, responder: discardingResponder{}, attempt: inlineAttempt + 1})
	if status == wire.StatusOK {
		entry.deferredDecision = decided.Version
	}
}

type discardingResponder struct{}

func (discardingResponder) Reply(codec.Value) {}
func (discardingResponder) Fail(error)        {}

// retryRequest reports false if deferred has missed the cache again, or must wait for the log.
func (n *Node) retryRequest(deferred *deferredRequest) bool {
	if n.mustWaitForLog(deferred.request, deferred.payloadSize) {
		return false
	}
	status := n.routeRequest(deferred.sender, deferred.request, deferred.responder, deferred.attempt)
	if status == statusDeferred {
		return false
	}
	refuseUnlessOK(deferred.request, deferred.responder, status)
	return true
}

// submitPrefetch makes a worker prefetch for deferred or wait for the log, and then call retry.
func (n *Node) submitPrefetch(deferred *deferredRequest, retry func()) {
	if n.mustWaitForLog(deferred.request, deferred.payloadSize) {
		n.diskQueue(TaskClass{Priority: PriorityLog}, func() {
			n.log.WaitForLogCapacity(deferred.payloadSize)
			retry()
		})
		return
	}
	n.diskQueue(classifyRequest(deferred.request, deferred.responder, deferred.deadline), func() {
		// FetchFragments uses no replica, and its retry waits for the disk itself.
		if deferred.request.GetKind() != wire.KindFetchFragments {
			n.prefetchReplica(deferred.request.GetAllocation(), func(copied *replica.Replica) { applyRequest(copied, deferred.request) })
		}
		deferred.attempt++
		retry()
	})
}

func (n *Node) prefetchReplica(allocation cluster.AllocationID, use func(*replica.Replica)) {
	if group := n.env.Directory.GetGroup(allocation.Group); group != nil {
		if membership, isMember := host.GetMembership(group, n.id); isMember {
			replica.Prefetch(n.store, allocation, membership, use)
		}
	}
}

// applyRequest makes the reads that serving request makes under the lock. Any other kind only needs the replica loaded.
func applyRequest(copied *replica.Replica, request wire.Request) {
	switch request := request.(type) {
	case *wire.Prepare:
		copied.Prepare(request)
	case *wire.Accept:
		copied.Accept(request)
	case *wire.Certify:
		copied.Certify(request)
	case *wire.Commit:
		copied.Commit(request.Decided)
	case *wire.Stage:
		copied.Stage(request)
	case *wire.FetchHistory:
		copied.FetchHistory(request)
	}
}
