package coordinator

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// leadership is a coordinator's standing at the start of a read, if it has decided a batch of its own ballot.
type leadership struct {
	ballot  cluster.Ballot
	decided history.Head
}

// readRule finds the lowest version at which a read may be answered. It takes
// only replies from voting members, requested after the read began.
type readRule struct {
	// leadership is nil for a reader that is not the coordinator.
	leadership *leadership
	// replies has each member's latest reply.
	replies [cluster.MemberCount]*wire.ReadReply
	replied cluster.SlotSet
	// candidates are the batches in the first K replies that may have been acknowledged before the read began.
	candidates []wire.TentativeBatch
	// version is final once isResolved.
	version uint64
	// decidedVersion is the highest that any member has reported as committed.
	decidedVersion uint64
}

func (r *readRule) hasQuorum() bool { return r.replied.Count() >= cluster.DataCount }

func (r *readRule) isResolved() bool { return r.hasQuorum() && len(r.candidates) == 0 }

func (r *readRule) addReply(slot cluster.Slot, reply *wire.ReadReply) {
	hadQuorum, wasResolved := r.hasQuorum(), r.isResolved()
	r.replies[slot] = reply
	r.replied.Add(slot)
	if wasResolved {
		return
	}
	r.decidedVersion = max(r.decidedVersion, reply.Committed, reply.AnswerVersion)
	if !hadQuorum {
		r.version = max(r.version, reply.Committed)
		if r.hasQuorum() {
			r.collectCandidates()
		}
	}
	r.candidates = slices.DeleteFunc(r.candidates, func(candidate wire.TentativeBatch) bool {
		if r.findAbsence(candidate).ExcludesDecision() {
			return true
		}
		if candidate.Version <= r.decidedVersion {
			r.version = max(r.version, candidate.Version)
		}
		return candidate.Version <= r.version
	})
}

func (r *readRule) getHighestPromise() (highest cluster.Ballot) {
	for slot := range r.replied.All() {
		if promised := r.replies[slot].Promised; highest.IsBelow(promised) {
			highest = promised
		}
	}
	return highest
}

// findWriters returns the report of a member with the highest promise. One that has restarted does not know that the allocation is busy.
func (r *readRule) findWriters() (report wire.HomeReport) {
	var highest cluster.Ballot
	for slot := range r.replied.All() {
		if reply := r.replies[slot]; reply.Writers.IsBusy && !reply.Promised.IsBelow(highest) {
			report, highest = reply.Writers, reply.Promised
		}
	}
	return report
}

func (r *readRule) collectCandidates() {
	for slot := range r.replied.All() {
		for _, batch := range r.replies[slot].Tentative {
			if !slices.Contains(r.candidates, batch) {
				r.candidates = append(r.candidates, batch)
			}
		}
	}
	if r.leadership != nil && !r.leadership.ballot.IsBelow(r.getHighestPromise()) {
		// No higher ballot had decided anything, and only the coordinator declares decisions of its own.
		r.candidates, r.version = nil, max(r.version, r.leadership.decided.Version)
	}
}

// findAbsence omits the members that have committed the version, because that may be this batch.
func (r *readRule) findAbsence(batch wire.TentativeBatch) (absent quorum.Absence) {
	for slot := range r.replied.All() {
		if reply := r.replies[slot]; reply.Committed < batch.Version && !slices.Contains(reply.Tentative, batch) {
			absent.AddMember(isWitness(&batch.Witnesses, slot, reply.RunID))
		}
	}
	return absent
}

// getAwaitedVersion returns the committed version that would resolve the read.
func (r *readRule) getAwaitedVersion() uint64 {
	version := r.version
	for _, candidate := range r.candidates {
		version = max(version, candidate.Version)
	}
	return version
}

// chooseAnswer returns a reply whose answer a resolved read may return, or nil. Of
// several it prefers the cached blob, and then the blob with the most fragments at hand.
func (r *readRule) chooseAnswer(cachedBlob cluster.UniqueID) (chosen *wire.ReadReply) {
	chosenCount := 0
	for slot := range r.replied.All() {
		reply := r.replies[slot]
		if reply.Answer == nil || reply.AnswerVersion < r.version || (chosen != nil && chosen.Blob == reply.Blob) {
			continue
		}
		if reply.Blob == cachedBlob && !cachedBlob.IsZero() {
			return reply
		}
		if count := r.countFragments(reply.Blob); chosen == nil || count > chosenCount {
			chosen, chosenCount = reply, count
		}
	}
	return chosen
}

func (r *readRule) countFragments(blob cluster.UniqueID) (count int) {
	for slot := range r.replied.All() {
		if reply := r.replies[slot]; reply.Blob == blob && reply.Fragment != nil {
			count++
		}
	}
	return count
}
