package main

import (
	"cmp"
	"fmt"

	"github.com/picoleta/ostraka/internal/replication/quorum"
)

type batchKind int

const (
	inlineWrite batchKind = iota // narrow: one fragment for each member
	metadataWrite
	stagedWrite
	abortUpload
	emptyBatch
	wideWrite // inline, with two fragments for each member
)

type batch struct {
	kind        batchKind
	epoch, blob int

	ballot           ballot
	witnesses        [N]runID
	width            quorum.Width // 0 unless the variant has widths
	needsCertificate bool
	covered          batchSet
}

type member struct {
	replica
	slot, joinEpoch int
	currentRun      runID     // drawn by getRunID
	successor       int       // member that reuses this address after a disk wipe; 0 if none
	hasSameAddress  bool      // successor of a handover on its predecessor's machine
	stored          batchSet  // checker state: blobs stored and not garbage-collected
	snapshots       []replica // earlier states, recorded for the amnesiac only
}

type coordinator struct {
	label, mapEpoch  int
	ballot           ballot
	replies          [N]replica
	replied, joining slotSet
	plan             recoveryPlan
	chain, decided   batchSet    // 0 before recovery step 3, and before the first decision
	accepted         [N]batchSet // acknowledgements by slot
	stored           [N]batchSet
	certified        [N]batchSet

	witnesses    [N]runID
	isNextNarrow bool
	nextWidth    quorum.Width
	fastDecided  batchSet // checker state
}

// message is an Accept, or a Certify if parent is 0. It stays deliverable forever.
type message struct {
	label, coordinator       int
	parent, chain, fragments batchSet // a wide batch in fragments has both its fragments
	committed                batchSet // copied first to a member that lacks parent
	certified                batchSet // 0 if there is no certificate
	isRecovery               bool
}

type reader struct {
	label, mapEpoch, path int
	coordinator           int      // index of the coordinator that reads, or -1
	decidedAtStart        batchSet // checker state
	replies               [N]replica
	replied               slotSet
	done                  bool
}

const (
	pathCount      = 3
	finalPhasePath = 2 // written by the final phase only, so that it overwrites nothing under test
)

// cluster is the global state of one schedule.
type cluster struct {
	variant
	batches      []batch
	chains       []batchSet
	inline       batchSet
	wide         batchSet // subset of inline
	narrow       batchSet // subset of inline: with witnesses, those that their own ballot sends without extra fragments
	writesToPath [pathCount]batchSet
	members      []member
	maps         [][N]int // member index by epoch and slot
	coordinators []coordinator
	messages     []message
	readers      []reader
	maxCounter   int
	lastRunID    runID
	finalKind    batchKind // kind of the writes of the final phase
	decided      batchSet  // checker state: longest decided chain
	notApplied   batchSet  // checker state: batches reported as not applied
	violation    string
	statistics   statistics
	tracing      bool
	trace        []string

	copiedSlots slotSet // slots with an original that runs beside its copy
	hasZombie   bool
	// damagedSlots have had damaged fragments.
	damagedSlots slotSet

	handovers          []handover
	handoverEpochCount int      // epochs that handovers raised
	repairedBlobs      batchSet // checker state: blobs that the final phase repaired
	hasReverted        bool     // checker state: the amnesiac reverted after the final phase
}

func (c *cluster) resetState(v variant) {
	*c = cluster{variant: v, decided: genesis, statistics: c.statistics, tracing: c.tracing,
		batches: append(c.batches[:0], batch{kind: emptyBatch}), chains: append(c.chains[:0], genesis),
		members: c.members[:0], maps: append(c.maps[:0], [N]int{}),
		coordinators: c.coordinators[:0], messages: c.messages[:0], readers: c.readers[:0], handovers: c.handovers[:0]}
	for slot := range N {
		c.maps[0][slot] = slot
		c.members = append(c.members, member{slot: slot, replica: makeEmptyReplica(true)})
	}
}

