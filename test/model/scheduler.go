package main

import (
	"math/rand/v2"
	"slices"
)

// scheduler generates one schedule from a seed. Each schedule draws its own action
// weights (swarm testing), and receiver sets are chosen from the cluster's state.
type scheduler struct {
	source   *rand.PCG
	random   *rand.Rand
	cluster  cluster
	actions  []action
	previous slotSet // the last set drawn
	quorum   slotSet // receivers of the last Prepare

	widePercent int // probability that an inline write of this schedule is wide
}

func newScheduler() *scheduler {
	source := rand.NewPCG(0, 0)
	return &scheduler{source: source, random: rand.New(source)}
}

var (
	baseWeights = [runFinalPhase]int{startBallot: 6, resendPrepare: 1, sendRecovery: 1, sendBatch: 3, sendCatchUp: 1,
		sendCertify: 5, resendMessage: 3, sendCommit: 2, copyHistory: 2, rebuildBlobs: 1, flushCommitted: 1, crashMembers: 2,
		revertAmnesiac: 2, replaceSlots: 2, expireStaged: 1, collectOverwritten: 2, resolveOutcome: 1, startRead: 3, continueRead: 1,
		deleteExtras: 3, startHandovers: 3, advanceHandovers: 4, damageTails: 2}
	deliverySizes = []int{0, 1, 1, 2, 3, 3, 4, 5, 6, 6, 7, 7, 7, 7, 7, 8, 9, 10}
	prepareSizes  = []int{4, 6, 7, 7, 7, 7, 7, 7, 8, 9, 10}
	readSizes     = []int{2, 4, 4, 5, 5, 5, 6, 6, 6, 7, 8}
)

func (s *scheduler) drawChance(denominator int) bool { return s.random.IntN(denominator) == 0 }

// drawInlineKind returns wideWrite or inlineWrite. With widePercent 0 it consumes no random number.
func (s *scheduler) drawInlineKind() batchKind {
	if s.widePercent > 0 && s.random.IntN(100) < s.widePercent {
		return wideWrite
	}
	return inlineWrite
}

// drawLag returns 0 with probability 1 - 1/denominator, and otherwise 1 to 4.
func (s *scheduler) drawLag(denominator int) int {
	if s.drawChance(denominator) {
		return 1 + s.random.IntN(1+s.random.IntN(4))
	}
	return 0
}

// drawSlots sorts the members of the map of epoch by a randomly chosen key and returns the first few.
func (s *scheduler) drawSlots(epoch int, sizes ...int) slotSet {
	c := &s.cluster
	size, mode, noise := sizes[s.random.IntN(len(sizes))], s.random.IntN(13), s.random.Uint64()
	subject := c.decided
	if s.drawChance(3) {
		subject = c.chains[s.random.IntN(len(c.chains))]
	}
	descending := s.drawChance(4) || size <= N-K && s.drawChance(4)
	var keys [N]int
	for slot := range N {
		m, key := c.getMember(epoch, slot), 0
		switch mode {
		case 0, 1, 2: // least knowledge of subject first
			key = (m.history & subject).getVersion() + (m.getCovered() & subject).getVersion() + (m.committed & subject).getVersion()
		case 3:
			key = int(m.promised)
		case 4:
			key = int(m.certificate.ballot)<<6 | int(m.certificate.version)
		case 5:
			key = int(s.previous >> slot & 1)
		case 6:
			key = int(^s.previous >> slot & 1)
		case 7:
			key = -m.joinEpoch
		case 8:
			key = (m.fragments & subject).getVersion() + (m.extras&subject | genesis).getVersion()
		case 9, 10:
			key = int(^s.quorum >> slot & 1)
		case 11: // fewest certificates for subject first
			key = (m.getCovered() & subject).getVersion()
		}
		if descending {
			key = -key
		}
		keys[slot] = key<<10 | int(noise>>(6*slot)&63)<<4 | slot
	}
	slices.Sort(keys[:])
	s.previous = 0
	for _, key := range keys[:size] {
		s.previous |= 1 << (key & 15)
	}
	return s.previous
}

func (s *scheduler) emitAction(a action) {
	if s.cluster.violation == "" {
		a.label = len(s.actions)
		s.actions = append(s.actions, a)
		s.cluster.applyAction(a)
	}
}

