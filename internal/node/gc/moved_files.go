package gc

import (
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
		for index, path := range moved {
			if counts := check.counts[index]; counts.confirmed >= cluster.DataCount || c.isMoveWaived(t, path, counts) {
				continue
			}
			if change.Version = path.Version - 1; !state.IsPrunedTo(change.Version) {
				break
			}
			done(fmt.Errorf("the file that was renamed from %q has %d readable fragments, so version %d stays until it is readable, "+
				"replaced or deleted", path.Path, check.counts[index].confirmed, change.Version))
			return
		}
		done(nil)
	})
}

// isMoveWaived reports whether the successor of path has been lost for Timeouts.LostFile.
func (c *Collector) isMoveWaived(t *tracker, path history.MovedPath, counts holderCounts) bool {
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if counts.possible >= cluster.DataCount {
		return false
	}
	if t.lostMove.version < path.Version {
		t.lostMove = observation{path.Version, now}
	}
	return c.Timeouts.LostFile != 0 && now-t.lostMove.uptime >= c.Timeouts.LostFile
}
