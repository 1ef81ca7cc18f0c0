package wire

import "sync/atomic"

// maxExtraRequestBurst covers the reads that a failure catches before the transport has noticed it.
const maxExtraRequestBurst = 256

// ExtraRequestBudget limits the requests that a process sends only because replies are late: hedges, probes and readers' recoveries.
// They help against a few slow members, and lengthen the queues if all are slow. The zero value is full, and is safe for concurrent use.
type ExtraRequestBudget struct{ spentCount atomic.Int64 }

// EarnRequest allows one further request. It follows each read and each write.
func (b *ExtraRequestBudget) EarnRequest() {
	if b.spentCount.Load() > 0 {
		b.spentCount.Add(-1)
	}
}

// TrySpendRequests reports whether requestCount extra requests may be sent. Concurrent calls may exceed the limit slightly.
func (b *ExtraRequestBudget) TrySpendRequests(requestCount int) bool {
	if b.spentCount.Load()+int64(requestCount) > maxExtraRequestBurst {
		return false
	}
	b.spentCount.Add(int64(requestCount))
	return true
}
