package membership

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// settlePeriod is how long a node must be up before it takes slots, so that nodes that join together are planned together.
const settlePeriod = 10 * time.Second

// stableUptimeDivisor gives the share of the replacement timeout for which a node must run to end its downtime: a minute by default.
const stableUptimeDivisor = 30

// replanInterval applies while nothing changes but the catalog.
const replanInterval = 10 * time.Second

// minWatchPeriod is how long a new leader waits for a node that is down, however long the node was down before.
const minWatchPeriod = 30 * time.Second

// maxUnobservedPeriod covers an election. After a longer gap, a node may have been up meanwhile, so all downtimes start again.
const maxUnobservedPeriod = 10 * time.Second

// FollowPeriods replaces a step while this controller does not lead, so that an election does not restart the wait for a replacement.
// unobserved is the time since the last call in which the controller was paused, or had no leader. It does not count as downtime.
func (t *Timers) FollowPeriods(view *state.Topology, now time.Time, unobserved time.Duration) {
	clear(t.degradedSince)
	t.unobserved += unobserved
	if unobserved == 0 {
		t.unobserved = 0
	} else if t.unobserved > maxUnobservedPeriod {
		clear(t.periods)
	}
	t.updatePeriods(view, now)
	for id, period := range t.periods {
		if t.mayResumeDowntime(period, now) && unobserved == 0 {
			continue
		}
		var downtime time.Duration
		if !period.isUp {
			downtime = max(0, min(now.Sub(period.start)-unobserved, t.replaceAfter-minWatchPeriod))
		}
		t.periods[id] = livenessPeriod{isUp: period.isUp, start: now.Add(-downtime)}
	}
}

// UpdateOverfilledNodes returns the nodes that a copy has filled within replaceAfter, and since their last start.
// Each has free space again once its copy is canceled, and would otherwise be chosen for the same slot at once.
func (t *Timers) UpdateOverfilledNodes(evidence *health.Check, now time.Time) map[cluster.NodeID]bool {
	for _, e := range evidence.Groups {
		if id := e.Group.Incoming.Node; id != 0 && evidence.IsLowOnSpace(id) {
			period := t.periods[id]
			period.overfilledAt = now
			t.periods[id] = period
		}
	}
	overfilled := map[cluster.NodeID]bool{}
	for id, period := range t.periods {
		if now.Sub(period.overfilledAt) < t.replaceAfter {
			overfilled[id] = true
		}
	}
	return overfilled
}

// Timers is the soft state between two steps. A new leader keeps only the downtimes.
type Timers struct {
	// replaceAfter is how long a node may stay down before other nodes take its slots.
	replaceAfter time.Duration
	periods      map[cluster.NodeID]livenessPeriod
	// unobserved is the sum of that argument over the calls of FollowPeriods since the state was last current.
	unobserved time.Duration
	// handovers has the handovers that have begun.
	handovers map[cluster.GroupID]handoverPeriod
	// degradedSince has the groups with a protected member that have had too few complete members in each check since then.
	degradedSince map[cluster.GroupID]time.Time
	// planAt is the earliest time of the next rebalancing plan.
	planAt time.Time
}

// NewTimers returns timers that have observed no node.
func NewTimers(replaceAfter time.Duration) *Timers {
	return &Timers{replaceAfter: replaceAfter, periods: map[cluster.NodeID]livenessPeriod{}, degradedSince: map[cluster.GroupID]time.Time{}}
}

// livenessPeriod is the time since which a node has been up, or down.
type livenessPeriod struct {
	isUp bool
	// start of a period that is down precedes any short runs, so that a node in a crash loop is replaced.
	start time.Time
	// earlierDowntime is the length of the period before one that is up.
	earlierDowntime time.Duration
	// overfilledAt is the last time at which the node was low on space while it copied a slot.
	overfilledAt time.Time
}

// mayResumeDowntime reports whether the node has run too briefly to end its earlier downtime.
func (t *Timers) mayResumeDowntime(period livenessPeriod, now time.Time) bool {
	return period.earlierDowntime > 0 && now.Sub(period.start) < t.replaceAfter/stableUptimeDivisor
}

// updatePeriods restarts the timers of all down nodes during a mass outage, so the last ones to return get a full timeout.
func (t *Timers) updatePeriods(view *state.Topology, now time.Time) {
	isMassOutage := view.IsMassOutage()
	for id, node := range view.Nodes {
		switch period, isKnown := t.periods[id]; {
		case !isKnown || (isMassOutage && !node.Up):
			t.periods[id] = livenessPeriod{isUp: node.Up, start: now}
		case period.isUp == node.Up:
		case node.Up:
			t.periods[id] = livenessPeriod{isUp: true, start: now, earlierDowntime: now.Sub(period.start)}
		case t.mayResumeDowntime(period, now):
			t.periods[id] = livenessPeriod{start: period.start.Add(-period.earlierDowntime)}
		default:
			t.periods[id] = livenessPeriod{start: now}
		}
	}
}

// BeginStep returns a step that lacks only the evidence of the nodes.
func (t *Timers) BeginStep(view *state.Topology, now time.Time) *Step {
	t.unobserved = 0
	t.updatePeriods(view, now)
	step := &Step{View: view, Failed: map[cluster.NodeID]bool{}, settled: map[cluster.NodeID]bool{}, protected: map[cluster.NodeID]bool{}}
	for id, node := range view.Nodes {
		duration, isInMaintenance := now.Sub(t.periods[id].start), view.IsInMaintenance(node, now)
		isOverdue := !node.Up && duration >= t.replaceAfter
		step.Failed[id], step.protected[id] = node.State == cluster.NodeRemoved || (isOverdue && !isInMaintenance), isOverdue && isInMaintenance
		step.settled[id] = node.Up && duration >= min(settlePeriod, t.replaceAfter) && !isInMaintenance
	}
	step.timedOut = t.updateHandoverPeriods(view, now)
	step.ShouldRebalance = !now.Before(t.planAt)
	if step.ShouldRebalance {
		t.planAt = now.Add(min(replanInterval, t.replaceAfter))
	}
	return step
}

// RequestPlan makes the next step rebalance.
func (t *Timers) RequestPlan() { t.planAt = time.Time{} }
