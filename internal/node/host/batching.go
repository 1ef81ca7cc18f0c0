package host

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// batchDelay collects the requests of tasks that start together.
	batchDelay = time.Millisecond
	// A batch is sent once it has wire.MaxBatchRequests requests, or expects this many bytes of fragments.
	maxBatchBytes = 256 << 10
	// runTimeout covers the runs of other targets on a disk that gives repair a tenth of its time. A repeated run would only add to them.
	runTimeout = 8 * time.Second
)

// batcher merges the background requests for one peer, across allocations, into FetchBatch messages.
type batcher struct {
	mutex sync.Mutex
	// pending is in order of creation. A node has few peers, so it is searched linearly.
	pending      []*batch
	isTimerArmed bool
}

// BatchKey selects the batch that a request joins.
type BatchKey struct {
	Peer cluster.NodeID
	// IsRetry selects the transport's long timeout, so that a rebuild also finishes on a slow network.
	IsRetry bool
	// IsRun means that the fragments wait for the peer's hard disk, and so must delay no other request.
	IsRun bool
}

type batch struct {
	BatchKey
	request wire.FetchBatch
	// The calls have the indexes of the requests.
	historyCalls  []HistoryCall
	fragmentCalls []func(*wire.FetchFragmentsReply)
	byteCount     int
}

// HistoryCall has two callbacks, because a reply that arrives after the timeout is still stored.
type HistoryCall struct {
	Store func(reply *wire.FetchHistoryReply, done func(error))
	Done  func(*wire.FetchHistoryReply, error)
}

// FetchHistoryBatched sends request to peer with the next batch.
func (h *Host) FetchHistoryBatched(peer cluster.NodeID, request wire.FetchHistory, call HistoryCall) {
	h.addToBatch(BatchKey{Peer: peer}, func(b *batch) {
		b.request.Histories, b.historyCalls = append(b.request.Histories, request), append(b.historyCalls, call)
	})
}

// FetchFragmentsBatched calls done with a reply that has an element for each address, or none after a failure.
func (h *Host) FetchFragmentsBatched(key BatchKey, request wire.FetchFragments, byteCount int, done func(*wire.FetchFragmentsReply)) {
	h.addToBatch(key, func(b *batch) {
		b.request.Fragments, b.fragmentCalls = append(b.request.Fragments, request), append(b.fragmentCalls, done)
		b.byteCount += byteCount
	})
}

func (h *Host) addToBatch(key BatchKey, add func(*batch)) {
	b := &h.batcher
	b.mutex.Lock()
	index := 0
	for index < len(b.pending) && b.pending[index].BatchKey != key {
		index++
	}
	if index == len(b.pending) {
		b.pending = append(b.pending, &batch{BatchKey: key})
	}
	current := b.pending[index]
	add(current)
	isFull := len(current.historyCalls)+len(current.fragmentCalls) >= wire.MaxBatchRequests || current.byteCount >= maxBatchBytes
	if isFull {
		b.pending = append(b.pending[:index], b.pending[index+1:]...)
	} else if !b.isTimerArmed {
		b.isTimerArmed = true
		h.Environment.Clock.AfterFunc(batchDelay, h.sendPendingBatches)
	}
	b.mutex.Unlock()
	if isFull {
		h.sendBatch(current)
	}
}

func (h *Host) sendPendingBatches() {
	h.batcher.mutex.Lock()
	pending := h.batcher.pending
	h.batcher.pending, h.batcher.isTimerArmed = nil, false
	h.batcher.mutex.Unlock()
	for _, b := range pending {
		h.sendBatch(b)
	}
}

func (h *Host) sendBatch(b *batch) {
	h.Throttle.RecordCost(scheduler.RoleTarget, scheduler.MessageCost)
	reply, isInTime := &wire.FetchBatchReply{}, false
	receive := func(err error) {
		if err != nil {
			b.failCalls(err)
		} else {
			isInTime = true
		}
	}
	timeout := BackgroundPeerTimeout
	if b.IsRun {
		timeout, b.request.DiskPercent = runTimeout, h.GetRequestedDiskPercent()
	}
	if !b.IsRetry {
		receive = h.AddTimeout(timeout, receive)
	}
	h.Environment.Transport.Call(b.Peer, wire.ClassRepair, &b.request, reply, func(err error) {
		if err == nil {
			err = reply.CheckCounts(&b.request)
		}
		receive(err)
		if err == nil {
			h.deliverBatch(b, reply, isInTime)
		}
	})
}

func (b *batch) failCalls(err error) {
	for _, call := range b.historyCalls {
		call.Done(nil, err)
	}
	for _, done := range b.fragmentCalls {
		done(&wire.FetchFragmentsReply{})
	}
}

func (h *Host) deliverBatch(b *batch, reply *wire.FetchBatchReply, isInTime bool) {
	if reply.HasClients {
		h.Throttle.ObservePeerLoad()
	}
	for i := range reply.Histories {
		page, call := &reply.Histories[i], b.historyCalls[i]
		call.Store(page, func(err error) {
			if isInTime {
				call.Done(page, err)
			}
		})
	}
	if !isInTime {
		return
	}
	for i := len(reply.Histories); i < len(b.historyCalls); i++ {
		h.FetchHistoryBatched(b.Peer, b.request.Histories[i], b.historyCalls[i])
	}
	for i, done := range b.fragmentCalls {
		done(&reply.Fragments[i])
	}
}
