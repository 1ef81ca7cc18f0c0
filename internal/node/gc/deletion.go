package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/replica"
)

const (
	// deletionDelay lets the deleting client remove the catalog entry first.
	deletionDelay = time.Second
	// deletionPageLength bounds the keys of one write.
	deletionPageLength = 1024
)

// runDeletion deletes one page of a deleted allocation's keys. After the last, the responsible member removes
// the catalog entry, which remains if the client failed after the final batch.
func (c *Collector) runDeletion(allocation cluster.AllocationID, done func(error)) {
	var header replica.Header
	var position kv.Position
	var isEmpty bool
	isMember := c.replicas.RetryOnReplica(allocation, func(replica *replica.Replica) {
		header = *replica.GetHeader()
		isEmpty = replica.CollectDeleted(deletionPageLength)
		position = replica.GetSyncPosition()
	})
	key := makeKey(allocation, tagCollected)
	finishDeletion := func(err error) {
		if err == nil {
			c.store.Write([]kv.Mutation{{Key: key, Value: []byte{1}}})
		}
		done(err)
	}
	switch {
	case !isMember:
		done(nil)
	case !isEmpty:
		// Waiting for the sync keeps the deletion from outrunning the disk.
		c.store.AfterSync(position, func() { c.deletions.Add(allocation, 0) })
		done(nil)
	case !header.State.Deleted || header.Installing || c.store.Get(key) != nil:
		done(nil)
	case c.RemoveCatalogEntry != nil && header.Slot == getResponsibleSlot(allocation.Group):
		c.RemoveCatalogEntry(allocation, func(err error) {
			if err != nil {
				done(err)
				return
			}
			c.deleteDataAllocations(allocation, &header.State, finishDeletion)
		})
	default:
		finishDeletion(nil)
	}
}
