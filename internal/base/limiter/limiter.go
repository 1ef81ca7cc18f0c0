// Package limiter bounds the work that a process has in progress, and shares the bound among allocations.
package limiter

import (
	"hash/maphash"
	"sync"
	"sync/atomic"
)

const shardCount = 64

// Limiter admits work for a key while that key has less in progress than remains free. So one key can use half
// of the capacity, n busy keys use 1/(n+1) each, and a key without work in progress finds capacity. It is safe for concurrent use.
type Limiter[Key comparable] struct {
	seed   maphash.Seed
	shards [shardCount]shard[Key]
	free   atomic.Int64
}

type shard[Key comparable] struct {
	mutex sync.Mutex
	used  map[Key]int64
	_     [48]byte // fills a cache line
}

// NewLimiter returns a limiter whose admitted costs exceed capacity by less than one cost.
func NewLimiter[Key comparable](capacity int64) *Limiter[Key] {
	l := &Limiter[Key]{seed: maphash.MakeSeed()}
	l.free.Store(capacity)
	for index := range l.shards {
		l.shards[index].used = map[Key]int64{}
	}
	return l
}

func (l *Limiter[Key]) getShard(key Key) *shard[Key] {
	return &l.shards[maphash.Comparable(l.seed, key)%shardCount]
}

// TryAcquire reports whether it has admitted work of a positive cost. The caller must then call Release.
func (l *Limiter[Key]) TryAcquire(key Key, cost int64) bool {
	s := l.getShard(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	used := s.used[key]
	for free := l.free.Load(); used < free; free = l.free.Load() {
		if l.free.CompareAndSwap(free, free-cost) {
			s.used[key] = used + cost
			return true
		}
	}
	return false
}

// Release ends work that TryAcquire admitted with the same key and cost.
func (l *Limiter[Key]) Release(key Key, cost int64) {
	l.free.Add(cost)
	s := l.getShard(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if used := s.used[key] - cost; used > 0 {
		s.used[key] = used
	} else {
		delete(s.used, key)
	}
}
