package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/protocol"
)

// comparisonRetryDelay separates a catch-up that peers failed from the comparison that derives it again.
const comparisonRetryDelay = time.Second

// catchUpRequest merges the requests for one allocation that arrive before its next run.
type catchUpRequest struct {
	// version is the committed version to reach. For 0, it is that of the first peer that answers.
	version uint64
	// isUrgent means that a request of a client waits. It selects the front of the queue and the foreground class.
	isUrgent bool
	// waiters are called when the run ends, whatever it achieved.
	waiters []func()
}

// CatchUp copies committed batches from peers at once, up to at least version
// if any peer has it. For version 0 it asks one peer. It may be called with the replica locked.
func (r *Repairer) CatchUp(allocation cluster.AllocationID, version uint64) {
	r.requestCatchUp(allocation, catchUpRequest{version: version, isUrgent: true})
}

// hasMetadataBacklog reports whether other work should yield, because metadata lets the member accept writes again.
func (r *Repairer) hasMetadataBacklog() bool {
	return r.catchUps.countProgressingTasks() > 2*catchUpConcurrency
}

// catchUpTo schedules a background catch-up for each of a peer's versions that is ahead of this node.
func (r *Repairer) catchUpTo(versions []AllocationVersion) {
	for _, peer := range versions {
		if r.inventory.getEntry(peer.Allocation).version < peer.Version {
			r.requestCatchUp(peer.Allocation, catchUpRequest{version: peer.Version})
		}
	}
}

func (r *Repairer) requestCatchUp(allocation cluster.AllocationID, request catchUpRequest) {
	r.mutex.Lock()
	merged := r.catchUpRequests[allocation]
	merged.version, merged.isUrgent = max(merged.version, request.version), merged.isUrgent || request.isUrgent
	merged.waiters = append(merged.waiters, request.waiters...)
	r.catchUpRequests[allocation] = merged
	r.mutex.Unlock()
	if request.isUrgent {
		r.catchUps.add(allocation, urgent)
	} else {
		r.catchUps.add(allocation, 0)
	}
}

// catchUp is one run: it asks one peer after another until it has the requested version.
type catchUp struct {
	catchUpRequest
	repairer   *Repairer
	allocation cluster.AllocationID
	// peers[0] is being asked.
	peers                []cluster.SlotHolder
	hasAnswer, hasFailed bool
	done                 func(outcome)
}

func (r *Repairer) runCatchUp(allocation cluster.AllocationID, done func(outcome)) {
	c := &catchUp{repairer: r, allocation: allocation, done: done}
	r.mutex.Lock()
	c.catchUpRequest = r.catchUpRequests[allocation]
	delete(r.catchUpRequests, allocation)
	r.mutex.Unlock()
	if group, _ := r.findMembership(allocation.Group); group != nil {
		c.peers = r.sortByHealth(r.listPeers(group))
	}
	c.advance(0)
}

// advance takes the next step. peerVersion is what peers[0] is known to have.
func (c *catchUp) advance(peerVersion uint64) {
	var local Summary
	isMember := c.repairer.replicas.WithReplica(c.allocation, func(replica *protocol.Replica) { local = Summarize(replica.GetHeader()) })
	switch {
	case !isMember:
		c.finish(outcomeFinished)
	case !local.IsInstalling && local.Committed.Version >= max(c.version, peerVersion) && (c.version > 0 || c.hasAnswer):
		c.finish(outcomeFinished)
	case len(c.peers) > 0 && local.IsInstalling:
		c.fetchSnapshot(&FetchSnapshot{Allocation: c.allocation})
	case len(c.peers) > 0:
		c.fetchHistory(local.Committed.Version)
	case local.IsInstalling:
		c.finish(outcomeFailed)
	default:
		// The requested version may be one that no peer has committed, so it is not retried on trust.
		if c.hasFailed {
			c.repairer.comparisons.add(c.allocation.Group, comparisonRetryDelay)
		}
		c.finish(outcomeFinished)
	}
}

func (c *catchUp) skipPeer(hasFailed bool) {
	c.peers, c.hasFailed = c.peers[1:], c.hasFailed || hasFailed
	c.advance(0)
}

func (c *catchUp) finish(result outcome) {
	c.done(result)
	for _, waiter := range c.waiters {
		waiter()
	}
}

func (c *catchUp) fetchHistory(after uint64) {
	class, timeout := protocol.ClassRepair, backgroundPeerTimeout
	if c.isUrgent {
		class, timeout = protocol.ClassForeground, foregroundPeerTimeout
	}
	peer, reply := c.peers[0].Node, &protocol.FetchHistoryReply{}
	proceed := c.repairer.addTimeout(timeout, func(err error) {
		c.hasAnswer = c.hasAnswer || err == nil
		switch {
		case err == nil && len(reply.Batches) > 0:
			c.advance(reply.Committed)
		case err == nil && reply.Pruned:
			c.fetchSnapshot(&FetchSnapshot{Allocation: c.allocation})
		default:
			c.skipPeer(err != nil)
		}
	})
	c.repairer.Environment.Transport.Call(peer, class, &protocol.FetchHistory{Allocation: c.allocation, After: after}, reply, func(err error) {
		// A late reply is copied too, or a large batch could never cross a slow network.
		if err = protocol.GetReplyError(reply.Status, err); err == nil && len(reply.Batches) > 0 {
			err = c.repairer.copyBatches(c.allocation, peer, reply.Batches)
		}
		proceed(err)
	})
}

func (r *Repairer) copyBatches(allocation cluster.AllocationID, peer cluster.NodeID, batches [][]byte) (err error) {
	r.replicas.WithReplica(allocation, func(replica *protocol.Replica) { err = replica.CopyCommitted(batches) })
	if err != nil {
		r.Logger.Error("cannot copy committed history", "peer", peer, "error", err)
	}
	return err
}
