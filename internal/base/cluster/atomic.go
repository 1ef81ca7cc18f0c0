package cluster

import "sync/atomic"

// RaiseAtomic sets maximum to value unless it is higher already.
func RaiseAtomic(maximum *atomic.Uint64, value uint64) {
	for current := maximum.Load(); current < value; current = maximum.Load() {
		maximum.CompareAndSwap(current, value)
	}
}
