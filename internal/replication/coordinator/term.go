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

// term is a coordinator's state under one ballot. It sends one chain, which only grows.
type term struct {
	number uint64
	ballot cluster.Ballot
	// group is the epoch of the ballot. Only its members count.
	group *cluster.Group
	// prepare is nil once the recovery has its verdict.
	prepare *preparation
	errors  SlotErrors
	// lastSentAt follows the start of the last call that repeated no failed one.
	lastSentAt time.Duration
	// witnesses is fixed once the recovery has its verdict.
	witnesses cluster.RunIDs
	// fenced members need a new ballot: they have promised a higher one, or have restarted.
	fenced, restarted cluster.SlotSet
	// lowSpace members take no new data. Those in inReserve take no spread save either.
	lowSpace, inReserve cluster.SlotSet
	// knownSpace members have reported their space in this term, and since its last pause.
	knownSpace cluster.SlotSet
	// hasWriteSinceDecision means that a batch has taken an operation after decidedAt.
	hasWriteSinceDecision bool
	// withheld members get no Accept yet: see low_space.go.
	withheld cluster.SlotSet
	// isBacklogged is set if any reply to Prepare was.
	isBacklogged bool
	// awaitsRefusals stops the repetition of failed Accepts, because a pending one would keep a refused write's outcome unknown.
	awaitsRefusals bool

	// chain holds the undecided batches, after those decided ones that a member may still need.
	chain []*chainEntry
	// decided.Version <= certifiable <= head.Version.
	head, decided history.Head
	decidedAt     time.Duration
	// certifiable is the version up to which each batch has had its fragments on W members.
	certifiable uint64
	// fastPathLimit is the last version that is kept from an earlier ballot, or needs no certificate.
	fastPathLimit uint64
	// recoveryVersion is that of the first batch created under the ballot.
	recoveryVersion uint64
	// conflictVersion is the last batch of the term with a conflict, and settingsVersion the last that may change the settings.
	conflictVersion, settingsVersion uint64
	// undone is the rollback record, until that batch takes it.
	undone  []cluster.UniqueID
	members [cluster.MemberCount]memberProgress
	// decisionTime is the moving average of the time from a batch's creation to its decision.
	decisionTime time.Duration
	clock        groupClock
	evidence     baseEvidence
	upgrade      formatUpgrade
	// confirmedAt is the start of the last read whose quorum had promised no higher ballot.
	confirmedAt time.Duration
	// wasIdle gives the next batch a fallback.
	wasIdle  bool
	fallback *fallback
	// probed members owe the reply to a probe.
	probed      cluster.SlotSet
	lastProbeAt time.Duration
}

// chainEntry is a batch that the term sends.
type chainEntry struct {
	keptBatch
	// submissions has one element for each operation, then those of Recover. A withdrawn one is nil.
	submissions []*Submission
	delivery    *delivery
	byteCount   int
	// mayNotFit marks a refusable batch without fragments that needed a member which was low on space at its creation.
	mayNotFit bool
	// outcomes has more than one element only if a member's state has diverged.
	outcomes                 []countedOutcome
	createdAt, certifiableAt time.Duration
	// voters have sent a reply that counts as wire.Acknowledgements.Voted. votedAt has the arrival of each one's first.
	voters  cluster.SlotSet
	votedAt [cluster.MemberCount]time.Duration
}

type countedOutcome struct {
	history.Outcome
	replyCount int
}

// memberProgress holds versions of the term's chain, for one member.
type memberProgress struct {
	sent, accepted             uint64
	certificateSent, certified uint64
	commitSent                 uint64
	callCount                  int
	// failed members get nothing until their calls have ended and retryAt has passed, and then all from accepted on.
	failed              bool
	retryAt, retryDelay time.Duration
	// refusesFragments makes covered batches go without fragments.
	refusesFragments bool
	// catchUpVersion is the highest that the member has reported since isBehind was set. It last rose at caughtUpAt.
	isBehind       bool
	catchUpVersion uint64
	caughtUpAt     time.Duration
	// memberTime was on the member's monotonic clock before its last reply to an Accept, which arrived at repliedAt.
	memberTime, repliedAt time.Duration
	// decisionLag is wire.Commit.DecisionLag for the term's last decision.
	decisionLag time.Duration
	// relayAt is the earliest start of a historyRelay to the member.
	relayAt time.Duration
}

func (t *term) isActive() bool { return t.prepare == nil }

// isEstablished reports whether the term has decided a batch of its own, and has seen no higher ballot.
func (t *term) isEstablished() bool {
	return t.isActive() && t.decided.Version >= t.recoveryVersion && t.fenced == 0
}

// getAcknowledgedVersion returns the highest version that this active term or an earlier ballot may have acknowledged.
func (t *term) getAcknowledgedVersion() uint64 { return max(t.decided.Version, t.recoveryVersion-1) }

// needsEmptyBatch reports whether the next batch must have no write. Only its commit makes a backlogged member take fragments again.
func (t *term) needsEmptyBatch() bool {
	return t.isBacklogged && t.head.Version < t.recoveryVersion
}

