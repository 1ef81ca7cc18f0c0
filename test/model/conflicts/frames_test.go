package conflicts

import (
	"errors"
	"math/bits"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

const frameStripeCount = 2

var errTooFewHolders = errors.New("an acknowledged stripe has had fewer than W holders since its batch was created")

// frameVariant switches one part of the rule for frames off.
type frameVariant struct{ trustsReceipts, trustsAcceptors, checksFirstStripe, datesBaseAtRead bool }

// frame is a staged save. Each other batch of the model may write its path.
type frame struct {
	frameVariant
	*cluster
	startedAt int
	// hasBase is false until a read has returned a certain baseVersion.
	baseVersion int
	hasBase     bool
	// Each element is a set of slots. everHeld has the holders since the creation of batch.
	held, receipts, reported, everHeld [frameStripeCount]uint
	batch                              *batch
	term                               *term
}

func hasQuorums(stripes []uint) bool {
	return !slices.ContainsFunc(stripes, func(slots uint) bool { return bits.OnesCount(slots) < writeQuorum })
}

// stageFragments also stands for fragments that arrive after the Accept, and for rebuilt ones.
func (f *frame) stageFragments() {
	stripe := f.random.IntN(frameStripeCount)
	for _, slot := range f.drawSlots(1) {
		f.held[stripe], f.receipts[stripe], f.everHeld[stripe] = f.held[stripe]|1<<slot, f.receipts[stripe]|1<<slot, f.everHeld[stripe]|1<<slot
	}
}

func (f *frame) readBase(known chain) {
	reporters, decidedVersion, startedAt := f.drawSlots(readQuorum), 0, f.startedAt
	for _, slot := range reporters {
		decidedVersion = max(decidedVersion, f.members[slot].committed)
	}
	if f.datesBaseAtRead {
		startedAt = f.getTime()
	}
	version, isUncertain := f.findBase(startedAt, reporters, known, decidedVersion)
	f.baseVersion, f.hasBase = version, !isUncertain
}

// submitFrame lets the coordinator derive the base version if the read has not returned one.
func (f *frame) submitFrame() {
	t := f.terms[len(f.terms)-1]
	if !f.hasBase {
		f.readBase(t.history)
	}
	if f.hasBase {
		f.term, f.batch, f.everHeld = t, &batch{createdAt: f.getTime()}, f.held
		t.history = append(slices.Clip(t.history), f.batch)
	}
}

// reportStripes is a member's reply to the frame's Accept, or to a later CheckStripes.
func (f *frame) reportStripes(t *term, slot int) {
	for stripe, held := range f.held {
		if t == f.term && (held>>slot&1 != 0 || f.trustsAcceptors) {
			f.reported[stripe] |= 1 << slot
		}
	}
}

// checkOutcome reports whether the frame is acknowledged, unless a write above its base version has changed its path.
func (f *frame) checkOutcome() (isAcknowledged bool, err error) {
	isConfirmed := f.trustsReceipts || hasQuorums(f.reported[:]) || (f.checksFirstStripe && hasQuorums(f.reported[:1]))
	switch {
	case !isConfirmed || !slices.Contains(f.decided, f.batch):
		return false, nil
	case !hasQuorums(f.everHeld[:]):
		return true, errTooFewHolders
	case f.baseVersion > 0 && f.decided[f.baseVersion-1].createdAt > f.startedAt:
		return true, errMissedConflict
	case f.baseVersion < f.decidedVersions[f.startedAt]:
		return true, errFalseConflict
	default:
		return true, nil
	}
}

func (f *frame) runSave() (isAcknowledged bool, err error) {
	f.startedAt, f.observeAccept = f.getTime()-1, f.reportStripes
	for step := 0; step < stepCount && !isAcknowledged; step++ {
		f.runStep()
		switch draw := f.random.IntN(8); {
		case draw < 3:
			f.stageFragments()
		case draw < 5:
			f.held[f.random.IntN(frameStripeCount)] &^= 1 << f.random.IntN(memberCount)
		case draw == 5 && !f.hasBase:
			f.readBase(f.decided)
		case f.batch == nil && hasQuorums(f.receipts[:]):
			f.submitFrame()
		case f.batch != nil:
			f.reportStripes(f.term, f.random.IntN(memberCount))
		}
		isAcknowledged, err = f.checkOutcome()
	}
	return isAcknowledged, err
}

func runFrames(rule frameVariant) (acknowledgedCount uint64, err error) {
	for seed := range *scheduleCount {
		f := &frame{frameVariant: rule, cluster: newCluster(seed, variant{})}
		for range f.random.IntN(stepCount / 2) {
			f.runStep()
		}
		if isAcknowledged, err := f.runSave(); err != nil {
			return acknowledgedCount, err
		} else if isAcknowledged {
			acknowledgedCount++
		}
	}
	return acknowledgedCount, nil
}

func TestAcknowledgedFrameIsDurableAndHasAnExactBase(t *testing.T) {
	acknowledgedCount, err := runFrames(frameVariant{})
	require.NoError(t, err)
	t.Logf("%d of %d frames are acknowledged", acknowledgedCount, *scheduleCount)
	require.Greater(t, acknowledgedCount, *scheduleCount/4)
}

func TestEachPartOfTheRuleForFramesIsNecessary(t *testing.T) {
	for rule, expected := range map[frameVariant]error{
		{trustsReceipts: true}:    errTooFewHolders,
		{trustsAcceptors: true}:   errTooFewHolders,
		{checksFirstStripe: true}: errTooFewHolders,
		{datesBaseAtRead: true}:   errMissedConflict,
	} {
		_, err := runFrames(rule)
		require.ErrorIs(t, err, expected, "%+v", rule)
	}
}
