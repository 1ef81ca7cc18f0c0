package catchup

import (
	"errors"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// comparisonRetryDelay separates a catch-up that peers failed from the comparison that derives it again.
	comparisonRetryDelay = time.Second
	// loadedPageLength bounds the batches of a background page under load, and so the length of a burst.
	loadedPageLength = 32
	// metadataBacklogLength is the number of pending catch-ups above which comparisons wait.
	metadataBacklogLength = 256
)

// catchUpKey separates the two kinds of catch-up, so that an urgent one never waits for a throttled one.
// Both may run at once, because copying a batch twice has no effect.
type catchUpKey struct {
	allocation cluster.AllocationID
	// isUrgent means that a request of a client waits. It selects the foreground class, and no throttle or pause applies.
	isUrgent bool
}

// catchUpRequest merges the requests for one key that arrive before its next run.
type catchUpRequest struct {
	// version is the committed version to reach. For 0, it is that of the first peer that answers.
	version uint64
	// waiters are called when the catch-up ends, whatever it achieved.
	waiters []func()
	// mayUseReserve lets a member at kv.SpaceExhausted copy what its metadata budget allows.
	mayUseReserve bool
}

// CatchUp copies committed batches from peers at once, up to at least version
// if any peer has it. For version 0 it asks one peer. It may be called with the replica locked.
func (r *Replicator) CatchUp(allocation cluster.AllocationID, version uint64) {
	r.requestCatchUp(catchUpKey{allocation, true}, catchUpRequest{version: version})
}

// CatchUpThen is CatchUp, but calls done when it ends, whatever it achieved. Unless isUrgent, the throttle applies.
func (r *Replicator) CatchUpThen(allocation cluster.AllocationID, version uint64, isUrgent bool, done func()) {
	r.requestCatchUp(catchUpKey{allocation, isUrgent}, catchUpRequest{version: version, waiters: []func(){done}})
}

// hasMetadataBacklog reports whether a comparison would mostly list work that is already known.
func (r *Replicator) hasMetadataBacklog() bool {
	return r.CatchUps.CountProgressingTasks() > metadataBacklogLength
}

// catchUpTo schedules a background catch-up for each of a peer's versions that is ahead of this node, and checks the digests of the others.
func (r *Replicator) catchUpTo(versions []wire.AllocationVersion) {
	for _, peer := range versions {
		if entry := r.Inventory.GetEntry(peer.Allocation); entry.Version < peer.Version {
			r.requestCatchUp(catchUpKey{allocation: peer.Allocation}, catchUpRequest{version: peer.Version})
		} else {
			r.checkDigest(&entry, &peer)
		}
	}
}

func (r *Replicator) requestCatchUp(key catchUpKey, request catchUpRequest) {
	r.mutex.Lock()
	merged := r.catchUpRequests[key]
	merged.version, merged.waiters = max(merged.version, request.version), append(merged.waiters, request.waiters...)
	merged.mayUseReserve = merged.mayUseReserve || request.mayUseReserve
	r.catchUpRequests[key] = merged
	r.mutex.Unlock()
	if key.isUrgent {
		r.urgentCatchUps.Add(key.allocation, 0)
	} else {
		r.CatchUps.Add(key.allocation, 0)
	}
}

// catchUp is one run: it asks one peer after another until it has the requested version.
type catchUp struct {
	catchUpKey
	catchUpRequest
	replicator *Replicator
	// peers[0] is being asked.
	peers                []cluster.SlotHolder
	hasAnswer, hasFailed bool
	done                 func(scheduler.Outcome)
}

func (r *Replicator) runBackgroundCatchUp(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	r.runCatchUp(catchUpKey{allocation, false}, done)
}

func (r *Replicator) runUrgentCatchUp(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	r.runCatchUp(catchUpKey{allocation, true}, done)
}

func (r *Replicator) runCatchUp(key catchUpKey, done func(scheduler.Outcome)) {
	c := &catchUp{replicator: r, catchUpKey: key, done: done}
	r.mutex.Lock()
	c.catchUpRequest = r.catchUpRequests[key]
	delete(r.catchUpRequests, key)
	r.mutex.Unlock()
	if group, _ := r.FindMembership(key.allocation.Group); group != nil {
		c.peers = r.SortByHealth(r.ListPeers(group))
	}
	c.takeStep(0)
}

