package coordinator

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
)

// gatherStripe ends a read with the fragments of ReadOptions.WithStripe that arrive promptly. They are bound to the answer's blob.
func (r *quorumRead) gatherStripe() {
	content := r.result.Stripe
	for slot := range r.rule.replied.All() {
		if reply := r.rule.replies[slot]; reply.Fragment != nil {
			pieces := content.VerifyFragment(slot, content.SelectPieces(slot, r.avoided), reply.Fragment)
			content.AddFragment(slot, pieces, reply.Fragment, reply.Payload)
			reply.Fragment = nil
		}
	}
	if content.IsCompleteWith(0) || !content.IsCompleteWith(r.pending) || r.timerCount > 0 {
		// The result is a field of the read, which must not keep the payloads for a receiver that stalls.
		clear(r.rule.replies[:])
		r.conclusion = func() { r.done(&r.result, nil) }
	}
}

// scanSlotsFrom yields slots in cyclic order, starting at first.
func scanSlotsFrom(first cluster.Slot, slots cluster.SlotSet) func(func(cluster.Slot) bool) {
	return func(yield func(cluster.Slot) bool) {
		for offset := range cluster.Slot(cluster.MemberCount) {
			if slot := (first + offset) % cluster.MemberCount; slots.Has(slot) && !yield(slot) {
				return
			}
		}
	}
}
