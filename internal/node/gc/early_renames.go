package gc

import (
	"errors"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Before format 4, a prune takes the source of a rename for a deleted path, and releases its earlier versions whoever holds the moved file.
// So a prune that must keep replaced files waits while a rename is above the horizon.

var errRenameNeedsFormat = errors.New("a renamed file may lack fragments, and its earlier versions can be kept only from cluster version 4")

// emptyPrune releases nothing, because no file is superseded at version 0.
var emptyPrune = history.Change{Kind: history.ChangePrune, Prune: &history.PruneOptions{ReleasedPaths: []string{"/"}}}

// submitUnlessRenamed is submitPrune for a change with KeepsReplaced in an allocation below format 4.
func (c *Collector) submitUnlessRenamed(allocation cluster.AllocationID, t *tracker, head uint64, change history.Change, done func(error)) {
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		done(errBehind)
		return
	}
	// The horizon's own batch may have pending chunks.
	firstVersion := state.Horizon + 1
	if state.PendingChunks > 0 {
		firstVersion--
	}
	t.renameCursor = max(t.renameCursor, firstVersion)
	for t.renameCursor <= state.Head.Version && !history.HasRename(snapshot, allocation, t.renameCursor) {
		t.renameCursor++
	}
	snapshot.Close()
	switch {
	case t.renameCursor > state.Head.Version:
		// A later batch may have a rename.
		c.submitPrune(allocation, t, head, change, done, history.Condition{Kind: history.ConditionAllocationVersion, Version: state.Head.Version})
	case c.catalog.GetClusterVersion() < 4:
		done(errRenameNeedsFormat)
	default:
		// Any batch upgrades the allocation, but no client may be writing.
		c.submitChanges(allocation, head, []history.Change{emptyPrune}, func(uint64, error) { done(errRenameNeedsFormat) })
	}
}