func makeEmptyReplica(voting bool) replica {
	return replica{voting: voting, history: genesis, committed: genesis, flushed: genesis}
}

func (c *cluster) getEpoch() int { return len(c.maps) - 1 }

// getMember returns the member that answers at the address which the map of epoch lists for slot.
func (c *cluster) getMember(epoch, slot int) *member {
	m := &c.members[c.maps[epoch][slot]]
	for m.successor != 0 {
		m = &c.members[m.successor]
	}
	return m
}

func (c *cluster) getCurrentMember(slot int) *member { return c.getMember(c.getEpoch(), slot) }

func (c *cluster) getVotingSlots() (voting slotSet) {
	for slot := range N {
		if c.getCurrentMember(slot).voting {
			voting |= 1 << slot
		}
	}
	return voting
}

func (c *cluster) reportViolation(format string, arguments ...any) {
	if c.violation == "" && !c.ignoresViolation(format) {
		c.violation = fmt.Sprintf(format, arguments...)
	}
}

func (c *cluster) logStep(format string, arguments ...any) {
	c.trace = append(c.trace, fmt.Sprintf(format, arguments...))
}

func countSets(sets *[N]batchSet, index int) (count int) {
	for _, set := range sets {
		count += int(set >> index & 1)
	}
	return count
}

// Members.

func (m *member) storeFragments(blobs batchSet) {
	m.fragments |= blobs
	m.damaged &^= blobs
	m.stored |= blobs
}

func (m *member) deleteFragments(blobs batchSet) {
	m.fragments &^= blobs
	m.stored &^= blobs
	m.extras &^= blobs
}

// getBlobs returns the blob IDs that the writes in batches name.
func (c *cluster) getBlobs(batches batchSet) batchSet {
	blobs := batches & c.inline
	for rest := batches &^ c.inline; rest != 0; rest &= rest - 1 {
		if b := c.batches[rest.getFirst()]; b.kind == stagedWrite {
			blobs |= 1 << b.blob
		}
	}
	return blobs
}

// getLiveBlobs returns the blob IDs in chain that no later batch overwrites or deletes.
func (c *cluster) getLiveBlobs(chain batchSet) (blobs batchSet) {
	for path := range pathCount {
		if index := c.getPathState(chain, path); index >= 0 {
			blobs |= c.getBlobs(1 << index)
		}
	}
	return blobs
}

// getAbortedBlobs returns the blob IDs that the abort records in batches name.
func (c *cluster) getAbortedBlobs(batches batchSet) (blobs batchSet) {
	for rest := batches &^ c.inline; rest != 0; rest &= rest - 1 {
		if b := c.batches[rest.getFirst()]; b.kind == abortUpload {
			blobs |= 1 << b.blob
		}
	}
	return blobs
}

// collectGarbage deletes every fragment of m as early as the rules allow.
func (c *cluster) collectGarbage(m *member) {
	for rest := m.undone; rest != 0; rest &= rest - 1 {
		index := rest.getFirst()
		if c.chains[index].hasConflict(m.committed) || c.rules.has(deleteAtUndo) {
			m.undone &^= 1 << index
			stored := m.stored
			m.deleteFragments(1 << index & c.inline)
			if c.amnesia && m.slot == 0 && c.rules.has(deleteAtUndo) {
				m.stored = stored // an undo after a reverted promise is the amnesiac's fault, not garbage collection
			}
			if c.rules.has(stagedBlobCollectedWithBatch) {
				m.deleteFragments(c.getBlobs(1<<index) &^ c.getBlobs(m.history))
			}
		}
	}
	m.deleteFragments(c.getAbortedBlobs(m.committed))
}

// copyCommitted is the ballot-free repair of metadata. It never changes promised.
func (c *cluster) copyCommitted(m *member, chain batchSet) {
	if m.committed.hasAll(chain) {
		return
	}
	if c.rules.has(copyTruncatesTail) && m.history.hasAll(chain) {
		m.history = chain
		m.certificate.version = min(m.certificate.version, int32(chain.getVersion()))
	}
	m.mergeChain(chain, c.rules)
	m.committed = chain
	c.collectGarbage(m)
}

