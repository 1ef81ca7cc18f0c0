package sim

import (
	"math"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The check of this file: a write with staged or shared content is acknowledged only if, for each stripe that it makes
// current, W members of the committing epoch answered a request of the acknowledged attempt with "held". The content
// comes from the decided history, and the answers from the members' messages, so neither depends on what the writer claims.

// stripeCheck is one CheckStripes that a process has sent.
type stripeCheck struct {
	member  cluster.NodeID
	request wire.CheckStripes
	// reply is nil unless the member has sent one with StatusOK.
	reply *wire.CheckStripesReply
}

// contentEvidence belongs to one write. It begins when the write's content is complete.
type contentEvidence struct {
	origin *process
	// nextCheck is the index in origin.stripeChecks of the first request that counts for the next attempt.
	nextCheck int
	// checks were sent and answered between the start of the last attempt and the first message with its operation.
	checks       []stripeCheck
	attemptCount int
	// firstCheck is nextCheck before the last attempt, and confirmedAt the origin's elapsed time at which that attempt was permitted.
	firstCheck  int
	confirmedAt time.Duration
	// extents are those that the write has made current, and epochs those of the batches with its decided copies.
	extents []history.Extent
	epochs  []cluster.Epoch
}

func newContentEvidence(origin *process) *contentEvidence {
	return &contentEvidence{origin: origin, nextCheck: len(origin.stripeChecks)}
}

func (p *process) observeStripeCheck(member cluster.NodeID, request *wire.CheckStripes) *stripeCheck {
	check := &stripeCheck{member: member, request: *request}
	p.stripeChecks = append(p.stripeChecks, check)
	return check
}

// discardChecks makes only later requests count for the next attempt.
func (e *contentEvidence) discardChecks() { e.nextCheck = len(e.origin.stripeChecks) }

// observeCopy runs when p sends an operation to a home, or in a new batch. If p is its origin, that is a new attempt.
func (m *allocationModel) observeCopy(p *process, copied *history.Operation) {
	o := m.findOperation(copied)
	if o == nil || o.evidence == nil || o.evidence.origin != p {
		return
	}
	e := o.evidence
	e.checks, e.firstCheck = e.listAnsweredChecks(e.nextCheck), e.nextCheck
	e.discardChecks()
	e.attemptCount++
}

// recordContent runs for each decided copy of an operation, after its batch has been applied.
func (m *allocationModel) recordContent(batch *history.SealedBatch, decided *history.Operation, result *history.Result) {
	o := m.findOperation(decided)
	// A stale copy ends its attempt as a duplicate does, except that the origin reads the first result from the log.
	isStale := result.Status == history.StatusStale
	if o == nil || o.evidence == nil || (result.Status != history.StatusOK && !isStale) {
		return
	}
	e := o.evidence
	e.epochs = append(e.epochs, batch.Ballot.Epoch)
	if result.Duplicate || isStale {
		return
	}
	e.extents = slices.DeleteFunc(m.listNewExtents(o, batch.Version), func(extent history.Extent) bool { return extent.IsHole() })
	for _, extent := range e.extents {
		blob := m.getBlob(extent.Blob.ID)
		blob.confirmingWrites = append(blob.confirmingWrites, o)
	}
}

// listNewExtents returns what o has made current at version. It omits a path that another operation of the batch has written.
func (m *allocationModel) listNewExtents(o *operation, version uint64) (extents []history.Extent) {
	change, state := &o.submission.Operation.Changes[0], &m.versions[version]
	for _, staging := range o.submission.Operation.Changes {
		for _, blob := range staging.Content.Staged {
			extents = append(extents, history.Extent{Blob: blob, Length: blob.Size})
		}
	}
	if len(extents) > 0 && change.Kind != history.ChangeWriteRanges {
		return extents
	}
	if change.Kind == history.ChangeCopyPart {
		query := &history.Query{Kind: history.QueryParts, Path: change.Path, Upload: change.Upload, WithExtents: true}
		for _, part := range history.AnswerQuery(state.view, m.id, &state.state, query).Parts {
			extents = append(extents, part.File.Extents...)
		}
		return extents
	}
	targets := o.targetPaths
	for _, other := range m.applied {
		if other != o && other.result.Version == version {
			targets &^= other.targetPaths
		}
	}
	for i, path := range paths {
		if file := m.getFile(path, version); targets>>i&1 != 0 && file != nil && file.Version == version {
			extents = append(extents, file.Extents...)
		}
	}
	return extents
}

// checkConfirmation runs when o is acknowledged with StatusOK.
func (m *allocationModel) checkConfirmation(o *operation) {
	s, e, kind := m.sim, o.evidence, o.submission.Operation.Changes[0].Kind
	extents := slices.DeleteFunc(slices.Clone(e.extents), func(extent history.Extent) bool {
		return m.isConfirmedByOverlap(o, extent.Blob.ID)
	})
	s.markIf(len(extents) < len(e.extents), markContentOfOverlappingWrite)
	if len(extents) == 0 {
		return
	}
	holderCount := m.countHoldersBeforeLastAttempt(e, extents)
	isRepeatedCopy := e.attemptCount > 1 && (kind == history.ChangeCopy || kind == history.ChangeCopyPart || kind == history.ChangeWriteRanges)
	if holderCount < cluster.WriteQuorum && (isRepeatedCopy || (kind == history.ChangeRestorePrefix && m.isListingConfirmed(o, extents))) {
		holderCount = m.countHoldersAfterLastAttempt(e, extents)
	}
	if holderCount < cluster.WriteQuorum {
		holderCount = max(holderCount, m.countHoldersBesideLastAttempt(e, extents))
		s.markIf(holderCount >= cluster.WriteQuorum, markConfirmedBesideAttempt)
	}
	if holderCount < cluster.WriteQuorum {
		s.failf("durability: %v of operation %v is acknowledged, but only %d members of epochs %v confirmed a stripe of %+v in attempt %d",
			kind, o.submission.Operation.ID, holderCount, e.epochs, extents, e.attemptCount)
	}
	s.markConfirmation(kind, e)
}

func (m *allocationModel) countHoldersBeforeLastAttempt(e *contentEvidence, extents []history.Extent) (holderCount int) {
	for _, epoch := range e.epochs {
		holderCount = max(holderCount, m.countFewestHolders(e.checks, epoch, extents))
	}
	return holderCount
}

// isListingConfirmed reports whether the restore of a prefix confirmed, before its commit, all that its listing showed as replaced.
// A file that was still current at its path when the restore began can be confirmed only afterwards.
func (m *allocationModel) isListingConfirmed(o *operation, extents []history.Extent) bool {
	var replaced []history.Extent
	pastVersion := o.submission.Operation.Changes[0].Version
	for index, path := range paths {
		past, atStart := m.getFile(path, pastVersion), m.getFile(path, max(pastVersion, o.declaredAtStart))
		if o.targetPaths>>index&1 != 0 && past != nil && (atStart == nil || atStart.Version != past.Version) {
			replaced = append(replaced, past.Extents...)
		}
	}
	listed := slices.DeleteFunc(slices.Clone(extents), func(extent history.Extent) bool { return !slices.Contains(replaced, extent) })
	return m.countHoldersBeforeLastAttempt(o.evidence, listed) >= cluster.WriteQuorum
}

// countHoldersAfterLastAttempt counts answers that are newer than those of any attempt, within one epoch.
func (m *allocationModel) countHoldersAfterLastAttempt(e *contentEvidence, extents []history.Extent) (holderCount int) {
	checks := e.listAnsweredChecks(e.nextCheck)
	for _, check := range checks {
		// The origin may also have checked the allocations of another group, which has other epochs.
		if int(check.request.Epoch) < len(m.group.epochs) {
			holderCount = max(holderCount, m.countFewestHolders(checks, check.request.Epoch, extents))
		}
	}
	return holderCount
}

// listAnsweredChecks returns those that the origin has sent from firstIndex on.
func (e *contentEvidence) listAnsweredChecks(firstIndex int) (checks []stripeCheck) {
	for _, check := range e.origin.stripeChecks[firstIndex:] {
		if check.reply != nil {
			checks = append(checks, *check)
		}
	}
	return checks
}

// isConfirmedByOverlap reports whether a write that overlaps o has made the blob current before o did. It has its own confirmation.
func (m *allocationModel) isConfirmedByOverlap(o *operation, id cluster.UniqueID) bool {
	blob := m.getBlob(id)
	isNewInlineBlob := !blob.isStaged && blob.namedVersion > o.declaredAtStart
	return isNewInlineBlob || slices.ContainsFunc(blob.confirmingWrites, func(other *operation) bool {
		return other != o && other.result.Version > o.declaredAtStart && other.result.Version <= o.result.Version
	})
}

// countFewestHolders returns the number of members of epoch that have confirmed the worst stripe of extents.
func (m *allocationModel) countFewestHolders(checks []stripeCheck, epoch cluster.Epoch, extents []history.Extent) int {
	fewest := math.MaxInt
	for _, extent := range extents {
		if extent.Blob.IsRemote() {
			fewest = min(fewest, m.sim.countRemoteHolders(checks, []history.Extent{extent}))
			continue
		}
		for stripe := erasure.GetStripeIndex(extent.Offset); stripe < erasure.CountStripes(extent.Offset+extent.Length); stripe++ {
			var holders cluster.SlotSet
			for _, check := range checks {
				slot, isMember := m.group.epochs[epoch].FindSlot(check.member)
				if isMember && check.request.Allocation == m.id && check.request.Epoch == epoch && m.isStripeConfirmed(&check, extent.Blob.ID, stripe) {
					holders.Add(slot)
				}
			}
			fewest = min(fewest, holders.Count())
		}
	}
	return fewest
}

func (m *allocationModel) isStripeConfirmed(check *stripeCheck, blob cluster.UniqueID, stripe uint32) bool {
	if len(check.request.Ranges) == 0 {
		return check.reply.IsHeld(0) && m.getBlob(blob).namedVersion <= check.request.Decided.Version
	}
	firstItem := 0
	for _, stripes := range check.request.Ranges {
		isInRange := stripes.Blob.ID == blob && stripe >= stripes.First && stripe < stripes.First+stripes.Count
		if isInRange && check.reply.IsHeld(firstItem+int(stripe-stripes.First)) {
			return true
		}
		firstItem += int(stripes.Count)
	}
	return false
}

func (s *simulation) markConfirmation(kind history.ChangeKind, e *contentEvidence) {
	isStaged := kind == history.ChangePut || kind == history.ChangePutPart
	isLookedUp := !isStaged && slices.ContainsFunc(e.checks, func(check stripeCheck) bool { return len(check.request.Ranges) > 0 })
	hasSeveralStripes := slices.ContainsFunc(e.extents, func(extent history.Extent) bool { return extent.Length > stripeSize })
	s.mark(markConfirmedWrites)
	s.markIf(isStaged && hasSeveralStripes, markStripesStaged)
	s.markIf(!isStaged && hasSeveralStripes, markStripesShared)
	s.markIf(!isStaged && !isLookedUp, markAllContentConfirmed)
	s.markIf(isLookedUp && kind == history.ChangeCopy, markCopyLookedUp)
	s.markIf(isLookedUp && kind == history.ChangeCopyPart, markPartCopyLookedUp)
	s.markIf(isLookedUp && kind == history.ChangeCompleteUpload, markCompletionLookedUp)
	s.markIf(isLookedUp && kind == history.ChangeRestore, markRestoreLookedUp)
	s.markIf(isLookedUp && kind == history.ChangeRestorePrefix, markPrefixRestoreLookedUp)
	s.markIf(e.attemptCount > 1, markConfirmedAgain)
}
