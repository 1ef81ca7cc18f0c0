package rebuild

import (
	"bytes"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// MaxUnrebuildableFiles bounds the files that are named, for each allocation and for the node. LossCounts has no limit.
const MaxUnrebuildableFiles = 100

// UnrebuildableFile has a stripe of which fewer than cluster.DataCount fragments exist, even if each unreachable member has one.
type UnrebuildableFile struct {
	Allocation cluster.AllocationID
	Path       string
	Kind       history.ReferenceKind
}

// LossCounts counts the references to the lost blobs of an allocation. Current files and parts of uploads are needed.
type LossCounts struct{ NeededCount, EarlierVersionCount int }

// lostFiles describes those references in a committed state at or above version. It is immutable.
type lostFiles struct {
	LossCounts
	version uint64
	// named has the needed references before the others.
	named []lostReference
}

type lostReference struct {
	UnrebuildableFile
	key  []byte
	blob history.Blob
}

// GetUnrebuildableFiles reads only memory. Earlier versions come last, so that they displace no needed file.
func (r *Rebuilder) GetUnrebuildableFiles() []UnrebuildableFile {
	var needed, earlier []UnrebuildableFile
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, allocation := range slices.SortedFunc(maps.Keys(r.stalledRebuilds), cluster.AllocationID.Compare) {
		for _, reference := range r.stalledRebuilds[allocation].files.named {
			if reference.Kind == history.ReferenceSuperseded {
				earlier = append(earlier, reference.UnrebuildableFile)
			} else {
				needed = append(needed, reference.UnrebuildableFile)
			}
		}
	}
	files := slices.Concat(needed, earlier)
	return files[:min(len(files), MaxUnrebuildableFiles)]
}

// CountLosses has an entry for each allocation with a lost file. It reads only memory.
func (r *Rebuilder) CountLosses() map[cluster.AllocationID]LossCounts {
	counts := map[cluster.AllocationID]LossCounts{}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for allocation, stalled := range r.stalledRebuilds {
		if len(stalled.files.named) > 0 {
			counts[allocation] = stalled.files.LossCounts
		}
	}
	return counts
}

// findFiles scans all references of the allocation.
func (r *Rebuilder) findFiles(allocation cluster.AllocationID, blobs []lostBlob) lostFiles {
	files := lostFiles{version: r.Inventory.GetEntry(allocation).Version}
	r.visitReferences(allocation, func(reference history.Reference) bool {
		index := slices.IndexFunc(reference.Extents, func(extent history.Extent) bool { return containsBlob(blobs, extent.Blob.ID) })
		switch {
		case index < 0:
			return true
		case reference.Kind == history.ReferenceSuperseded:
			files.EarlierVersionCount++
		default:
			files.NeededCount++
		}
		if len(files.named) < MaxUnrebuildableFiles {
			file := UnrebuildableFile{allocation, reference.GetPath(), reference.Kind}
			files.named = append(files.named, lostReference{file, bytes.Clone(reference.Key), reference.Extents[index].Blob})
		}
		return true
	})
	return files
}

func containsBlob(sorted []lostBlob, id cluster.UniqueID) bool {
	_, isFound := slices.BinarySearchFunc(sorted, id, func(lost lostBlob, id cluster.UniqueID) int { return lost.id.Compare(id) })
	return isFound
}

// areFilesCurrent spares a busy allocation the scan, as long as all lost references are named and still exist.
func (r *Rebuilder) areFilesCurrent(allocation cluster.AllocationID, files *lostFiles) bool {
	return r.Inventory.GetEntry(allocation).Version == files.version ||
		(len(files.named) == files.NeededCount+files.EarlierVersionCount && !r.hasRemovedReference(files))
}

func (r *Rebuilder) hasRemovedReference(files *lostFiles) bool {
	return slices.ContainsFunc(files.named, func(lost lostReference) bool { return !history.HasReference(r.Store, lost.key, lost.blob) })
}

// refreshLostFiles follows a commit, so that a file that was renamed, replaced or aborted is not named until the next complete pass.
// Only the allocation's task may call it.
func (r *Rebuilder) refreshLostFiles(allocation cluster.AllocationID) {
	r.mutex.Lock()
	stalled := r.stalledRebuilds[allocation]
	r.mutex.Unlock()
	if stalled == nil || !r.hasRemovedReference(&stalled.files) {
		return
	}
	files := r.findFiles(allocation, stalled.blobs)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	stalled.files = files
}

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
	if s.files.NeededCount > 0 || s.files.EarlierVersionCount == 0 {
		return 0
	}
	for _, blob := range s.blobs {
		count += int(blob.fragmentCount)
	}
	return count
}
