package main

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/quorum"
)

// witnessModel selects the product's rules. Each batch names the runs of its members, and every restart begins a new run.
// Unless it is narrow, an inlineWrite has two fragments for each member, and all members decide it without a certificate.
type witnessModel struct {
	// amnesiacs can each restart on any earlier state, repeatedly, also while their earlier process keeps running.
	// With more than two, only the batches that all members have accepted are checked.
	amnesiacs slotSet
	defect    witnessDefect
}

// minFastQuorum members decided a wide batch in an earlier release, so a recovery assumes that number.
// The variants with a defect decide on that many too, because each part of the recovery must hold for it.
const minFastQuorum = 8

type witnessDefect int

const (
	restartedMemberRefutes witnessDefect = iota + 1
	readerTrustsRestarted
	fastPathNeverWaits
	countsAnyRun
	refutesKeptBatch
	judgesChildOnly
	fastQuorumSeven
	longestTailWins
	twoWitnessesRefute
	waitsBesideFourJoining
	omitsExtras
	batchOmitsCovered
	fastPathBehindNarrow
	keptNarrowStaysNarrow
	beginsWithNarrowTail // no defect of the rules: the first coordinator is of an earlier release
	decidesOnEight       // no defect with two amnesiacs: the coordinators are of the release with minFastQuorum
	checksOnlyDecisions  // no defect of the rules: it omits reads and fragments, which three amnesiacs can lose
	decisionsOnEight     // checksOnlyDecisions with minFastQuorum
	checksCertifiedPath  // no defect of the rules: it shows their limit

	shippedWidths           // no defect: the rules of format 5, which the following have too
	threeOldDisksAmongSeven // no defect of the rules: it shows their limit
	doubleOnSeven
	doubleOnEight
	tripleBehindDouble
	tripleBehindKeptDouble
	judgesTripleAsDouble
	restartedMemberRefutesTriple
	omitsThirdFragment
	damagedMembersVote
)

// runID identifies one run of a member's process. 0 is unknown.
type runID uint16

func (v *variant) getAmnesiacs() slotSet {
	switch {
	case v.witnesses != nil:
		return v.witnesses.amnesiacs
	case v.amnesia:
		return 1
	}
	return 0
}

func (v *variant) checksOnlyFastPath() bool {
	return v.getAmnesiacs().countSlots() > 2 && (v.witnesses.defect == 0 || v.hasWidths())
}

// ignoresViolation reports whether the variant does not check the invariant that description names.
func (v *variant) ignoresViolation(description string) bool {
	name := getInvariantName(description)
	return (v.hasDefect(checksOnlyDecisions) || v.hasDefect(decisionsOnEight)) && name != "agreement" && name != "exactly-once"
}

func (v *variant) hasDefect(defect witnessDefect) bool {
	return v.witnesses != nil && v.witnesses.defect == defect
}

// isEarlierRelease reports whether the coordinator of b creates narrow batches, whose fast path needs all members.
func (c *cluster) isEarlierRelease(b ballot) bool {
	return (c.hasDefect(beginsWithNarrowTail) || c.hasDefect(keptNarrowStaysNarrow)) && b == c.coordinators[0].ballot
}

func (c *cluster) getFastQuorum(b ballot) int {
	switch {
	case c.rules.has(fastPathNine):
		return N - 1
	case c.rules.has(decideWithoutCertificate), c.hasDefect(fastQuorumSeven):
		return W
	case c.witnesses != nil && c.witnesses.defect != 0 && !c.hasDefect(checksOnlyDecisions) && !c.isEarlierRelease(b):
		return minFastQuorum
	}
	return N
}

// getSentExtras returns the batches whose extra fragment accompanies their usual one in an Accept of co.
func (c *cluster) getSentExtras(co *coordinator) batchSet {
	switch {
	case c.witnesses == nil || c.isEarlierRelease(co.ballot) || c.hasDefect(omitsExtras):
		return c.wide
	case c.hasDefect(keptNarrowStaysNarrow):
		return c.inline &^ c.coordinators[0].chain
	}
	return c.inline &^ (c.narrow &^ co.plan.kept)
}

// planAnyRecovery applies the verdicts of the variant.
func (c *cluster) planAnyRecovery(replies []replica, joiningCount int) recoveryPlan {
	if c.witnesses != nil {
		return c.planWithDamage(replies, joiningCount)
	}
	return planRecovery(replies, joiningCount, c.chains, c.inline, c.wide, &c.variant)
}

