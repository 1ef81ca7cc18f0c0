package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// ballotProgress holds the chain of one ballot, and the versions for which each member has sent a positive reply.
type ballotProgress struct {
	model               *allocationModel
	ballot              cluster.Ballot
	head                history.Head
	witnesses           cluster.RunIDs
	accepted, certified [cluster.MemberCount]uint64
}

// pendingVote is what a positive reply to an Accept or Certify means. progress is nil for other requests.
type pendingVote struct {
	progress            *ballotProgress
	accepted, certified uint64
	// joinEpoch is the epoch at which the receiver joined or took over, when the request arrives.
	joinEpoch cluster.Epoch
	// stopEpoch is that of a ListReplicas.
	stopEpoch cluster.Epoch
	// check is the record of a CheckStripes.
	check *stripeCheck
	// receipt is the record of a Stage.
	receipt *stageReceipt
}

// observeRequest checks a request as it is sent, even if it is then lost.
func (s *simulation) observeRequest(p *process, to cluster.NodeID, request wire.Request) pendingVote {
	switch m := request.(type) {
	case *wire.Prepare:
		if _, isMember := s.getModel(m.Allocation).group.epochs[m.Ballot.Epoch].FindSlot(to); !isMember {
			s.failf("%s sends ballot %v to node%d, which is not a member of that epoch", p.name, m.Ballot, to)
		}
		p.ballots[m.Allocation.Serial] = m.Ballot
		s.markIf(p.IsNode() && m.Home.IsZero(), markMemberRecovery)
	case *wire.Accept:
		s.markIf(m.Fallback != nil, markFallbackSent)
		return s.getModel(m.Allocation).observeAccept(p, m)
	case *wire.Certify:
		return pendingVote{progress: s.getModel(m.Allocation).extendChain(m.Ballot, m.Head), certified: m.Head.Version}
	case *wire.Commit:
		s.getModel(m.Allocation).declareDecided(p, m.Decided)
	case *wire.Read:
		if m.Decided != nil {
			s.getModel(m.Allocation).declareDecided(p, *m.Decided)
			s.mark(markCoordinatorRead)
		}
	case *wire.ListReplicas:
		return pendingVote{stopEpoch: m.StopEpoch}
	case *wire.WriteRequest:
		s.getModel(m.Allocation).observeCopy(p, &m.Operation)
	case *wire.CheckStripes:
		return pendingVote{check: p.observeStripeCheck(to, m)}
	case *wire.RenewStaging:
		s.mark(markBlobRenewed)
	case *wire.ReportStaging:
		s.markIf(m.Incomplete != 0, markStagingReported)
	case *wire.Stage:
		s.markIf(m.Committed, markSharedStripeRebuilt)
		return pendingVote{receipt: p.observeStage(m)}
	case *wire.Recover:
		s.markIf(p.isReadOnly, markRecoveryForReader)
	}
	return pendingVote{}
}

