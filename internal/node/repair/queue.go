package repair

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
	// timerResolution rounds deadlines up, so that tasks share timer wake-ups.
	timerResolution = 20 * time.Millisecond
	initialBackoff  = 50 * time.Millisecond
	// maxStartCount bounds the tasks that one expiry of the timer starts.
	maxStartCount = 256
	// urgent is a delay that orders a task before those that are already due.
	urgent = -24 * time.Hour
)

// outcome tells a queue what follows one run of a task.
type outcome struct {
	repeat, backOff bool
	delay           time.Duration
	// err is the optional cause of a backoff.
	err error
}

var (
	outcomeFinished = outcome{}
	outcomeFailed   = outcome{repeat: true, backOff: true}
)

func repeatAfter(delay time.Duration) outcome { return outcome{repeat: true, delay: delay} }

// queue schedules tasks by key: at most one run for each key and concurrency
// runs in all, with exponential backoff for each key. An empty queue has no timer.
//
// Tasks start only from the timer, so add may be called with any lock held.
type queue[K comparable] struct {
	env         *wire.Environment
	concurrency int
	maxBackoff  time.Duration
	// run must call done exactly once.
	run func(key K, done func(outcome))
	// The optional gate and getPriority are called with the mutex held. Of the due tasks, the lowest priority starts first.
	gate        *gate
	getPriority func(key K) int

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

func newQueue[K comparable](env *wire.Environment, concurrency int, maxBackoff time.Duration, run func(K, func(outcome))) *queue[K] {
	return &queue[K]{env: env, concurrency: concurrency, maxBackoff: maxBackoff, run: run, tasks: map[K]*task[K]{}}
}

// add schedules a run that starts after this call, and no later than after delay if concurrency allows.
func (q *queue[K]) add(key K, delay time.Duration) {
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

// wake must be called when the gate may have opened for another reason than time or the end of a run.
func (q *queue[K]) wake() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.armTimer(q.env.Clock.GetElapsed())
}

// updatePriorities must be called when getPriority has changed for many keys.
func (q *queue[K]) updatePriorities() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, t := range q.ready {
		q.updatePriority(t)
	}
	heap.Init(&q.ready)
}

func (q *queue[K]) updatePriority(t *task[K]) {
	if q.getPriority != nil {
		t.priority = q.getPriority(t.key)
	}
}

// hasTask reports whether key has a waiting or running task.
func (q *queue[K]) hasTask(key K) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.tasks[key] != nil
}

// hasReadyTask reports whether a task is due and has not started.
func (q *queue[K]) hasReadyTask() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.ready) > 0 || (len(q.delayed) > 0 && q.delayed[0].due <= q.env.Clock.GetElapsed())
}

// listKeys returns the keys of the waiting and running tasks, in no defined order.
func (q *queue[K]) listKeys() []K {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return slices.Collect(maps.Keys(q.tasks))
}

// countTasks counts the waiting and running tasks.
func (q *queue[K]) countTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}

// countTasksByGroup counts the waiting and running tasks.
func (q *queue[K]) countTasksByGroup(getGroup func(K) cluster.GroupID) map[cluster.GroupID]int {
	counts := map[cluster.GroupID]int{}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for key := range q.tasks {
		counts[getGroup(key)]++
	}
	return counts
}

// countProgressingTasks counts the waiting and running tasks, except those whose last run failed.
func (q *queue[K]) countProgressingTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks) - q.failingCount
}

func (q *queue[K]) pushTask(t *task[K], due time.Duration) {
	q.sequence++
	t.priority, t.due, t.sequence, t.addedAgain = 0, due, q.sequence, false
	heap.Push(&q.delayed, t)
}

func (q *queue[K]) hasCapacity() bool {
	return q.runningCount < q.concurrency && (q.gate == nil || q.gate.isOpen(q.runningCount))
}

func (q *queue[K]) armTimer(now time.Duration) {
	if len(q.ready)+len(q.delayed) == 0 || !q.hasCapacity() {
		return
	}
	due := max(now, q.blockedUntil)
	if len(q.ready) == 0 && q.delayed[0].due > now {
		due = max(due, (q.delayed[0].due + timerResolution - 1).Truncate(timerResolution))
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
func (q *queue[K]) startDueTasks() {
	q.mutex.Lock()
	q.timerArmed = false
	if q.gate != nil && q.timerDue == q.blockedUntil {
		q.gate.throttle.observeWakeUp(q.timerDue)
	}
	for range maxStartCount {
		t := q.takeTask(q.env.Clock.GetElapsed())
		if t == nil {
			break
		}
		q.mutex.Unlock()
		q.run(t.key, func(result outcome) { q.finishRun(t, result) })
		q.mutex.Lock()
	}
	q.armTimer(q.env.Clock.GetElapsed())
	q.mutex.Unlock()
}

// takeTask returns nil if no task may start now.
func (q *queue[K]) takeTask(now time.Duration) *task[K] {
	for len(q.delayed) > 0 && q.delayed[0].due <= now {
		t := heap.Pop(&q.delayed).(*task[K])
		q.updatePriority(t)
		heap.Push(&q.ready, t)
	}
	if len(q.ready) == 0 || now < q.blockedUntil || !q.hasCapacity() {
		return nil
	}
	if q.gate != nil {
		if delay := q.gate.admitTask(now); delay > 0 {
			q.blockedUntil = now + delay
			return nil
		}
	}
	q.runningCount++
	return heap.Pop(&q.ready).(*task[K])
}

func (q *queue[K]) finishRun(t *task[K], result outcome) {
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
		result.delay = drawBackoff(q.env, t.failureCount, q.maxBackoff)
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

// drawBackoff returns a random delay between half of the exponential limit and the limit.
func drawBackoff(env *wire.Environment, failureCount int, maxBackoff time.Duration) time.Duration {
	limit := min(initialBackoff<<min(failureCount, 20), maxBackoff)
	return limit/2 + drawDelay(env, limit/2)
}

func drawDelay(env *wire.Environment, limit time.Duration) time.Duration {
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
