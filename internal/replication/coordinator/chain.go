package coordinator

import (
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// Beyond unpacedBatches undecided ones, batches are a pacedBatches-th of the decision time apart, and writes that
	// arrive meanwhile share one. With only a limit on the depth, batches would bunch, and a write could wait for a whole decision.
	unpacedBatches      = 2
	pacedBatches        = 4
	maxUndecidedBatches = 8
	targetBatchBytes    = 2 << 20

	// A decided batch is retained within these limits for members that lack it,
	// because delivering a fragment costs a sixth of rebuilding it.
	maxRetainedBytes = 8 << 20
	maxRetainedAge   = time.Second
	// maxSlowRetainedAge applies if only slow members lack the batch. One paused node would otherwise
	// grow the heap by a second of all writes, which raises the p99 meanwhile: journal/paused-node.md.
	maxSlowRetainedAge = 100 * time.Millisecond
)

// groupHealth is the transport's estimate for each member. slow includes silent.
type groupHealth struct{ slow, silent, down cluster.SlotSet }

func (h groupHealth) getUnresponsive() cluster.SlotSet { return h.silent | h.down }

func getGroupHealth(transport wire.Transport, group *cluster.Group) (health groupHealth) {
	for slot := range cluster.Slot(cluster.MemberCount) {
		switch transport.GetHealth(group.Members[slot].Node) {
		case wire.HealthSlow:
			health.slow.Add(slot)
		case wire.HealthSilent:
			health.slow.Add(slot)
			health.silent.Add(slot)
		case wire.HealthDown:
			health.down.Add(slot)
		case wire.HealthUp:
		}
	}
	return health
}

// advanceChain decides, extends and sends the chain of an active term.
func (c *Coordinator) advanceChain(t *term) {
	c.decideBatches(t)
	t.assertOrder()
	if c.failRefusedSubmissions(t) {
		c.sendCommits(t, getGroupHealth(c.env.Transport, t.group))
		c.endTerm()
		return
	}
	if len(t.chain) == 0 && len(c.queue) == 0 {
		return
	}
	health := getGroupHealth(c.env.Transport, t.group)
	hasQuorum := (cluster.AllSlots &^ (health.getUnresponsive() | t.fenced | t.errors.getDenied())).Count() >= cluster.WriteQuorum
	for hasQuorum && t.fenced == 0 && t.hasPipelineCapacity() && c.isBatchDue(t) && c.appendBatch(t, health) {
		continue
	}
	if hasQuorum {
		c.sendAccepts(t, health)
		c.sendCertificates(t, health)
	}
	c.sendCommits(t, health)
	c.releaseDecided(t, health)
	if c.pendingCount == 0 {
		return
	}
	isDrained := t.head == t.decided
	isFinished := t.fenced != 0 && (isDrained || !hasQuorum || c.isStuckBehindFence(t, health))
	switch {
	case isFinished && t.fenced == t.restarted:
		// No other coordinator competes.
		c.endTerm()
	case isFinished:
		if !c.adoptFallback(t) {
			c.yieldTerm()
		}
	case !hasQuorum && isDrained, isDrained && len(c.queue) > 0:
		// What still waits needs the fresh evidence of a Prepare.
		c.endTerm()
	case !hasQuorum && t.decided.Version >= t.recoveryVersion:
		c.endTerm()
	case !hasQuorum:
		// Prepare has just succeeded, so an immediate new term would spin.
		c.endTerm()
		c.backoffUntil = c.now + retryInterval
	case !isDrained:
		// Health and the map change without an event.
		c.scheduleRetry()
	}
}

// isStuckBehindFence reports whether the unfenced members that answer promptly are too few to finish the batches in flight.
func (c *Coordinator) isStuckBehindFence(t *term, health groupHealth) bool {
	return (cluster.AllSlots &^ (health.down | health.slow | t.fenced | t.getFailed())).Count() < cluster.WriteQuorum
}

func (t *term) getFailed() (failed cluster.SlotSet) {
	for slot := range t.members {
		if t.members[slot].failed {
			failed.Add(cluster.Slot(slot))
		}
	}
	return failed
}

func (t *term) hasPipelineCapacity() bool {
	undecided, byteCount := t.getUndecided(), 0
	for _, entry := range undecided {
		byteCount += entry.byteCount
	}
	if t.head.Version < t.recoveryVersion {
		return len(undecided) < wire.MaxRecoveryBatches && byteCount < wire.MaxUndecidedBytes
	}
	return t.decided.Version >= t.recoveryVersion && len(undecided) < maxUndecidedBatches && byteCount < wire.MaxUndecidedBytes
}

