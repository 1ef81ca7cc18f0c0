package coordinator

import (
	"math"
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
	if t.lacksAcceptors() && !c.relayTargets.Has(slot) && c.now >= t.members[slot].relayAt {
		c.startRelay(t, slot, t.getAcceptors(t.decided.Version+1), math.MaxUint64)
	}
}

// watchGap follows an Accept above a gap. The write goes on, but the gap must close even if no further one follows.
func (c *Coordinator) watchGap(t *term, slot cluster.Slot, committedVersion uint64) {
	if c.relayTargets.Has(slot) {
		return
	}
	c.relayTargets.Add(slot)
	c.env.Clock.AfterFunc(max(t.members[slot].relayAt-c.now, relayDelay), func() {
		c.beginEvent()
		defer c.endEvent()
		c.relayTargets.Remove(slot)
		c.startRelay(t, slot, t.getAcceptors(t.decided.Version), committedVersion)
	})
}

// startRelay copies from one of acceptors, unless the member in slot has committed more than stuckVersion.
func (c *Coordinator) startRelay(t *term, slot cluster.Slot, acceptors cluster.SlotSet, stuckVersion uint64) {
	sources := slices.Collect((acceptors &^ t.gapMembers).All())
	if len(sources) == 0 {
		return
	}
	c.relayTargets.Add(slot)
	relay := &historyRelay{Coordinator: c, relayTerm: t, source: sources[c.env.Random()%uint64(len(sources))], target: slot}
	reply := new(wire.InspectReply)
	relay.callMember(slot, &wire.Inspect{Allocation: c.allocation}, reply, &reply.Status, func() {
		if reply.Committed.Version > stuckVersion {
			relay.endRelay()
		} else {
			relay.copyPage(reply.Committed.Version)
		}
	})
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
