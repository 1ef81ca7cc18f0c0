package gc

import (
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// renewalsPerTimeout lets an uploader miss several renewals.
	renewalsPerTimeout = 8
	// maxSweepInterval bounds how long a committed blob keeps its entry.
	maxSweepInterval = time.Minute
	// maxAbortCount bounds the blobs of one operation.
	maxAbortCount = 64
	// maxStagedBlobs bounds the entries of one allocation. An entry takes more memory than the smallest blob takes on disk.
	maxStagedBlobs = 1 << 20
)

var errTooFewReplies = errors.New("fewer than a write quorum of members replied")

// stagedBlob holds uptimes. A restart resets them, so it only delays an abort.
type stagedBlob struct{ startedAt, renewedAt, checkedAt time.Duration }

func (c *Collector) getSweepInterval() time.Duration {
	return min(c.Timeouts.Staging/renewalsPerTimeout, maxSweepInterval)
}

// HasStagingCapacity reports whether a fragment of the uncommitted blob may be stored.
func (c *Collector) HasStagingCapacity(allocation cluster.AllocationID, blob cluster.UniqueID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, isFound := c.stagedBlobs[allocation][blob]
	return isFound || len(c.stagedBlobs[allocation]) < maxStagedBlobs
}

// ObserveStage must be called when a fragment of an uncommitted blob is stored.
func (c *Collector) ObserveStage(allocation cluster.AllocationID, blob cluster.UniqueID) {
	c.trackStagedBlob(allocation, blob, c.getUptime())
}

// trackStagedBlob renews the blob. startedAt applies unless it has an entry.
func (c *Collector) trackStagedBlob(allocation cluster.AllocationID, blob cluster.UniqueID, startedAt time.Duration) {
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.stagedBlobs[allocation] == nil {
		c.stagedBlobs[allocation] = map[cluster.UniqueID]stagedBlob{}
		c.stagings.Add(allocation, c.getSweepInterval())
	}
	entry, isFound := c.stagedBlobs[allocation][blob]
	if !isFound {
		entry.startedAt = startedAt
	}
	entry.renewedAt = now
	c.stagedBlobs[allocation][blob] = entry
}

// RenewStaging records that the uploader of the blobs is running.
func (c *Collector) RenewStaging(request *wire.RenewStaging) *wire.RenewStagingReply {
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := c.stagedBlobs[request.Allocation]
	for _, blob := range request.Blobs {
		if entry, isFound := entries[blob]; isFound {
			entries[blob] = stagedBlob{startedAt: entry.startedAt, renewedAt: now}
		}
	}
	return &wire.RenewStagingReply{Interval: c.Timeouts.Staging / renewalsPerTimeout}
}

func (c *Collector) serveCheckStaging(request *wire.CheckStaging) *wire.CheckStaging {
	now, reply := c.getUptime(), &wire.CheckStaging{Allocation: request.Allocation}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, blob := range request.Blobs {
		if entry, isFound := c.stagedBlobs[request.Allocation][blob]; isFound && now-entry.renewedAt < c.Timeouts.Staging {
			reply.Blobs = append(reply.Blobs, blob)
		}
	}
	return reply
}

// runStagingExpiry aborts the abandoned blobs of one allocation. Every member runs it, because any three may lack a blob.
func (c *Collector) runStagingExpiry(allocation cluster.AllocationID, done func(error)) {
	group, slot := c.findMembership(allocation.Group)
	var state history.State
	// The members take turns, so that one abort usually serves all.
	timeout := c.Timeouts.Staging + time.Duration(slot)*c.getSweepInterval()
	isMember := group != nil && c.replicas.WithReplica(allocation, func(replica *replica.Replica) { state = replica.GetHeader().State })
	// A replaced member keeps its entries until it erases the blobs, because it may return to its slot first.
	expired := c.sweepStagedBlobs(allocation, timeout)
	if state.Deleted {
		c.deletions.Add(allocation, 0)
	}
	if !isMember || len(expired) == 0 || state.Deleted {
		done(nil)
		return
	}
	request := &wire.CheckStaging{Allocation: allocation, Blobs: expired[:min(len(expired), maxAbortCount)]}
	callPeers(c, group, request, func(replies []*wire.CheckStaging) {
		if len(replies)+1 < cluster.WriteQuorum {
			done(errTooFewReplies)
			return
		}
		c.abortBlobs(allocation, state.Head.Version, request.Blobs, append(replies, c.serveCheckStaging(request)), func(err error) {
			if err == nil && len(expired) > maxAbortCount {
				c.stagings.Add(allocation, 0)
			}
			done(err)
		})
	})
}

// abortBlobs aborts the blobs that no reply lists. A running uploader reaches a write quorum, which the replies intersect.
func (c *Collector) abortBlobs(
	allocation cluster.AllocationID, head uint64, blobs []cluster.UniqueID, replies []*wire.CheckStaging, done func(error),
) {
	var changes []history.Change
	for _, blob := range blobs {
		if !slices.ContainsFunc(replies, func(reply *wire.CheckStaging) bool { return slices.Contains(reply.Blobs, blob) }) {
			changes = append(changes, history.Change{Kind: history.ChangeAbortBlob, Blob: blob})
		}
	}
	finishAbort := func(_ uint64, err error) {
		if err == nil {
			c.postponeExpiry(allocation, blobs)
		}
		done(err)
	}
	if len(changes) == 0 {
		finishAbort(0, nil)
		return
	}
	c.submitChanges(allocation, head, changes, finishAbort)
}

// postponeExpiry makes the blobs expire again after another timeout. It does not count as
// a renewal, because members that renewed each other's entries would never abort.
func (c *Collector) postponeExpiry(allocation cluster.AllocationID, blobs []cluster.UniqueID) {
	now := c.getUptime()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, blob := range blobs {
		if entry, isFound := c.stagedBlobs[allocation][blob]; isFound {
			entry.checkedAt = now
			c.stagedBlobs[allocation][blob] = entry
		}
	}
}

// sweepStagedBlobs drops the entries of committed and aborted blobs, schedules the next sweep,
// and returns the blobs that were idle for timeout.
func (c *Collector) sweepStagedBlobs(allocation cluster.AllocationID, timeout time.Duration) (expired []cluster.UniqueID) {
	startedAt := c.getUptime()
	c.mutex.Lock()
	blobs := slices.SortedFunc(maps.Keys(c.stagedBlobs[allocation]), cluster.UniqueID.Compare)
	c.mutex.Unlock()
	isStaged := make([]bool, len(blobs))
	for i, blob := range blobs {
		isStaged[i] = replica.IsBlobStaged(c.store, allocation, blob)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	entries := c.stagedBlobs[allocation]
	for i, blob := range blobs {
		if entry := entries[blob]; !isStaged[i] && entry.renewedAt < startedAt {
			delete(entries, blob)
		} else if startedAt-max(entry.renewedAt, entry.checkedAt) >= timeout {
			expired = append(expired, blob)
		}
	}
	if len(entries) == 0 {
		delete(c.stagedBlobs, allocation)
	} else {
		c.stagings.Add(allocation, c.getSweepInterval())
	}
	return expired
}