func (c *Coordinator) isBatchDue(t *term) bool {
	undecided := t.getUndecided()
	return len(undecided) < unpacedBatches || len(c.queue) == 0 ||
		c.waitUntil(undecided[len(undecided)-1].createdAt+t.decisionTime/pacedBatches)
}

// appendBatch packs queued submissions into a new batch, and reports whether there were any.
func (c *Coordinator) appendBatch(t *term, health groupHealth) bool {
	writes, recoveries := c.dequeueSubmissions(t, health)
	if len(writes)+len(recoveries) == 0 && (len(c.queue) == 0 || !t.needsEmptyBatch()) {
		return false
	}
	batch := history.Batch{
		Format:     t.upgrade.takeBatchFormat(),
		Version:    t.head.Version + 1,
		Parent:     t.head.Hash,
		ID:         c.env.IDs.NewID(),
		Ballot:     t.ballot,
		Witnesses:  t.witnesses,
		Undone:     t.undone,
		Operations: make([]history.Operation, len(writes)),
	}
	t.chooseWidth(&batch, countInlineBytes(writes), health.down|health.slow)
	batch.CoveredVersion = t.certifiable
	batch.Time, batch.IsTimeVerified = t.clock.chooseBatchTime(c.env.Clock)
	fragments := make([]erasure.WideFragments, 0, len(writes))
	for i, s := range writes {
		if !s.KnownVersionFixed || (s.hasOwnKnownVersion && !s.MayBeApplied()) {
			// Every copy of the operation will be above a decided version, unlike a tentative one.
			s.Operation.KnownVersion, s.KnownVersionFixed, s.hasOwnKnownVersion = t.decided.Version, true, true
		}
		fragments = encodeInlineBlobs(fragments, s, c.env.IDs, &batch)
		batch.Operations[i] = s.Operation
		if base := &batch.Operations[i].BaseVersion; *base != history.NoBaseVersion {
			// A base version from a read exceeds the head only if the ballot is lost.
			*base = min(*base, t.head.Version)
		}
	}
	mayNotFit := len(fragments) == 0 && isInEachQuorum(t.getPossiblyFull(), health.getUnresponsive()) &&
		slices.ContainsFunc(writes, (*Submission).isRefusable)
	batch.NeedsCertificate = batch.NeedsCertificate || mayNotFit
	entry := t.appendEntry(keptBatch{batch: batch.Seal(), fragments: fragments}, c.now)
	entry.mayNotFit = mayNotFit
	for _, s := range writes {
		s.deliveries = append(s.deliveries, entry.delivery)
	}
	entry.submissions, t.undone = slices.Concat(writes, recoveries), nil
	if t.wasIdle && !slices.ContainsFunc(entry.submissions, func(s *Submission) bool { return !t.mayUseFallback(s) }) {
		t.fallback = c.makeFallback(t)
	}
	t.wasIdle = false
	c.extendCertifiable(t)
	return true
}

// dequeueSubmissions takes one batch from the queue. It stops at a submission that needs a later term.
func (c *Coordinator) dequeueSubmissions(t *term, health groupHealth) (writes, recoveries []*Submission) {
	takenCount, byteCount := 0, 0
	packing := batchPacking{term: t}
	var deferred []*Submission
	for _, s := range c.queue {
		needsSpace := t.lowSpace != 0 && !s.isRecovery && t.lacksSpaceFor(&s.Operation, health.getUnresponsive()) && !s.MayBeApplied()
		needsPrepare := s.isRecovery || needsSpace || t.needsSpaceReports(s)
		if (needsPrepare && s.firstTerm > t.number) || (!s.isRecovery && t.needsEmptyBatch()) || !t.resolveBase(s) ||
			len(writes) == history.MaxBatchOperations || (len(writes) > 0 && byteCount+s.byteCount > targetBatchBytes) {
			break
		}
		takenCount++
		switch {
		case s.isRecovery:
			recoveries = append(recoveries, s)
		case needsSpace:
			c.failSubmission(s,
				fmt.Errorf("%w: %d of the allocation's %d nodes have full disks, on which deleted files stay until their retention ends",
					wire.ErrNoSpace, t.lowSpace.Count(), cluster.MemberCount))
		case s.isConfirmationOutdated(t.group.Epoch):
			if s.ConfirmedEpoch > t.group.Epoch {
				c.env.Directory.RequestRefresh()
			}
			c.completeSubmission(s, history.Result{}, wire.ErrUnconfirmed)
		case packing.tryAddOperation(s):
			writes = append(writes, s)
			byteCount += s.byteCount
			t.hasWriteSinceDecision = true
		case packing.isPathOverloaded(s) && !s.MayBeApplied():
			c.failSubmission(s, wire.ErrOverloaded)
		default:
			deferred = append(deferred, s)
		}
	}
	c.queue = slices.Replace(c.queue, 0, takenCount, deferred...)
	return writes, recoveries
}

