package main

import "slices"

type handoverStep int

const (
	stopPredecessor handoverStep = iota
	readState
	installState
	raiseEpoch
)

// handover moves one slot from predecessor to successor, both indexes of cluster.members.
type handover struct {
	slot, predecessor, successor int
	stepCount                    int     // completed steps
	state                        replica // the transfer; it stays deliverable forever
	isCanceled                   bool
}

// getHandoverSteps returns the order of the steps under c.rules.
func (c *cluster) getHandoverSteps() []handoverStep {
	switch {
	case c.rules.has(drainedSlotJoins):
		return []handoverStep{raiseEpoch}
	case c.rules.has(epochFirst):
		return []handoverStep{raiseEpoch, stopPredecessor, readState, installState}
	case c.rules.has(readBeforeStop):
		return []handoverStep{readState, stopPredecessor, installState, raiseEpoch}
	case c.rules.has(votesBeforeInstall):
		return []handoverStep{stopPredecessor, readState, raiseEpoch, installState}
	}
	return []handoverStep{stopPredecessor, readState, installState, raiseEpoch}
}

// isAnswering returns false if r ignores Prepare, Accept, Certify, staging and reads.
func (r *replica) isAnswering() bool { return !r.stopped && !r.awaitsState }

func (c *cluster) getAnsweringSlots(epoch int) (answering slotSet) {
	for slot := range N {
		if c.getMember(epoch, slot).isAnswering() {
			answering |= 1 << slot
		}
	}
	return answering
}

func (c *cluster) isCurrentMember(index int) bool {
	return c.maps[c.getEpoch()][c.members[index].slot] == index
}

// findPredecessor returns the predecessor of the current member of slot, or nil if it has none.
func (c *cluster) findPredecessor(slot int) *member {
	for i := range c.handovers {
		if h := &c.handovers[i]; h.slot == slot && c.isCurrentMember(h.successor) {
			return &c.members[h.predecessor]
		}
	}
	return nil
}

// getIntactSlots returns the slots that vote, or would without a handover in progress.
// Only the other slots count towards the limit of N-K faults.
func (c *cluster) getIntactSlots() slotSet {
	intact := c.getVotingSlots()
	for slot := 0; slot < N && c.rules.has(epochFirst); slot++ {
		if predecessor := c.findPredecessor(slot); predecessor != nil && predecessor.voting {
			intact |= 1 << slot
		}
	}
	return intact
}

// addHandover creates a successor for slot, with a background copy of the committed data.
// With sameAddress the successor is the predecessor's own machine, which is how a drain is canceled.
func (c *cluster) addHandover(slot int, sameAddress bool) {
	predecessor := c.getCurrentMember(slot)
	successor := member{slot: slot, replica: makeEmptyReplica(false), hasSameAddress: sameAddress && !c.rules.has(epochFirst|drainedSlotJoins)}
	successor.history, successor.committed, successor.flushed = predecessor.committed, predecessor.committed, predecessor.committed
	successor.storeFragments(predecessor.fragments & c.getBlobs(predecessor.committed))
	c.handovers = append(c.handovers, handover{slot: slot, predecessor: c.maps[c.getEpoch()][slot], successor: len(c.members)})
	c.members = append(c.members, successor)
	if c.tracing {
		c.logStep("handover %d of slot %d: background copy of %v", len(c.handovers)-1, slot, successor.committed)
	}
}

// advanceHandover runs the next step of handover index. After the last step it delivers the transfer again.
func (c *cluster) advanceHandover(index int) {
	h, steps := &c.handovers[index], c.getHandoverSteps()
	predecessor, step := &c.members[h.predecessor], installState
	if h.stepCount < len(steps) {
		step = steps[h.stepCount]
	}
	switch {
	case h.isCanceled:
		return
	case step == stopPredecessor, step == readState:
		if step == stopPredecessor || !c.rules.has(readBeforeStop) {
			predecessor.stopped = true
		}
		if step == readState {
			h.state = predecessor.replica
		}
		if c.tracing && step == readState {
			c.logStep("handover %d: the predecessor in slot %d sends history %v, voting=%t", index, h.slot, h.state.history, h.state.voting)
		} else if c.tracing {
			c.logStep("handover %d: the predecessor in slot %d stops", index, h.slot)
		}
	case step == installState:
		c.installTransfer(index)
	case step == raiseEpoch:
		isReplaced := !c.isCurrentMember(h.predecessor) && !c.rules.has(ignoresReplacement)
		isPending := c.rules.has(epochFirst) && !predecessor.voting && !c.rules.has(drainsPendingSuccessor)
		if h.isCanceled = isReplaced || isPending; !h.isCanceled {
			c.activateSuccessor(index)
		}
	}
	h.stepCount++
}

