package gc

import (
	"bytes"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member may have no space for the batches that lead to a prune, although that prune would free it. It then
// asks its peers which of its blobs they have released, and deletes those fragments ahead of its history.

const (
	discardPageLength = 512
	// discardPageDelay lets the store reclaim space between two pages, each of which first takes some.
	discardPageDelay = 100 * time.Millisecond
	// discardPauseFactor is the ratio of the pause between two passes to the duration of the first.
	discardPauseFactor = 4
)

// discardPass visits each blob of a full member's replica once. Only the allocation's task uses it.
type discardPass struct {
	// nextKey is that of the next history.Reference, or nil at the start.
	nextKey   []byte
	startedAt time.Duration
}

// startDiscards adds a task for each replica that has no space for its next batch.
func (c *Collector) startDiscards() {
	for _, allocation := range c.repairer.ListLackingSpace() {
		if !c.discards.HasTask(allocation) {
			c.discards.Add(allocation, 0)
		}
	}
}

func (c *Collector) runDiscard(allocation cluster.AllocationID, done func(error)) {
	pass := discardPass{startedAt: c.getUptime()}
	if stored, isFound := c.discardPasses.LoadAndDelete(allocation); isFound {
		pass = stored.(discardPass)
	}
	group, _ := c.findMembership(allocation.Group)
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		done(nil)
		return
	}
	defer snapshot.Close()
	record, hasRecord := history.LoadRecord(snapshot, allocation, state.Head.Version)
	if group == nil || !hasRecord || !c.repairer.LacksSpaceAfter(allocation, state.Head.Version) {
		done(nil)
		return
	}
	blobs := pass.listNextBlobs(snapshot, allocation)
	request := &wire.CheckReleased{Allocation: allocation, Epoch: group.Epoch, Version: state.Head.Version, Ballot: record.GetBallot()}
	for _, blob := range blobs {
		request.Blobs = append(request.Blobs, blob.ID)
	}
	callPeers(c, group, request, func(replies []*wire.CheckReleased) {
		replyCounts := map[cluster.UniqueID]int{}
		for _, reply := range replies {
			for _, blob := range reply.Blobs {
				replyCounts[blob]++
			}
		}
		// Even if that many members are wrong, the others could not rebuild the blob.
		released := slices.DeleteFunc(blobs, func(blob history.Blob) bool { return replyCounts[blob.ID] < cluster.DataCount })
		c.replicas.WithReplica(allocation, func(locked *replica.Replica) { locked.DiscardReleased(state.Head, released) })
		if pass.nextKey == nil {
			c.discards.Add(allocation, maxBackoff+discardPauseFactor*(c.getUptime()-pass.startedAt))
		} else {
			c.discardPasses.Store(allocation, pass)
			c.discards.Add(allocation, discardPageDelay)
		}
		done(nil)
	})
}

// listNextBlobs returns the next page of distinct blobs of which the member has a fragment.
func (p *discardPass) listNextBlobs(reader kv.Reader, allocation cluster.AllocationID) (blobs []history.Blob) {
	isVisited, start := map[cluster.UniqueID]bool{}, p.nextKey
	p.nextKey = nil
	for reference := range history.ScanReferences(reader, allocation, start) {
		if len(isVisited) >= discardPageLength {
			p.nextKey = bytes.Clone(reference.Key)
			break
		}
		for _, extent := range reference.Extents {
			if !isVisited[extent.Blob.ID] && replica.HasAnyFragment(reader, allocation, extent.Blob.ID) {
				blobs = append(blobs, extent.Blob)
			}
			isVisited[extent.Blob.ID] = true
		}
	}
	return blobs
}

func (c *Collector) serveCheckReleased(request *wire.CheckReleased) *wire.CheckReleased {
	allocation, reply := request.Allocation, new(wire.CheckReleased)
	if group, _ := c.findMembership(allocation.Group); group == nil || group.Epoch != request.Epoch {
		return reply
	}
	snapshot, state := c.openSnapshot(allocation)
	if snapshot == nil {
		return reply
	}
	defer snapshot.Close()
	ballot := history.FindPrunedBallot(snapshot, allocation, &state, request.Version)
	if record, isFound := history.LoadRecord(snapshot, allocation, request.Version); isFound {
		ballot = record.GetBallot()
	}
	// A member whose history lacks the sender's last batch may never have had the blobs.
	if state.Head.Version < request.Version || ballot != request.Ballot {
		return reply
	}
	for _, blob := range request.Blobs {
		if replica.IsBlobCollected(snapshot, allocation, blob) {
			reply.Blobs = append(reply.Blobs, blob)
		}
	}
	return reply
}
