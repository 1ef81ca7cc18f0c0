package rebuild

import (
	"bytes"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

// MaxUnrebuildableFiles bounds the files that are named, for each allocation and for the node. LossCounts has no limit.
const MaxUnrebuildableFiles = 100

// UnrebuildableFile has a stripe of which fewer than cluster.DataCount fragments exist, even if each unreachable member has one.
type UnrebuildableFile struct {
	Allocation cluster.AllocationID
	Path       string
	Kind       history.ReferenceKind
	// Snapshot names one that keeps an earlier version.
	Snapshot string
}

// DescribeLostFile takes the snapshots of the allocation.
func DescribeLostFile(allocation cluster.AllocationID, reference *history.Reference, snapshots []history.Snapshot) UnrebuildableFile {
	return UnrebuildableFile{allocation, reference.GetPath(), reference.Kind, reference.FindSnapshot(snapshots)}
}

func (f *UnrebuildableFile) isExpiring() bool {
	return f.Kind == history.ReferenceSuperseded && f.Snapshot == ""
}

// LossCounts counts the references to the lost stripes of an allocation. Current files, parts of uploads and files of snapshots are needed.
type LossCounts struct{ NeededCount, EarlierVersionCount int }

// CountFile reports whether file is among the first MaxUnrebuildableFiles.
func (c *LossCounts) CountFile(file UnrebuildableFile) (isNamed bool) {
	if file.isExpiring() {
		c.EarlierVersionCount++
	} else {
		c.NeededCount++
	}
	return c.NeededCount+c.EarlierVersionCount <= MaxUnrebuildableFiles
}

// lostFiles describes those references in a committed state at or above version. It is immutable.
type lostFiles struct {
	LossCounts
	version   uint64
	snapshots []history.Snapshot
	// named has the parts and the current files before the earlier versions.
	named []lostReference
	// uncoveredBlobs have no reference that covers a lost stripe.
	uncoveredBlobs []cluster.UniqueID
}

type lostReference struct {
	UnrebuildableFile
	key []byte
}

// GetUnrebuildableFiles reads only memory. Earlier versions come last, so that they displace no needed file.
func (r *Rebuilder) GetUnrebuildableFiles() []UnrebuildableFile {
	var needed, earlier []UnrebuildableFile
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, allocation := range slices.SortedFunc(maps.Keys(r.stalledRebuilds), cluster.AllocationID.Compare) {
		for _, reference := range r.stalledRebuilds[allocation].files.named {
			if reference.isExpiring() {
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
func (r *Rebuilder) findFiles(allocation cluster.AllocationID, losses lossList) lostFiles {
	files := lostFiles{version: r.Inventory.GetEntry(allocation).Version}
	var view kv.Snapshot
	hasAllReferences := false
	r.Replicas.WithReplica(allocation, func(locked *replica.Replica) {
		view, hasAllReferences = r.Store.NewSnapshot(), !locked.GetHeader().Installing && !locked.IsTruncated()
	})
	if view == nil {
		view = r.Store.NewSnapshot()
	}
	defer view.Close()
	files.snapshots = history.LoadSnapshots(view, allocation)
	isCovered := map[cluster.UniqueID]bool{}
	for reference := range history.ScanReferences(view, allocation, nil) {
		isLost := false
		for _, extent := range reference.Extents {
			if losses.overlapsExtent(extent) {
				isLost, isCovered[extent.Blob.ID] = true, true
			}
		}
		if !isLost {
			continue
		}
		if file := DescribeLostFile(allocation, &reference, files.snapshots); files.CountFile(file) {
			files.named = append(files.named, lostReference{file, bytes.Clone(reference.Key)})
		}
	}
	for _, lost := range losses {
		if hasAllReferences && !isCovered[lost.blob] {
			files.uncoveredBlobs = append(files.uncoveredBlobs, lost.blob)
		}
	}
	files.uncoveredBlobs = slices.Compact(files.uncoveredBlobs)
	return files
}

// areFilesCurrent spares a busy allocation the scan, as long as all lost references are named and unchanged.
func (r *Rebuilder) areFilesCurrent(allocation cluster.AllocationID, stalled *stalledRebuild) bool {
	files := &stalled.files
	return r.Inventory.GetEntry(allocation).Version == files.version ||
		(len(files.named) == files.NeededCount+files.EarlierVersionCount && !r.hasChangedFile(allocation, stalled))
}

// hasChangedFile reports whether a named file covers no lost stripe any more, or a snapshot may have begun or ceased to keep it.
func (r *Rebuilder) hasChangedFile(allocation cluster.AllocationID, stalled *stalledRebuild) bool {
	isRemoved := func(lost lostReference) bool {
		return !slices.ContainsFunc(history.LoadExtents(r.Store, lost.key), stalled.losses.overlapsExtent)
	}
	files := &stalled.files
	return slices.ContainsFunc(files.named, isRemoved) ||
		(len(files.named) > 0 && !slices.Equal(files.snapshots, history.LoadSnapshots(r.Store, allocation)))
}

// refreshLostFiles follows a commit, so that a file that was renamed, replaced or aborted is not named until the next complete pass.
// Only the allocation's task may call it.
func (r *Rebuilder) refreshLostFiles(allocation cluster.AllocationID) {
	r.mutex.Lock()
	stalled := r.stalledRebuilds[allocation]
	r.mutex.Unlock()
	if stalled == nil || !r.hasChangedFile(allocation, stalled) {
		return
	}
	files := r.findFiles(allocation, stalled.losses)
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

// countExpiringFragments returns 0 unless only earlier versions cover the lost stripes.
func (s *stalledRebuild) countExpiringFragments() int {
	if s.files.NeededCount > 0 || s.files.EarlierVersionCount == 0 {
		return 0
	}
	return int(s.losses.countStripes())
}
