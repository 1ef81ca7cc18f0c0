package sim

import (
	"errors"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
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
	// witnesses are the voting members whose replies to a later Prepare of witnessBallot have reached the coordinator.
	witnesses     cluster.SlotSet
	witnessBallot cluster.Ballot
	states        [cluster.MemberCount]memberState
	// hasFixedBase means that an earlier read has found the base version.
	hasFixedBase bool
	isForwarded  bool
}

// memberState is the last version that a member holds, and the last for which it holds a certificate.
type memberState struct {
	held, certified, committed uint64
	runID                      cluster.RunID
	// arrivalEvent is the event count at the arrival of the request that the member answered with this state.
	arrivalEvent int
}

// witnessedCall is a request whose reply shows to attempts what was not acknowledged when they began.
type witnessedCall struct {
	attempts []*attempt
	ballot   cluster.Ballot
	// model is nil unless the request carries an age. Its travel time then makes a write seem to have begun later.
	model  *allocationModel
	sentAt time.Duration
	// hasLog means that the reply may have a reply log.
	hasLog bool
	logAge time.Duration
	// datedModel is nil unless the request dates the decision of datedVersion. sentEvent is the event count at its sending.
	datedModel   *allocationModel
	datedVersion uint64
	sentEvent    int
	// state is the highest that the member had between the request's arrival and its reply.
	state memberState
}

func (c *client) beginAttempt(o *operation, hasFixedBase bool) *attempt {
	a := &attempt{
		model: c.model, operation: o, hasFixedBase: hasFixedBase, epoch: c.GetGroup(c.model.id.Group).Epoch,
		ballot: c.ballots[c.model.id.Serial], knownVersion: c.coordinator.GetKnownVersion(),
	}
	c.attempts = append(c.attempts, a)
	return a
}

func (p *process) endAttempt(ended *attempt) {
	p.attempts = slices.DeleteFunc(p.attempts, func(a *attempt) bool { return a == ended })
}

// delayedRequest is one with an age, which its receiver has evaluated by endedAt.
type delayedRequest struct{ delay, endedAt time.Duration }

// witnessRequest finds the attempts whose base version the reply to request must lower.
// A node's recoveries have another coordinator than its router, and name no home.
func (p *process) witnessRequest(request wire.Request) witnessedCall {
	witness := witnessedCall{sentAt: p.GetElapsed(), sentEvent: p.sim.eventCount}
	switch m := request.(type) {
	case *wire.Prepare:
		witness.model, witness.ballot, witness.logAge = p.sim.getModel(m.Allocation), m.Ballot, m.LogAge
		for _, a := range p.attempts {
			if m.Home == p.home && a.model == witness.model {
				witness.attempts = append(witness.attempts, a)
			}
		}
	case *wire.Accept:
		if m.Fallback != nil {
			witness.model, witness.logAge = p.sim.getModel(m.Allocation), m.Fallback.LogAge
		}
		if m.DecisionLag != 0 {
			witness.datedModel, witness.datedVersion = p.sim.getModel(m.Allocation), m.Decided.Version
		}
	case *wire.Commit:
		if m.DecisionLag != 0 {
			witness.datedModel, witness.datedVersion = p.sim.getModel(m.Allocation), m.Decided.Version
		}
	case *wire.WriteRequest:
		witness.model = p.sim.getModel(m.Allocation)
	case *wire.Read:
		if m.WithLog {
			witness.model, witness.logAge = p.sim.getModel(m.Allocation), m.LogAge
		}
	}
	_, isForwarded := request.(*wire.WriteRequest)
	witness.hasLog = witness.model != nil && !isForwarded
	return witness
}

// recordDelay keeps only the requests that no later one exceeds, so their delays descend.
func (c *call) recordDelay() {
	if m := c.witness.model; m != nil {
		now := m.sim.clock.GetElapsed()
		latest := delayedRequest{delay: now - c.witness.sentAt, endedAt: now}
		m.delays = append(slices.DeleteFunc(m.delays, func(other delayedRequest) bool { return other.delay <= latest.delay }), latest)
	}
}

// checkBaseAge requires that the batch at the base version of copied existed when o began. The tolerance covers
// the forwarding and the request for the log, the rates of the two receivers' clocks, and the resolution of the log.
func (m *allocationModel) checkBaseAge(o *operation, copied *history.Operation, batch *history.SealedBatch) {
	if o == nil || copied.BaseVersion == 0 || copied.BaseVersion >= batch.Version {
		return
	}
	base := m.findAncestor(batch.GetHead(), copied.BaseVersion)
	if base.Version < uint64(len(m.versions)) && m.versions[base.Version].state.Head != base {
		// A read has found the base version in the decided history, of which batch can never be a part.
		return
	}
	tolerance := (m.sim.clock.GetElapsed()-o.startTime)/500 + time.Millisecond
	if index := slices.IndexFunc(m.delays, func(request delayedRequest) bool { return request.endedAt >= o.startTime }); index >= 0 {
		tolerance += 2 * m.delays[index].delay
	}
	if delay := m.sendTimes[base.Hash] - o.startTime; delay > tolerance {
		m.sim.failf("lost update: operation %v has base version %d, which was sent %v after it began; the tolerance is %v",
			copied.ID, copied.BaseVersion, delay, tolerance)
	}
}

func (c *call) recordMemberState() {
	if c.witness.hasLog {
		c.witness.state.raiseVersions(c.target.getMemberState(c.witness.model))
		c.witness.state.runID = c.server.runID
	}
}

