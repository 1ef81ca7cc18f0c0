package coordinator

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// vote is a voting member's reply to Prepare.
type vote struct {
	slot        cluster.Slot
	runID       cluster.RunID
	committed   history.Head
	certificate wire.Certificate
	tail        []heldBatch
	// hasUnreadable is PrepareReply.HasUnreadable.
	hasUnreadable bool
}

type heldBatch struct {
	batch            *history.SealedBatch
	withoutFragments bool
	// fragments and extraFragments each have one verified fragment, or nil, for each inline blob, unless withoutFragments is set.
	fragments, extraFragments [][]byte
	// rebuilt caches the result of rebuildFragments, in the batch of the first holder.
	rebuilt []erasure.WideFragments
}

// parseHeldBatch shares the batch of an earlier vote, because parsing a large one for each member would outlast the timeout.
func parseHeldBatch(encoded []byte, earlierVotes []*vote) (*history.SealedBatch, error) {
	for _, v := range earlierVotes {
		for _, held := range v.tail {
			if bytes.Equal(held.batch.Encoded, encoded) {
				return held.batch, nil
			}
		}
	}
	return history.ParseBatch(encoded)
}

func parseVote(slot cluster.Slot, reply *wire.PrepareReply, earlierVotes []*vote) (*vote, error) {
	v := &vote{
		slot: slot, runID: reply.RunID,
		committed: reply.Committed, certificate: reply.Certificate, hasUnreadable: reply.HasUnreadable,
	}
	parent := reply.Committed
	for _, payload := range reply.Tail {
		batch, err := parseHeldBatch(payload.Encoded, earlierVotes)
		if err != nil {
			return nil, err
		}
		expectedCount := len(batch.InlineBlobs)
		if payload.WithoutFragments {
			expectedCount = 0
		}
		if batch.GetParent() != parent || len(payload.Fragments) != expectedCount || len(payload.ExtraFragments) != expectedCount {
			return nil, fmt.Errorf("tentative version %d does not match its parent or its fragments", batch.Version)
		}
		for i, fragment := range payload.Fragments {
			if !erasure.Verify(batch.InlineBlobs[i].ID, 0, slot, fragment) {
				payload.Fragments[i] = nil
			}
			if !erasure.Verify(batch.InlineBlobs[i].ID, 0, erasure.GetExtraSlot(slot), payload.ExtraFragments[i]) {
				payload.ExtraFragments[i] = nil
			}
		}
		v.tail = append(v.tail, heldBatch{
			batch: batch, withoutFragments: payload.WithoutFragments, fragments: payload.Fragments, extraFragments: payload.ExtraFragments,
		})
		parent = batch.GetHead()
	}
	return v, nil
}

// getBatch returns the tentative batch at version, or nil.
func (v *vote) getBatch(version uint64) *heldBatch {
	if version <= v.committed.Version || version-v.committed.Version > uint64(len(v.tail)) {
		return nil
	}
	return &v.tail[version-v.committed.Version-1]
}

// getDescendants returns the tentative batches that extend parent.
func (v *vote) getDescendants(parent history.Head) []heldBatch {
	if child := v.getBatch(parent.Version + 1); child == nil || child.batch.Parent != parent.Hash {
		return nil
	}
	return v.tail[parent.Version-v.committed.Version:]
}

// findBatch returns the member's copy of batch, or nil if it is not a holder.
func (v *vote) findBatch(batch *history.SealedBatch) *heldBatch {
	if held := v.getBatch(batch.Version); held != nil && held.batch.Hash == batch.Hash {
		return held
	}
	return nil
}

// isCertified reports whether the member's certificate covers batch, in the member's own history.
func (v *vote) isCertified(batch *history.SealedBatch) bool {
	return batch.Version <= v.certificate.Version && v.findBatch(batch) != nil
}

// getCoveredVersion returns the version up to which the member's history is known to have had W fragments.
func (v *vote) getCoveredVersion() uint64 {
	version := v.certificate.Version
	for _, held := range v.tail {
		version = max(version, held.batch.CoveredVersion)
		if held.withoutFragments {
			version = max(version, held.batch.Version)
		}
	}
	return version
}