// drawAction fills in the parameters of an action of the given kind.
func (s *scheduler) drawAction(kind actionKind, inlineOnly bool) action {
	c := &s.cluster
	a := action{kind: kind, target: -1, sources: allSlots, option: s.drawChance(2), lag: s.drawLag(4), path: s.random.IntN(3) / 2}
	epoch, sizes := max(0, c.getEpoch()-a.lag), deliverySizes
	if !inlineOnly && s.drawChance(2) {
		a.batchKind = batchKind(s.random.IntN(int(wideWrite)))
	}
	if a.batchKind == inlineWrite {
		a.batchKind = s.drawInlineKind()
	}
	if count := len(c.coordinators); count > 0 {
		co := &c.coordinators[max(0, count-1-s.drawLag(5))]
		if a.target = co.label; kind >= resendPrepare && kind <= sendCommit {
			epoch = co.mapEpoch
		}
	}
	switch kind {
	case startBallot:
		sizes, a.option = prepareSizes, s.drawChance(10)
	case sendRecovery, sendBatch, copyHistory, rebuildBlobs:
		if s.drawChance(4) || a.batchKind == stagedWrite {
			a.sources = s.drawSlots(epoch, prepareSizes...)
		}
	case resendMessage:
		if len(c.messages) > 0 {
			a.target = c.messages[s.random.IntN(len(c.messages))].label
		}
	case revertAmnesiac:
		a.lag = s.random.IntN(8)
	case replaceSlots, damageTails:
		epoch, sizes = c.getEpoch(), []int{1, 1, 1, 2, 3, 4, 4}
	case startHandovers:
		epoch, sizes, a.lag, a.option = c.getEpoch(), []int{1, 1, 1, 2, 2, 3, 4, 6}, s.random.IntN(5), s.drawChance(4)
	case advanceHandovers:
		epoch, sizes, a.lag = c.getEpoch(), []int{3, 5, 10, 10}, s.random.IntN(3)
	case startRead:
		sizes, a.lag = readSizes, s.drawLag(2)
		epoch = max(0, c.getEpoch()-a.lag)
	case continueRead:
		if len(c.readers) > 0 {
			a.target = c.readers[s.random.IntN(len(c.readers))].label
		}
	}
	if a.slots = s.drawSlots(epoch, sizes...); kind == startBallot {
		s.quorum = a.slots
	}
	if kind >= sendRecovery && kind <= sendCertify && s.drawChance(4) {
		a.slots = s.quorum
	} else if joining := allSlots &^ c.getVotingSlots(); kind == sendRecovery && joining != 0 && s.drawChance(3) {
		a.slots = joining
	} else if kind == startHandovers && s.drawChance(4) {
		a.slots |= 1 // the amnesiac
	} else if kind == startHandovers && len(c.handovers) > 0 && s.drawChance(4) {
		a.slots = 1 << c.handovers[len(c.handovers)-1].slot
	}
	if kind == revertAmnesiac && c.witnesses != nil && !s.drawChance(3) {
		a.slots = allSlots
	}
	return a
}

// emitStaleReads reads, with the map of each epoch, from exactly those members that show
// neither the last decided write of a path nor a newer epoch.
func (s *scheduler) emitStaleReads() {
	c := &s.cluster
	for path := range finalPhasePath {
		index := c.getPathState(c.decided, path)
		for epoch := 0; index >= 0 && epoch <= c.getEpoch(); epoch++ {
			var stale slotSet
			for slot := range N {
				if m := c.getMember(epoch, slot); m.voting && !m.history.hasIndex(index) && m.promised.getEpoch() <= epoch {
					stale |= 1 << slot
				}
			}
			if stale.countSlots() > N-W {
				s.emitAction(action{kind: startRead, path: path, lag: c.getEpoch() - epoch, slots: stale})
			}
		}
	}
}

// emitPartialHolders makes the members in slots copy the decided chain, repair or delete fragments, and lose
// committed. That leaves holders with two, one or no fragment of a tentative wide batch.
func (s *scheduler) emitPartialHolders(target int, slots slotSet) {
	s.emitAction(action{kind: sendCommit, target: target, slots: slots})
	for _, kind := range []actionKind{copyHistory, rebuildBlobs, deleteExtras} {
		if s.drawChance(2) {
			s.emitAction(action{kind: kind, slots: slots, sources: allSlots, option: true})
		}
	}
	s.emitAction(action{kind: crashMembers, slots: allSlots})
}

