package repair

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// comparisonPageSize bounds the versions in one CompareReply, apart from its last bucket.
	comparisonPageSize = 4096
	// comparisonQuorum peers include one that stored any given decided batch,
	// even if one member has lost its last writes undetected.
	comparisonQuorum    = cluster.MemberCount - cluster.WriteQuorum + 1
	backlogPollInterval = 100 * time.Millisecond

	// tickInterval is the only periodic timer of an idle node. A pause of the
	// process that exceeds tickInterval + pauseThreshold is always detected.
	tickInterval   = 2 * time.Second
	pauseThreshold = 500 * time.Millisecond
	// periodicComparisonTicks is the mean number of ticks between comparisons without a cause.
	periodicComparisonTicks = 5
)

// CompareAll compares each of the node's groups with its peers, and repairs what differs.
func (r *Repairer) CompareAll() {
	for _, group := range r.Catalog.GetGroups() {
		r.comparisons.add(group.ID, 0)
	}
}

// scheduleTick detects pauses of this process by the lateness of a timer, and
// starts the periodic comparison that covers lost announcements.
func (r *Repairer) scheduleTick() {
	clock := r.Environment.Clock
	due := clock.GetElapsed() + tickInterval
	clock.AfterFunc(tickInterval, func() {
		if clock.GetElapsed()-due > pauseThreshold {
			r.CompareAll()
		} else if r.Environment.Random()%periodicComparisonTicks == 0 && !r.hasMetadataBacklog() {
			r.compareWithRandomPeer()
		}
		r.progress.takeSample(clock.GetElapsed())
		r.scheduleScrub()
		r.scheduleTick()
	})
}

// compareWithRandomPeer compares all groups that the node shares with one peer, which takes one connection.
func (r *Repairer) compareWithRandomPeer() {
	groups := r.Catalog.GetGroups()
	if len(groups) == 0 {
		return
	}
	peer := r.listPeers(groups[r.Environment.Random()%uint64(len(groups))])[0].Node
	for _, group := range groups {
		// An incoming node learns of new writes from package handover, so that its background copy ends.
		if _, isShared := group.FindSlot(peer); isShared && !r.isIncoming(group.ID) {
			r.compareWithPeer(group.ID, peer, 0, func(error) {})
		}
	}
}

// runComparison compares one group with all of its other members. It is retried until comparisonQuorum answer.
//
// One peer goes first. If that reveals a backlog, the others would only list
// the same allocations again, so they are asked once it has been worked off.
func (r *Repairer) runComparison(id cluster.GroupID, done func(outcome)) {
	group, _ := r.findMembership(id)
	if group == nil {
		done(outcomeFinished)
		return
	}
	if r.hasMetadataBacklog() {
		done(repeatAfter(backlogPollInterval))
		return
	}
	peers := r.sortByHealth(r.listPeers(group))
	round := newRound(len(peers), func(successCount int) {
		if successCount >= comparisonQuorum {
			done(outcomeFinished)
		} else {
			done(outcomeFailed)
		}
	})
	r.compareWithPeer(id, peers[0].Node, 0, r.addTimeout(foregroundPeerTimeout, func(err error) {
		if r.hasMetadataBacklog() {
			done(repeatAfter(backlogPollInterval))
			return
		}
		round.finishCall(err)
		for _, peer := range peers[1:] {
			r.compareWithPeer(id, peer.Node, 0, r.addTimeout(backgroundPeerTimeout, round.finishCall))
		}
	}))
}

// compareWithPeer schedules a catch-up for each allocation in which peer is ahead.
// It does not repeat while the digests differ, because those of a busy group always do.
func (r *Repairer) compareWithPeer(id cluster.GroupID, peer cluster.NodeID, firstBucket uint16, done func(error)) {
	request := &wire.Compare{Group: id, FirstBucket: firstBucket, Digests: r.inventory.getGroup(id).getDigests()}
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

func (r *Repairer) serveCompare(request *wire.Compare) *wire.CompareReply {
	if group, _ := r.findMembership(request.Group); group == nil {
		return &wire.CompareReply{Status: wire.StatusNotMember}
	}
	reply := &wire.CompareReply{}
	reply.Versions, reply.NextBucket = r.inventory.getGroup(request.Group).listDifferences(&request.Digests,
		request.FirstBucket, comparisonPageSize)
	return reply
}