func (v *vote) hasDamagedFragment() bool {
	isAbsent := func(fragment []byte) bool { return fragment == nil }
	return slices.ContainsFunc(v.tail, func(held heldBatch) bool {
		return slices.ContainsFunc(held.fragments, isAbsent) || (held.batch.IsWide && slices.ContainsFunc(held.extraFragments, isAbsent))
	})
}

// recoveryPlan is the verdict on every tentative batch above base.
type recoveryPlan struct {
	// base is the highest committed batch among the votes.
	base history.Head
	kept []keptBatch
	// covered is the version of the covered prefix.
	covered uint64
	undone  []cluster.UniqueID
}

type keptBatch struct {
	batch *history.SealedBatch
	// fragments is nil for a covered batch that could not be rebuilt.
	fragments []erasure.WideFragments
}

// Reasons why votes allow no verdict yet.
var (
	errTooFewVotes     = errors.New("too few members have replied")
	errTooFewFragments = errors.New("an undecided batch has too few readable fragments on the members that have voted")
)

// planRecovery applies the verdict table to votes. joiningCount further members answered "joining".
func planRecovery(votes []*vote, joiningCount int) (*recoveryPlan, error) {
	plan, err := judgeBatches(votes, joiningCount)
	if err == nil && !plan.hasFragments() {
		plan, err = planWithoutDamagedVotes(plan, votes, joiningCount)
	}
	if err != nil {
		return nil, err
	}
	plan.listUndone(votes)
	return plan, nil
}

// judgeBatches returns a plan without its rollback record, whose kept batches may lack fragments.
func judgeBatches(votes []*vote, joiningCount int) (*recoveryPlan, error) {
	if len(votes) < cluster.DataCount || len(votes)+joiningCount < cluster.WriteQuorum {
		return nil, errTooFewVotes
	}
	plan := new(recoveryPlan)
	highest := votes[0]
	for _, v := range votes {
		if v.committed.Version > plan.base.Version {
			plan.base = v.committed
		}
		if highest.certificate.IsBelow(v.certificate) {
			highest = v
		}
	}
	plan.covered = plan.base.Version
	head := plan.base
	for batch := chooseChild(votes, joiningCount, highest, head); batch != nil; batch = chooseChild(votes, joiningCount, highest, head) {
		head = batch.GetHead()
		plan.kept = append(plan.kept, keptBatch{batch: batch, fragments: rebuildFragments(votes, batch)})
		if slices.ContainsFunc(votes, func(v *vote) bool { return v.findBatch(batch) != nil && batch.Version <= v.getCoveredVersion() }) {
			plan.covered = batch.Version
		}
	}
	return plan, nil
}

// hasFragments reports whether each kept batch is covered or rebuilt.
func (p *recoveryPlan) hasFragments() bool {
	return !slices.ContainsFunc(p.kept, func(kept keptBatch) bool {
		return kept.batch.Version > p.covered && len(kept.fragments) < len(kept.batch.InlineBlobs)
	})
}

// planWithoutDamagedVotes replaces full, the plan of all votes, which lacks fragments. Any quorum gives a safe verdict.
// A member with a damaged fragment has lost state, so it may count as a joining one: it does not vote, but it accepts.
// A member whose read has failed may have lost nothing, and any number of members may fail at once. It counts as silent.
func planWithoutDamagedVotes(full *recoveryPlan, votes []*vote, joiningCount int) (*recoveryPlan, error) {
	var intact []*vote
	damagedCount := 0
	for _, v := range votes {
		if !v.hasDamagedFragment() {
			intact = append(intact, v)
		} else if !v.hasUnreadable {
			damagedCount++
		}
	}
	plan, err := judgeBatches(intact, joiningCount+damagedCount)
	if err != nil || !plan.hasFragments() {
		return nil, errTooFewFragments
	}
	// That verdict assumes at most quorum.MaxLostCount losses, and a wrong checksum may be transient. W holders have had
	// the fragments that a certificate requires, so a batch that may be acknowledged stays, and repair rebuilds it if it can.
	for index, kept := range slices.Backward(full.kept) {
		if kept.batch.Version > plan.base.Version+uint64(len(plan.kept)) &&
			countHolders(votes, kept.batch) >= cluster.WriteQuorum && mayHaveTakenFastPath(votes, joiningCount, kept.batch) {
			return &recoveryPlan{base: full.base, kept: full.kept[:index+1], covered: kept.batch.Version}, nil
		}
	}
	return plan, nil
}

