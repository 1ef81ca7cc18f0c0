package repair

import (
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
)

// Backlog is a node's pending background work.
type Backlog struct {
	LaggingCount, JoiningCount, MissingFragmentCount int
	// UnverifiedGroupCount groups may have further work that the node does not know yet.
	UnverifiedGroupCount int
	// StalledFragmentCount of the missing fragments are in allocations whose rebuild keeps failing.
	StalledFragmentCount uint64
	// ItemRate is the recent number of finished catch-ups, admissions and fragments each second.
	ItemRate float64
	// Share is the part of one core that the throttle allows, or 0 if it does not limit the work.
	Share float64
}

// GetBacklog reads only memory.
func (r *Repairer) GetBacklog() Backlog {
	// Work moves from the group queues to the allocation queues and then into the inventory, so this order overlooks none.
	unverifiedCount := 0
	for _, group := range r.Catalog.GetGroups() {
		if !r.isStarted(group) || r.Listings.HasTask(group.ID) || r.Comparisons.HasTask(group.ID) {
			unverifiedCount++
		}
	}
	backlog := Backlog{
		UnverifiedGroupCount: unverifiedCount,
		JoiningCount:         r.Admissions.CountTasks(), LaggingCount: len(r.FindLaggingAllocations()),
		ItemRate: r.Progress.GetRate(r.Environment.Clock.GetElapsed()), Share: r.Throttle.GetShare(),
	}
	r.VisitAllEntries(func(entry *inventory.Entry) { backlog.MissingFragmentCount += int(entry.MissingFragments) })
	backlog.StalledFragmentCount = r.CountStalledFragments()
	return backlog
}

// ListStalls reads only memory.
func (r *Repairer) ListStalls() []scheduler.Stall {
	stalls := r.AppendRollbackStall(nil)
	if r.IsPaused() {
		return stalls
	}
	return r.AppendRebuildStall(r.AppendAdmissionStalls(r.AppendCatchUpStalls(stalls)))
}
