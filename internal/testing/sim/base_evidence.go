package sim

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
)

// A batch that only Accepts of width 3 have decided is at or below a base version only on positive evidence:
// W reporters held it when the write began, or one had committed it. This file gives conflicts.go both sides of that rule.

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

// captureMemberStates returns what each running, voting member has acknowledged, or nil unless the declared batch has width 3.
func (m *allocationModel) captureMemberStates() map[*machine]memberState {
	if m.declared == 0 || !m.versions[m.declared].batch.IsDecidedByWriteQuorum() {
		return nil
	}
	ballot, states := m.versions[m.declared].batch.Ballot, map[*machine]memberState{}
	for slot, member := range m.group.epochs[ballot.Epoch].Members {
		holder := m.group.machines[member.Node]
		if holder.process != nil && !holder.process.isDead && holder.disk.getHeader(m).IsVoting(m.id, member.JoinEpoch) {
			state := holder.getMemberState(m)
			state.held, state.runID = min(state.held, m.ballots[ballot].accepted[slot]), holder.process.runID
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
		holderCount, committedCount := 0, 0
		for slot := range reporters.All() {
			member := m.group.machines[m.group.epochs[batch.Ballot.Epoch].Members[slot].Node]
			// A restart erases the member's log.
			if state, exists := o.statesAtStart[member]; exists && member.process != nil && member.process.runID == state.runID {
				holderCount += countTrue(state.held >= version)
				committedCount += countTrue(state.committed >= version)
			}
		}
		// Any other batch was decided only as an ancestor, so its holders prove nothing.
		isTriple := m.versions[version].batch.IsDecidedByWriteQuorum()
		if (isTriple && holderCount-silentCount >= cluster.WriteQuorum) || committedCount > silentCount {
			break
		}
	}
	o.ambiguousCount = max(o.ambiguousCount, o.declaredAtStart-version)
}
