package replica

import (
	"slices"
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// replyTracker knows which of a replica's tentative batches cannot have been acknowledged.
// It is not stored: without it, a member reports its whole tail, which can only hide a conflict.
type replyTracker struct {
	// unsent has one element for each write whose reply waits for its sync, in order.
	unsent []unsentReply
	// sentPosition is the highest kv.Position whose reply may have been sent.
	sentPosition atomic.Uint64
	abandonment  wire.Abandonment
	fastPath     fastPathLimit
}

// fastPathLimit is the Accept.FastPathLimit of ballot for the history that ends with head.
type fastPathLimit struct {
	ballot  cluster.Ballot
	head    history.Head
	version uint64
}

// recordFastPathLimit ignores a late Accept, whose last batch is no longer the head.
func (r *Replica) recordFastPathLimit(request *wire.Accept, last history.Head) {
	if last == r.GetHead() {
		r.replies.fastPath = fastPathLimit{ballot: request.Ballot, head: last, version: request.FastPathLimit}
	}
}

type unsentReply struct {
	position kv.Position
	// previous is what the member had stored before this write.
	previous wire.Acknowledgements
}

func (t *replyTracker) getUnsent() []unsentReply {
	unsent, sentPosition := t.unsent, kv.Position(t.sentPosition.Load())
	for len(unsent) > 0 && unsent[0].position <= sentPosition {
		unsent = unsent[1:]
	}
	return unsent
}

// GetStoredAcknowledgements returns what the member will have acknowledged once all its writes are synced.
func (r *Replica) GetStoredAcknowledgements() wire.Acknowledgements {
	if r.isJoining() || r.header.Installing {
		return wire.Acknowledgements{}
	}
	head := r.GetHead()
	stored := wire.Acknowledgements{
		IsValid: true, Accepted: head.Version, Certified: max(r.header.Certificate.Version, r.GetCommitted().Version),
	}
	if limit := &r.replies.fastPath; limit.ballot == r.header.Certificate.Ballot && limit.head == head {
		stored.Accepted = min(head.Version, max(limit.version, r.GetCommitted().Version))
	}
	return stored
}

// getAcknowledgements leaves out the replies that are not sent yet, and those to an abandoned ballot.
func (r *Replica) getAcknowledgements() wire.Acknowledgements {
	sent := r.GetStoredAcknowledgements()
	if unsent := r.replies.getUnsent(); len(unsent) > 0 {
		sent.LimitVersions(unsent[0].previous.Accepted, unsent[0].previous.Certified)
	}
	// Each Accept and Certify stores a certificate, so its ballot is the highest that the member has acknowledged.
	if abandonment := &r.replies.abandonment; abandonment.Ballot == r.header.Certificate.Ballot {
		version := max(abandonment.Version, r.GetCommitted().Version)
		sent.LimitVersions(version, version)
	}
	return sent
}

// DeferAcknowledgement records that the reply to the last write waits for its sync.
// previous is the result of GetStoredAcknowledgements before that write.
func (r *Replica) DeferAcknowledgement(previous wire.Acknowledgements) {
	t := &r.replies
	t.unsent = slices.Delete(t.unsent, 0, len(t.unsent)-len(t.getUnsent()))
	if !previous.IsValid {
		// A member that has just been admitted answers for its predecessor's replies too.
		t.unsent = nil
	} else if previous != r.GetStoredAcknowledgements() {
		t.unsent = append(t.unsent, unsentReply{position: r.syncPosition, previous: previous})
	}
}

// ReleaseAcknowledgements must precede each reply that waited for the sync of position. It needs no lock.
func (r *Replica) ReleaseAcknowledgements(position kv.Position) {
	cluster.RaiseAtomic(&r.replies.sentPosition, uint64(position))
}

// RecordAbandonment keeps the abandonment of the highest ballot. abandonment may be nil.
func (r *Replica) RecordAbandonment(abandonment *wire.Abandonment) {
	if abandonment != nil && r.replies.abandonment.Ballot.IsBelow(abandonment.Ballot) {
		r.replies.abandonment = *abandonment
	}
}
