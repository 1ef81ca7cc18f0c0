package node

import (
	"sync/atomic"

	"github.com/picoleta/ostraka/internal/base/codec"
)

const (
	maxDeferredBytes = 256 << 20
	// deferralOverhead is what a deferred request counts with besides its payload, so at most 65,536 wait.
	deferralOverhead = 4 << 10
)

// deferralBudget bounds the memory of the requests that wait for a slow or hung disk. A connection's own limits do not:
// they leave out requests without a reply, and a client that reconnects leaves its earlier requests behind.
type deferralBudget struct{ usedBytes atomic.Int64 }

// reserveBytes returns a responder whose answer ends the reservation. If the budget is used up, it returns responder and false.
func (b *deferralBudget) reserveBytes(responder Responder, payloadSize int) (Responder, bool) {
	size := int64(payloadSize + deferralOverhead)
	usedBytes := b.usedBytes.Add(size)
	if usedBytes > maxDeferredBytes {
		b.usedBytes.Add(-size)
		return responder, false
	}
	return &budgetedResponder{Responder: responder, budget: b, size: size}, true
}

type budgetedResponder struct {
	Responder
	budget *deferralBudget
	size   int64
}

func (r *budgetedResponder) Reply(reply codec.Value) {
	r.budget.usedBytes.Add(-r.size)
	r.Responder.Reply(reply)
}

func (r *budgetedResponder) Fail(err error) {
	r.budget.usedBytes.Add(-r.size)
	r.Responder.Fail(err)
}
