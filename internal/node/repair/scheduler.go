package repair

import (
	"container/heap"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Scheduler is the task queue of this package, for a node's other background work. Its methods may be called with any lock held.
type Scheduler[K comparable] struct{ queue *queue[K] }

// NewScheduler returns a scheduler whose run must call done exactly once. An error repeats the task after a backoff.
func NewScheduler[K comparable](
	env *wire.Environment, concurrency int, maxBackoff time.Duration, run func(key K, done func(error)),
) *Scheduler[K] {
	return &Scheduler[K]{newQueue(env, concurrency, maxBackoff, func(key K, done func(outcome)) {
		run(key, func(err error) {
			if err != nil {
				done(outcome{repeat: true, backOff: true, err: err})
			} else {
				done(outcomeFinished)
			}
		})
	})}
}

// Add schedules a run of key no later than after delay, if the concurrency allows.
func (s *Scheduler[K]) Add(key K, delay time.Duration) { s.queue.add(key, delay) }

// Cancel removes the task of key unless it is running.
func (s *Scheduler[K]) Cancel(key K) {
	q := s.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	t := q.tasks[key]
	if t == nil || t.heap == nil {
		return
	}
	heap.Remove(t.heap, t.heapIndex)
	delete(q.tasks, key)
	if t.failureCount > 0 {
		q.failingCount--
	}
	if len(q.delayed)+len(q.ready) == 0 && q.timerArmed {
		q.timerArmed = !q.timer.Stop()
	}
}