// getMemberState returns the present state of the machine's disk, without a run.
func (m *machine) getMemberState(model *allocationModel) memberState {
	header := m.disk.getHeader(model)
	committed := header.State.Head.Version
	return memberState{
		held: committed + uint64(len(header.TailWithoutFragments)), certified: max(committed, header.Certificate.Version), committed: committed,
	}
}

func (s *memberState) raiseVersions(other memberState) {
	s.held, s.certified, s.committed = max(s.held, other.held), max(s.certified, other.certified), max(s.committed, other.committed)
}

// recordWitness runs when the reply reaches the coordinator.
func (c *call) recordWitness() {
	if c.witness.hasLog {
		c.witness.model.recordReport(c.sender, c.target, c.witness.state)
	}
	for _, a := range c.witness.attempts {
		if a.witnessBallot.IsBelow(c.witness.ballot) {
			a.witnessBallot, a.witnesses = c.witness.ballot, 0
		}
		slot, isMember := c.group.epochs[c.witness.ballot.Epoch].FindSlot(c.target.id)
		if isMember && a.witnessBallot == c.witness.ballot && !a.witnesses.Has(slot) && c.reply.(*wire.PrepareReply).Status == wire.StatusOK {
			a.witnesses.Add(slot)
			a.states[slot] = c.witness.state
		}
	}
}

// isProvenUnacknowledged reports whether the witnesses rule out each path of a decision of base, an ancestor of batch,
// even if one has lost a certificate, or two a batch. A tentative batch's own witnesses have lost nothing.
// The votes of format 5 count only on positive evidence in the reports to p.
func (a *attempt) isProvenUnacknowledged(p *process, batch *history.SealedBatch, base, decidedVersion uint64) bool {
	lackingCount, uncertifiedCount, lackingRunCount := 0, 0, 0
	for slot := range a.witnesses.All() {
		state := a.states[slot]
		lackingCount += countTrue(state.held < base)
		uncertifiedCount += countTrue(state.certified < base)
		lackingRunCount += countTrue(state.held < base && base > decidedVersion &&
			a.model.findBatch(batch, base).Witnesses.Has(slot, state.runID))
	}
	isCertifiable := cluster.MemberCount-uncertifiedCount+1 >= cluster.WriteQuorum
	if base > 0 && a.model.findBatch(batch, base).Format >= 5 {
		isCertifiable = isCertifiable && a.model.hasReportedEvidence(p, base)
	}
	allowsFastPath := lackingCount <= 2 && base <= a.model.lastNonTripleVersion
	if a.model.hasTripleBatch && lackingCount <= 4 && a.model.hasReportedEvidence(p, base) {
		allowsFastPath = true
	}
	hasWriteQuorum := cluster.MemberCount-lackingRunCount >= cluster.WriteQuorum
	return a.witnesses.Count() >= cluster.DataCount && (!hasWriteQuorum || (!allowsFastPath && !isCertifiable))
}

// checkNewBatch requires that no operation of a batch, which p has just created, can silently replace an overlapping write.
func (m *allocationModel) checkNewBatch(p *process, batch *history.SealedBatch, decided history.Head) {
	if m.sendTimes == nil {
		m.sendTimes = map[history.Hash]time.Duration{}
	}
	m.sendTimes[batch.Hash] = m.sim.clock.GetElapsed()
	for index := range batch.Operations {
		copied := &batch.Operations[index]
		o := m.findOperation(copied)
		m.observeCopy(p, copied)
		m.checkBaseAge(o, copied, batch)
		// A home may have several attempts at one operation. The copy must be right for one of them.
		var violations []error
		for _, a := range p.attempts {
			if a.operation == o {
				violations = append(violations, a.findLostUpdate(p, batch, copied.BaseVersion, decided.Version))
				a.recordAmbiguity(batch)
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
func (a *attempt) findLostUpdate(p *process, batch *history.SealedBatch, base, decidedVersion uint64) error {
	// The coordinator's own ballot has created the batch at base, and had not decided it when the attempt began.
	isOwnBatch := base > 0 && base < batch.Version && a.model.findBatch(batch, base).Ballot == a.ballot && a.ballot == batch.Ballot
	if base >= batch.Version || (isOwnBatch && !a.hasFixedBase && base > a.knownVersion) {
		return errors.New("which its coordinator had not decided when it arrived")
	}
	if a.witnessBallot == batch.Ballot && !a.hasFixedBase && a.isProvenUnacknowledged(p, batch, base, decidedVersion) {
		return errors.New("although members showed that it was not acknowledged")
	}
	return nil
}

// findBatch returns the ancestor of batch at version.
func (m *allocationModel) findBatch(batch *history.SealedBatch, version uint64) *history.SealedBatch {
	return m.batches[m.findAncestor(batch.GetHead(), version).Hash]
}

// checkBaseVersion requires that an evaluated operation cannot conflict with a version that was declared before it began.
func (m *allocationModel) checkBaseVersion(o *operation, decided *history.Operation) {
	requiredVersion := m.getRequiredBase(o)
	if decided.BaseVersion < requiredVersion && !decided.IsBaseUncertain {
		m.sim.failf("false conflict: operation %v has base version %d, but began after version %d was declared decided",
			o.submission.Operation.ID, decided.BaseVersion, requiredVersion)
	}
}

// getRequiredBase returns the lowest base version of o that causes no false conflict.
// Two old disks among exactly W holders leave what a write leaves that still waits for its quorum.
func (m *allocationModel) getRequiredBase(o *operation) uint64 {
	if (m.group.amnesiacs & m.group.lossSlots).Count() >= 2 {
		return min(o.declaredAtStart-o.ambiguousCount, o.widelyStoredAtStart)
	}
	return o.declaredAtStart - o.ambiguousCount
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
