package gc

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// The earlier versions of a renamed file stay while a stripe of it lacks holders, and another stored file uses that stripe.
// That follows the content through any later rename or edit, and ends once the file is deleted, replaced or repaired.

// movedPath is a kept path whose moved file has the unconfirmed stripes.
type movedPath struct {
	history.KeptPath
	counts      holderCounts
	unconfirmed []stripeRun
}

// findNeededPaths returns those of moved that must stay. It reads all references of the allocation.
// A file at one of moved counts only if that path is needed itself, because former paths would otherwise keep each other for good.
func findNeededPaths(reader kv.Reader, allocation cluster.AllocationID, moved map[string]movedPath) map[string]bool {
	type pathRun struct {
		stripeRun
		path string
	}
	runs := map[cluster.UniqueID][]pathRun{}
	for path, entry := range moved {
		for _, run := range entry.unconfirmed {
			runs[run.blob] = append(runs[run.blob], pathRun{run, path})
		}
	}
	// dependents has, for each of moved, the paths whose unconfirmed stripes its files use.
	var pending []string
	dependents := map[string][]string{}
	for reference := range history.ScanReferences(reader, allocation, nil) {
		for _, extent := range slices.Concat(reference.Extents, reference.RemoteExtents) {
			first, end := extent.GetStripeRange()
			for _, run := range runs[extent.Blob.ID] {
				if end <= run.first || run.end <= first {
					continue
				}
				if user := reference.GetPath(); reference.Kind == history.ReferenceSuperseded && moved[user].IsMoved {
					dependents[user] = append(dependents[user], run.path)
				} else {
					pending = append(pending, run.path)
				}
			}
		}
	}
	isNeeded := map[string]bool{}
	for ; len(pending) > 0; pending = pending[1:] {
		if path := pending[0]; !isNeeded[path] {
			isNeeded[path], pending = true, append(pending, dependents[path]...)
		}
	}
	return isNeeded
}

// listUnneededPage follows the last page of kept paths. It returns the next of moved to release, and records the others as blocked.
func (p *releasePass) listUnneededPage(reader kv.Reader, allocation cluster.AllocationID) []string {
	if len(p.moved) > 0 {
		isNeeded := findNeededPaths(reader, allocation, p.moved)
		for _, path := range slices.Sorted(maps.Keys(p.moved)) {
			if isNeeded[path] {
				p.recordBlocked(p.moved[path].KeptPath, p.moved[path].counts)
			} else {
				p.unneeded = append(p.unneeded, path)
			}
		}
		p.moved, p.hasReadAllFiles = nil, true
	}
	// The work limit of the last release may have left some files.
	for len(p.unneeded) > 0 {
		if _, isFound := history.FindKeptPath(reader, allocation, p.unneeded[0], p.horizon); isFound {
			break
		}
		p.unneeded = p.unneeded[1:]
	}
	return slices.Clone(p.unneeded[:min(len(p.unneeded), keptPageLength)])
}
