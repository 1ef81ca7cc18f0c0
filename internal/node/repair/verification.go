package repair

import (
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// Verification waits until the node has reached a version of each of some
// allocations of one group, with every fragment. It is not safe for concurrent use.
type Verification struct {
	repairer *Repairer
	baseline *Baseline
	// The keys of these maps are serials.
	targets, reached map[uint64]uint64
	// unreached has the last seen entry of each target that the node has not reached.
	unreached map[uint64]inventory.Entry
}

// NewVerification returns a Verification of targets, which maps serials to versions.
func (r *Repairer) NewVerification(baseline *Baseline, targets map[uint64]uint64) *Verification {
	v := &Verification{
		repairer: r, baseline: baseline, targets: targets, reached: map[uint64]uint64{}, unreached: map[uint64]inventory.Entry{},
	}
	for serial, version := range targets {
		if version > 0 {
			v.unreached[serial] = inventory.Entry{}
		}
	}
	return v
}

// Poll reads the inventory again, and reports whether the node has reached every target.
func (v *Verification) Poll() bool {
	group := v.repairer.Inventory.GetGroup(v.baseline.Group)
	for serial := range v.unreached {
		if entry := group.FindSerial(serial); entry.Version >= v.targets[serial] && entry.MissingFragments == 0 {
			v.reached[serial] = entry.Version
			delete(v.unreached, serial)
		} else {
			v.unreached[serial] = entry
		}
	}
	return len(v.unreached) == 0
}

// Summarize returns the baseline's status without the targets, plus the work that the unreached ones need.
func (v *Verification) Summarize() GroupStatus {
	status := v.baseline.Summarize(v.targets)
	for serial, entry := range v.unreached {
		status.MissingFragmentCount += int(entry.MissingFragments)
		if entry.HasTail && entry.Version < v.targets[serial] {
			status.TentativeCount++
		} else if entry.Version < v.targets[serial] {
			status.LaggingCount++
		}
	}
	return status
}

// ListVersions returns the last version of each target at the baseline, and the versions reached.
// The former may exceed a target: a member that is ahead and idle listed nothing as active.
func (v *Verification) ListVersions() (atBaseline, reached map[uint64]uint64) {
	atBaseline = map[uint64]uint64{}
	for _, entry := range v.baseline.entries {
		serial := entry.Allocation.Serial
		if _, isTarget := v.targets[serial]; !isTarget {
			continue
		}
		version, isActive := v.baseline.active[serial]
		if !isActive {
			version = v.repairer.getLastVersion(&entry)
		}
		atBaseline[serial] = version
	}
	return atBaseline, v.reached
}

// getLastVersion includes the tail, because a tentative batch may have been acknowledged.
func (r *Repairer) getLastVersion(entry *inventory.Entry) uint64 {
	version := entry.Version
	if entry.HasTail {
		r.Replicas.WithReplica(entry.Allocation, func(replica *replica.Replica) { version = max(version, replica.GetHead().Version) })
	}
	return version
}