// extendCertifiable counts acceptors as holders of fragments: a batch above certifiable never goes without them.
func (c *Coordinator) extendCertifiable(t *term) {
	for _, entry := range t.getEntriesAbove(t.certifiable) {
		needsAcceptors := len(entry.batch.InlineBlobs) > 0 || entry.mayNotFit
		if needsAcceptors && t.getAcceptors(entry.batch.Version).Count() < cluster.WriteQuorum {
			return
		}
		t.certifiable, entry.certifiableAt = entry.batch.Version, c.now
		if needsAcceptors {
			c.roundEndedAt = c.now
		}
	}
}

// decideBatches acknowledges the batches up to the last one that its fast quorum accepted, or W certified.
func (c *Coordinator) decideBatches(t *term) {
	c.extendCertifiable(t)
	undecided := t.getUndecided()
	for ; len(undecided) > 0; undecided = undecided[:len(undecided)-1] {
		entry := undecided[len(undecided)-1]
		version := entry.batch.Version
		if t.getAcceptors(version).Count() >= t.getFastQuorum(entry) || t.getCertifiers(version).Count() >= cluster.WriteQuorum {
			break
		}
	}
	if len(undecided) == 0 {
		return
	}
	last := undecided[len(undecided)-1]
	t.recordDecisionLags(last, c.now)
	if c.now-max(undecided[0].createdAt, t.decidedAt) > max(stallProbeInterval, 2*t.decisionTime) {
		c.announceLateDecision(t, last.batch.GetHead())
	}
	t.expireSpaceReports(c.now, last.batch.Version)
	t.decided = last.batch.GetHead()
	if f := t.fallback; f != nil && f.version <= t.decided.Version {
		t.fallback, c.hasOtherWriter = nil, c.hasOtherWriter && f.sentAt-max(c.progressAt, t.confirmedAt) < time.Second
	}
	t.decidedAt, t.hasWriteSinceDecision = c.now, false
	t.evidence.recordDecision(c.now, t.decided.Version)
	t.recordDecisionTime(c.now - last.createdAt)
	c.ObserveVersion(t.decided.Version)
	c.progressAt, c.roundEndedAt = max(c.progressAt, last.createdAt), c.now
	c.contentionLevel = max(0, c.contentionLevel-1)
	var repeated []*Submission
	for _, entry := range undecided {
		results := entry.getResults()
		for i, s := range entry.submissions {
			if s == nil {
				continue
			}
			switch {
			case s.isRecovery:
				c.completeSubmission(s, history.Result{}, nil)
			case results == nil:
				repeated = append(repeated, s)
			default:
				t.recordConflict(&s.Operation, &results[i])
				c.completeSubmission(s, results[i], nil)
			}
		}
		entry.submissions = nil
	}
	c.queue = slices.Insert(c.queue, 0, repeated...)
}

// releaseDecided drops the decided batches that no reachable member lacks, or that exceed the limits.
func (c *Coordinator) releaseDecided(t *term, health groupHealth) {
	decided, byteCount := t.chain[:len(t.chain)-len(t.getUndecided())], 0
	for _, entry := range decided {
		byteCount += entry.byteCount
	}
	releasedCount := 0
	for _, entry := range decided {
		lacking, maxAge := cluster.AllSlots&^(t.getAcceptors(entry.batch.Version)|health.down|t.fenced), maxRetainedAge
		if lacking&^health.slow == 0 {
			maxAge = maxSlowRetainedAge
		}
		if lacking != 0 && len(decided)-releasedCount <= wire.MaxRetainedBatches && byteCount <= maxRetainedBytes &&
			!c.waitUntil(entry.createdAt+maxAge) {
			break
		}
		releasedCount++
		byteCount -= entry.byteCount
	}
	t.chain = slices.Delete(t.chain, 0, releasedCount)
}
