package catchup

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

// IsCaughtUp reports whether no comparison or catch-up is pending, apart from those that wait for unreachable peers.
func (r *Replicator) IsCaughtUp() bool {
	// A comparison schedules its catch-ups before it ends, so the order of the tests matters.
	return r.Comparisons.CountProgressingTasks() == 0 && r.hintedComparisons.CountProgressingTasks() == 0 &&
		r.CatchUps.CountProgressingTasks() == 0 && r.urgentCatchUps.CountProgressingTasks() == 0 && r.installations.CountProgressingTasks() == 0
}

// FindLaggingAllocations reads the installations twice, because work moves between them and the catch-ups in both directions.
func (r *Replicator) FindLaggingAllocations() map[cluster.AllocationID]bool {
	lagging := map[cluster.AllocationID]bool{}
	queues := []*scheduler.Queue[cluster.AllocationID]{
		r.CompletenessChecks, r.truncationRepairs, r.installations, r.CatchUps, r.urgentCatchUps, r.installations,
	}
	for _, tasks := range queues {
		for _, allocation := range tasks.ListKeys() {
			lagging[allocation] = true
		}
	}
	return lagging
}

// CountIncompleteReplicas counts the tasks for replicas that are unchecked, truncated or being installed.
func (r *Replicator) CountIncompleteReplicas() map[cluster.GroupID]int {
	counts := map[cluster.GroupID]int{}
	for _, tasks := range []*scheduler.Queue[cluster.AllocationID]{r.CompletenessChecks, r.truncationRepairs, r.installations} {
		for _, allocation := range tasks.ListKeys() {
			counts[allocation.Group]++
		}
	}
	return counts
}

// IsAuditing reports whether a comparison or an audit is pending whose last run has not failed.
func (r *Replicator) IsAuditing() bool {
	return r.Comparisons.CountProgressingTasks()+r.audits.CountProgressingTasks() > 0
}

// IsReplacingReplicas is IsAuditing for the state transfers, which an audit may schedule.
func (r *Replicator) IsReplacingReplicas() bool {
	return r.truncationRepairs.CountProgressingTasks()+r.installations.CountProgressingTasks() > 0
}

// AppendCatchUpStalls omits the catch-ups themselves, because one that fails ends, and schedules a comparison.
func (r *Replicator) AppendCatchUpStalls(stalls []scheduler.Stall) []scheduler.Stall {
	stalls = r.Comparisons.AppendStall(stalls, "comparison", "too few members answer")
	stalls = r.installations.AppendStall(stalls, "state transfer", "no member supplies its state")
	stalls = r.truncationRepairs.AppendStall(stalls, "replacement of a replica that lacks keys", "fewer than two members have all keys")
	return r.audits.AppendStall(stalls, "audit", "the members have different states, and too few of them agree")
}
