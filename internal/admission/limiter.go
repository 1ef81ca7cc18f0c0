// Package admission bounds the work that a process has in progress, and shares the bound among allocations.
package admission

import "sync"

// Limiter admits work for a key while that key has less in progress than remains free. So one key can use half
// of the capacity, n busy keys use 1/(n+1) each, and a key without work in progress finds capacity. It is safe for concurrent use.
type Limiter[Key comparable] struct {
	mutex sync.Mutex
	free  int64
	used  map[Key]int64
}

// NewLimiter returns a limiter whose admitted costs exceed capacity by less than one cost.
func NewLimiter[Key comparable](capacity int64) *Limiter[Key] {
	return &Limiter[Key]{free: capacity, used: map[Key]int64{}}
}

// TryAcquire reports whether it has admitted work of a positive cost. The caller must then call Release.
func (l *Limiter[Key]) TryAcquire(key Key, cost int64) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	used := l.used[key]
	if used >= l.free {
		return false
	}
	l.used[key], l.free = used+cost, l.free-cost
	return true
}

// Release ends work that TryAcquire admitted with the same key and cost.
func (l *Limiter[Key]) Release(key Key, cost int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.free += cost
	if used := l.used[key] - cost; used > 0 {
		l.used[key] = used
	} else {
		delete(l.used, key)
	}
}
