package repair

import (
	"container/heap"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
)

const (
	// timerResolution rounds deadlines up, so that tasks share timer wake-ups.
	timerResolution = 20 * time.Millisecond
	initialBackoff  = 50 * time.Millisecond
	// throttledConcurrency is above 0, so throttled work still finishes, and its completions notice the end of the throttling.
	throttledConcurrency = 2
	// urgent is a delay that orders a task before those that are already due.
	urgent = -24 * time.Hour
)

// outcome tells a queue what follows one run of a task.
type outcome struct {
	repeat, backOff bool
	delay           time.Duration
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
	env         *protocol.Environment
	concurrency int
	maxBackoff  time.Duration
	// isThrottled, if set, lowers the concurrency to throttledConcurrency. It is called with the mutex held.
	isThrottled func() bool
	// run must call done exactly once.
	run func(key K, done func(outcome))

	mutex        sync.Mutex
	tasks        map[K]*task[K]
	waiting      taskHeap[K]
	runningCount int
	failingCount int
	sequence     uint64
	timer        protocol.Timer
	timerArmed   bool
	timerDue     time.Duration
}

type task[K comparable] struct {
	key      K
	due      time.Duration
	sequence uint64
	// heapIndex is -1 while the task runs.
	heapIndex int
	// addedAgain means that add was called during the run, and due is set.
	addedAgain   bool
	failureCount int
}

func newQueue[K comparable](env *protocol.Environment, concurrency int, maxBackoff time.Duration, run func(K, func(outcome))) *queue[K] {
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
	case t.heapIndex < 0:
		if !t.addedAgain || due < t.due {
			t.addedAgain, t.due = true, due
		}
	case due < t.due:
		t.due = due
		heap.Fix(&q.waiting, t.heapIndex)
	}
	q.armTimer(now)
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
	t.due, t.sequence, t.addedAgain = due, q.sequence, false
	heap.Push(&q.waiting, t)
}

func (q *queue[K]) hasCapacity() bool {
	if q.isThrottled != nil && q.isThrottled() {
		return q.runningCount < throttledConcurrency
	}
	return q.runningCount < q.concurrency
}

func (q *queue[K]) armTimer(now time.Duration) {
	if len(q.waiting) == 0 || !q.hasCapacity() {
		return
	}
	due := now
	if first := q.waiting[0].due; first > now {
		due = (first + timerResolution - 1).Truncate(timerResolution)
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

func (q *queue[K]) startDueTasks() {
	now := q.env.Clock.GetElapsed()
	var started []*task[K]
	q.mutex.Lock()
	q.timerArmed = false
	for len(q.waiting) > 0 && q.waiting[0].due <= now && q.hasCapacity() {
		q.runningCount++
		started = append(started, heap.Pop(&q.waiting).(*task[K]))
	}
	q.armTimer(now)
	q.mutex.Unlock()
	for _, t := range started {
		q.run(t.key, func(result outcome) { q.finishRun(t, result) })
	}
}

func (q *queue[K]) finishRun(t *task[K], result outcome) {
	now := q.env.Clock.GetElapsed()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.runningCount--
	if t.failureCount > 0 {
		q.failingCount--
	}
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
func drawBackoff(env *protocol.Environment, failureCount int, maxBackoff time.Duration) time.Duration {
	limit := min(initialBackoff<<min(failureCount, 20), maxBackoff)
	return limit/2 + drawDelay(env, limit/2)
}

func drawDelay(env *protocol.Environment, limit time.Duration) time.Duration {
	return time.Duration(env.Random() % uint64(limit))
}

// taskHeap orders tasks by deadline, then by insertion.
type taskHeap[K comparable] []*task[K]

func (h taskHeap[K]) Len() int { return len(h) }

func (h taskHeap[K]) Less(i, j int) bool {
	return h[i].due < h[j].due || h[i].due == h[j].due && h[i].sequence < h[j].sequence
}

func (h taskHeap[K]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *taskHeap[K]) Push(element any) {
	t := element.(*task[K])
	t.heapIndex = len(*h)
	*h = append(*h, t)
}

func (h *taskHeap[K]) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.heapIndex = nil, -1
	*h = (*h)[:last]
	return t
}