// chooseChild returns the child of parent that must be kept, or nil.
func chooseChild(votes []*vote, joiningCount int, highest *vote, parent history.Head) *history.SealedBatch {
	if tail := highest.getDescendants(parent); len(tail) > 0 && highest.isCertified(tail[0].batch) {
		absent := findAbsence(votes, tail[0].batch)
		if highest.certificate.Ballot != tail[0].batch.Ballot {
			// A recovery has kept the batch, and may have decided it with other runs.
			absent.WitnessCount = 0
		}
		if !absent.ExcludesDecision() {
			return tail[0].batch
		}
	}
	// The decision of any descendant would have decided the child too.
	latest := findLatestTail(votes, parent)
	if slices.ContainsFunc(latest, func(held heldBatch) bool { return mayHaveTakenFastPath(votes, joiningCount, held.batch) }) {
		return latest[0].batch
	}
	for _, v := range votes {
		if tail := v.getDescendants(parent); len(tail) > 0 && countHolders(votes, tail[0].batch) >= cluster.DataCount {
			return tail[0].batch
		}
	}
	return nil
}

// findLatestTail returns the descendants of parent whose last batch has the highest ballot, and then the highest version.
// They include each decided one, because a ballot's chain only grows, and keeps what lower ballots have decided.
func findLatestTail(votes []*vote, parent history.Head) (latest []heldBatch) {
	var latestBallot cluster.Ballot
	for _, v := range votes {
		tail := v.getDescendants(parent)
		if len(tail) == 0 {
			continue
		}
		if ballot := tail[len(tail)-1].batch.Ballot; latestBallot.IsBelow(ballot) || (ballot == latestBallot && len(tail) > len(latest)) {
			latest, latestBallot = tail, ballot
		}
	}
	return latest
}

// mayHaveTakenFastPath reports whether the coordinator of batch may have acknowledged it without a certificate.
func mayHaveTakenFastPath(votes []*vote, joiningCount int, batch *history.SealedBatch) bool {
	absent := findAbsence(votes, batch)
	return !batch.NeedsCertificate && !absent.ExcludesFastPath(batch.GetWidth(), len(votes)-absent.MemberCount, joiningCount)
}

func findAbsence(votes []*vote, batch *history.SealedBatch) (absent quorum.Absence) {
	for _, v := range votes {
		if v.findBatch(batch) == nil {
			absent.AddMember(isWitness(&batch.Witnesses, v.slot, v.runID))
		}
	}
	return absent
}

func countHolders(votes []*vote, batch *history.SealedBatch) int {
	return len(votes) - findAbsence(votes, batch).MemberCount
}

// rebuildFragments returns all fragments of the batch's inline blobs, or nil if any blob has fewer than K.
func rebuildFragments(votes []*vote, batch *history.SealedBatch) []erasure.WideFragments {
	first := votes[slices.IndexFunc(votes, func(v *vote) bool { return v.findBatch(batch) != nil })].findBatch(batch)
	if first.rebuilt != nil {
		return first.rebuilt
	}
	fragments := make([]erasure.WideFragments, len(batch.InlineBlobs))
	for _, v := range votes {
		if held := v.findBatch(batch); held != nil {
			for i, fragment := range held.fragments {
				fragments[i][v.slot], fragments[i][erasure.GetExtraSlot(v.slot)] = fragment, held.extraFragments[i]
			}
		}
	}
	for i, blob := range batch.InlineBlobs {
		if erasure.RebuildWide(blob.ID, &fragments[i], int(blob.Size), batch.IsTriple) != nil {
			return nil
		}
	}
	first.rebuilt = fragments
	return fragments
}

// listUndone fills the rollback record.
func (p *recoveryPlan) listUndone(votes []*vote) {
	for _, v := range votes {
		for _, held := range v.tail {
			if held.batch.Version <= p.base.Version {
				continue
			}
			index := held.batch.Version - p.base.Version - 1
			isKept := index < uint64(len(p.kept)) && p.kept[index].batch.Hash == held.batch.Hash
			if !isKept && !slices.Contains(p.undone, held.batch.ID) {
				p.undone = append(p.undone, held.batch.ID)
			}
		}
	}
}
