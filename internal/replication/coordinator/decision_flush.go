package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// If two of exactly W holders return with disk images from just before a batch, the rest looks like the remains of a crashed
// writer, and is rolled back. So a result waits for an eighth certificate, or until W members have synced the decision itself.

// maxFlushDelay ends that wait, because the write is decided, and already survives one such disk.
const maxFlushDelay = time.Second

// heldResults are the completions of one decision.
type heldResults struct {
	term                 *term
	decided              history.Head
	decidedAt, expiresAt time.Duration
	completions          []completion
}

// holdResults takes the completions from index first on, which belong to the term's last decision.
func (c *Coordinator) holdResults(t *term, first int, expiresAt time.Duration) {
	if !c.options.FlushesDecisions || len(c.completions) == first || t.hasSpareHolder(t.decided.Version) {
		return
	}
	c.held = append(c.held, heldResults{
		term: t, decided: t.decided, decidedAt: c.now, expiresAt: expiresAt, completions: slices.Clone(c.completions[first:]),
	})
	c.completions = c.completions[:first]
}

func (t *term) hasSpareHolder(version uint64) bool {
	return t.getAcceptors(version) == cluster.AllSlots || t.getCertifiers(version).Count() > cluster.WriteQuorum
}

func (t *term) countFlushes(version uint64) (count int) {
	for slot := range t.members {
		if t.members[slot].flushed >= version {
			count++
		}
	}
	return count
}

func (c *Coordinator) releaseResults() {
	c.held = slices.DeleteFunc(c.held, func(held heldResults) bool {
		t, version := held.term, held.decided.Version
		if t.hasSpareHolder(version) || t.countFlushes(version) >= cluster.WriteQuorum || c.waitUntil(held.expiresAt) {
			c.completions = append(c.completions, held.completions...)
			return true
		}
		certifiers := t.getCertifiers(version)
		expectsCertificate := c.term == t && selectHealthy(c.env.Transport, t.group, cluster.AllSlots&^(certifiers|t.getFailed())) != 0
		if !expectsCertificate || c.waitUntil(held.decidedAt+max(maxCertifyDelay, min(t.decisionTime/2, maxFlushDelay/4))) {
			for slot := range certifiers.All() {
				c.flushDecision(t, slot, held.decided)
			}
		}
		return false
	})
}

func (c *Coordinator) flushDecision(t *term, slot cluster.Slot, decided history.Head) {
	m, node := &t.members[slot], t.group.Members[slot].Node
	if m.flushSent >= decided.Version {
		return
	}
	m.flushSent = decided.Version
	request, reply := &wire.Commit{Allocation: c.allocation, Decided: decided, AwaitsSync: true}, new(wire.StatusReply)
	c.env.Transport.Call(node, wire.ClassForeground, request, reply, func(err error) {
		c.beginEvent()
		defer c.endEvent()
		if wire.GetReplyError(reply.Status, err) == nil {
			m.flushed = max(m.flushed, decided.Version)
		}
	})
}