// installTransfer replaces the state of the successor of handover index by the transfer, if the rules allow it.
func (c *cluster) installTransfer(index int) {
	h := &c.handovers[index]
	predecessor, successor, state := &c.members[h.predecessor], &c.members[h.successor], h.state
	allowed := successor.joinEpoch == 0 || c.rules.has(installsAfterEpoch) || successor.awaitsState ||
		c.rules.has(votesBeforeInstall) && !successor.hasAccepted ||
		c.rules.has(pendingSuccessorJoins) && !successor.voting && !successor.hasAccepted && !successor.stopped
	if !allowed || state.history == 0 {
		return
	}
	if c.rules.has(transferOmitsTail) {
		state.history = state.committed
		state.certificate.version = min(state.certificate.version, int32(state.history.getVersion()))
	}
	if c.rules.has(transferOmitsCertificate) {
		state.certificate = certificate{}
	}
	if c.rules.has(transferOmitsTailFragments) {
		state.fragments &^= state.history &^ state.committed & c.inline
	}
	if c.rules.has(transferOmitsUndone) {
		state.fragments &^= state.undone & c.inline
		state.undone = 0
	}
	if c.rules.has(transferOmitsStaged) {
		state.fragments &= c.inline | c.getBlobs(state.history|state.undone)
	}
	if c.rules.has(transferOmitsCommitted) {
		state.committed = genesis
	}
	state.voting = state.voting || c.rules.has(joiningPredecessorVotes)
	state.promised, state.flushed = successor.promised, state.committed
	state.stopped, state.awaitsState, state.hasAccepted = successor.stopped, false, false
	// From here on the durability check counts the successor's fragments instead of the predecessor's.
	successor.stored |= predecessor.stored &^ (h.state.fragments &^ state.fragments)
	predecessor.stored = 0
	previous := successor.replica
	successor.replica = state
	if c.rules.has(epochFirst) { // the successor may have been repaired since it entered the map
		successor.fragments |= previous.fragments
		c.copyCommitted(successor, previous.committed)
		successor.flushed = successor.committed
	}
	c.statistics[transferCount]++
	if c.tracing {
		c.logStep("handover %d: the successor in slot %d installs history %v, voting=%t", index, h.slot, successor.history, successor.voting)
	}
}

// activateSuccessor raises the epoch and puts the successor of handover index into the map.
func (c *cluster) activateSuccessor(index int) {
	h, next := &c.handovers[index], c.maps[c.getEpoch()]
	predecessor, successor := &c.members[h.predecessor], &c.members[h.successor]
	if successor.hasSameAddress && predecessor.successor == 0 {
		predecessor.successor = h.successor
	}
	next[h.slot] = h.successor
	c.maps = append(c.maps, next)
	c.handoverEpochCount++
	successor.joinEpoch = c.getEpoch()
	if !c.rules.has(successorAcceptsOldEpoch) {
		successor.promised = makeBallot(successor.joinEpoch, 0, 0)
	}
	successor.awaitsState = c.rules.has(epochFirst) && !c.rules.has(pendingSuccessorJoins)
	successor.voting = successor.voting || c.rules.has(votesBeforeInstall) && h.state.voting
	// An amnesiac successor can also revert to a copy of any earlier state of its predecessor.
	for _, snapshot := range predecessor.snapshots {
		if snapshot.isAnswering() {
			successor.snapshots = append(successor.snapshots, snapshot)
		}
	}
	if c.tracing {
		c.logStep("handover %d: epoch %d names the successor in slot %d (same address: %t)",
			index, c.getEpoch(), h.slot, successor.hasSameAddress)
	}
}

// applyHandoverAction starts handovers for a.slots, or advances theirs by 1 + a.lag steps.
// A start runs a.lag steps. a.option selects the same address at a start, and otherwise every handover of a slot instead of its newest.
func (c *cluster) applyHandoverAction(a action) {
	stepCount, slots := 1+a.lag, a.slots
	if a.kind == startHandovers {
		stepCount, slots = a.lag, 0
		for slot := range N {
			if a.slots.hasSlot(slot) && len(c.handovers) < c.handoverLimit {
				c.addHandover(slot, a.option)
				slots |= 1 << slot
			}
		}
	}
	for index, h := range slices.Backward(c.handovers) {
		for step := 0; step < stepCount && slots.hasSlot(h.slot); step++ {
			c.advanceHandover(index)
		}
		if a.kind == startHandovers || !a.option {
			slots &^= 1 << h.slot
		}
	}
}

