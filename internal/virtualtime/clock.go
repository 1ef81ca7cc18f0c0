// Package virtualtime is a deterministic protocol.Clock for tests and simulation.
package virtualtime

import (
	"cmp"
	"time"

	"github.com/google/btree"

	"github.com/picoleta/ostraka/internal/protocol"
)

const treeDegree = 16

// Clock runs its timers inside Advance, in order of deadline and then of creation. It is not safe for concurrent use.
type Clock struct {
	now      time.Duration
	sequence uint64
	timers   *btree.BTreeG[*timer]
}

type timer struct {
	clock    *Clock
	callback func()
	due      time.Duration
	sequence uint64
}

// NewClock returns a clock at elapsed time 0.
func NewClock() *Clock {
	return &Clock{timers: btree.NewG(treeDegree, func(a, b *timer) bool {
		return cmp.Or(cmp.Compare(a.due, b.due), cmp.Compare(a.sequence, b.sequence)) < 0
	})}
}

// GetElapsed implements protocol.Clock.
func (c *Clock) GetElapsed() time.Duration { return c.now }

// GetWallTime implements protocol.Clock.
func (c *Clock) GetWallTime() time.Time {
	return time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC).Add(c.now)
}

// AfterFunc implements protocol.Clock.
func (c *Clock) AfterFunc(delay time.Duration, f func()) protocol.Timer {
	t := &timer{clock: c, callback: f}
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
		next, exists := c.timers.Min()
		if !exists || next.due > deadline {
			c.now = deadline
			return false
		}
		c.timers.Delete(next)
		c.now = next.due
		next.callback()
	}
	return true
}

// CountTimers returns the number of pending timers.
func (c *Clock) CountTimers() int { return c.timers.Len() }

func (t *timer) Stop() bool {
	_, wasPending := t.clock.timers.Delete(t)
	return wasPending
}

func (t *timer) Reset(delay time.Duration) bool {
	wasPending := t.Stop()
	t.clock.sequence++
	t.due, t.sequence = t.clock.now+max(delay, 0), t.clock.sequence
	t.clock.timers.ReplaceOrInsert(t)
	return wasPending
}
