package gc

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// After a rename of format 4, the earlier versions of the file stay while a stripe of it lacks holders, and another stored file uses
// that stripe. That follows the content through any later rename or edit, and ends once the file is deleted, replaced or repaired.

// movedPath is a kept path whose moved file has the unconfirmed stripes.
type movedPath struct {
	history.KeptRun
	fileHolders
}

// judgeUnloggedRun is judgeRun for a run with files that format 4 may have renamed.
func (p *releasePass) judgeUnloggedRun(run history.KeptRun, holders successorHolders) (isReleased bool) {
	last, former := holders.current, holders.former
	// After a deletion, only unreadable former files count, so that it frees space without three members.
	if run.Current == nil && former.confirmed >= cluster.DataCount {
		run.Former = nil
	}
	if run.Former != nil && last.confirmed >= SuccessorQuorum {
		// Once the current file is confirmed, a path with former files is judged like one without a file.
		run.Current, run.IsMoved, last = run.Former, true, former
	} else if former.confirmed < cluster.DataCount {
		// The counts stay those of the last file, because Timeouts.LostFile also releases what that file protects.
		last.unconfirmed = slices.Concat(last.unconfirmed, former.unconfirmed)
	}
	switch {
	case holders.replacement.confirmed < SuccessorQuorum:
		run.Current, run.IsMoved = run.Replacement, true
		p.recordBlocked(run, holders.replacement.holderCounts)
	case last.confirmed >= SuccessorQuorum:
		return true
	case run.IsMoved:
		p.moved[run.Path] = movedPath{run, last}
	default:
		p.recordBlocked(run, last.holderCounts)
	}
	return false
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
func (p *releasePass) listUnneededPage(reader kv.Reader, allocation cluster.AllocationID, state *history.State) []history.KeptRange {
	if len(p.moved) > 0 {
		isNeeded := findNeededPaths(reader, allocation, p.moved)
		for _, path := range slices.Sorted(maps.Keys(p.moved)) {
			if isNeeded[path] {
				p.recordBlocked(p.moved[path].KeptRun, p.moved[path].holderCounts)
			} else {
				p.unneeded = append(p.unneeded, p.moved[path].KeptRange)
			}
		}
		p.moved, p.hasReadAllFiles = nil, true
	}
	for len(p.unneeded) > 0 {
		if _, isFound := p.findRemainder(reader, allocation, state, p.unneeded[0]); isFound {
			break
		}
		p.unneeded = p.unneeded[1:]
	}
	return slices.Clone(p.unneeded[:min(len(p.unneeded), keptPageLength)])
}
