package coordinator

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member that is behind and reaches no peer gets the committed batches from the coordinator. They must share one Accept
// with the chain: an Accept of their own would store a certificate of this ballot that covers too little.
const (
	// relayDelay is how long a member's own catch-up may make no progress.
	relayDelay = time.Second
	// These limits leave space for the chain in the Accept, and bound the member's work for it.
	maxRelayedBatches = wire.MaxRetainedBatches - 2*maxUndecidedBatches
	maxRelayedBytes   = 8 << 20
	maxRelayedCost    = 4 * prefixCost
)

// historyRelay collects the committed batches that one member lacks.
type historyRelay struct {
	payloads []wire.BatchPayload
	// lastVersion is that of the last payload, or the member's committed version.
	lastVersion     uint64
	byteCount, cost int
}

// startRelayIfStuck follows a reply with StatusBehind.
func (c *Coordinator) startRelayIfStuck(t *term, slot cluster.Slot) {
	m := &t.members[slot]
	isNeeded := t.head != t.decided && t.getAcceptors(t.decided.Version+1).Count() < cluster.WriteQuorum
	if !isNeeded || c.now < m.relayAt {
		return
	}
	relay, reply := new(historyRelay), new(wire.InspectReply)
	m.relay, m.relayAt = relay, c.now+stallTimeout
	c.env.Transport.Call(t.group.Members[slot].Node, wire.ClassForeground, &wire.Inspect{Allocation: c.allocation}, reply, func(err error) {
		c.beginEvent()
		defer c.endEvent()
		if wire.GetReplyError(reply.Status, err) == nil {
			relay.lastVersion = reply.Committed.Version
			c.extendRelay(t, relay)
		}
	})
}

// extendRelay fetches the batches between relay and the chain, from a member that has accepted the chain.
func (c *Coordinator) extendRelay(t *term, relay *historyRelay) {
	parentVersion := t.head.Version - uint64(len(t.chain))
	if c.term != t || relay.lastVersion >= parentVersion || parentVersion-relay.lastVersion > uint64(maxRelayedBatches-len(relay.payloads)) {
		return
	}
	request := &wire.FetchHistory{Allocation: c.allocation, After: relay.lastVersion, MaxBatches: uint32(parentVersion - relay.lastVersion)}
	for source := range t.getAcceptors(t.decided.Version + 1).All() {
		reply := new(wire.FetchHistoryReply)
		c.env.Transport.Call(t.group.Members[source].Node, wire.ClassForeground, request, reply, func(err error) {
			c.beginEvent()
			defer c.endEvent()
			if err == nil && relay.addBatches(reply.Batches) {
				c.extendRelay(t, relay)
			}
		})
		return
	}
}

// addBatches reports whether it has added all of a page that is not empty.
func (r *historyRelay) addBatches(page [][]byte) bool {
	for _, encoded := range page {
		batch, err := history.ParseBatch(encoded)
		if err != nil || batch.Version != r.lastVersion+1 {
			return false
		}
		r.byteCount += wire.EstimateBatchBytes(batch)
		for i := range batch.Operations {
			r.cost += estimateCost(&batch.Operations[i])
		}
		if r.byteCount > maxRelayedBytes || r.cost > maxRelayedCost {
			return false
		}
		r.payloads = append(r.payloads, wire.BatchPayload{Encoded: encoded, WithoutFragments: len(batch.InlineBlobs) > 0})
		r.lastVersion = batch.Version
	}
	return len(page) > 0
}

// takeRelayedBatches returns the collected batches, if they end just below version.
func (m *memberProgress) takeRelayedBatches(version uint64) (payloads []wire.BatchPayload) {
	if m.relay != nil && len(m.relay.payloads) > 0 && m.relay.lastVersion+1 == version {
		payloads, m.relay = m.relay.payloads, nil
	}
	return payloads
}