// handleMessage processes one Accept or Certify and returns true if m acknowledges it.
func (c *cluster) handleMessage(m *member, msg *message, b ballot) bool {
	if !m.raisePromise(b) {
		return false
	}
	if msg.parent == 0 {
		if !m.history.hasAll(msg.certified) {
			return false
		}
	} else {
		if !m.history.hasAll(msg.parent) {
			c.copyCommitted(m, msg.committed)
		}
		if !m.history.hasAll(msg.parent) || m.committed.hasConflict(msg.chain) && !c.rules.has(acceptUndoesCommitted) {
			return false
		}
		m.mergeChain(msg.chain, c.rules)
		m.storeFragments(msg.fragments)
		if msg.isRecovery && c.rules.has(keptWideSentNarrow) {
			m.extras |= msg.fragments & c.wide & (1 << msg.chain.getHead())
		} else {
			m.extras |= msg.fragments & c.getSentExtras(&c.coordinators[msg.coordinator])
		}
		if m.undone != 0 {
			c.collectGarbage(m)
		}
		if (msg.certified != 0 || msg.isRecovery) && c.batches[msg.chain.getHead()].epoch >= m.joinEpoch {
			m.voting = true
		}
	}
	if msg.certified != 0 {
		m.storeCertificate(certificate{b, int32(msg.certified.getVersion())})
	}
	m.hasAccepted = c.rules.has(pendingSuccessorJoins | votesBeforeInstall)
	return true
}

// Coordinators.

func (c *cluster) deliverPrepare(co *coordinator, slots slotSet) {
	for slot := range N {
		if m := c.getMember(co.mapEpoch, slot); slots.hasSlot(slot) && m.raisePromise(co.ballot) {
			if m.voting {
				co.replies[slot] = c.makeReply(m)
				if co.chain == 0 {
					co.witnesses[slot] = c.getRunID(m)
				}
				co.replied |= 1 << slot
				co.joining &^= 1 << slot
			} else if !co.replied.hasSlot(slot) {
				co.joining |= 1 << slot
			}
		} else if slots.hasSlot(slot) && c.rules.has(pendingAnswersJoining) && m.awaitsState && co.ballot >= m.promised &&
			!co.replied.hasSlot(slot) {
			co.joining |= 1 << slot
		}
	}
	if c.tracing {
		c.logStep("%v Prepare to %v: voting replies so far %v, joining %v", co.ballot, slots, co.replied, co.joining)
	}
}

type recoveryResult int

const (
	recoveryStarted recoveryResult = iota
	recoveryLacksQuorum
	recoveryBlocked
	recoveryLacksFragments
)

// countFragments returns the number of distinct fragments of the inline batch index in replies.
// Only holders supply the fragments of a wide batch.
func (c *cluster) countFragments(replies []replica, index int) (count int) {
	extraCount := int(c.getSentWidth(index)) - 1
	if c.hasDefect(omitsThirdFragment) {
		extraCount = 1
	}
	for i := range replies {
		if reply := &replies[i]; c.witnesses == nil && !c.wide.hasIndex(index) || (reply.history &^ reply.damaged).hasIndex(index) {
			count += int(reply.fragments>>index&1) + extraCount*int(reply.extras>>index&1)
		}
	}
	return count
}

// getRebuildable returns those of the inline batches that have at least K fragments in replies.
func (c *cluster) getRebuildable(replies []replica, batches batchSet) (rebuildable batchSet) {
	for rest := batches; rest != 0; rest &= rest - 1 {
		if c.countFragments(replies, rest.getFirst()) >= K {
			rebuildable |= 1 << rest.getFirst()
		}
	}
	return rebuildable
}

