package sim

import (
	"errors"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The checks of this file cover both directions of the conflict rule. They judge the base version of each copy of an
// operation, from which package history derives the conflict. The facts come from the members' disks, not from their replies.

// attempt is one submission of an operation, until it ends.
type attempt struct {
	model     *allocationModel
	operation *operation
	// knownVersion was decided under ballot, or before it, when the attempt began.
	ballot       cluster.Ballot
	knownVersion uint64
	epoch        cluster.Epoch
	// witnesses are the voting members whose replies to later requests have reached the coordinator.
	witnesses cluster.SlotSet
	states    [cluster.MemberCount]memberState
	// predecessors are the forwarded attempts at the same routed write that had returned to its origin before this one began.
	predecessors         []*attempt
	isEnded, isForwarded bool
}

// memberState is the last version that a member holds, and the last for which it holds a certificate.
type memberState struct{ held, certified uint64 }

// witnessedCall is a request whose reply shows to attempts what was not acknowledged when they began.
type witnessedCall struct {
	attempts []*attempt
	// state is the highest that the member had between the request's arrival and its reply.
	state memberState
}

func (c *client) beginAttempt(o *operation) *attempt {
	a := &attempt{
		model: c.model, operation: o, epoch: c.GetGroup(c.model.id.Group).Epoch,
		ballot: c.ballots[c.model.id.Serial], knownVersion: c.coordinator.GetKnownVersion(),
	}
	c.attempts = append(c.attempts, a)
	return a
}

func (p *process) endAttempt(ended *attempt) {
	ended.isEnded = true
	p.attempts = slices.DeleteFunc(p.attempts, func(a *attempt) bool { return a == ended })
}

// listInformedAttempts returns the attempts whose base version the reply to request must lower.
// A node's recoveries have another coordinator than its router, and name no home.
func (p *process) listInformedAttempts(request wire.Request) (informed []*attempt) {
	var allocation cluster.AllocationID
	var isInformative bool
	switch m := request.(type) {
	case *wire.Prepare:
		allocation, isInformative = m.Allocation, m.Home == p.home
	case *wire.Accept:
		allocation, isInformative = m.Allocation, m.Home == p.home
	case *wire.Read:
		// An origin reads the path of the probes too, but with an answer, and for no attempt of its coordinator.
		allocation, isInformative = m.Allocation, !slices.Contains(paths, m.Query.Path) && m.Query.Kind == history.QueryFile && !m.WithAnswer
	}
	for _, a := range p.attempts {
		if isInformative && a.model.id == allocation {
			informed = append(informed, a)
		}
	}
	return informed
}

func (c *call) recordMemberState() {
	if len(c.witness.attempts) == 0 {
		return
	}
	header, state := c.target.disk.getHeader(c.witness.attempts[0].model), &c.witness.state
	committed := header.State.Head.Version
	state.held = max(state.held, committed+uint64(len(header.TailWithoutFragments)))
	state.certified = max(state.certified, committed, header.Certificate.Version)
}

// recordWitness runs when the reply reaches the coordinator.
func (c *call) recordWitness() {
	for _, a := range c.witness.attempts {
		slot, isMember := c.group.epochs[a.epoch].FindSlot(c.target.id)
		// A node that lacks the map which gave it the slot may answer for an earlier membership.
		if read, isRead := c.reply.(*wire.ReadReply); isRead && read.Promised.Epoch < c.group.epochs[a.epoch].Members[slot].GetStartEpoch() {
			continue
		}
		if isMember && !a.isEnded && !a.witnesses.Has(slot) && isVotingReply(c.reply) {
			a.witnesses.Add(slot)
			a.states[slot] = c.witness.state
		}
	}
}

func isVotingReply(reply codec.Value) bool {
	switch m := reply.(type) {
	case *wire.PrepareReply:
		isRejection := m.Status == wire.StatusPreempted || m.Status == wire.StatusHeld
		return m.Status == wire.StatusOK || (isRejection && m.Acknowledged.IsValid)
	case *wire.AcceptReply:
		return m.Acknowledged.IsValid
	case *wire.ReadReply:
		return m.Status == wire.StatusOK
	default:
		return false
	}
}

// isProvenUnacknowledged reports whether the witnesses rule out both paths of a decision of version, even if one has lost writes.
func (a *attempt) isProvenUnacknowledged(version uint64) bool {
	lackingCount, uncertifiedCount := 0, 0
	for slot := range a.witnesses.All() {
		lackingCount += countTrue(a.states[slot].held < version)
		uncertifiedCount += countTrue(a.states[slot].certified < version)
	}
	isCertifiable := cluster.MemberCount-uncertifiedCount+1 >= cluster.WriteQuorum
	return a.witnesses.Count() >= cluster.DataCount && lackingCount > 1 && !isCertifiable
}

// checkNewBatch requires that no operation of a batch, which p has just created, can silently replace an overlapping write.
func (m *allocationModel) checkNewBatch(p *process, batch *history.SealedBatch, decided history.Head) {
	for index := range batch.Operations {
		copied := &batch.Operations[index]
		o := m.findOperation(copied)
		m.observeCopy(p, copied)
		// A home may have several attempts at one operation. The copy must be right for one of them.
		var violations []error
		for _, a := range p.attempts {
			if a.operation == o {
				violations = append(violations, a.findLostUpdate(batch, copied.BaseVersion))
				isMapUnchanged := a.epoch == m.group.getGroup().Epoch
				m.sim.markIf(isMapUnchanged && copied.BaseVersion < decided.Version && batch.Ballot != a.ballot, markBaseBelowRecovery)
			}
		}
		if len(violations) > 0 && !slices.Contains(violations, nil) {
			m.sim.failf("lost update: operation %v has base version %d, %v", copied.ID, copied.BaseVersion, violations[0])
		}
	}
}

// findLostUpdate returns the reason for which base is too high for the attempt's copy in batch, or nil.
func (a *attempt) findLostUpdate(batch *history.SealedBatch, base uint64) error {
	// The coordinator's own ballot has created the batch at base, and had not decided it when the attempt began.
	isOwnBatch := base > 0 && base < batch.Version && a.model.findBallot(batch, base) == a.ballot && a.ballot == batch.Ballot
	if base >= batch.Version || (isOwnBatch && base > a.knownVersion) {
		return errors.New("which its coordinator had not decided when it arrived")
	}
	hasProof := func(other *attempt) bool {
		return other.epoch == a.model.group.getGroup().Epoch && other.isProvenUnacknowledged(base)
	}
	switch {
	case hasProof(a):
		return errors.New("although members showed that it was not acknowledged")
	case slices.ContainsFunc(a.predecessors, hasProof):
		return errors.New("although members showed to an earlier attempt that it was not acknowledged")
	default:
		return nil
	}
}

// findBallot returns the ballot that created the ancestor of batch at version.
func (m *allocationModel) findBallot(batch *history.SealedBatch, version uint64) cluster.Ballot {
	return m.batches[m.findAncestor(batch.GetHead(), version).Hash].Ballot
}

// checkBaseVersion requires that an evaluated operation cannot conflict with a version that was declared before it began.
// Two undetected old disks may cause such a conflict, which refuses a write and loses none.
func (m *allocationModel) checkBaseVersion(o *operation, baseVersion uint64) {
	if baseVersion < o.declaredAtStart && (m.group.amnesiacs&m.group.lossSlots).Count() < 2 {
		m.sim.failf("false conflict: operation %v has base version %d, but began after version %d was declared decided",
			o.submission.Operation.ID, baseVersion, o.declaredAtStart)
	}
}

// checkCompletion requires that an applied completion replaces no write that followed the creation of its upload.
func (m *allocationModel) checkCompletion(o *operation) {
	if o.creation == nil {
		return
	}
	path, createdVersion := o.submission.Operation.Changes[0].Path, o.creation.result.Version
	if replaced := m.getFile(path, o.result.Version-1); replaced != nil && replaced.Version > createdVersion {
		m.sim.failf("lost update: the upload of version %d replaces version %d of %q", createdVersion, replaced.Version, path)
	}
}
