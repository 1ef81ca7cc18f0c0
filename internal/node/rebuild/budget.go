package rebuild

import "sync/atomic"

// The fetched fragments of all rebuild steps are bounded. Under load, the bound
// limits the queue on the network link, which the throttle's signals cannot see.
const (
	idleBudgetBytes   = 64 << 20
	loadedBudgetBytes = 2 << 20
)

// budget counts the bytes that rebuilds hold, from the request until the sync.
type budget struct{ usedBytes atomic.Int64 }

func (r *Rebuilder) hasBudget() bool {
	return r.budget.usedBytes.Load() < int64(r.Throttle.SelectLimit(idleBudgetBytes, loadedBudgetBytes))
}

func (r *Rebuilder) releaseBudget(byteCount int) {
	r.budget.usedBytes.Add(-int64(byteCount))
	r.rebuilds.Wake()
}
