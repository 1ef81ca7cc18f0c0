package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// relayDelay is how long a member's own catch-up may make no progress. Competing coordinators keep a term only briefly.
	relayDelay = 100 * time.Millisecond
	// relayRetryDelay follows the end of a relay.
	relayRetryDelay = time.Second
)

// historyRelay copies committed batches, one page at a time, to a member that a write needs and that reaches no peer.
// It needs no ballot, and so outlasts its term.
type historyRelay struct {
	*Coordinator
	relayTerm      *term
	source, target cluster.Slot
}

// startRelayIfStuck follows a reply with StatusBehind.
func (c *Coordinator) startRelayIfStuck(t *term, slot cluster.Slot) {
	m, acceptors := &t.members[slot], t.getAcceptors(t.decided.Version+1)
	if !t.lacksAcceptors() || acceptors == 0 || c.relayTargets.Has(slot) || c.now < m.relayAt {
		return
	}
	c.relayTargets.Add(slot)
	sources := slices.Collect(acceptors.All())
	relay := &historyRelay{Coordinator: c, relayTerm: t, source: sources[c.env.Random()%uint64(len(sources))], target: slot}
	reply := new(wire.InspectReply)
	relay.callMember(slot, &wire.Inspect{Allocation: c.allocation}, reply, &reply.Status, func() { relay.copyPage(reply.Committed.Version) })
}

// copyPage continues the relay above the target's committedVersion, until the target has the parent of the term's chain.
func (r *historyRelay) copyPage(committedVersion uint64) {
	if parentVersion := r.relayTerm.head.Version - uint64(len(r.relayTerm.chain)); committedVersion >= parentVersion {
		r.endRelay()
		return
	}
	page, reply := new(wire.FetchHistoryReply), new(wire.StatusReply)
	fetch := &wire.FetchHistory{Allocation: r.allocation, After: committedVersion, MaxBatches: wire.MaxRelayedBatches}
	r.callMember(r.source, fetch, page, &page.Status, func() {
		if len(page.Batches) == 0 {
			r.endRelay()
			if page.Pruned {
				r.yieldToAnyHome()
			}
			return
		}
		r.callMember(r.target, &wire.RelayHistory{Allocation: r.allocation, Batches: page.Batches}, reply, &reply.Status, func() {
			r.relayTerm.members[r.target].caughtUpAt = r.now
			r.copyPage(committedVersion + uint64(len(page.Batches)))
		})
	})
}

// callMember runs proceed as an event of the coordinator if status, a field of reply, is StatusOK. Otherwise it ends the relay.
func (r *historyRelay) callMember(slot cluster.Slot, request wire.Request, reply codec.Value, status *wire.Status, proceed func()) {
	r.env.Transport.Call(r.relayTerm.group.Members[slot].Node, wire.ClassForeground, request, reply, func(err error) {
		r.beginEvent()
		defer r.endEvent()
		if err == nil && *status == wire.StatusOK {
			proceed()
			return
		}
		r.endRelay()
		if err == nil && *status == wire.StatusInvalid {
			r.yieldToAnyHome()
		}
	})
}

// yieldToAnyHome follows a member's refusal to send or take a page. It returns a Go client's submissions as contended,
// so that the router forwards them: a home may read and relay every batch, unlike a user's key.
func (r *historyRelay) yieldToAnyHome() {
	t, isGoClient := r.relayTerm, r.options.YieldsToHolder && r.options.Home.IsZero()
	if !isGoClient || r.term != t || !t.lacksAcceptors() {
		return
	}
	r.endTerm()
	for _, s := range r.queue {
		r.completeSubmission(s, history.Result{}, wire.ErrContended)
	}
	r.queue = nil
}

// lacksAcceptors reports whether the first undecided batch is on fewer than W members.
func (t *term) lacksAcceptors() bool {
	return t.head != t.decided && t.getAcceptors(t.decided.Version+1).Count() < cluster.WriteQuorum
}

func (r *historyRelay) endRelay() {
	r.relayTargets.Remove(r.target)
	r.relayTerm.members[r.target].relayAt = r.now + relayRetryDelay
}
