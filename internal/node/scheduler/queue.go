// Package scheduler runs a node's background work: queues of tasks with backoff, and the throttle that all of them share.
package scheduler

import (
	"container/heap"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// TimerResolution rounds deadlines up, so that tasks share timer Wake-ups.
	TimerResolution = 20 * time.Millisecond
	initialBackoff  = 50 * time.Millisecond
	// MaxBackoff is the usual limit of a backoff.
	MaxBackoff = 8 * time.Second
	// PollInterval separates the runs of a task that waits for a backlog.
	PollInterval = 100 * time.Millisecond
	// maxStartCount bounds the tasks that one expiry of the timer starts.
	maxStartCount = 256
	// Urgent is a delay that orders a task before those that are already due.
	Urgent = -24 * time.Hour
)

// Outcome tells a queue what follows one run of a task.
type Outcome struct {
	repeat, backOff bool
	delay           time.Duration
	// err is the optional cause of a backoff.
	err error
}

// Finished removes the task, and Failed repeats it after a backoff.
var (
	Finished = Outcome{}
	Failed   = Outcome{repeat: true, backOff: true}
)

// RepeatAfter runs the task again after delay, and resets its backoff.
func RepeatAfter(delay time.Duration) Outcome { return Outcome{repeat: true, delay: delay} }

// Queue schedules tasks by key: at most one run for each key and concurrency
// runs in all, with exponential backoff for each key. An empty queue has no timer.
//
// Tasks start only from the timer, so add may be called with any lock held.
type Queue[K comparable] struct {
	env         *wire.Environment
	concurrency int
	maxBackoff  time.Duration
	// run must call done exactly once.
	run func(key K, done func(Outcome))
	// The optional Gate and GetPriority are called with the mutex held. Of the due tasks, the lowest priority starts first.
	Gate        *Gate
	GetPriority func(key K) int

	mutex sync.Mutex
	tasks map[K]*task[K]
	// A task moves from delayed to ready when it is due.
	delayed, ready taskHeap[K]
	runningCount   int
	failingCount   int
	sequence       uint64
	// No task starts before blockedUntil.
	blockedUntil time.Duration
	timer        wire.Timer
	timerArmed   bool
	timerDue     time.Duration
}

type task[K comparable] struct {
	key K
	// priority is 0 while the task is delayed.
	priority int
	due      time.Duration
	sequence uint64
	// heap is nil while the task runs.
	heap      *taskHeap[K]
	heapIndex int
	// addedAgain means that add was called during the run, and due is set.
	addedAgain   bool
	failureCount int
	// failingSince and lastError are valid while failureCount is positive.
	failingSince time.Duration
	lastError    error
}

// NewQueue returns an empty queue. run must call its callback exactly once.
func NewQueue[K comparable](env *wire.Environment, concurrency int, maxBackoff time.Duration, run func(K, func(Outcome))) *Queue[K] {
	return &Queue[K]{env: env, concurrency: concurrency, maxBackoff: maxBackoff, run: run, tasks: map[K]*task[K]{}}
}

// Add schedules a run that starts after this call, and no later than after delay if concurrency allows.
func (q *Queue[K]) Add(key K, delay time.Duration) {
	now := q.env.Clock.GetElapsed()
	due := now + delay
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch t := q.tasks[key]; {
	case t == nil:
		t = &task[K]{key: key}
		q.tasks[key] = t
		q.pushTask(t, due)
	case t.heap == nil:
		if !t.addedAgain || due < t.due {
			t.addedAgain, t.due = true, due
		}
	default:
		t.due = min(t.due, due)
		if t.heap == &q.ready {
			q.updatePriority(t)
		}
		heap.Fix(t.heap, t.heapIndex)
	}
	q.armTimer(now)
}

// Wake must be called when the gate may have opened for another reason than time or the end of a run.
func (q *Queue[K]) Wake() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.armTimer(q.env.Clock.GetElapsed())
}

// UpdatePriorities must be called when GetPriority has changed for many keys.
func (q *Queue[K]) UpdatePriorities() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, t := range q.ready {
		q.updatePriority(t)
	}
	heap.Init(&q.ready)
}

func (q *Queue[K]) updatePriority(t *task[K]) {
	if q.GetPriority != nil {
		t.priority = q.GetPriority(t.key)
	}
}

// HasTask reports whether key has a waiting or running task.
func (q *Queue[K]) HasTask(key K) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tasks[key] != nil
}

// HasReadyTask reports whether a task is due and has not started.
func (q *Queue[K]) HasReadyTask() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.ready) > 0 || (len(q.delayed) > 0 && q.delayed[0].due <= q.env.Clock.GetElapsed())
}

// ListKeys returns the keys of the waiting and running tasks, in no defined order.
func (q *Queue[K]) ListKeys() []K {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Collect(maps.Keys(q.tasks))
}

// CountTasks counts the waiting and running tasks.
func (q *Queue[K]) CountTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}

// CountTasksByGroup counts the waiting and running tasks.
func (q *Queue[K]) CountTasksByGroup(getGroup func(K) cluster.GroupID) map[cluster.GroupID]int {
	counts := map[cluster.GroupID]int{}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for key := range q.tasks {
		counts[getGroup(key)]++
	}
	return counts
}

