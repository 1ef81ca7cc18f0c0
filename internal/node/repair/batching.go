package repair

import (
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// batchDelay collects the requests of tasks that start together.
	batchDelay = time.Millisecond
	// A batch is sent once it has wire.MaxBatchRequests requests, or expects this many bytes of fragments.
	maxBatchBytes = 256 << 10
	// maxBatchHistoryBytes ends the histories of a reply. The sender asks again for the rest.
	maxBatchHistoryBytes = 2 << 20
)

// batcher merges the background requests for one peer, across allocations, into FetchBatch messages.
type batcher struct {
	mutex sync.Mutex
	// pending is in order of creation. A node has few peers, so it is searched linearly.
	pending      []*batch
	isTimerArmed bool
}

type batchKey struct {
	peer cluster.NodeID
	// isRetry selects the transport's long timeout, so that a rebuild also finishes on a slow network.
	isRetry bool
}

type batch struct {
	batchKey
	request wire.FetchBatch
	// The calls have the indexes of the requests.
	historyCalls  []historyCall
	fragmentCalls []func(*wire.FetchFragmentsReply)
	byteCount     int
}

// historyCall has two callbacks, because a reply that arrives after the timeout is still stored.
type historyCall struct {
	store func(*wire.FetchHistoryReply) error
	done  func(*wire.FetchHistoryReply, error)
}

func (r *Repairer) fetchHistoryBatched(peer cluster.NodeID, request wire.FetchHistory, call historyCall) {
	r.addToBatch(batchKey{peer: peer}, func(b *batch) {
		b.request.Histories, b.historyCalls = append(b.request.Histories, request), append(b.historyCalls, call)
	})
}

// fetchFragmentsBatched calls done with a reply that has an element for each address, or none after a failure.
func (r *Repairer) fetchFragmentsBatched(key batchKey, request wire.FetchFragments, byteCount int, done func(*wire.FetchFragmentsReply)) {
	r.addToBatch(key, func(b *batch) {
		b.request.Fragments, b.fragmentCalls = append(b.request.Fragments, request), append(b.fragmentCalls, done)
		b.byteCount += byteCount
	})
}

func (r *Repairer) addToBatch(key batchKey, add func(*batch)) {
	b := &r.batcher
	b.mutex.Lock()
	index := 0
	for index < len(b.pending) && b.pending[index].batchKey != key {
		index++
	}
	if index == len(b.pending) {
		b.pending = append(b.pending, &batch{batchKey: key})
	}
	current := b.pending[index]
	add(current)
	isFull := len(current.historyCalls)+len(current.fragmentCalls) >= wire.MaxBatchRequests || current.byteCount >= maxBatchBytes
	if isFull {
		b.pending = append(b.pending[:index], b.pending[index+1:]...)
	} else if !b.isTimerArmed {
		b.isTimerArmed = true
		r.Environment.Clock.AfterFunc(batchDelay, r.sendPendingBatches)
	}
	b.mutex.Unlock()
	if isFull {
		r.sendBatch(current)
	}
}

func (r *Repairer) sendPendingBatches() {
	r.batcher.mutex.Lock()
	pending := r.batcher.pending
	r.batcher.pending, r.batcher.isTimerArmed = nil, false
	r.batcher.mutex.Unlock()
	for _, b := range pending {
		r.sendBatch(b)
	}
}

func (r *Repairer) sendBatch(b *batch) {
	r.throttle.recordCost(roleTarget, messageCost)
	reply, isInTime := &wire.FetchBatchReply{}, false
	receive := func(err error) {
		if err != nil {
			b.failCalls(err)
		} else {
			isInTime = true
		}
	}
	if !b.isRetry {
		receive = r.addTimeout(backgroundPeerTimeout, receive)
	}
	r.Environment.Transport.Call(b.peer, wire.ClassRepair, &b.request, reply, func(err error) {
		if err == nil {
			err = reply.CheckCounts(&b.request)
		}
		receive(err)
		if err == nil {
			r.deliverBatch(b, reply, isInTime)
		}
	})
}

func (b *batch) failCalls(err error) {
	for _, call := range b.historyCalls {
		call.done(nil, err)
	}
	for _, done := range b.fragmentCalls {
		done(&wire.FetchFragmentsReply{})
	}
}

func (r *Repairer) deliverBatch(b *batch, reply *wire.FetchBatchReply, isInTime bool) {
	if reply.HasClients {
		r.throttle.observePeerLoad()
	}
	for i := range reply.Histories {
		page := &reply.Histories[i]
		if err := b.historyCalls[i].store(page); isInTime {
			b.historyCalls[i].done(page, err)
		}
	}
	if !isInTime {
		return
	}
	for i := len(reply.Histories); i < len(b.historyCalls); i++ {
		r.fetchHistoryBatched(b.peer, b.request.Histories[i], b.historyCalls[i])
	}
	for i, done := range b.fragmentCalls {
		done(&reply.Fragments[i])
	}
}

// serveFetchBatch is the source's side of the throttle.
func (r *Repairer) serveFetchBatch(request *wire.FetchBatch, reply func(codec.Value)) {
	readCount := len(request.Histories)
	for i := range request.Fragments {
		readCount += len(request.Fragments[i].Addresses)
	}
	r.throttle.runPaced(roleSource, messageCost+time.Duration(readCount)*readCost, func() { reply(r.readBatch(request)) })
}

func (r *Repairer) readBatch(request *wire.FetchBatch) *wire.FetchBatchReply {
	reply := &wire.FetchBatchReply{HasClients: r.throttle.hasClients(), Fragments: make([]wire.FetchFragmentsReply, len(request.Fragments))}
	byteCount, recordCount := 0, 0
	for i := 0; i < len(request.Histories) && byteCount < maxBatchHistoryBytes; i++ {
		fetch, refusal := &request.Histories[i], &wire.FetchHistoryReply{Status: wire.StatusNotMember}
		page := ApplyToReplica(r.replicas, fetch.Allocation, refusal, func(replica *replica.Replica) *wire.FetchHistoryReply {
			return replica.FetchHistory(fetch)
		})
		reply.Histories = append(reply.Histories, *page)
		byteCount, recordCount = byteCount+wire.CountBytes(page.Batches), recordCount+len(page.Batches)
	}
	for i := range request.Fragments {
		reply.Fragments[i] = r.ReadFragments(&request.Fragments[i])
		byteCount += wire.CountBytes(reply.Fragments[i].Fragments)
	}
	r.throttle.recordCost(roleSource, time.Duration(recordCount)*readCost+time.Duration(byteCount)*byteCost)
	return reply
}
