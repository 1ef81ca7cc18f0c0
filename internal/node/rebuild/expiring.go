package rebuild

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// FindExpiring returns the committed version, by serial, of each allocation of the group that lacks
// only fragments of lost earlier versions of files. It also counts those fragments, and reads only memory.
func (r *Rebuilder) FindExpiring(group cluster.GroupID) (versions map[uint64]uint64, fragmentCount int) {
	lostCounts := map[uint64]int{}
	r.mutex.Lock()
	for allocation, stalled := range r.stalledRebuilds {
		if allocation.Group == group {
			lostCounts[allocation.Serial] = stalled.countExpiringFragments()
		}
	}
	r.mutex.Unlock()
	versions = map[uint64]uint64{}
	for serial, lostCount := range lostCounts {
		if entry := r.Inventory.GetGroup(group).FindSerial(serial); lostCount > 0 && lostCount == int(entry.MissingFragments) {
			versions[serial] = entry.Version
			fragmentCount += lostCount
		}
	}
	return versions, fragmentCount
}

// countExpiringFragments returns 0 unless only earlier versions refer to the lost blobs.
func (s *stalledRebuild) countExpiringFragments() (count int) {
	isNeeded := func(file UnrebuildableFile) bool { return file.Kind != history.ReferenceSuperseded }
	if len(s.files) == 0 || len(s.files) >= MaxUnrebuildableFiles || slices.ContainsFunc(s.files, isNeeded) {
		return 0
	}
	for _, blob := range s.blobs {
		count += int(blob.fragmentCount)
	}
	return count
}