// CountProgressingTasks counts the waiting and running tasks, except those whose last run failed.
func (q *Queue[K]) CountProgressingTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks) - q.failingCount
}

func (q *Queue[K]) pushTask(t *task[K], due time.Duration) {
	q.sequence++
	t.priority, t.due, t.sequence, t.addedAgain = 0, due, q.sequence, false
	heap.Push(&q.delayed, t)
}

func (q *Queue[K]) hasCapacity() bool {
	return q.runningCount < q.concurrency && (q.Gate == nil || q.Gate.isOpen(q.runningCount))
}

func (q *Queue[K]) armTimer(now time.Duration) {
	if len(q.ready)+len(q.delayed) == 0 || !q.hasCapacity() {
		return
	}
	due := max(now, q.blockedUntil)
	if len(q.ready) == 0 && q.delayed[0].due > now {
		due = max(due, (q.delayed[0].due + TimerResolution - 1).Truncate(TimerResolution))
	}
	if q.timerArmed && q.timerDue <= due {
		return
	}
	q.timerArmed, q.timerDue = true, due
	if q.timer == nil {
		q.timer = q.env.Clock.AfterFunc(due-now, q.startDueTasks)
	} else {
		q.timer.Reset(due - now)
	}
}

// startDueTasks runs each task before it takes the next, so that the gate sees the cost that the task has charged.
func (q *Queue[K]) startDueTasks() {
	q.mutex.Lock()
	q.timerArmed = false
	if q.Gate != nil && q.timerDue == q.blockedUntil {
		q.Gate.Throttle.observeWakeUp(q.timerDue)
	}
	for range maxStartCount {
		t := q.takeTask(q.env.Clock.GetElapsed())
		if t == nil {
			break
		}
		q.mutex.Unlock()
		q.run(t.key, func(result Outcome) { q.finishRun(t, result) })
		q.mutex.Lock()
	}
	q.armTimer(q.env.Clock.GetElapsed())
	q.mutex.Unlock()
}

// takeTask returns nil if no task may start now.
func (q *Queue[K]) takeTask(now time.Duration) *task[K] {
	for len(q.delayed) > 0 && q.delayed[0].due <= now {
		t := heap.Pop(&q.delayed).(*task[K])
		q.updatePriority(t)
		heap.Push(&q.ready, t)
	}
	if len(q.ready) == 0 || now < q.blockedUntil || !q.hasCapacity() {
		return nil
	}
	if q.Gate != nil {
		if delay := q.Gate.admitTask(now); delay > 0 {
			q.blockedUntil = now + delay
			return nil
		}
	}
	q.runningCount++
	return heap.Pop(&q.ready).(*task[K])
}

func (q *Queue[K]) finishRun(t *task[K], result Outcome) {
	now := q.env.Clock.GetElapsed()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runningCount--
	if t.failureCount > 0 {
		q.failingCount--
	} else {
		t.failingSince = now
	}
	t.lastError = result.err
	if result.backOff {
		result.delay = DrawBackoff(q.env, t.failureCount, q.maxBackoff)
		t.failureCount++
		q.failingCount++
	} else {
		t.failureCount = 0
	}
	switch due := now + result.delay; {
	case t.addedAgain && (!result.repeat || t.due < due):
		q.pushTask(t, t.due)
	case result.repeat:
		q.pushTask(t, due)
	default:
		delete(q.tasks, t.key)
	}
	q.armTimer(now)
}

// DrawBackoff returns a random delay between half of the exponential limit and the limit.
func DrawBackoff(env *wire.Environment, failureCount int, maxBackoff time.Duration) time.Duration {
	limit := min(initialBackoff<<min(failureCount, 20), maxBackoff)
	return limit/2 + DrawDelay(env, limit/2)
}

// DrawDelay returns a random delay below limit.
func DrawDelay(env *wire.Environment, limit time.Duration) time.Duration {
	return time.Duration(env.Random() % uint64(limit))
}

// taskHeap orders tasks by priority, then by deadline, then by insertion.
type taskHeap[K comparable] []*task[K]

func (h taskHeap[K]) Len() int { return len(h) }

func (h taskHeap[K]) Less(i, j int) bool {
	if h[i].priority != h[j].priority {
		return h[i].priority < h[j].priority
	}
	return h[i].due < h[j].due || (h[i].due == h[j].due && h[i].sequence < h[j].sequence)
}

func (h taskHeap[K]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *taskHeap[K]) Push(element any) {
	t := element.(*task[K])
	t.heap, t.heapIndex = h, len(*h)
	*h = append(*h, t)
}

func (h *taskHeap[K]) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.heap = nil, nil
	*h = (*h)[:last]
	return t
}

// NewRetryQueue returns a queue whose run must call done exactly once. An error repeats the task after a backoff.
func NewRetryQueue[K comparable](
	env *wire.Environment, concurrency int, maxBackoff time.Duration, run func(key K, done func(error)),
) *Queue[K] {
	return NewQueue(env, concurrency, maxBackoff, func(key K, done func(Outcome)) {
		run(key, func(err error) {
			if err != nil {
				done(Outcome{repeat: true, backOff: true, err: err})
			} else {
				done(Finished)
			}
		})
	})
}

// Cancel removes the task of key unless it is running.
func (q *Queue[K]) Cancel(key K) {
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