// startRecovery runs step 2 on the replies from the slots in used and builds the Accept of step 3.
func (c *cluster) startRecovery(co *coordinator, used slotSet, preferFragments bool) (message, recoveryResult) {
	used &= co.replied
	if used.countSlots() < K || (used|co.joining).countSlots() < W {
		return message{}, recoveryLacksQuorum
	}
	var buffer [N]replica
	var fragments [N]batchSet
	replies := buffer[:0]
	for slot := range N {
		if used.hasSlot(slot) {
			replies = append(replies, co.replies[slot])
			fragments[slot] = co.replies[slot].fragments
		}
	}
	plan := c.planAnyRecovery(replies, co.joining.countSlots())
	if plan.hasTwoHolderVerdict && plan.blocked {
		c.statistics[twoHolderWaitCount]++
	} else if plan.hasTwoHolderVerdict {
		c.statistics[twoHolderRollbackCount]++
	}
	if plan.blocked {
		return message{}, recoveryBlocked
	}
	tail := plan.kept &^ plan.base & c.inline
	rebuildable := c.getRebuildable(replies, tail)
	for rest := plan.rebuild & c.wide; rest != 0; rest &= rest - 1 {
		if c.countFragments(replies, rest.getFirst()) == K {
			c.statistics[threeHolderRebuildCount]++
		}
	}
	msg := message{parent: plan.base, committed: plan.base, chain: plan.kept,
		fragments: plan.rebuild, certified: plan.covered, isRecovery: true}
	if !rebuildable.hasAll(msg.fragments) && !c.rules.has(longestHistoryWins) {
		if c.mode != narrowOnly || c.witnesses != nil {
			c.checkRebuild(replies, used, plan)
		}
		return message{}, recoveryLacksFragments
	}
	if preferFragments {
		msg.fragments |= rebuildable
	}
	if c.rules.has(optionalCertificate) && msg.fragments.hasAll(plan.covered&^plan.base) {
		msg.certified = 0 // no covered batch above base goes without fragments
	}
	if rebuilt := plan.rebuild & plan.covered; rebuilt != 0 && c.rules.has(recoveryCertificateOmitsWide) {
		msg.certified &= 1<<rebuilt.getFirst() - 1 // the prefix before the first rebuilt wide batch
	}
	co.plan, co.chain, co.stored = plan, plan.kept, fragments
	co.accepted, co.certified = [N]batchSet{}, [N]batchSet{}
	if c.checksOnlyFastPath() {
		c.checkFastPathBatches(co)
	}
	c.statistics[recoveryCount]++
	if len(replies) == K {
		c.statistics[sixReplyRecoveryCount]++
	}
	if tail&^rebuildable != 0 {
		c.statistics[keptWithoutFragmentsCount]++
	}
	if c.tracing {
		c.logStep("%v recovers from replies %v: committed %v, keeps %v, covered %v", co.ballot, used, plan.base, plan.kept, plan.covered)
	}
	return msg, recoveryStarted
}

