package protocol

import (
	"slices"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/history"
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
	replies [cluster.MemberCount]*ReadReply
	replied cluster.SlotSet
	// candidates are the batches in the first K replies that may have been acknowledged before the read began.
	candidates []history.Head
	// version is final once isResolved.
	version uint64
}

func (r *readRule) hasQuorum() bool { return r.replied.Count() >= cluster.DataCount }

func (r *readRule) isResolved() bool { return r.hasQuorum() && len(r.candidates) == 0 }

func (r *readRule) addReply(slot cluster.Slot, reply *ReadReply) {
	hadQuorum, wasResolved := r.hasQuorum(), r.isResolved()
	r.replies[slot] = reply
	r.replied.Add(slot)
	if wasResolved {
		return
	}
	r.version = max(r.version, reply.Committed)
	if !hadQuorum && r.hasQuorum() {
		r.collectCandidates()
	}
	silentCount := cluster.MemberCount - r.replied.Count()
	r.candidates = slices.DeleteFunc(r.candidates, func(candidate history.Head) bool {
		return candidate.Version <= r.version || r.countHolders(candidate)+silentCount < cluster.DataCount
	})
}

func (r *readRule) collectCandidates() {
	isLeader := r.leadership != nil
	for slot := range r.replied.All() {
		reply := r.replies[slot]
		isLeader = isLeader && !r.leadership.ballot.IsBelow(reply.Promised)
		for _, head := range reply.Tentative {
			if !slices.Contains(r.candidates, head) {
				r.candidates = append(r.candidates, head)
			}
		}
	}
	if isLeader {
		// No higher ballot had decided anything, and only the coordinator declares decisions of its own.
		r.candidates, r.version = nil, max(r.version, r.leadership.decided.Version)
	}
}

func (r *readRule) countHolders(head history.Head) (count int) {
	for slot := range r.replied.All() {
		if slices.Contains(r.replies[slot].Tentative, head) {
			count++
		}
	}
	return count
}

// getAwaitedVersion returns the committed version that would resolve the read.
func (r *readRule) getAwaitedVersion() uint64 {
	version := r.version
	for _, candidate := range r.candidates {
		version = max(version, candidate.Version)
	}
	return version
}