// takeStep fetches a page, or ends the run. peerVersion is what peers[0] is known to have after it has sent a page.
func (c *catchUp) takeStep(peerVersion uint64) {
	r := c.replicator
	var local inventory.Summary
	isMember := r.Replicas.WithReplica(c.allocation, func(replica *replica.Replica) { local = inventory.Summarize(replica.GetHeader()) })
	if c.version > 0 && r.IsIncoming(c.allocation.Group) {
		// A member must reach the head to accept again. A copy must end, also if the writes are faster.
		peerVersion = min(peerVersion, c.version)
	}
	switch {
	case !isMember:
		c.finish()
	case local.IsInstalling:
		c.awaitStateTransfer(0)
	case local.Committed.Version >= max(c.version, peerVersion) && (c.version > 0 || c.hasAnswer):
		c.finish()
	case peerVersion > 0 && !c.isUrgent:
		// Each page takes its turn in the queue, where the throttle applies.
		r.requestCatchUp(c.catchUpKey, catchUpRequest{version: max(c.version, peerVersion), waiters: c.waiters, mayUseReserve: c.mayUseReserve})
		c.done(scheduler.Finished)
	case len(c.peers) > 0:
		c.fetchHistory(local.Committed.Version)
	default:
		// The requested version may be one that no peer has committed, so it is not retried on trust.
		if c.hasFailed {
			r.Comparisons.Add(c.allocation.Group, comparisonRetryDelay)
		}
		c.finish()
	}
}

func (c *catchUp) finish() {
	if !c.isUrgent {
		c.replicator.Progress.AddItems(1)
	}
	c.done(scheduler.Finished)
	for _, waiter := range c.waiters {
		waiter()
	}
}

// awaitStateTransfer ends the run, and continues the catch-up in a new one after the state transfer. peer is 0 or the preferred source.
func (c *catchUp) awaitStateTransfer(peer cluster.NodeID) {
	r := c.replicator
	r.requestStateTransfer(c.allocation, stateTransferRequest{peer: peer, isUrgent: c.isUrgent, waiters: []func(bool){func(isInstalled bool) {
		if isInstalled {
			r.requestCatchUp(c.catchUpKey, c.catchUpRequest)
			return
		}
		r.Comparisons.Add(c.allocation.Group, comparisonRetryDelay)
		for _, waiter := range c.waiters {
			waiter()
		}
	}}})
	c.done(scheduler.Finished)
}

func (c *catchUp) fetchHistory(after uint64) {
	r, peer := c.replicator, c.peers[0].Node
	request := wire.FetchHistory{Allocation: c.allocation, After: after}
	if c.isUrgent {
		reply, proceed := &wire.FetchHistoryReply{}, func(error) {}
		// The timeout ends when the page arrives. Storing it may take far longer, which no other peer would change.
		receive := r.AddTimeout(host.ForegroundPeerTimeout, func(err error) {
			if err != nil {
				c.handlePage(nil, err)
			} else {
				proceed = func(err error) { c.handlePage(reply, err) }
			}
		})
		r.Environment.Transport.Call(peer, wire.ClassForeground, &request, reply, func(err error) {
			if receive(err); err != nil {
				return
			}
			// A late reply is copied too, or a large batch could never cross a slow network.
			// That may wait for the disk, so it leaves the reader of the foreground connection.
			r.Environment.Clock.AfterFunc(0, func() { c.storePage(peer, reply, proceed) })
		})
		return
	}
	request.MaxBatches = uint32(r.Throttle.SelectLimit(0, loadedPageLength))
	// The expected cost is charged now, so that the queue starts no more than one burst.
	expectedCount := min(max(c.version, after+1)-after, loadedPageLength)
	r.Throttle.RecordCost(scheduler.RoleTarget, time.Duration(expectedCount+1)*scheduler.BatchCopyCost)
	storePage := func(reply *wire.FetchHistoryReply, done func(error)) {
		unexpectedCount := max(len(reply.Batches)-int(expectedCount), 0)
		r.Throttle.RecordCost(scheduler.RoleTarget,
			time.Duration(unexpectedCount)*scheduler.BatchCopyCost+time.Duration(wire.CountBytes(reply.Batches))*scheduler.ByteCost)
		c.storePage(peer, reply, done)
	}
	r.FetchHistoryBatched(peer, request, host.HistoryCall{Store: storePage, Done: c.handlePage})
}

// handlePage must not read reply if err is set.
func (c *catchUp) handlePage(reply *wire.FetchHistoryReply, err error) {
	c.hasAnswer = c.hasAnswer || err == nil
	switch {
	case err == nil && len(reply.Batches) > 0:
		c.takeStep(reply.Committed)
	case errors.Is(err, wire.ErrNoSpace):
		c.skipToDeletion()
	case err == nil && reply.Pruned:
		c.awaitStateTransfer(c.peers[0].Node)
	default:
		c.peers, c.hasFailed = c.peers[1:], c.hasFailed || err != nil
		c.takeStep(0)
	}
}

// CatchUpForAdmission is a background CatchUpThen that no pause stops.
func (r *Replicator) CatchUpForAdmission(allocation cluster.AllocationID, done func()) {
	r.admissionCatchUpCount.Add(1)
	r.CatchUpThen(allocation, 0, false, func() {
		r.admissionCatchUpCount.Add(-1)
		done()
	})
}

// MustAdmissionYield ignores the catch-ups that admissions have requested, or each admission would delay the next.
func (r *Replicator) MustAdmissionYield() bool {
	return r.CatchUps.HasReadyTask() && int64(r.CatchUps.CountTasks()) > r.admissionCatchUpCount.Load()
}
