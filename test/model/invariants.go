package main

// checkInvariants runs after every action.
func (c *cluster) checkInvariants() {
	var stored [N]batchSet
	for i := range c.members {
		m := &c.members[i]
		stored[m.slot] |= m.stored
		if !c.decided.hasAll(m.committed) || !m.history.hasAll(m.committed) {
			c.reportViolation("committed: slot %d has committed %v and history %v; decided is %v", m.slot, m.committed, m.history, c.decided)
		}
	}
	for rest := c.getBlobs(c.decided); rest != 0; rest &= rest - 1 {
		if count := countSets(&stored, rest.getFirst()); count < W {
			c.reportViolation("durability: decided blob %d is stored and not garbage-collected on %d slots, expected at least %d",
				rest.getFirst(), count, W)
		}
	}
	if applied := c.notApplied & c.decided; applied != 0 {
		c.reportViolation("exactly-once: %v was reported as not applied and is decided", applied)
	}
}

// checkRead verifies that the chain result is a linearizable outcome of r, and that
// the K fragments which r decodes belong to one blob.
func (c *cluster) checkRead(r *reader, result batchSet) {
	actual, expected := c.getPathState(result, r.path), c.getPathState(r.decidedAtStart, r.path)
	if actual < expected || !c.decided.hasAll(result) {
		c.reportViolation("linearizability: read of path %d returned the state at %v; B%d was decided before it started",
			r.path, result, expected)
	}
	var decoded batchSet
	fragmentCount := 0
	for slot := 0; slot < N && actual >= 0 && fragmentCount < K; slot++ {
		reply, index := &r.replies[slot], actual
		if c.rules.has(decodeIgnoresBlobID) {
			index = c.getPathState(reply.committed, r.path)
		}
		if r.replied.hasSlot(slot) && index >= 0 && reply.fragments&c.getBlobs(1<<index) != 0 {
			decoded |= c.getBlobs(1 << index)
			fragmentCount++
		}
	}
	if fragmentCount == K && decoded&(decoded-1) != 0 {
		c.reportViolation("mixed-versions: read of path %d decoded fragments of blobs %v", r.path, decoded)
	}
}

// checkAllRecoveries verifies step 2 for every set of replies that a new ballot can collect now:
// it waits only with fewer than W replies, keeps the decided chain, and can rebuild what it must send.
func (c *cluster) checkAllRecoveries() {
	voting := c.getVotingSlots()
	joiningCount := N - voting.countSlots()
	var buffer [N]replica
	for used := voting; used != 0 && c.violation == ""; used = (used - 1) & voting {
		if used.countSlots() < K || used.countSlots()+joiningCount < W {
			continue
		}
		replies := buffer[:0]
		for slot := range N {
			if used.hasSlot(slot) {
				replies = append(replies, c.makeReply(c.getCurrentMember(slot)))
			}
		}
		switch plan := c.planAnyRecovery(replies, joiningCount); {
		case plan.blocked && len(selectIntact(replies)) >= W:
			c.reportViolation("liveness: a recovery from replies %v is blocked", used)
		case plan.blocked:
		case !plan.kept.hasAll(c.decided):
			c.reportViolation("agreement: a recovery from replies %v keeps %v; decided is %v", used, plan.kept, c.decided)
		default:
			c.checkRebuild(replies, used, plan)
		}
	}
}

// checkRebuild verifies that replies, from the slots in used, have K fragments of each batch in plan.rebuild.
func (c *cluster) checkRebuild(replies []replica, used slotSet, plan recoveryPlan) {
	if lacking := plan.rebuild &^ c.getRebuildable(replies, plan.rebuild); lacking != 0 {
		c.reportViolation("rebuild: a recovery from replies %v keeps %v and has fewer than %d fragments of %v", used, plan.kept, K, lacking)
	}
}

// completeWrite runs a recovery and one inline write on the slots in up, without message loss.
func (c *cluster) completeWrite(up slotSet) {
	if c.violation != "" {
		return
	}
	voting := (c.getVotingSlots() & up).countSlots()
	index := c.addCoordinator(action{label: -1, slots: up})
	co := &c.coordinators[index]
	msg, result := c.startRecovery(co, up, false)
	if result == recoveryLacksQuorum && voting < K || result == recoveryBlocked && up != allSlots {
		c.statistics[finalRecoveryWaitCount]++ // fewer than W voting members are up
		return
	}
	if result == recoveryStarted {
		msg.coordinator = index
		c.appendBatch(co, &msg, c.finalKind, finalPhasePath, 0)
		c.deliverMessage(&msg, up)
		if co.decided != co.chain && c.wide.hasAll(msg.fragments) {
			c.reportViolation("one-round: Accept %v has no narrow fragments and is not decided by slots %v", co.chain, up)
		} else if co.decided != co.chain {
			c.deliverMessage(&message{coordinator: index, certified: c.getCertifiable(co)}, up)
		}
	}
	if result != recoveryStarted || co.decided != co.chain {
		reason := [...]string{"no decision", "no quorum", "blocked", "a kept batch cannot be rebuilt"}[result]
		c.reportViolation("liveness: write failed with slots %v up, %d of them voting: %s", up, voting, reason)
		return
	}
	c.deliverCommit(co, co.decided, up)
	c.checkInvariants()
}

// checkConvergence repairs all members and compares them. It returns the decided blobs that exist.
func (c *cluster) checkConvergence() batchSet {
	c.completeWrite(allSlots)
	available := c.rebuildFragments(allSlots, allSlots, false)
	for slot := range N {
		if m := c.getCurrentMember(slot); !m.voting || m.history != c.decided || m.committed != c.decided || !m.fragments.hasAll(available) {
			c.reportViolation("convergence: slot %d has voting=%t, history %v, committed %v; expected %v",
				slot, m.voting, m.history, m.committed, c.decided)
		}
	}
	return available
}

// checkLiveness is the final phase: a write with only the W slots in up; convergence of all
// members; the permanent loss of the slots in lost; reads; replacement and rebuild.
func (c *cluster) checkLiveness(up, lost slotSet) {
	if c.completeWrite(up); c.violation != "" {
		return
	}
	available := c.checkConvergence()
	if c.violation != "" {
		return
	}
	for rest := c.getLiveBlobs(c.decided) &^ available; rest != 0; rest &= rest - 1 {
		var faulty slotSet
		for i := range c.members {
			if m := &c.members[i]; (m.stored &^ c.getCurrentMember(m.slot).fragments).hasIndex(rest.getFirst()) {
				faulty |= 1 << m.slot
			}
		}
		if faulty.countSlots() < 2 {
			c.reportViolation("durability: blob %d is lost after faults on slots %v only", rest.getFirst(), faulty)
		}
		c.statistics[blobLostToTwoFaultsCount]++
	}
	for path := range pathCount {
		r := reader{mapEpoch: c.getEpoch(), path: path, coordinator: -1, decidedAtStart: c.decided}
		if c.deliverRead(&r, allSlots&^lost); !r.done {
			c.reportViolation("liveness: read of path %d is blocked after the loss of slots %v", path, lost)
		}
	}
	for slot := range N {
		if lost.hasSlot(slot) {
			c.replaceMember(slot, true, false)
		}
	}
	if c.repairedBlobs = c.checkConvergence(); !c.repairedBlobs.hasAll(available & c.getLiveBlobs(c.decided)) {
		c.reportViolation("durability: blobs %v cannot be rebuilt after the loss of slots %v", available&^c.repairedBlobs, lost)
	}
}
