package node

import (
	"errors"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A fragment that misses the cache makes a worker read its whole wire.DiskRun, which only fills the cache.
// The requests for that run wait for the worker, so they cost no seek of their own, in whatever order they arrive.

// runKey names the fragments of one blob on this member.
type runKey struct {
	allocation cluster.AllocationID
	blob       cluster.UniqueID
	slot       cluster.Slot
}

// runRead is a run that waits for the disk.
type runRead struct {
	run     wire.DiskRun
	waiters []runWaiter
}

type runWaiter struct {
	request   *wire.FetchFragments
	responder Responder
}

// runReads is safe for concurrent use.
type runReads struct {
	mutex sync.Mutex
	reads map[runKey][]*runRead
}

// findRead requires the mutex.
func (r *runReads) findRead(key runKey, stripe uint32) *runRead {
	for _, read := range r.reads[key] {
		if read.run.HasStripe(stripe) {
			return read
		}
	}
	return nil
}

func (r *runReads) hasRead(key runKey, stripe uint32) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findRead(key, stripe) != nil
}

// addWaiter returns a read that the caller must start, or nil if waiter has joined one.
func (r *runReads) addWaiter(key runKey, waiter runWaiter) *runRead {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if read := r.findRead(key, waiter.request.Addresses[0].Stripe); read != nil {
		read.waiters = append(read.waiters, waiter)
		return nil
	}
	if r.reads == nil {
		r.reads = map[runKey][]*runRead{}
	}
	added := &runRead{run: waiter.request.DiskRun, waiters: []runWaiter{waiter}}
	r.reads[key] = append(r.reads[key], added)
	return added
}

func (r *runReads) removeRead(key runKey, removed *runRead) []runWaiter {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.reads[key] = slices.DeleteFunc(r.reads[key], func(read *runRead) bool { return read == removed }); len(r.reads[key]) == 0 {
		delete(r.reads, key)
	}
	return removed.waiters
}

// serveFetchInRun serves an authorized request that may name a run.
func (n *Node) serveFetchInRun(request *wire.FetchFragments, responder Responder, a attempt) wire.Status {
	if len(request.Addresses) != 1 || !request.DiskRun.HasStripe(request.Addresses[0].Stripe) {
		return n.serveFetchFragments(request, responder, a)
	}
	address := request.Addresses[0]
	key := runKey{request.Allocation, address.Blob, address.Slot}
	if !n.runReads.hasRead(key, address.Stripe) && n.serveFetchFragments(request, responder, inlineAttempt) == wire.StatusOK {
		return wire.StatusOK
	}
	responder, isAdmitted := n.deferralBudget.reserveBytes(responder, 0)
	if !isAdmitted {
		return wire.StatusNotReady
	}
	if read := n.runReads.addWaiter(key, runWaiter{request, responder}); read != nil {
		class := classifyRequest(request, responder, 0)
		class.Drop = func() { n.refuseRun(key, read) }
		n.diskQueue(class, func() { n.readRun(key, read) })
	}
	return wire.StatusOK
}

func (n *Node) refuseRun(key runKey, read *runRead) {
	for _, waiter := range n.runReads.removeRead(key, read) {
		refuseUnlessOK(waiter.request, waiter.responder, wire.StatusNotReady)
	}
}

// readRun leaves the errors of single fragments to the reads that answer their requests.
func (n *Node) readRun(key runKey, read *runRead) {
	isDeviceBusy := false
	if reader, readsRuns := n.store.(kv.RunReader); readsRuns {
		keys := make([][]byte, min(read.run.Count, wire.MaxDiskRunStripes))
		for index := range keys {
			address := wire.FragmentAddress{Blob: key.blob, Stripe: read.run.First + uint32(index), Slot: key.slot}
			keys[index] = replica.MakeFragmentKey(key.allocation, address)
		}
		for _, result := range reader.ReadFragments(keys, kv.PriorityForeground, len(keys)*erasure.MaxFragmentSize) {
			bufferpool.Release(result.Fragment)
			isDeviceBusy = isDeviceBusy || errors.Is(result.Err, kv.ErrDeviceBusy)
		}
	}
	if isDeviceBusy {
		n.refuseRun(key, read)
		return
	}
	for _, waiter := range n.runReads.removeRead(key, read) {
		if n.serveFetchFragments(waiter.request, waiter.responder, inlineAttempt) == statusDeferred {
			refuseUnlessOK(waiter.request, waiter.responder, n.serveFetchFragments(waiter.request, waiter.responder, blockingAttempt))
		}
	}
}
