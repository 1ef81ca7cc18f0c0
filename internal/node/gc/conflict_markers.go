package gc

import (
	"errors"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxMarkerCount limits the conflict markers of one operation.
const maxMarkerCount = 1024

var errUploadsUnmarked = errors.New("further uploads need a conflict marker")

// markConflictingUploads calls proceed once no upload depends on a committed tombstone for its conflict, and otherwise fail.
func (c *Collector) markConflictingUploads(allocation cluster.AllocationID, proceed func(), fail func(error)) {
	var state history.State
	c.replicas.WithReplica(allocation, func(locked *replica.Replica) { state = locked.GetHeader().State })
	var markers []history.Change
	if state.UploadCount > 0 && !state.IsPrunedTo(state.LastDeleteVersion) {
		snapshot := c.store.NewSnapshot()
		markers = history.FindMissingMarkers(snapshot, allocation, maxMarkerCount)
		snapshot.Close()
	}
	if len(markers) == 0 {
		proceed()
		return
	}
	c.submitChanges(allocation, state.Head.Version, markers, func(_ uint64, err error) {
		switch {
		case errors.Is(err, wire.ErrNoSpace):
			// Full members accept no marker, and only the prune frees their space.
			proceed()
		case err != nil:
			fail(err)
		case len(markers) == maxMarkerCount:
			fail(errUploadsUnmarked)
		default:
			proceed()
		}
	})
}
