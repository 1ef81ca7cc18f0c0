package catchup

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// comparisonPageSize bounds the versions in one CompareReply, apart from its last bucket.
	comparisonPageSize = 4096
	// comparisonQuorum peers include one that stored any given decided batch,
	// even if one member has lost its last writes undetected.
	comparisonQuorum = cluster.MemberCount - cluster.WriteQuorum + 1
	// periodicComparisonTicks is the mean number of ticks between comparisons without a cause.
	periodicComparisonTicks = 5
)

// CompareAll compares each of the node's groups with its peers, and repairs what differs.
func (r *Replicator) CompareAll() {
	for _, group := range r.Catalog.GetGroups() {
		r.Comparisons.Add(group.ID, 0)
	}
}

// ComparePeriodically must be called at each tick of the node.
func (r *Replicator) ComparePeriodically() {
	if r.Environment.Random()%periodicComparisonTicks == 0 && !r.hasMetadataBacklog() {
		r.compareWithRandomPeer()
	}
}

// ScheduleComparison compares one group with its peers.
func (r *Replicator) ScheduleComparison(id cluster.GroupID) { r.Comparisons.Add(id, 0) }

// compareWithRandomPeer compares all groups that the node shares with one peer, which takes one connection.
func (r *Replicator) compareWithRandomPeer() {
	groups := r.Catalog.GetGroups()
	if len(groups) == 0 {
		return
	}
	// The groups take turns, because a random choice can omit one for any time.
	peer := r.ListPeers(groups[r.periodicComparisonCount.Add(1)%uint64(len(groups))])[0].Node
	for _, group := range groups {
		// An incoming node learns of new writes from package handover, so that its background copy ends.
		if _, isShared := group.FindSlot(peer); isShared && !r.IsIncoming(group.ID) {
			r.compareWithPeer(group.ID, peer, 0, func(error) {})
		}
	}
}

// runComparison compares one group with all of its other members. It is retried until comparisonQuorum answer.
//
// One peer goes first. If that reveals a backlog, the others would only list
// the same allocations again, so they are asked once it has been worked off.
func (r *Replicator) runComparison(id cluster.GroupID, done func(scheduler.Outcome)) {
	group, _ := r.FindMembership(id)
	if group == nil {
		done(scheduler.Finished)
		return
	}
	if r.hasMetadataBacklog() {
		done(scheduler.RepeatAfter(scheduler.PollInterval))
		return
	}
	peers := r.SortByHealth(r.ListPeers(group))
	round := host.NewRound(len(peers), func(successCount int) {
		if successCount >= comparisonQuorum {
			done(scheduler.Finished)
		} else {
			done(scheduler.Failed)
		}
	})
	r.compareWithPeer(id, peers[0].Node, 0, r.AddTimeout(host.ForegroundPeerTimeout, func(err error) {
		if r.hasMetadataBacklog() {
			done(scheduler.RepeatAfter(scheduler.PollInterval))
			return
		}
		round.FinishCall(err)
		for _, peer := range peers[1:] {
			r.compareWithPeer(id, peer.Node, 0, r.AddTimeout(host.BackgroundPeerTimeout, round.FinishCall))
		}
	}))
}

// compareWithPeer schedules a catch-up for each allocation in which peer is ahead.
// It does not repeat while the digests differ, because those of a busy group always do.
func (r *Replicator) compareWithPeer(id cluster.GroupID, peer cluster.NodeID, firstBucket uint16, done func(error)) {
	request := &wire.Compare{Group: id, FirstBucket: firstBucket, Digests: r.Inventory.GetGroup(id).GetDigests()}
	reply := &wire.CompareReply{}
	r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, func(err error) {
		if err = wire.GetReplyError(reply.Status, err); err != nil {
			done(err)
			return
		}
		r.catchUpTo(reply.Versions)
		if reply.NextBucket < wire.BucketCount {
			r.compareWithPeer(id, peer, reply.NextBucket, done)
		} else {
			done(nil)
		}
	})
}

// ServeCompare answers a peer.
func (r *Replicator) ServeCompare(request *wire.Compare) *wire.CompareReply {
	if group, _ := r.FindMembership(request.Group); group == nil {
		return &wire.CompareReply{Status: wire.StatusNotMember}
	}
	reply := &wire.CompareReply{}
	reply.Versions, reply.NextBucket = r.Inventory.GetGroup(request.Group).ListDifferences(&request.Digests,
		request.FirstBucket, comparisonPageSize)
	return reply
}
