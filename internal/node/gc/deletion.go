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
	// maxDeletedRecordBytes is the size from which the last batch records of a deleted allocation are worth displacing.
	maxDeletedRecordBytes = 64 << 10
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
	finishDeletion := func(err error) {
		if err == nil {
			c.store.Write([]kv.Mutation{{Key: makeKey(allocation, tagCollected), Value: []byte{1}}})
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
	case !header.State.Deleted || header.Installing || c.isCollected(allocation):
		done(nil)
	case header.Slot == getResponsibleSlot(allocation.Group):
		c.removeFromCatalog(allocation, func(err error) {
			if err != nil || !c.hasLargeRecords(allocation) {
				finishDeletion(err)
				return
			}
			c.repeatDeletion(allocation, header.State.Head.Version, history.RetainedRecords, func(err error) {
				if err == nil {
					finishDeletion(nil)
				} else {
					// Nobody is admitted to a deleted allocation, so it may never have W voters again. That is no stall to report.
					c.deletions.Add(allocation, c.Timeouts.Staging)
					done(nil)
				}
			})
		})
	default:
		finishDeletion(nil)
	}
}

func (c *Collector) isCollected(allocation cluster.AllocationID) bool {
	return c.store.Get(makeKey(allocation, tagCollected)) != nil
}

// removeFromCatalog also deletes the allocation's data allocations.
func (c *Collector) removeFromCatalog(allocation cluster.AllocationID, done func(error)) {
	if c.RemoveCatalogEntry == nil {
		done(nil)
		return
	}
	c.RemoveCatalogEntry(allocation, func(err error) {
		if err != nil {
			done(err)
			return
		}
		c.deleteDataAllocations(allocation, done)
	})
}

func (c *Collector) hasLargeRecords(allocation cluster.AllocationID) bool {
	snapshot := c.store.NewSnapshot()
	defer snapshot.Close()
	byteCount := 0
	for _, record := range kv.ScanPrefix(snapshot, kv.MakeKey(kv.SpaceHistory, allocation, 0)) {
		if byteCount += len(record); byteCount > maxDeletedRecordBytes {
			return true
		}
	}
	return false
}

// repeatDeletion commits batchCount small batches. Each displaces one of the history.RetainedRecords that every history keeps.
func (c *Collector) repeatDeletion(allocation cluster.AllocationID, knownVersion uint64, batchCount int, done func(error)) {
	changes := []history.Change{{Kind: history.ChangeDeleteAllocation}}
	operation := history.Operation{KnownVersion: knownVersion, Author: Author, Changes: changes}
	c.Submit(allocation, operation, func(result history.Result, err error) {
		if err != nil || batchCount == 1 {
			done(err)
			return
		}
		c.repeatDeletion(allocation, result.Version, batchCount-1, done)
	})
}
