// Package virtualtime is a deterministic wire.Clock for tests and simulation.
package virtualtime

import (
	"container/heap"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Clock runs its timers inside Advance, in order of deadline and then of creation. It is not safe for concurrent use.
type Clock struct {
	now      time.Duration
	sequence uint64
	timers   timerHeap
}

type timer struct {
	clock    *Clock
	callback func()
	due      time.Duration
	sequence uint64
	// heapIndex is -1 unless the timer is pending.
	heapIndex int
}

// NewClock returns a clock at elapsed time 0.
func NewClock() *Clock { return new(Clock) }

// GetElapsed implements wire.Clock.
func (c *Clock) GetElapsed() time.Duration { return c.now }

// GetWallTime implements wire.Clock.
func (c *Clock) GetWallTime() time.Time {
	return time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC).Add(c.now)
}

// AfterFunc implements wire.Clock.
func (c *Clock) AfterFunc(delay time.Duration, f func()) wire.Timer {
	t := &timer{clock: c, callback: f, heapIndex: -1}
	t.Reset(delay)
	return t
}

// Advance lets duration pass.
func (c *Clock) Advance(duration time.Duration) {
	c.AdvanceUntil(duration, func() bool { return false })
}

// AdvanceUntil lets time pass until condition holds or timeout has passed, and reports whether it holds.
func (c *Clock) AdvanceUntil(timeout time.Duration, condition func() bool) bool {
	deadline := c.now + timeout
	for !condition() {
		if len(c.timers) == 0 || c.timers[0].due > deadline {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.timers).(*timer)
		c.now = next.due
		next.callback()
	}
	return true
}

// CountTimers returns the number of pending timers.
func (c *Clock) CountTimers() int { return len(c.timers) }

func (t *timer) Stop() bool {
	wasPending := t.heapIndex >= 0
	if wasPending {
		heap.Remove(&t.clock.timers, t.heapIndex)
	}
	return wasPending
}

func (t *timer) Reset(delay time.Duration) bool {
	wasPending := t.Stop()
	t.clock.sequence++
	t.due, t.sequence = t.clock.now+max(delay, 0), t.clock.sequence
	heap.Push(&t.clock.timers, t)
	return wasPending
}

type timerHeap []*timer

func (h timerHeap) Len() int { return len(h) }

func (h timerHeap) Less(i, j int) bool {
	return h[i].due < h[j].due || (h[i].due == h[j].due && h[i].sequence < h[j].sequence)
}

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*timer)
	t.heapIndex = len(*h)
	*h = append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], t.heapIndex = nil, -1
	*h = (*h)[:last]
	return t
}
