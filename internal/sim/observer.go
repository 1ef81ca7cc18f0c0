package sim

import (
	"fmt"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/codec"
	"github.com/picoleta/ostraka/internal/handover"
	"github.com/picoleta/ostraka/internal/history"
	"github.com/picoleta/ostraka/internal/protocol"
	"github.com/picoleta/ostraka/internal/repair"
)

// ballotProgress holds the chain of one ballot, and the versions for which each member has sent a positive reply.
type ballotProgress struct {
	model               *allocationModel
	ballot              cluster.Ballot
	head                history.Head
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
}

// observeRequest checks a request as it is sent, even if it is then lost.
func (s *simulation) observeRequest(p *process, to cluster.NodeID, request protocol.Request) pendingVote {
	switch m := request.(type) {
	case *protocol.Prepare:
		if _, isMember := s.epochs[m.Ballot.Epoch].FindSlot(to); !isMember {
			s.failf("%s sends ballot %v to node%d, which is not a member of that epoch", p.name, m.Ballot, to)
		}
		p.ballots[m.Allocation.Serial] = m.Ballot
		s.markIf(p.IsNode(), markMemberRecovery)
	case *protocol.Accept:
		return s.getModel(m.Allocation).observeAccept(p, m)
	case *protocol.Certify:
		return pendingVote{progress: s.getModel(m.Allocation).extendChain(m.Ballot, m.Head), certified: m.Head.Version}
	case *protocol.Commit:
		s.getModel(m.Allocation).declareDecided(p, m.Decided)
	case *protocol.Read:
		if m.Decided != nil {
			s.getModel(m.Allocation).declareDecided(p, *m.Decided)
			s.mark(markCoordinatorRead)
		}
	case *handover.ListReplicas:
		return pendingVote{stopEpoch: m.StopEpoch}
	case *protocol.Recover:
		s.markIf(p.isReadOnly, markRecoveryForReader)
	}
	return pendingVote{}
}

func (m *allocationModel) observeAccept(p *process, accept *protocol.Accept) pendingVote {
	s := m.sim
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
	if decided := m.getLatest().state.Head; m.decidingBallot.IsBelow(accept.Ballot) && m.findAncestor(batch.GetHead(), decided.Version) != decided {
		s.failf("agreement: ballot %v rolls back version %d, which ballot %v has decided", accept.Ballot, decided.Version, m.decidingBallot)
	}
	downCount := 0
	for _, member := range s.epochs[accept.Ballot.Epoch].Members {
		downCount += countTrue(p.GetHealth(member.Node) == protocol.HealthDown)
	}
	if cluster.MemberCount-downCount < cluster.WriteQuorum && !p.isDead {
		s.failf("%s sends an Accept although it knows %d members to be down", p.name, downCount)
	}
	return pendingVote{progress: m.extendChain(accept.Ballot, batch.GetHead()), accepted: batch.Version, certified: accept.Certified}
}

func (m *allocationModel) parseBatch(encoded []byte) *history.SealedBatch {
	batch := m.parsed[&encoded[0]]
	if batch == nil {
		var err error
		if batch, err = history.ParseBatch(encoded); err != nil {
			m.sim.failf("Accept has an invalid batch: %v", err)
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
	case *protocol.PrepareReply:
		if m.Status == protocol.StatusOK && c.sender.isReadOnly {
			s.failf("%s, which has no write grant, raised the promise of %s", c.sender.name, c.server.name)
		}
		s.markIf(m.Status == protocol.StatusOK && !s.isMember(c.target), markReplacedMemberReply)
		s.markIf(m.Status == protocol.StatusNotReady && c.server.node.IsReady() && c.server.group.Epoch < c.sender.group.Epoch, markUnknownEpochRefused)
		s.markIf(m.Status == protocol.StatusJoining, markJoiningReply)
		s.markIf(m.Status == protocol.StatusPreempted, markPreemption)
	case *protocol.AcceptReply:
		if m.Status == protocol.StatusOK {
			c.vote.progress.recordVote(c.server, c.vote)
		}
		if m.Status == protocol.StatusInvalid {
			s.failf("%s refuses a request of %s as invalid", c.server.name, c.sender.name)
		}
		s.markIf(m.Status == protocol.StatusBehind, markMemberBehind)
		s.markIf(m.Status == protocol.StatusSuperseded, markAcceptSuperseded)
		s.markIf(m.Status == protocol.StatusNoSpace, markAcceptOnFullDisk)
	case *protocol.ReadReply:
		if m.Status == protocol.StatusOK && !c.server.node.IsReady() {
			s.failf("%s answers a read before it has compared its histories", c.server.name)
		}
		s.markIf(!c.server.node.IsReady(), markRefusalAtStartup)
		s.markIf(len(m.Tentative) > 0, markTentativeRead)
	case *repair.FetchBatchReply:
		for i := range m.Fragments {
			s.observeReply(c, &m.Fragments[i])
		}
	case *protocol.FetchFragmentsReply:
		s.markIf(!s.isMember(c.target) && len(m.Fragments) > 0 && m.Fragments[0] != nil, markFormerMemberFragment)
	}
}

// recordVote decides what all N members have accepted, or W have certified.
func (b *ballotProgress) recordVote(voter *process, vote pendingVote) {
	s := b.model.sim
	slot, _ := s.epochs[b.ballot.Epoch].FindSlot(voter.machine.id)
	if vote.joinEpoch > b.ballot.Epoch {
		s.failf("%s, which joined at epoch %d, accepts ballot %v", voter.name, vote.joinEpoch, b.ballot)
	}
	b.accepted[slot], b.certified[slot] = max(b.accepted[slot], vote.accepted), max(b.certified[slot], vote.certified)
	certified := b.certified
	slices.Sort(certified[:])
	version := max(slices.Min(b.accepted[:]), certified[cluster.MemberCount-cluster.WriteQuorum])
	if version > 0 {
		b.model.decideBatch(b.model.findAncestor(b.head, version), b.ballot)
	}
}

func describeBatches(payloads []protocol.BatchPayload) string {
	var descriptions []string
	for _, payload := range payloads {
		if batch, err := history.ParseBatch(payload.Encoded); err == nil {
			descriptions = append(descriptions, fmt.Sprintf("%d:%.8s(%d/%d fragments)", batch.Version, batch.Hash, len(payload.Fragments), len(batch.InlineBlobs)))
		}
	}
	return strings.Join(descriptions, " ")
}
