package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/inventory"
)

const (
	// activePeriod exceeds the time between the baselines that two members take for one health check.
	activePeriod = 1500 * time.Millisecond
	// maxActiveCount bounds a report. Further active allocations stay in the digest, so they can only understate.
	maxActiveCount = 4096
)

// GroupStatus is the node's state in one group.
type GroupStatus struct {
	Group cluster.GroupID
	Epoch cluster.Epoch
	// Digest is equal on members whose committed histories are.
	Digest uint64
	// AllocationCount counts the replicas with a committed batch.
	AllocationCount int
	// LaggingCount is the number of allocations in which the node is behind, or of those in which it is joining, whichever is higher.
	LaggingCount int
	// JoiningCount counts those among them on which the node may not vote yet.
	JoiningCount         int
	TentativeCount       int
	MissingFragmentCount int
	// IsUnverified means that a catalog listing, or a comparison that no announcement caused, is pending, so LaggingCount may be too low.
	IsUnverified bool
}

// GetStatus returns an element for each of the node's groups.
func (r *Repairer) GetStatus() (statuses []GroupStatus) {
	for _, baseline := range r.TakeBaselines(func(cluster.GroupID) bool { return true }) {
		statuses = append(statuses, baseline.Summarize(nil))
	}
	return statuses
}

// Baseline is a copy of the inventory of one group. The members of a busy group
// never have equal digests at one instant. So the controller first collects the
// allocations that are active on any member, then compares the digests of the
// baselines without those, and has each member verify them by version.
type Baseline struct {
	Group                        cluster.GroupID
	epoch                        cluster.Epoch
	isUnverified                 bool
	entries                      []inventory.Entry
	admissionCount, catchUpCount int
	// mayLackReplicas means that the node may not vote on some allocation, or that a replica is unchecked, truncated or being installed.
	mayLackReplicas bool
	// active maps the serial of each recently changed or unsettled replica to its last version, tail included.
	active map[uint64]uint64
}

// TakeBaselines returns a Baseline for each of the node's groups that isSelected accepts.
func (r *Repairer) TakeBaselines(isSelected func(cluster.GroupID) bool) []*Baseline {
	var baselines []*Baseline
	for _, group := range r.Catalog.GetGroups() {
		if isSelected(group.ID) {
			isStarted := r.isStarted(group)
			baselines = append(baselines, &Baseline{
				Group: group.ID, epoch: group.Epoch, isUnverified: !isStarted, mayLackReplicas: !isStarted, active: map[uint64]uint64{},
			})
		}
	}
	// Work moves from the group queues to the allocation queues and then into the inventory, so this order overlooks none.
	getID := func(id cluster.GroupID) cluster.GroupID { return id }
	getGroup := func(allocation cluster.AllocationID) cluster.GroupID { return allocation.Group }
	listings, comparisons := r.Listings.CountTasksByGroup(getID), r.Comparisons.CountTasksByGroup(getID)
	admissions, catchUps := r.Admissions.CountTasksByGroup(getGroup), map[cluster.GroupID]int{}
	for allocation := range r.FindLaggingAllocations() {
		catchUps[allocation.Group]++
	}
	incompleteCounts := r.CountIncompleteReplicas()
	for _, baseline := range baselines {
		id := baseline.Group
		baseline.mayLackReplicas = baseline.mayLackReplicas || listings[id]+admissions[id]+incompleteCounts[id] > 0
		baseline.isUnverified = baseline.isUnverified || comparisons[baseline.Group]+listings[baseline.Group] > 0
		baseline.admissionCount, baseline.catchUpCount = admissions[baseline.Group], catchUps[baseline.Group]
		r.copyInventory(baseline)
	}
	return baselines
}

func (r *Repairer) copyInventory(baseline *Baseline) {
	baseline.entries = r.Inventory.GetGroup(baseline.Group).CopyEntries()
	activeSince := r.Environment.Clock.GetElapsed() - activePeriod
	for _, entry := range baseline.entries {
		isActive := entry.HasTail || entry.MissingFragments > 0 || entry.ProgressTime > activeSince
		if isActive && len(baseline.active) < maxActiveCount {
			baseline.active[entry.Allocation.Serial] = r.getLastVersion(&entry)
		}
	}
}

// ListActive returns the last version of each active allocation, by serial. The caller must not modify it.
func (b *Baseline) ListActive() map[uint64]uint64 { return b.active }

// Summarize returns the status without the allocations whose serials are in excluded.
// With any excluded, catch-ups do not count: the digest and the versions show what they would fetch.
func (b *Baseline) Summarize(excluded map[uint64]uint64) GroupStatus {
	status := GroupStatus{
		Group: b.Group, Epoch: b.epoch, IsUnverified: b.isUnverified, JoiningCount: b.admissionCount, LaggingCount: b.admissionCount,
	}
	if len(excluded) == 0 {
		status.LaggingCount = max(b.admissionCount, b.catchUpCount)
	}
	for i := range b.entries {
		if _, isExcluded := excluded[b.entries[i].Allocation.Serial]; !isExcluded {
			status.addEntry(&b.entries[i])
		}
	}
	return status
}

func (s *GroupStatus) addEntry(entry *inventory.Entry) {
	s.Digest ^= entry.Fingerprint
	s.MissingFragmentCount += int(entry.MissingFragments)
	if entry.Version > 0 {
		s.AllocationCount++
	}
	if entry.HasTail {
		s.TentativeCount++
	}
}
