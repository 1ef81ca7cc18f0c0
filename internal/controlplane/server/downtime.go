package server

import "time"

// minWatchPeriod is how long a new leader waits for a node that is down, however long the node was down before.
const minWatchPeriod = 30 * time.Second

// maxUnobservedPeriod covers an election. After a longer gap, a node may have been up meanwhile, so all downtimes start again.
const maxUnobservedPeriod = 10 * time.Second

// followPeriods replaces a step while this controller does not lead, so that an election does not restart the wait for a replacement.
// unobserved is the time since the last call in which the controller was paused, or had no leader. It does not count as downtime.
func (r *reconciler) followPeriods(view *topology, now time.Time, unobserved time.Duration) {
	r.unobserved += unobserved
	if unobserved == 0 {
		r.unobserved = 0
	} else if r.unobserved > maxUnobservedPeriod {
		clear(r.periods)
	}
	r.updatePeriods(view, now)
	for id, period := range r.periods {
		var downtime time.Duration
		if !period.isUp {
			downtime = max(0, min(now.Sub(period.start)-unobserved, r.replaceAfter-minWatchPeriod))
		}
		r.periods[id] = livenessPeriod{isUp: period.isUp, start: now.Add(-downtime)}
	}
}