// appendBatch extends the chain of co and adds the new batch to msg. A staged write
// resubmits the blob of a batch that was reported as not applied, if there is one.
func (c *cluster) appendBatch(co *coordinator, msg *message, kind batchKind, path int, staging slotSet) {
	if kind == inlineWrite && c.mode == wideOnly {
		kind = wideWrite
	}
	index := len(c.batches)
	b := batch{kind: kind, epoch: co.ballot.getEpoch(), blob: index, ballot: co.ballot, witnesses: co.witnesses}
	isBehindNarrow := c.narrow&co.chain&^co.plan.kept&^c.getCertifiable(co) != 0 && !c.hasDefect(fastPathBehindNarrow)
	b.needsCertificate = co.isNextNarrow || isBehindNarrow
	if c.hasWidths() {
		b.width = cmp.Or(co.nextWidth, quorum.Triple)
		b.needsCertificate = b.needsCertificate || c.isBehindNarrower(co, b.width)
	}
	if !c.isEarlierRelease(co.ballot) && !c.hasDefect(batchOmitsCovered) {
		b.covered = c.getCertifiable(co)
	}
	if co.isNextNarrow && kind == inlineWrite {
		c.narrow |= 1 << index
	}
	if kind == stagedWrite {
		staging &= c.getAnsweringSlots(co.mapEpoch)
	}
	unused := c.getBlobs(c.notApplied&^c.inline) &^ c.getBlobs(co.chain)
	switch {
	case kind == stagedWrite && unused != 0:
		if b.blob = unused.getHead(); c.getAbortedBlobs(co.chain).hasIndex(b.blob) {
			b.kind = emptyBatch // the condition "upload not aborted" fails
		}
	case kind == stagedWrite && staging.countSlots() >= W:
		for slot := range N {
			if staging.hasSlot(slot) {
				c.getMember(co.mapEpoch, slot).storeFragments(1 << index)
			}
		}
		if c.tracing {
			c.logStep("%v stages blob %d on %v", co.ballot, index, staging)
		}
	case kind == abortUpload:
		if b.blob = (c.getBlobs((1<<index-1)&^c.inline) &^ c.getBlobs(co.chain)).getHead(); b.blob < 0 {
			b.kind = emptyBatch
		}
	case kind == stagedWrite:
		b.kind = emptyBatch
	}
	if b.kind == inlineWrite || b.kind == wideWrite {
		c.inline |= 1 << index
		msg.fragments |= 1 << index
	}
	if b.kind == wideWrite {
		c.wide |= 1 << index
	}
	if b.kind <= stagedWrite || b.kind == wideWrite {
		c.writesToPath[path] |= 1 << index
	}
	co.chain |= 1 << index
	c.batches, c.chains = append(c.batches, b), append(c.chains, co.chain)
	msg.chain = co.chain
	if b.kind != inlineWrite && c.getCertifiable(co) == co.chain || b.kind == wideWrite && c.rules.has(certificateSkipsNarrow) {
		msg.certified = co.chain
	}
	if c.tracing {
		detail := [...]string{inlineWrite: fmt.Sprintf("inline write of path %d", path), metadataWrite: fmt.Sprintf("delete of path %d", path),
			stagedWrite: fmt.Sprintf("write of staged blob %d to path %d",
				b.blob, path), abortUpload: fmt.Sprintf("abort of blob %d", b.blob), emptyBatch: "empty",
			wideWrite: fmt.Sprintf("wide write of path %d", path)}
		c.logStep("%v creates B%d (%s, width %d, needs a certificate: %t)", co.ballot, index, detail[b.kind], b.width, b.needsCertificate)
	}
}

// getCertifiable returns the longest prefix of the chain of co whose narrow batches have had fragments on W members.
func (c *cluster) getCertifiable(co *coordinator) batchSet {
	certifiable := co.plan.covered
	for rest := co.chain &^ certifiable; rest != 0; rest &= rest - 1 {
		index := rest.getFirst()
		if (c.inline &^ c.wide).hasIndex(index) && countSets(&co.stored, index) < W {
			break
		}
		certifiable |= 1 << index
	}
	return certifiable
}

