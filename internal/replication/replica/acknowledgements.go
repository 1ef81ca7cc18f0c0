package replica

import (
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// replyTracker knows which batches a replica had acknowledged at each recent instant. It is not stored.
type replyTracker struct {
	abandonment wire.Abandonment
	fastPath    fastPathLimit

	// mutex guards the following fields, because replies are sent without the replica's lock.
	mutex sync.Mutex
	// stored and isVoting are the results of getStoredAcknowledgements at the last RecordReplies.
	// They change only under both locks.
	stored   wire.Acknowledgements
	isVoting bool
	// unsent has one element for each write whose reply waits for its sync, in order.
	unsent []unsentReply
	// sent is empty unless isVoting is set.
	sent wire.Timeline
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

// getStoredAcknowledgements returns what the member will have acknowledged once all its writes are synced.
func (r *Replica) getStoredAcknowledgements() (stored wire.Acknowledgements, isVoting bool) {
	head, committed := r.GetHead(), r.GetCommitted().Version
	stored = wire.Acknowledgements{Accepted: head.Version, Certified: committed, Voted: committed, Committed: committed}
	for index := range r.tail {
		switch batch, isCertified := r.tail[index].batch, r.tail[index].batch.Version <= r.header.Certificate.Version; {
		case batch.IsDecidedByWriteQuorum(), isCertified && batch.Format >= 5:
			stored.Voted = batch.Version
		case isCertified:
			stored.Certified = batch.Version
		}
	}
	// Each Accept and Certify stores a certificate, so its ballot is the highest that the member has acknowledged.
	if limit := &r.replies.fastPath; limit.ballot == r.header.Certificate.Ballot && limit.head == head {
		stored.Accepted = min(head.Version, max(limit.version, committed))
	}
	for stored.Accepted > committed && needsVotes(r.tail[stored.Accepted-committed-1].batch) {
		stored.Accepted--
	}
	if abandonment := &r.replies.abandonment; abandonment.Ballot == r.header.Certificate.Ballot {
		stored.LimitVersions(max(abandonment.Version, committed))
	}
	return stored, !r.isJoining() && !r.header.Installing
}

// needsVotes reports whether batch counts only as Voted, for which a silent member is no evidence.
func needsVotes(batch *history.SealedBatch) bool {
	return batch.IsTriple || (batch.Format >= 5 && batch.NeedsCertificate)
}

// StartReplyLog begins the log of a replica that has just been loaded, and has not changed since the elapsed time unchangedSince.
func (r *Replica) StartReplyLog(unchangedSince time.Duration) {
	r.RecordReplies(func() time.Duration { return unchangedSince })
}

// RecordReplies must follow each use of the replica that may have changed it. It returns the length of a log that it has extended, or 0.
func (r *Replica) RecordReplies(getElapsed func() time.Duration) (entryCount int) {
	t := &r.replies
	stored, isVoting := r.getStoredAcknowledgements()
	if stored == t.stored && isVoting == t.isVoting {
		return 0
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isVoting != t.isVoting {
		// A member that has just been admitted answers for its predecessor's replies too, but does not know their times.
		t.unsent, t.sent = nil, wire.Timeline{}
	}
	t.stored, t.isVoting = stored, isVoting
	t.extendLog(getElapsed())
	return t.sent.CountEntries()
}

func (t *replyTracker) extendLog(now time.Duration) {
	sent := t.stored
	if len(t.unsent) > 0 {
		sent.LimitToEntry(t.unsent[0].previous)
	}
	if t.isVoting {
		t.sent.AddEntry(now, sent)
	}
}

// DeferReply records that the reply to the last write waits for its sync. It must precede RecordReplies.
func (r *Replica) DeferReply() {
	t := &r.replies
	if stored, _ := r.getStoredAcknowledgements(); stored != t.stored {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.unsent = append(t.unsent, unsentReply{position: r.syncPosition, previous: t.stored})
	}
}

// ReleaseReplies must precede each reply that waited for the sync of position. It does not need the replica's lock.
func (r *Replica) ReleaseReplies(position kv.Position, getElapsed func() time.Duration) {
	t := &r.replies
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.unsent) > 0 && t.unsent[0].position <= position {
		t.unsent = slices.DeleteFunc(t.unsent, func(reply unsentReply) bool { return reply.position <= position })
		t.extendLog(getElapsed())
	}
}

// GetReplyLog returns the log for a request that arrived at the elapsed time arrivedAt, back to age before then.
func (r *Replica) GetReplyLog(arrivedAt, age time.Duration) wire.ReplyLog {
	t := &r.replies
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isVoting {
		return wire.ReplyLog{}
	}
	log := wire.ReplyLog{Entries: t.sent.CopyEntries(arrivedAt, age), Committed: r.GetCommitted().Version}
	if last := log.Entries[len(log.Entries)-1]; last.Acknowledgements != t.stored {
		log.Entries = append(log.Entries, wire.TimelineEntry{Time: max(last.Time, time.Nanosecond), Acknowledgements: t.stored})
	}
	for index := range r.tail {
		log.Tail = append(log.Tail, r.tail[index].batch.Hash)
	}
	return log
}

// retractVersions removes the versions above version, which were not decided, from all that the member has acknowledged.
func (t *replyTracker) retractVersions(version uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sent.LimitVersions(version)
	t.stored.LimitVersions(version)
	for index := range t.unsent {
		t.unsent[index].previous.LimitVersions(version)
	}
}

// DropRepliesBefore shortens the log to what has held since instant, and returns its length.
func (r *Replica) DropRepliesBefore(instant time.Duration) (entryCount int) {
	t := &r.replies
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.sent.DropEntriesBefore(instant)
	return t.sent.CountEntries()
}

// clearLog makes the next RecordReplies begin a new log.
func (t *replyTracker) clearLog() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isVoting, t.unsent, t.sent = false, nil, wire.Timeline{}
}

// RecordAbandonment keeps the abandonment of the highest ballot. abandonment may be nil.
func (r *Replica) RecordAbandonment(abandonment *wire.Abandonment) {
	if abandonment != nil && r.replies.abandonment.Ballot.IsBelow(abandonment.Ballot) {
		r.replies.abandonment = *abandonment
		if abandonment.Ballot == r.header.Certificate.Ballot {
			r.replies.retractVersions(max(abandonment.Version, r.GetCommitted().Version))
		}
	}
}

// RecordLateDecision postpones the member's replies for the decided batches in its log, to the time of their decision.
func (r *Replica) RecordLateDecision(late *wire.LateDecision) {
	if t := &r.replies; late.Ballot == r.header.Certificate.Ballot {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.sent.LimitVersionsBefore(late.Version, late.Time)
	}
}

// RecordDecisionLag dates the decision of decided in the log. It must precede the RecordLateDecision of the same Commit.
func (r *Replica) RecordDecisionLag(decided history.Head, lag time.Duration, getElapsed func() time.Duration) {
	if t := &r.replies; lag > 0 && decided.Version <= r.GetCommitted().Version {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.sent.DateDecision(decided.Version, lag, getElapsed())
	}
}
