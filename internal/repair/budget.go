package repair

import "sync"

// budget bounds the bytes that rebuilds hold in memory. Waiters proceed in order of arrival.
type budget struct {
	mutex     sync.Mutex
	available int
	waiters   []budgetWaiter
}

type budgetWaiter struct {
	byteCount int
	proceed   func()
}

// acquire calls proceed once byteCount bytes, which must not exceed the whole budget, are reserved.
func (b *budget) acquire(byteCount int, proceed func()) {
	b.mutex.Lock()
	b.waiters = append(b.waiters, budgetWaiter{byteCount, proceed})
	b.mutex.Unlock()
	b.release(0)
}

// release returns byteCount bytes, and runs the waiters that then fit.
func (b *budget) release(byteCount int) {
	var admitted []budgetWaiter
	b.mutex.Lock()
	b.available += byteCount
	for len(b.waiters) > 0 && b.waiters[0].byteCount <= b.available {
		b.available -= b.waiters[0].byteCount
		admitted = append(admitted, b.waiters[0])
		b.waiters[0] = budgetWaiter{}
		b.waiters = b.waiters[1:]
	}
	b.mutex.Unlock()
	for _, waiter := range admitted {
		waiter.proceed()
	}
}