func (c *cluster) mayHaveTakenFastPath(replies []replica, joiningCount, index int) bool {
	if c.hasWidths() {
		return c.mayHaveTakenWideFastPath(replies, joiningCount, index)
	}
	replyCount, witnessCount := c.countLacking(replies, index)
	switch {
	case c.batches[index].needsCertificate, witnessCount == N-minFastQuorum && c.hasDefect(twoWitnessesRefute):
		return false
	case c.isEarlierRelease(c.batches[index].ballot):
		return replyCount <= 1 && replyCount+joiningCount <= N-K
	}
	mayBeRebuilt := N-replyCount-joiningCount >= wideHolderCount || c.hasDefect(waitsBesideFourJoining)
	return witnessCount <= N-min(c.getFastQuorum(c.batches[index].ballot), minFastQuorum) && replyCount <= N-K && mayBeRebuilt
}

// findFastPathChain returns the longest extension of kept that the fast path may have decided.
func (c *cluster) findFastPathChain(replies []replica, joiningCount int, kept batchSet) batchSet {
	latest := kept
	for i := range replies {
		history := replies[i].history
		order := cmp.Compare(c.batches[history.getHead()].ballot, c.batches[latest.getHead()].ballot)
		if c.hasDefect(longestTailWins) {
			order = 0
		}
		if history.hasAll(kept) && cmp.Or(order, history.getVersion()-latest.getVersion()) > 0 {
			latest = history
		}
	}
	if c.hasDefect(judgesChildOnly) {
		latest = latest.getPrefix(kept.getVersion() + 1)
	}
	for latest != kept && !c.mayHaveTakenFastPath(replies, joiningCount, latest.getHead()) {
		latest &^= 1 << latest.getHead()
	}
	return latest
}

func (c *cluster) getRunID(m *member) runID {
	if m.currentRun == 0 {
		c.lastRunID++
		m.currentRun = c.lastRunID
	}
	return m.currentRun
}

func (c *cluster) makeReply(m *member) replica {
	reply := m.replica
	reply.run = c.getRunID(m)
	return reply
}

// isCounted reports whether an acknowledgement of m counts toward a decision of co.
func (c *cluster) isCounted(co *coordinator, slot int, m *member) bool {
	return c.witnesses == nil || c.witnesses.defect == countsAnyRun || co.witnesses[slot] == 0 || co.witnesses[slot] == c.getRunID(m)
}

// countLacking returns the number of replies without the batch, and how many of those are from its witnesses.
func (c *cluster) countLacking(replies []replica, index int) (replyCount, witnessCount int) {
	for i := range replies {
		if !replies[i].history.hasIndex(index) {
			replyCount++
			if slices.Contains(c.batches[index].witnesses[:], replies[i].run) {
				witnessCount++
			}
		}
	}
	return replyCount, witnessCount
}

// isRefuted reports whether the replies that lack a batch prove that it was not decided.
func isRefuted(replyCount, witnessCount int) bool {
	return quorum.Absence{MemberCount: replyCount, WitnessCount: witnessCount}.ExcludesDecision()
}

// mayBeDecided is the reader's rule.
func (c *cluster) mayBeDecided(r *reader, index int) bool {
	var buffer [N]replica
	replies := buffer[:0]
	for slot := range N {
		if r.replied.hasSlot(slot) {
			replies = append(replies, r.replies[slot])
		}
	}
	replyCount, witnessCount := c.countLacking(replies, index)
	if c.witnesses == nil || c.witnesses.defect == readerTrustsRestarted {
		witnessCount = replyCount
	}
	return !isRefuted(replyCount, witnessCount)
}

// planWithWitnesses replaces planRecovery.
func (c *cluster) planWithWitnesses(replies []replica, joiningCount int) recoveryPlan {
	defect, highest, base := c.witnesses.defect, &replies[0], genesis
	var candidates, covered batchSet
	for i := range replies {
		reply := &replies[i]
		if reply.certificate.isHigher(highest.certificate) {
			highest = reply
		}
		if reply.committed.getVersion() > base.getVersion() {
			base = reply.committed
		}
		candidates |= reply.history
		for rest := reply.history; rest != 0; rest &= rest - 1 {
			covered |= c.batches[rest.getFirst()].covered
		}
		covered |= reply.getCovered() | c.chains[(reply.getMissing(c.inline, 0, 0)|reply.history&reply.repaired|genesis).getHead()]
	}
	isCertified := func(index int) bool {
		replyCount, witnessCount := c.countLacking(replies, index)
		if defect == restartedMemberRefutes {
			witnessCount = replyCount
		}
		if highest.certificate.ballot != c.batches[index].ballot && defect != refutesKeptBatch {
			witnessCount = 0
		}
		return highest.getCovered().hasIndex(index) && !isRefuted(replyCount, witnessCount)
	}
	hasHolders := func(index int) bool {
		replyCount, _ := c.countLacking(replies, index)
		return len(replies)-replyCount >= K
	}
	plan := recoveryPlan{base: base, kept: base}
	extendKept := func(mustKeep func(int) bool) {
		for rest := candidates &^ plan.kept; rest != 0; rest &= rest - 1 {
			if index := rest.getFirst(); c.chains[index] == plan.kept|1<<index && mustKeep(index) {
				plan.kept = c.chains[index]
			}
		}
	}
	extendKept(isCertified)
	fast := c.findFastPathChain(replies, joiningCount, plan.kept)
	needed := fast & c.inline &^ plan.kept &^ covered
	if lacking := needed &^ c.getRebuildable(replies, needed); lacking != 0 {
		plan.blocked = defect != fastPathNeverWaits
		fast &= 1<<lacking.getFirst() - 1
	}
	plan.kept = fast
	extendKept(hasHolders)
	plan.covered = base | plan.kept&covered
	plan.rebuild = plan.kept & c.inline &^ plan.covered
	return plan
}