// emitMachineLoss starts handovers of the repaired allocation, interleaves their steps with
// other actions, and then destroys N-K machines, or one fewer if the amnesiac has reverted.
func (s *scheduler) emitMachineLoss() {
	c := &s.cluster
	s.emitAction(action{kind: flushCommitted, slots: allSlots})
	s.emitAction(s.drawAction(startHandovers, true))
	kinds := []actionKind{startHandovers, advanceHandovers, advanceHandovers, startBallot, startBallot, sendBatch,
		sendCertify, sendCommit, resendMessage, copyHistory, crashMembers, revertAmnesiac}
	if c.witnesses != nil {
		// A reverted member's undone tail delays reads until it has caught up, which checkMachineLoss does not wait for.
		kinds = kinds[:len(kinds)-1]
	}
	for range s.random.IntN(10) {
		a := s.drawAction(kinds[s.random.IntN(len(kinds))], true)
		a.batchKind = emptyBatch
		if s.emitAction(a); a.kind == startBallot {
			a = s.drawAction(sendRecovery, true)
			a.target, a.batchKind = len(s.actions)-1, emptyBatch
			s.emitAction(a)
		}
	}
	loss, lossCount := action{kind: loseMachines}, N-K
	if c.hasReverted {
		lossCount--
	}
	for loss.slots.countSlots()+loss.sources.countSlots() < lossCount {
		if index := s.random.IntN(N + len(c.handovers)); index < N {
			loss.slots |= 1 << index
		} else {
			loss.sources |= 1 << c.handovers[index-N].slot
		}
	}
	s.emitAction(loss)
}

// runSchedule generates and executes the schedule for seed, and returns its violation or "".
func (s *scheduler) runSchedule(v variant, seed uint64) string {
	c := &s.cluster
	s.source.Seed(seed, 0x9e3779b97f4a7c15)
	s.actions, s.previous, s.quorum = s.actions[:0], 0, 0
	c.resetState(v)
	weights, total := baseWeights, 0
	for kind := range weights {
		if kind == int(deleteExtras) && v.mode == narrowOnly {
			weights[kind] = total
			continue
		}
		if isDamage := kind == int(damageTails); isDamage && !v.hasWidths() || !isDamage && kind >= int(startHandovers) && v.handoverLimit == 0 {
			weights[kind] = total // draws no random number, so the seeds of these variants are stable
			continue
		}
		factor := []int{0, 0, 1, 1, 1, 3}[s.random.IntN(6)]
		switch {
		case kind == int(sendCertify) && v.mode == wideOnly:
			factor = 0
		case kind == int(startBallot) || kind == int(sendCertify) || kind == int(startHandovers):
			factor = max(factor, 1)
		case kind == int(revertAmnesiac) && !v.amnesia || kind == int(replaceSlots) && v.replacements == 0:
			factor = 0
		}
		total += weights[kind] * factor
		weights[kind] = total
	}
	inlineOnly := s.drawChance(2)
	if s.widePercent = 0; v.mode == mixed {
		s.widePercent = []int{25, 50, 50, 75, 90}[s.random.IntN(5)]
	}
	for step, stepCount := 0, 4+s.random.IntN(10+s.random.IntN(60)); step < stepCount && c.violation == ""; step++ {
		index, _ := slices.BinarySearch(weights[:], 1+s.random.IntN(total))
		if step == 0 {
			index = int(startBallot)
		}
		a := s.drawAction(actionKind(index), inlineOnly)
		s.emitAction(a)
		if a.kind == startBallot && !s.drawChance(8) {
			a = s.drawAction(sendRecovery, inlineOnly)
			a.target = len(s.actions) - 1
			s.emitAction(a)
		}
		if v.witnesses != nil && v.amnesia && s.drawChance(16) {
			s.emitLostPromise()
		}
		if a.kind == revertAmnesiac || s.drawChance(8) {
			s.emitStaleReads()
		}
		if v.mode != narrowOnly && a.kind >= sendRecovery && a.kind <= sendCommit && s.drawChance(12) {
			s.emitPartialHolders(a.target, a.slots)
		}
		// Drive a ballot whose chain conflicts with a decided batch towards its own decision.
		if co := &c.coordinators[len(c.coordinators)-1]; a.kind == sendRecovery && co.chain.hasConflict(c.decided) {
			s.emitAction(action{kind: sendCatchUp, target: co.label, slots: allSlots})
			s.emitAction(action{kind: sendCertify, target: co.label, slots: allSlots})
		}
	}
	s.emitAction(action{kind: runFinalPhase, slots: s.drawSlots(c.getEpoch(), W), sources: s.drawSlots(c.getEpoch(), N-K),
		batchKind: s.drawInlineKind()})
	if v.handoverLimit > 0 && c.violation == "" {
		s.emitMachineLoss()
	}
	c.statistics[scheduleCount]++
	c.statistics[actionCount] += int64(len(s.actions))
	if v.checksOnlyFastPath() && getInvariantName(c.violation) != fastPathInvariant {
		return ""
	}
	return c.violation
}
