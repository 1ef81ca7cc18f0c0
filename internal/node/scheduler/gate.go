package scheduler

import (
	"time"
)

const (
	// loadedConcurrency bounds the runs of one queue under load, whose replies would otherwise arrive in one burst.
	loadedConcurrency = 128
	// yieldInterval separates the tasks of a queue that yields to more important work, so that they still finish.
	yieldInterval = 100 * time.Millisecond
)

// Gate subjects a queue to the throttle, to an operator's pause, and to the order between the kinds of work.
// Work that a write or a read may wait for has none.
type Gate struct {
	Throttle *Throttle
	IsPaused func() bool
	// MustYield and HasResources are optional.
	MustYield, HasResources func() bool
	lastStart               time.Duration
}

func (g *Gate) isOpen(runningCount int) bool {
	return !g.IsPaused() && (runningCount < loadedConcurrency || !g.Throttle.IsActive()) && (g.HasResources == nil || g.HasResources())
}

// admitTask returns 0 if a task may start now, and otherwise the delay after which to ask again.
func (g *Gate) admitTask(now time.Duration) time.Duration {
	if remaining := g.lastStart + yieldInterval - now; remaining > 0 && g.MustYield != nil && g.MustYield() {
		return min(remaining, TimerResolution/2)
	}
	delay := g.Throttle.GetDelay(RoleTarget)
	if delay == 0 {
		g.lastStart = now
	}
	return delay
}