// finishHandovers completes every handover that is not canceled.
func (c *cluster) finishHandovers() {
	for index := range c.handovers {
		h := &c.handovers[index]
		for !h.isCanceled && h.stepCount < len(c.getHandoverSteps()) {
			c.advanceHandover(index)
		}
		if !h.isCanceled && c.rules.has(epochFirst) {
			c.installTransfer(index) // an amnesiac successor may have lost the first delivery
		}
	}
}

// getFullyRepairedBlobs returns the live blobs, and whether every slot except a reverted amnesiac has one voting
// machine with all decided writes flushed, no undecided write, and the fragments of c.repairedBlobs that are live.
func (c *cluster) getFullyRepairedBlobs() (blobs batchSet, isRepaired bool) {
	writes := c.writesToPath[0] | c.writesToPath[1] | c.writesToPath[finalPhasePath]
	blobs = c.getLiveBlobs(c.decided) & c.repairedBlobs
	hasReplica := func(m *member) bool {
		return m != nil && m.voting && m.flushed.hasAll(c.decided&writes) && m.fragments.hasAll(blobs)
	}
	for slot := range N {
		m := c.getCurrentMember(slot)
		if slot == 0 && c.hasReverted {
			continue
		}
		if !c.decided.hasAll(m.history&writes) || !hasReplica(m) && !hasReplica(c.findPredecessor(slot)) {
			return 0, false
		}
	}
	return blobs, blobs != 0
}

// checkMachineLoss destroys the current members of the slots in lostMembers, and the predecessors and successors
// outside the current map of the slots in lostOthers. A fully repaired allocation must be readable once the
// remaining handovers finish, and writable after replacement. A reverted amnesiac counts as one of the N-K faults.
func (c *cluster) checkMachineLoss(lostMembers, lostOthers slotSet) {
	faultCount := lostMembers.countSlots() + lostOthers.countSlots()
	if c.hasReverted {
		faultCount++
	}
	blobs, isRepaired := c.getFullyRepairedBlobs()
	if !isRepaired || faultCount > N-K {
		return
	}
	if c.tracing {
		c.logStep("loss of the members in slots %v, and of the other machines of slots %v", lostMembers, lostOthers)
	}
	c.statistics[machineLossCount]++
	if c.getAnsweringSlots(c.getEpoch())&c.getVotingSlots()|lostMembers != allSlots {
		c.statistics[machineLossInWindowCount]++
	}
	for i := range c.handovers {
		h := &c.handovers[i]
		h.isCanceled = h.isCanceled || (lostMembers | lostOthers).hasSlot(h.slot)
	}
	c.finishHandovers()
	up := c.getAnsweringSlots(c.getEpoch()) &^ lostMembers
	for slot := range N { // a predecessor serves its fragments for repair
		if m, predecessor := c.getCurrentMember(slot), c.findPredecessor(slot); predecessor != nil && !lostOthers.hasSlot(slot) &&
			c.rules.has(epochFirst|drainedSlotJoins) {
			m.storeFragments(predecessor.fragments & blobs)
		}
	}
	for path := range pathCount {
		r := reader{mapEpoch: c.getEpoch(), path: path, coordinator: -1, decidedAtStart: c.decided}
		if c.deliverRead(&r, up); !r.done {
			c.reportViolation("machine-loss: read of path %d is blocked with voting slots %v", path, c.getVotingSlots()&up)
		}
	}
	if available := c.rebuildFragments(0, up, false); !available.hasAll(blobs) {
		c.reportViolation("machine-loss: blobs %v have fewer than %d fragments on slots %v", blobs&^available, K, up)
	}
	if c.violation != "" {
		return
	}
	for slot := range N {
		if !up.hasSlot(slot) {
			c.replaceMember(slot, true, false)
		}
	}
	if rebuilt := c.checkConvergence(); !rebuilt.hasAll(blobs & c.getLiveBlobs(c.decided)) {
		c.reportViolation("machine-loss: blobs %v cannot be rebuilt after replacement", blobs&^rebuilt)
	}
}