func (m *allocationModel) observeAccept(p *process, accept *wire.Accept) pendingVote {
	s := m.sim
	// The ballot of a fallback may have had no Prepare of its own.
	if accept.Home == p.home && p.ballots[m.id.Serial].IsBelow(accept.Ballot) {
		p.ballots[m.id.Serial] = accept.Ballot
		s.mark(markFallbackAdopted)
	}
	var batch *history.SealedBatch
	for _, payload := range accept.Batches {
		isNew := m.parsed[&payload.Encoded[0]] == nil
		batch = m.parseBatch(payload.Encoded)
		if isNew && batch.Ballot == accept.Ballot {
			m.checkNewBatch(p, batch, accept.Decided)
		}
		s.markIf(batch.Ballot != accept.Ballot, markBatchKept)
		s.markIf(payload.WithoutFragments, markAcceptWithoutFragments)
	}
	m.declareDecided(p, accept.Decided)
	s.markIf(batch.Ballot != accept.Ballot, markKeptChainFirst)
	// This finds a wrong verdict even if its ballot never reaches a decision.
	if decided := m.getLatest().state.Head; m.decidingBallot.IsBelow(accept.Ballot) &&
		m.findAncestor(batch.GetHead(), decided.Version) != decided {
		s.failf("agreement: ballot %v rolls back version %d, which ballot %v has decided", accept.Ballot, decided.Version, m.decidingBallot)
	}
	downCount := 0
	for _, member := range m.group.epochs[accept.Ballot.Epoch].Members {
		downCount += countTrue(p.GetHealth(member.Node) == wire.HealthDown)
	}
	if cluster.MemberCount-downCount < cluster.WriteQuorum && !p.isDead {
		s.failf("%s sends an Accept although it knows %d members to be down", p.name, downCount)
	}
	progress := m.extendChain(accept.Ballot, batch.GetHead())
	if batch.Ballot == accept.Ballot {
		progress.witnesses = batch.Witnesses
	}
	return pendingVote{progress: progress, accepted: batch.Version, certified: accept.Certified}
}

func (m *allocationModel) parseBatch(encoded []byte) *history.SealedBatch {
	batch := m.parsed[&encoded[0]]
	if batch == nil {
		var err error
		if batch, err = history.ParseBatch(encoded); err != nil {
			m.sim.failf("Accept has an invalid batch: %v", err)
		}
		m.sim.checkBatchFormat(batch)
		m.hasTripleBatch = m.hasTripleBatch || batch.IsTriple
		if !batch.IsTriple {
			m.lastNonTripleVersion = max(m.lastNonTripleVersion, batch.Version)
		}
		m.parsed[&encoded[0]], m.batches[batch.Hash] = batch, batch
	}
	return batch
}

// extendChain checks that ballot sends one chain, which only grows.
func (m *allocationModel) extendChain(ballot cluster.Ballot, head history.Head) *ballotProgress {
	progress := m.ballots[ballot]
	if progress == nil {
		progress = &ballotProgress{model: m, ballot: ballot, head: head}
		m.ballots[ballot] = progress
	}
	if version := min(head.Version, progress.head.Version); m.findAncestor(head, version) != m.findAncestor(progress.head, version) {
		m.sim.failf("ballot %v sends two chains", ballot)
	}
	if head.Version > progress.head.Version {
		progress.head = head
	}
	return progress
}

// observeReply checks a reply as it is sent, even if it is then lost.
func (s *simulation) observeReply(c *call, reply codec.Value) {
	switch m := reply.(type) {
	case *wire.PrepareReply:
		if m.Status == wire.StatusOK && c.sender.isReadOnly {
			s.failf("%s, which has no write grant, raised the promise of %s", c.sender.name, c.server.name)
		}
		s.markIf(m.Status == wire.StatusOK && !c.group.isMember(c.target), markReplacedMemberReply)
		s.markIf(m.Status == wire.StatusNotReady && c.server.node.IsReady() &&
			c.server.GetGroup(c.group.id).Epoch < c.sender.GetGroup(c.group.id).Epoch, markUnknownEpochRefused)
		s.markIf(m.Status == wire.StatusJoining, markJoiningReply)
		s.markIf(m.IsBusy, markBusyRefusal)
		s.markIf(m.Status == wire.StatusPreempted, markPreemption)
	case *wire.AcceptReply:
		if m.Status == wire.StatusOK {
			c.vote.progress.recordVote(c.server, c.vote)
		}
		if m.Status == wire.StatusInvalid {
			s.failf("%s refuses a request of %s as invalid", c.server.name, c.sender.name)
		}
		if m.Fallback != nil {
			s.observeReply(c, m.Fallback)
		}
		s.markIf(m.IsReplaced, markBatchReplaced)
		s.markIf(m.Status == wire.StatusBehind, markMemberBehind)
		s.markIf(m.Status == wire.StatusSuperseded, markAcceptSuperseded)
		s.markIf(m.Status == wire.StatusNoSpace, markAcceptOnFullDisk)
	case *wire.StatusReply:
		if c.vote.receipt != nil && m.Status == wire.StatusOK {
			c.vote.receipt.isAcknowledged = true
		}
	case *wire.CheckStripesReply:
		// The writer never sees the reply to a duplicate, so that one neither confirms a stripe nor withdraws a confirmation.
		if m.Status == wire.StatusOK && c.done != nil {
			c.vote.check.reply = m
		}
	case *wire.ReadReply:
		if m.Status == wire.StatusOK && !c.server.node.IsReady() {
			s.failf("%s answers a read before it has compared its histories", c.server.name)
		}
		s.markIf(!c.server.node.IsReady(), markRefusalAtStartup)
		s.markIf(len(m.Tentative) > 0, markTentativeRead)
	case *wire.FetchBatchReply:
		for i := range m.Fragments {
			s.observeReply(c, &m.Fragments[i])
		}
	case *wire.FetchFragmentsReply:
		s.markIf(!c.group.isMember(c.target) && len(m.Fragments) > 0 && m.Fragments[0] != nil, markFormerMemberFragment)
	}
}

