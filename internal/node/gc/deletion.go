package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

const (
	// deletionDelay lets the deleting client remove the catalog entry first.
	deletionDelay = time.Second
	// deletionPageLength bounds the keys of one write.
	deletionPageLength = 1024
)

// runDeletion deletes one page of a deleted allocation's keys. After the last, it schedules runFinalDeletion where that is needed.
func (c *Collector) runDeletion(allocation cluster.AllocationID, done func(error)) {
	defer done(nil)
	var header replica.Header
	var position kv.Position
	var isEmpty bool
	isMember := c.replicas.RetryOnReplica(allocation, func(replica *replica.Replica) {
		header = *replica.GetHeader()
		isEmpty = replica.CollectDeleted(deletionPageLength)
		position = replica.GetSyncPosition()
	})
	group, _ := c.findMembership(allocation.Group)
	switch {
	case !isMember:
	case !isEmpty:
		// Waiting for the sync keeps the deletion from outrunning the disk.
		c.store.AfterSync(position, func() { c.deletions.Add(allocation, 0) })
	case !header.State.Deleted || header.Installing || c.store.Get(makeKey(allocation, tagCollected)) != nil:
	case c.RemoveCatalogEntry != nil && header.Slot == getResponsibleSlot(allocation.Group):
		c.finalDeletions.Add(allocation, 0)
	case c.RemoveCatalogEntry != nil && group != nil && header.State.Settings.Placement != history.PlacementDefault:
		// The data allocations must not wait for one member. No record shows that it has finished, so each repeats the step in its turn.
		c.finalDeletions.Add(allocation, time.Duration(c.getRank(group))*minTakeoverDelay)
	default:
		c.markCollected(allocation)
	}
}

// runFinalDeletion removes the catalog entry, which remains if the client failed after the final batch, and the data allocations.
func (c *Collector) runFinalDeletion(allocation cluster.AllocationID, done func(error)) {
	var state history.State
	c.replicas.RetryOnReplica(allocation, func(replica *replica.Replica) { state = replica.GetHeader().State })
	if !state.Deleted {
		done(nil)
		return
	}
	c.RemoveCatalogEntry(allocation, func(err error) {
		if err != nil {
			done(err)
			return
		}
		c.deleteDataAllocations(allocation, &state, func(err error) {
			if err == nil {
				c.markCollected(allocation)
			}
			done(err)
		})
	})
}

func (c *Collector) markCollected(allocation cluster.AllocationID) {
	c.store.Write([]kv.Mutation{{Key: makeKey(allocation, tagCollected), Value: []byte{1}}})
}
