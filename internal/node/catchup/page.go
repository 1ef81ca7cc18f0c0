package catchup

import (
	"errors"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A small batch may rename 100,000 files, while requests wait for the replica's lock. Their replies are a coordinator's only sign of
// progress. So one page of an allocation is stored at a time, and a pause after each long batch lets all waiting requests be served.
const (
	minLongBatchDuration = 50 * time.Millisecond
	// pauseDivisor is the ratio of a long batch's duration to its pause.
	pauseDivisor = 8
)

// pendingPage has the batches of a reply that are not stored yet.
type pendingPage struct {
	run        *catchUp
	peer       cluster.NodeID
	batches    [][]byte
	freesSpace func() bool
	done       func(error)
}

// storePage calls done once, possibly before it returns.
func (c *catchUp) storePage(peer cluster.NodeID, reply *wire.FetchHistoryReply, done func(error)) {
	if err := wire.GetReplyError(reply.Status, nil); err != nil || len(reply.Batches) == 0 {
		done(err)
		return
	}
	r, page := c.replicator, &pendingPage{run: c, peer: peer, batches: reply.Batches, done: done}
	page.freesSpace = sync.OnceValue(func() bool { return hasPrune(reply.Batches) })
	r.mutex.Lock()
	r.pendingPages[c.allocation] = append(r.pendingPages[c.allocation], page)
	isFirst := len(r.pendingPages[c.allocation]) == 1
	r.mutex.Unlock()
	if isFirst {
		page.storeBatches()
	}
}

// storeBatches requires that p is the first pending page of its allocation.
func (p *pendingPage) storeBatches() {
	clock := p.run.replicator.Environment.Clock
	for len(p.batches) > 0 {
		start := clock.GetElapsed()
		if err := p.storeNextBatch(); err != nil {
			p.finishPage(err)
			return
		}
		if duration := clock.GetElapsed() - start; duration >= minLongBatchDuration {
			clock.AfterFunc(duration/pauseDivisor, p.storeBatches)
			return
		}
	}
	p.finishPage(nil)
}

func (p *pendingPage) storeNextBatch() error {
	r, allocation, batches := p.run.replicator, p.run.allocation, p.batches[:1]
	p.batches = p.batches[1:]
	if r.Store.GetSpaceLevel() == kv.SpaceExhausted && !p.run.mayUseReserve && !p.freesSpace() {
		return wire.ErrNoSpace
	}
	err := host.ApplyToReplica(r.Replicas, allocation, nil, func(replica *replica.Replica) error {
		if replica.GetHeader().Installing {
			return nil
		}
		return replica.CopyCommitted(batches)
	})
	if errors.Is(err, wire.ErrNoSpace) {
		r.recordLackOfSpace(allocation)
	} else if err != nil {
		r.Logger.Error("cannot copy committed history", "peer", p.peer, "error", err)
	}
	return err
}

func (p *pendingPage) finishPage(err error) {
	r, allocation := p.run.replicator, p.run.allocation
	r.mutex.Lock()
	if remaining := r.pendingPages[allocation][1:]; len(remaining) > 0 {
		r.pendingPages[allocation] = remaining
		r.Environment.Clock.AfterFunc(0, remaining[0].storeBatches)
	} else {
		delete(r.pendingPages, allocation)
	}
	r.mutex.Unlock()
	p.done(err)
}