// recordDecisionTime at most doubles the average, so that one pause does not slow the next batches.
func (t *term) recordDecisionTime(sample time.Duration) {
	t.decisionTime += (min(sample, 5*max(t.decisionTime, time.Millisecond)) - t.decisionTime) / 4
}

// getEntriesAbove returns the retained batches above version.
func (t *term) getEntriesAbove(version uint64) []*chainEntry {
	count := min(t.head.Version-min(version, t.head.Version), uint64(len(t.chain)))
	return t.chain[uint64(len(t.chain))-count:]
}

func (t *term) getUndecided() []*chainEntry { return t.getEntriesAbove(t.decided.Version) }

// getAcceptors returns the members that have accepted version.
func (t *term) getAcceptors(version uint64) (slots cluster.SlotSet) {
	for slot := range t.members {
		if t.members[slot].accepted >= version {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

// getCertifiers returns the members that have stored a certificate which covers version.
func (t *term) getCertifiers(version uint64) (slots cluster.SlotSet) {
	for slot := range t.members {
		if t.members[slot].certified >= version {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

func (t *term) appendEntry(kept keptBatch, now time.Duration) *chainEntry {
	entry := &chainEntry{keptBatch: kept, delivery: new(delivery), byteCount: wire.EstimateBatchBytes(kept.batch), createdAt: now}
	t.chain, t.head = append(t.chain, entry), kept.batch.GetHead()
	if !kept.batch.NeedsCertificate || kept.batch.Ballot != t.ballot {
		t.fastPathLimit = t.head.Version
	}
	return entry
}

func (t *term) describeStall() error {
	if t.isActive() {
		return t.errors.MakeQuorumError(t.group, "a write", cluster.WriteQuorum, t.getAnswered())
	}
	if p := t.prepare; p.planError != nil && p.getAnswered().Count() >= cluster.WriteQuorum {
		cause := wire.ErrUnavailable
		if p.getAnswered()|t.errors.getUnreachable() == cluster.AllSlots {
			cause = wire.ErrUndecidable
		}
		return fmt.Errorf("%w: %w (%d voting and %d joining nodes)", cause, p.planError, len(p.votes), p.joining.Count())
	}
	return t.errors.MakeQuorumError(t.group, "a write", cluster.WriteQuorum, t.prepare.getAnswered()|t.prepare.withheld)
}

func (e *chainEntry) makePayload(slot cluster.Slot, omitFragments bool) wire.BatchPayload {
	payload := wire.BatchPayload{Encoded: e.batch.Encoded}
	if len(e.batch.InlineBlobs) == 0 {
		return payload
	}
	if omitFragments || e.fragments == nil {
		payload.WithoutFragments = true
		return payload
	}
	both := make([][]byte, 2*len(e.fragments))
	payload.Fragments, payload.ExtraFragments = both[:len(e.fragments)], both[len(e.fragments):]
	for i := range e.fragments {
		payload.Fragments[i], payload.ExtraFragments[i] = e.fragments[i][slot], e.fragments[i][erasure.GetExtraSlot(slot)]
	}
	if payload.ExtraFragments[0] == nil {
		payload.ExtraFragments = nil
	}
	return payload
}

func (e *chainEntry) recordOutcome(outcome history.Outcome) {
	if len(outcome.Results) != len(e.batch.Operations) {
		return
	}
	i := slices.IndexFunc(e.outcomes, func(counted countedOutcome) bool { return counted.Digest == outcome.Digest })
	if i < 0 {
		i, e.outcomes = len(e.outcomes), append(e.outcomes, countedOutcome{Outcome: outcome})
	}
	e.outcomes[i].replyCount++
}

// getResults returns the results that most replies gave, or nil if every reply for this batch was lost.
func (e *chainEntry) getResults() []history.Result {
	if len(e.outcomes) == 0 {
		return nil
	}
	return slices.MaxFunc(e.outcomes, func(a, b countedOutcome) int { return a.replyCount - b.replyCount }).Results
}

// assertOrder stops a coordinator that would certify a batch that it lacks, or has decided one that it could not certify.
func (t *term) assertOrder() {
	if t.decided.Version > t.certifiable || t.certifiable > t.head.Version {
		panic(fmt.Sprintf("term has decided=%d, certifiable=%d and head=%d, which must ascend", t.decided.Version, t.certifiable, t.head.Version))
	}
}

func (t *term) recordSpace(slot cluster.Slot, isLow, hasRecordSpace bool) {
	t.knownSpace.Add(slot)
	t.lowSpace.Remove(slot)
	t.inReserve.Remove(slot)
	if isLow {
		t.lowSpace.Add(slot)
	}
	if isLow && !hasRecordSpace {
		t.inReserve.Add(slot)
	}
}

// lacksSpaceFor refuses an operation before the members would, because a batch that only some accept has an unknown outcome.
func (t *term) lacksSpaceFor(operation *history.Operation, unresponsive cluster.SlotSet) bool {
	return (isInEachQuorum(t.lowSpace, unresponsive) && operation.NeedsGroupSpace()) ||
		(isInEachQuorum(t.inReserve, unresponsive) && operation.AddsData())
}