// recordVote decides what its fast quorum has accepted, or W have certified.
func (b *ballotProgress) recordVote(voter *process, vote pendingVote) {
	s := b.model.sim
	slot, _ := b.model.group.epochs[b.ballot.Epoch].FindSlot(voter.machine.id)
	if vote.joinEpoch > b.ballot.Epoch {
		s.failf("%s, which joined at epoch %d, accepts ballot %v", voter.name, vote.joinEpoch, b.ballot)
	}
	if b.witnesses.HasOther(slot, voter.runID) {
		s.mark(markVoteOfAnotherRun)
		return
	}
	b.accepted[slot], b.certified[slot] = max(b.accepted[slot], vote.accepted), max(b.certified[slot], vote.certified)
	held, certified := b.accepted, b.certified
	slices.Sort(held[:])
	slices.Sort(certified[:])
	version := certified[cluster.MemberCount-cluster.WriteQuorum]
	for dated := version; dated > b.model.unambiguousVersion; dated-- {
		if b.model.batches[b.model.findAncestor(b.head, dated).Hash].Format < 5 {
			b.model.unambiguousVersion = dated
		}
	}
	for accepted := held[quorum.ToleratedCount]; accepted > min(version, b.model.widelyStored); accepted-- {
		batch := b.model.batches[b.model.findAncestor(b.head, accepted).Hash]
		fastQuorum := batch.GetWidth().GetFastQuorum()
		if batch.Ballot != b.ballot || batch.NeedsCertificate || held[cluster.MemberCount-fastQuorum] < accepted {
			continue
		}
		s.markIf(accepted > version && fastQuorum == cluster.WriteQuorum, markDecidedByWriteQuorum)
		version = max(version, accepted)
		if fastQuorum > cluster.WriteQuorum {
			b.model.unambiguousVersion = max(b.model.unambiguousVersion, accepted)
		}
		if held[quorum.ToleratedCount-1] >= accepted {
			b.model.widelyStored = max(b.model.widelyStored, accepted)
		}
	}
	b.model.widelyStored = max(b.model.widelyStored, certified[cluster.MemberCount-cluster.WriteQuorum-1])
	if version > 0 {
		b.model.decideBatch(b.model.findAncestor(b.head, version), b.ballot)
	}
}

func describeBatches(payloads []wire.BatchPayload) string {
	var descriptions []string
	for _, payload := range payloads {
		if batch, err := history.ParseBatch(payload.Encoded); err == nil {
			descriptions = append(descriptions, fmt.Sprintf("%d:%.8s(%d/%d fragments)",
				batch.Version, batch.Hash, len(payload.Fragments), len(batch.InlineBlobs)))
		}
	}
	return strings.Join(descriptions, " ")
}