// deliverMessage delivers msg to slots. The coordinator decides at the earliest possible moment.
func (c *cluster) deliverMessage(msg *message, slots slotSet) {
	co := &c.coordinators[msg.coordinator]
	var acknowledged slotSet
	for slot := range N {
		if m := c.getMember(co.mapEpoch, slot); slots.hasSlot(slot) && c.handleMessage(m, msg, co.ballot) && c.isCounted(co, slot, m) {
			acknowledged |= 1 << slot
			co.accepted[slot] |= msg.chain
			co.stored[slot] |= msg.fragments
			co.certified[slot] |= msg.certified
		}
	}
	if c.tracing && slots != 0 && msg.parent == 0 {
		c.logStep("%v Certify %v to %v: stored by %v", co.ballot, msg.certified, slots, acknowledged)
	} else if c.tracing && slots != 0 {
		c.logStep("%v Accept %v (fragments %v, certificate %v) to %v: stored by %v",
			co.ballot, msg.chain, msg.fragments, msg.certified, slots, acknowledged)
	}
	for rest := co.chain &^ co.plan.kept; rest != 0 && c.checksOnlyFastPath(); rest &= rest - 1 {
		if index := rest.getFirst(); !c.batches[index].needsCertificate && countSets(&co.accepted, index) >= c.getCheckedHolderCount(index) {
			co.fastDecided = c.chains[index]
		}
	}
	for rest := co.chain &^ co.decided &^ genesis; rest != 0 && acknowledged != 0; rest &^= 1 << rest.getHead() {
		index := rest.getHead()
		allowsFastPath := c.hasFastPath() && (c.witnesses == nil || c.batches[index].ballot == co.ballot && !c.batches[index].needsCertificate)
		isFast := allowsFastPath && countSets(&co.accepted, index) >= c.getBatchFastQuorum(index)
		if isFast || countSets(&co.certified, index) >= W {
			co.decided = c.chains[index]
			c.recordDecision(co)
			break
		}
	}
}

func (c *cluster) recordDecision(co *coordinator) {
	c.statistics[decisionCount]++
	if c.tracing {
		c.logStep("%v DECIDES %v", co.ballot, co.decided)
	}
	if co.decided.hasConflict(c.decided) {
		c.reportViolation("agreement: decided chain %v conflicts with decided chain %v", co.decided, c.decided)
		return
	}
	c.decided |= co.decided
}

// Readers.

// getPathState returns the index of the last batch in chain that writes path, or -1.
func (c *cluster) getPathState(chain batchSet, path int) int {
	return (chain & c.writesToPath[path]).getHead()
}

// deliverRead collects replies from slots, and completes the read if the rules allow it.
func (c *cluster) deliverRead(r *reader, slots slotSet) {
	for slot := range N {
		if m := c.getMember(r.mapEpoch, slot); slots.hasSlot(slot) && m.voting && (m.isAnswering() || c.rules.has(stoppedAnswersReads)) {
			r.replies[slot] = c.makeReply(m)
			r.replied |= 1 << slot
		}
	}
	if c.tracing {
		c.logStep("read of path %d with the map of epoch %d: replies so far %v", r.path, r.mapEpoch, r.replied)
	}
	readQuorum := K
	if c.rules.has(readQuorumFive) {
		readQuorum = 5
	} else if c.rules.has(readQuorumFour) {
		readQuorum = 4
	}
	if r.replied.countSlots() < readQuorum {
		return
	}
	result, highestPromise := genesis, ballot(0)
	var tentative batchSet
	for slot := range N {
		if reply := &r.replies[slot]; r.replied.hasSlot(slot) {
			result |= reply.committed
			highestPromise = max(highestPromise, reply.promised)
			tentative |= reply.history & c.writesToPath[r.path]
		}
	}
	if highestPromise.getEpoch() > r.mapEpoch {
		r.done = true // the retry with a new map is a new read
		return
	}
	if c.rules.has(readSkipsTentative) {
		tentative = 0
	}
	if r.coordinator >= 0 {
		co := &c.coordinators[r.coordinator]
		if highestPromise <= co.ballot && (co.decided&^co.plan.kept != 0 || c.rules.has(shortcutBeforeDecision) && co.chain != 0) {
			tentative = 0
			if !c.rules.has(shortcutUsesReplyState) {
				result |= co.decided
			}
			if c.tracing {
				c.logStep("the reader is coordinator %v and skips step 2", co.ballot)
			}
		}
	}
	for rest := tentative &^ result; rest != 0; rest &= rest - 1 {
		index := rest.getFirst()
		if c.chains[index].getVersion() > result.getVersion() && c.mayBeDecided(r, index) {
			return
		}
	}
	r.done = true
	c.statistics[readCount]++
	c.checkRead(r, result)
}