// checkFastPathBatches verifies that the plan of co keeps what the fast path of a lower ballot has decided.
func (c *cluster) checkFastPathBatches(co *coordinator) {
	for i := range c.coordinators {
		if other := &c.coordinators[i]; other.ballot < co.ballot && !co.plan.kept.hasAll(other.fastDecided) {
			c.reportViolation(fastPathInvariant+": ballot %v keeps %v; the fast path has decided %v", co.ballot, co.plan.kept, other.fastDecided)
		}
	}
}

const fastPathInvariant = "fast-path"

// maySupersede excludes a replaced process that runs beside the originals of two copies. With three
// members that lack the map and the last write, those three would form a read quorum.
func (c *cluster) maySupersede(copiedSlots slotSet, hasZombie bool) bool {
	return copiedSlots.countSlots() < 2 || !hasZombie
}

// revertMembers restarts amnesiacs on earlier states. With a.option each is a copy at a new address,
// and its original keeps answering the senders with an earlier map.
func (c *cluster) revertMembers(a action) {
	for slot := range N {
		m := c.getCurrentMember(slot)
		if !(a.slots & c.getAmnesiacs()).hasSlot(slot) || len(m.snapshots) == 0 {
			continue
		}
		isCopy := a.option && c.handoverLimit == 0 && c.maySupersede(c.copiedSlots|1<<slot, c.hasZombie)
		if isCopy {
			c.copiedSlots |= 1 << slot
			next, copied := c.maps[c.getEpoch()], *m
			copied.snapshots = slices.Clone(m.snapshots)
			next[slot] = len(c.members)
			c.maps, c.members = append(c.maps, next), append(c.members, copied)
			c.handoverEpochCount++
			m = c.getCurrentMember(slot)
		}
		m.replica, m.currentRun, c.hasReverted = m.snapshots[max(0, len(m.snapshots)-2-a.lag)], 0, true
		m.promised = max(m.promised, makeBallot(c.getEpoch(), 0, 0)) // A node starts with the current map.
		if c.tracing {
			c.logStep("slot %d restarts with history %v, promised %v (original keeps running: %t)", slot, m.history, m.promised, isCopy)
		}
	}
}

// emitLostPromise lets the amnesiacs answer a Prepare and forget it. A lower ballot then advances, before the higher one finishes.
func (s *scheduler) emitLostPromise() {
	c := &s.cluster
	epoch, amnesiacs, lower := c.getEpoch(), c.getAmnesiacs(), c.coordinators[len(c.coordinators)-1].label
	higher := len(s.actions)
	s.emitAction(action{kind: startBallot, slots: amnesiacs})
	s.emitAction(action{kind: revertAmnesiac, slots: amnesiacs})
	acceptors := amnesiacs | s.drawSlots(epoch, W-2, W-1, W)
	if s.drawChance(2) {
		lower = len(s.actions)
		s.emitAction(action{kind: startBallot, slots: acceptors, option: true})
		s.emitAction(action{kind: sendRecovery, target: lower, sources: allSlots, slots: acceptors})
	}
	s.emitAction(action{kind: sendCatchUp, target: lower, slots: acceptors})
	s.emitAction(action{kind: sendCertify, target: lower, slots: acceptors})
	s.emitAction(action{kind: resendPrepare, target: higher, slots: allSlots&^acceptors | s.drawSlots(epoch, 2, 3, N)})
	s.emitAction(action{kind: sendRecovery, target: higher, sources: allSlots, slots: allSlots})
	s.emitAction(action{kind: sendCertify, target: higher, slots: allSlots})
}
