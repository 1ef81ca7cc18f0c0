package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// loadedConcurrency bounds the runs of one queue under load, whose replies would otherwise arrive in one burst.
	loadedConcurrency = 128
	// yieldInterval separates the tasks of a queue that yields to more important work, so that they still finish.
	yieldInterval = 100 * time.Millisecond
)

// gate subjects a queue to the throttle, to an operator's pause, and to the order between the kinds of work.
type gate struct {
	throttle *throttle
	isPaused func() bool
	// mustYield and hasResources are optional.
	mustYield, hasResources func() bool
	lastStart               time.Duration
}

// installGates leaves out the work that a write or a read may wait for: urgent catch-ups and rollbacks.
// An installation paces itself, and no pause stops it, because the replica answers nothing meanwhile.
// Metadata comes before the rest, because it lets the member accept writes again.
// No pause stops admissions or their catch-ups: a group with four joining members is lost with one more disk.
func (r *Repairer) installGates() {
	r.catchUps.gate = &gate{throttle: r.throttle, isPaused: func() bool { return r.isPaused.Load() && r.admissionCatchUpCount.Load() == 0 }}
	r.catchUps.getPriority = r.getCatchUpPriority
	r.admissions.gate = &gate{throttle: r.throttle, isPaused: func() bool { return false }, mustYield: r.mustAdmissionYield}
	r.rebuilds.gate = &gate{throttle: r.throttle, isPaused: r.isPaused.Load, mustYield: r.catchUps.hasReadyTask, hasResources: r.hasBudget}
	r.rebuilds.getPriority = r.getRebuildPriority
	r.contentComparisons.gate = &gate{throttle: r.throttle, isPaused: r.isPaused.Load, mustYield: r.hasRepairBacklog}
	r.scrubber.tasks.gate = &gate{throttle: r.throttle, isPaused: r.isPaused.Load, mustYield: r.hasRepairBacklog}
}

// SetMaintenance applies an operator's orders. A pause stops the start of background work; steps that have begun still finish.
func (r *Repairer) SetMaintenance(maintenance cluster.Maintenance) {
	if r.isPaused.Swap(maintenance.IsRepairPaused) && !maintenance.IsRepairPaused {
		r.catchUps.wake()
		r.rebuilds.wake()
	}
	r.requestScrub(maintenance.ScrubSerial)
}

func (g *gate) isOpen(runningCount int) bool {
	return !g.isPaused() && (runningCount < loadedConcurrency || !g.throttle.isActive()) && (g.hasResources == nil || g.hasResources())
}

// admitTask returns 0 if a task may start now, and otherwise the delay after which to ask again.
func (g *gate) admitTask(now time.Duration) time.Duration {
	if remaining := g.lastStart + yieldInterval - now; remaining > 0 && g.mustYield != nil && g.mustYield() {
		return min(remaining, timerResolution/2)
	}
	delay := g.throttle.getDelay(roleTarget)
	if delay == 0 {
		g.lastStart = now
	}
	return delay
}
