package sim

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A batch of format 5 that only W votes have decided is at or below a base version only on positive evidence:
// W reporters held it when the write began, one had committed it, or one has since received a Commit that dates its decision
// before then. This file gives conflicts.go both sides of that rule.

type datedCommitKey struct {
	member  *machine
	version uint64
}

// datedCommit has the event counts at which a Commit was sent and has arrived.
type datedCommit struct{ sentEvent, arrivalEvent int }

func (c *call) recordArrival() {
	w := &c.witness
	w.state.arrivalEvent = c.sender.sim.eventCount
	if w.datedModel == nil {
		return
	}
	key := datedCommitKey{c.target, w.datedVersion}
	if _, exists := w.datedModel.datedCommits[key]; !exists {
		w.datedModel.datedCommits[key] = datedCommit{sentEvent: w.sentEvent, arrivalEvent: w.state.arrivalEvent}
	}
}

// recordLogStart ignores a log that reaches as far back as its request asked.
func (c *call) recordLogStart(reply codec.Value) {
	var log *wire.ReplyLog
	switch m := reply.(type) {
	case *wire.PrepareReply:
		log = &m.Log
	case *wire.ReadReply:
		log = m.Log
	case *wire.AcceptReply:
		if m.Fallback != nil {
			log = &m.Fallback.Log
		}
	}
	if m := c.witness.model; m != nil && log != nil && len(log.Entries) > 0 && log.Entries[0].Time > -c.witness.logAge {
		m.logStartTimes[c.target] = max(m.logStartTimes[c.target], m.sim.clock.GetElapsed()+log.Entries[0].Time)
	}
}

// hasDatedReport reports whether member had the date of version in its reply to the attempt's Prepare, and that precedes the write.
func (a *attempt) hasDatedReport(member *machine, slot cluster.Slot, version uint64) bool {
	commit, exists := a.model.datedCommits[datedCommitKey{member, version}]
	batch := a.model.versions[version].batch
	// The date counts from the member's vote, so its log must reach back to that.
	hasLoggedVote := batch.Witnesses.Has(slot, member.process.runID) && a.model.logStartTimes[member] <= a.model.sendTimes[batch.Hash]
	return exists && hasLoggedVote && commit.sentEvent <= a.operation.startedAt && commit.arrivalEvent < a.states[slot].arrivalEvent &&
		a.states[slot].committed >= version
}

func (m *allocationModel) recordReport(receiver *process, member *machine, state memberState) {
	if m.reportedStates == nil {
		m.reportedStates = map[*process]map[*machine]memberState{}
	}
	if m.reportedStates[receiver] == nil {
		m.reportedStates[receiver] = map[*machine]memberState{}
	}
	state.raiseVersions(m.reportedStates[receiver][member])
	m.reportedStates[receiver][member] = state
}

// hasReportedEvidence reports whether the replies to receiver may have shown positive evidence of version.
func (m *allocationModel) hasReportedEvidence(receiver *process, version uint64) bool {
	holderCount, committedCount := 0, 0
	for _, state := range m.reportedStates[receiver] {
		holderCount += countTrue(state.held >= version)
		committedCount += countTrue(state.committed >= version)
	}
	return holderCount >= cluster.WriteQuorum || committedCount > 0
}

// captureMemberStates returns what each running, voting member has acknowledged, or nil unless the declared batch has format 5.
func (m *allocationModel) captureMemberStates() map[*machine]memberState {
	if m.declared == 0 || m.versions[m.declared].batch.Format < 5 {
		return nil
	}
	ballot, states := m.versions[m.declared].batch.Ballot, map[*machine]memberState{}
	for slot, member := range m.group.epochs[ballot.Epoch].Members {
		holder := m.group.machines[member.Node]
		if holder.process != nil && !holder.process.isDead && holder.disk.getHeader(m).IsVoting(m.id, member.JoinEpoch) {
			state := holder.getMemberState(m)
			state.held, state.runID = min(state.held, m.ballots[ballot].accepted[slot]), holder.process.runID
			state.certified = min(state.certified, m.ballots[ballot].certified[slot])
			states[holder] = state
		}
	}
	return states
}

// recordAmbiguity counts the declared versions that the attempt's copy in batch may omit from its base version.
func (a *attempt) recordAmbiguity(batch *history.SealedBatch) {
	o, m := a.operation, a.model
	// The reporters of a read, or of a Prepare that preceded the attempt, are unknown. Any 4, or any 3, may have been silent.
	reporters, silentCount := cluster.AllSlots, quorum.ToleratedCount+countTrue(a.hasFixedBase)
	if a.witnessBallot == batch.Ballot && !a.hasFixedBase && a.witnesses.Count() >= cluster.DataCount {
		reporters, silentCount = a.witnesses, 0
	}
	version := o.declaredAtStart
	for ; version > o.unambiguousAtStart && o.statesAtStart != nil; version-- {
		// Without a certificate, any other batch was decided only as an ancestor, so its holders prove nothing.
		isTriple := m.versions[version].batch.IsDecidedByWriteQuorum()
		voterCount, committedCount, isDated := 0, 0, false
		for slot := range reporters.All() {
			member := m.group.machines[m.group.epochs[batch.Ballot.Epoch].Members[slot].Node]
			state, exists := o.statesAtStart[member]
			if exists && member.process != nil && member.process.runID == state.runID && m.logStartTimes[member] <= o.startTime {
				isDated = isDated || (silentCount == 0 && a.hasDatedReport(member, slot, version))
				voterCount += countTrue(state.certified >= version || (isTriple && state.held >= version))
				committedCount += countTrue(state.committed >= version)
			}
		}
		if voterCount-silentCount >= cluster.WriteQuorum || committedCount > silentCount {
			break
		}
		// An old disk may be the fourth member that lacked the batch.
		if isDated && m.group.amnesiacs == 0 {
			m.sim.mark(markBaseNeedsDate)
			break
		}
	}
	o.ambiguousCount = max(o.ambiguousCount, o.declaredAtStart-version)
}
