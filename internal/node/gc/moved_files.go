package gc

import (
	"cmp"
	"fmt"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A prune keeps no earlier version of a path without a file, although a rename may only have moved that file.
// So the horizon stops before those versions while the moved file cannot be read.

// limitToReadableMoves lowers change.Version to what may be pruned. It fails if that is pruned already.
func (c *Collector) limitToReadableMoves(allocation cluster.AllocationID, t *tracker, change *history.Change, done func(error)) {
	if !change.Prune.KeepsReplaced {
		done(nil)
		return
	}
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		done(errBehind)
		return
	}
	var moved []history.MovedPath
	moved, change.Version = history.ListMovedPaths(snapshot, allocation, state.Horizon, change.Version)
	snapshot.Close()
	check := c.newHolderCheck(allocation)
	for _, path := range moved {
		check.addFile(path.Successor)
	}
	check.countHolders(func() {
		waivedVersion := c.findWaivedVersion(t, moved, check.counts)
		for index, path := range moved {
			counts := check.counts[index]
			if counts.confirmed >= cluster.DataCount || (counts.possible < cluster.DataCount && path.Version <= waivedVersion) {
				continue
			}
			if change.Version = path.Version - 1; !state.IsPrunedTo(change.Version) {
				break
			}
			done(fmt.Errorf("the file that was renamed from %q has %d readable fragments, so version %d stays until it is readable, "+
				"replaced or deleted", path.Path, counts.confirmed, change.Version))
			return
		}
		done(nil)
	})
}

// findWaivedVersion returns the version up to which the lost successors among moved have waited for Timeouts.LostFile, or 0.
// All that one check finds share a timeout.
func (c *Collector) findWaivedVersion(t *tracker, moved []history.MovedPath, counts []holderCounts) uint64 {
	var firstVersion, lastVersion uint64
	for index, path := range moved {
		if counts[index].possible < cluster.DataCount {
			firstVersion, lastVersion = cmp.Or(firstVersion, path.Version), path.Version
		}
	}
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if t.lostMove.version < firstVersion {
		t.lostMove = observation{lastVersion, now}
	}
	if c.Timeouts.LostFile == 0 || now-t.lostMove.uptime < c.Timeouts.LostFile {
		return 0
	}
	return t.lostMove.version
}
