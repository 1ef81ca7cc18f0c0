package sim

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The checks of this file cover both directions of the conflict rule. They judge the base version of each copy of an
// operation, from which package history derives the conflict. The facts come from the members' disks, not from their replies.

// attempt is one submission of an operation, until it ends.
type attempt struct {
	model      *allocationModel
	operation  *operation
	submission *coordinator.Submission
	// knownVersion was decided under ballot, or before it, when the attempt began.
	ballot       cluster.Ballot
	knownVersion uint64
	epoch        cluster.Epoch
	// witnesses are the voting members whose replies to later requests have reached the coordinator.
	witnesses cluster.SlotSet
	states    [cluster.MemberCount]memberState
}

// memberState is the last version that a member holds, and the last for which it holds a certificate.
type memberState struct{ held, certified uint64 }

// witnessedCall is a request whose reply shows to attempts what was not acknowledged when they began.
type witnessedCall struct {
	attempts []*attempt
	// state is the highest that the member had between the request's arrival and its reply.
	state memberState
}

func (c *client) beginAttempt(o *operation, submission *coordinator.Submission) {
	a := &attempt{
		model: c.model, operation: o, submission: submission, epoch: c.group.Epoch,
		ballot: c.ballots[c.model.id.Serial], knownVersion: c.coordinator.GetKnownVersion(),
	}
	// Calls in flight keep the earlier slice.
	c.attempts = append(slices.Clone(c.attempts), a)
}

func (c *client) endAttempt(submission *coordinator.Submission) {
	c.attempts = slices.DeleteFunc(slices.Clone(c.attempts), func(a *attempt) bool { return a.submission == submission })
}

// listInformedAttempts returns the attempts whose base version the reply to request must lower.
func (p *process) listInformedAttempts(request wire.Request) []*attempt {
	switch m := request.(type) {
	case *wire.Prepare, *wire.Accept:
		return p.attempts
	case *wire.Read:
		if isProbe := !slices.Contains(paths, m.Query.Path) && m.Query.Kind == history.QueryFile; isProbe {
			return p.attempts
		}
	}
	return nil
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
		slot, isMember := c.sender.sim.epochs[a.epoch].FindSlot(c.target.id)
		if isMember && !a.witnesses.Has(slot) && isVotingReply(c.reply) {
			a.witnesses.Add(slot)
			a.states[slot] = c.witness.state
		}
	}
}

func isVotingReply(reply codec.Value) bool {
	switch m := reply.(type) {
	case *wire.PrepareReply:
		return m.Status == wire.StatusOK || m.Status == wire.StatusPreempted && m.Acknowledged.IsValid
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
	s := m.sim
	for _, a := range p.attempts {
		index := slices.IndexFunc(batch.Operations, func(o history.Operation) bool { return o.ID == a.operation.submission.Operation.ID })
		if index < 0 {
			continue
		}
		id, base := batch.Operations[index].ID, batch.Operations[index].BaseVersion
		// The coordinator's own ballot has created the batch at base, and had not decided it when the attempt began.
		isOwnBatch := base > 0 && base < batch.Version && m.findBallot(batch, base) == a.ballot && a.ballot == batch.Ballot
		if base >= batch.Version || isOwnBatch && base > a.knownVersion {
			s.failf("lost update: operation %v has base version %d, which its coordinator had not decided when it arrived", id, base)
		}
		isMapUnchanged := a.epoch == s.getGroup().Epoch
		if isMapUnchanged && a.isProvenUnacknowledged(base) {
			s.failf("lost update: operation %v has base version %d, although members showed that it was not acknowledged", id, base)
		}
		s.markIf(isMapUnchanged && base < decided.Version && batch.Ballot != a.ballot, markBaseBelowRecovery)
	}
}

// findBallot returns the ballot that created the ancestor of batch at version.
func (m *allocationModel) findBallot(batch *history.SealedBatch, version uint64) cluster.Ballot {
	return m.batches[m.findAncestor(batch.GetHead(), version).Hash].Ballot
}

// checkBaseVersion requires that an evaluated operation cannot conflict with a version that was declared before it began.
func (m *allocationModel) checkBaseVersion(o *operation, baseVersion uint64) {
	if baseVersion < o.declaredAtStart {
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
