package scrub

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/catchup"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	contentComparisonConcurrency = 2
	// confirmingCount peers with the same page leave too few others for the write quorum that a replacement needs.
	confirmingCount = cluster.MemberCount - cluster.WriteQuorum
	// maxPageAttempts ends the comparison of a replica whose peers are not at its version. The next scrub repeats it.
	maxPageAttempts = 3
	// commitPropagationDelay lets the members of a busy allocation commit a version that one of them has.
	commitPropagationDelay = 50 * time.Millisecond
)

// contentComparison compares the stored keys of a replica with those of its peers, page by page, as the witnesses of a state transfer do.
// It finds a key that has changed without a checksum error, which the state digest does not cover.
type contentComparison struct {
	scrubber *Scrubber
	// The first confirmingCount peers are asked for each page, and the others only if those do not confirm it.
	peers        []cluster.SlotHolder
	request      wire.FetchPageDigest
	isDisputed   bool
	attemptCount int
	// agreeing has the peers that had the present page in some attempt.
	agreeing cluster.SlotSet
	done     func(scheduler.Outcome)
}

func (s *Scrubber) runContentComparison(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	group, _ := s.FindMembership(allocation.Group)
	if group == nil || s.Inventory.GetEntry(allocation).Version == 0 {
		done(scheduler.Finished)
		return
	}
	peers := s.ListPeers(group)
	firstIndex := s.Environment.Random() % uint64(len(peers))
	c := &contentComparison{scrubber: s, peers: s.SortByHealth(slices.Concat(peers[firstIndex:], peers[:firstIndex])), done: done}
	c.request = wire.FetchPageDigest{Allocation: allocation, Transfer: s.Environment.IDs.NewID()}
	c.comparePage()
}

// comparePage uses the latest version for a repeated attempt, because a peer can advance its state transfer, but not rewind it.
func (c *contentComparison) comparePage() {
	s, request, isRepeated := c.scrubber, c.request, c.attemptCount > 0
	c.attemptCount++
	latestVersion := s.Inventory.GetEntry(request.Allocation).Version
	page := s.replicator.ReadTransferPage(&request, func(transfer *replica.StateTransfer) bool {
		return !isRepeated || transfer.AdvanceTo(max(latestVersion, transfer.State.Head.Version), s.Store)
	})
	if page.Status != wire.StatusOK || page.State.Deleted {
		c.finishComparison()
		return
	}
	request.Version = page.State.Head.Version
	peers := c.peers[:confirmingCount]
	if c.isDisputed {
		peers = c.peers
	}
	s.Throttle.RecordCost(scheduler.RoleTarget, scheduler.MessageCost+catchup.GetPageCost(page))
	delay := s.Throttle.GetDelay(scheduler.RoleTarget)
	if isRepeated {
		delay = max(delay, commitPropagationDelay)
	}
	s.Environment.Clock.AfterFunc(delay, func() {
		s.replicator.PollDigests(peers, &request, cluster.MemberCount, func(holders catchup.DigestHolders) { c.handleDigests(page, holders) })
	})
}

// handleDigests replaces the replica only if a write quorum has one other page.
func (c *contentComparison) handleDigests(page *wire.FetchStateTransferReply, holders catchup.DigestHolders) {
	agreeing, majorityCount, answerCount := holders[catchup.ComputePageDigest(page)], 0, 0
	for _, slots := range holders {
		majorityCount, answerCount = max(majorityCount, slots.Count()), answerCount+slots.Count()
	}
	c.agreeing |= agreeing
	isConfirmed, delay := c.agreeing.Count() >= confirmingCount, time.Duration(0)
	switch {
	case agreeing.Count() < majorityCount && majorityCount >= cluster.WriteQuorum:
		c.replaceReplica(page.State.Head.Version)
		c.finishComparison()
		return
	case !isConfirmed && !c.isDisputed && (agreeing.Count() < answerCount || c.attemptCount == maxPageAttempts):
		c.isDisputed, c.attemptCount = true, 0
	case !isConfirmed && c.attemptCount < maxPageAttempts:
		delay = commitPropagationDelay
	case c.agreeing != 0 && !catchup.IsLastPage(page):
		c.preferAgreeingPeers()
		c.request.After, c.isDisputed, c.attemptCount, c.agreeing = page.Page[len(page.Page)-1].Key, false, 0, 0
	default:
		c.finishComparison()
		return
	}
	// The next page may wait for the disk, so it leaves the connection's reader.
	c.scrubber.Environment.Clock.AfterFunc(delay, c.comparePage)
}

func (c *contentComparison) preferAgreeingPeers() {
	movedCount := 0
	for index, peer := range c.peers {
		if c.agreeing.Has(peer.Slot) {
			c.peers[movedCount], c.peers[index] = peer, c.peers[movedCount]
			movedCount++
		}
	}
}

// replaceReplica treats the replica as truncated, so it keeps its keys until other members have confirmed their replacement.
func (c *contentComparison) replaceReplica(version uint64) {
	s, allocation := c.scrubber, c.request.Allocation
	s.Logger.Error("the replica's content differs from that of the other members", "allocation", allocation, "version", version)
	s.Replicas.WithReplica(allocation, func(locked *replica.Replica) { locked.SetTruncated(true) })
}

func (c *contentComparison) finishComparison() {
	c.scrubber.replicator.CloseTransfer(c.request.Transfer)
	c.done(scheduler.Finished)
}
