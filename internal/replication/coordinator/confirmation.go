package coordinator

import (
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// maxConfirmationPasses ends a confirmation whose members keep changing, or keep losing fragments.
	maxConfirmationPasses = 8
	// maxVerifiedSharedStripes bounds the reads for a write that transfers nothing. Tools send hundreds of copies at once.
	maxVerifiedSharedStripes = 4
)

// ErrContentIncomplete means that a write quorum has answered, but too few members have all content up to
// ConfirmationRequest.Decided. The caller asks again, with the extents that it needs in Shared.
var ErrContentIncomplete = errors.New("fewer than a write quorum of members have all content of the allocation")

// ConfirmationRequest names the content that a write makes current. It must be complete.
type ConfirmationRequest struct {
	Allocation cluster.AllocationID
	// Staged has blobs that no committed batch names yet.
	Staged []history.Blob
	// Shared has extents that the committed history names.
	Shared []history.Extent
	// Decided, if set, stands for all content that the history names up to that batch.
	// It takes one round for any amount of content, but nothing is rebuilt for it.
	Decided *history.Head
	// PrefersShared means that the caller can cheaply name its extents. It then gets ErrContentIncomplete also if they need a verification.
	PrefersShared bool
	// Timeout applies until the first progress. The write may have used up a part of its time already.
	Timeout time.Duration
}

// ConfirmDurability makes sure that each stripe of request is on WriteQuorum members of one epoch, and passes that
// epoch to done, for Submission.ConfirmedEpoch. Only what members report after this call counts, because a member may have
// lost its disk since any earlier reply. A stripe with fewer holders is rebuilt, and one with fewer than DataCount is an error.
//
// done is called once, also after cancel, and possibly before the call returns. For a request without content, it gets epoch 0.
func ConfirmDurability(env *wire.Environment, request ConfirmationRequest, done func(cluster.Epoch, error)) (cancel func()) {
	ranges := make([]wire.StripeRange, 0, len(request.Staged)+len(request.Shared))
	for _, blob := range request.Staged {
		ranges = append(ranges, makeStripeRange(history.Extent{Blob: blob, Length: blob.Size}, false))
	}
	for _, extent := range request.Shared {
		if !extent.IsHole() {
			ranges = append(ranges, makeStripeRange(extent, true))
		}
	}
	c := &confirmation{env: env, done: done, prefersShared: request.PrefersShared}
	if request.Decided != nil {
		c.pages = append(c.pages, wire.CheckStripes{Allocation: request.Allocation, Decided: *request.Decided})
	}
	for _, page := range splitIntoPages(ranges) {
		c.pages = append(c.pages, wire.CheckStripes{Allocation: request.Allocation, Ranges: page})
	}
	c.indexPageCount = len(c.pages)
	if len(c.pages) == 0 {
		done(0, nil)
		return func() {}
	}
	c.events.Run(func() { c.startCheck(request.Timeout) })
	return c.cancel
}

// confirmation checks its pages one after another, which is a pass. It succeeds with the first pass that has one
// epoch and rebuilds nothing. A rebuild may take hours, after which the earlier replies prove nothing.
type confirmation struct {
	env *wire.Environment
	// pages has indexPageCount checks of the members' indexes, and then the verifications of the present pass.
	pages          []wire.CheckStripes
	indexPageCount int
	prefersShared  bool
	done           func(cluster.Epoch, error)

	events     taskqueue.Serial
	check      *stripeCheck
	isCanceled bool
	// unverified has the stripes that the present pass must verify. sharedStripeCount of them are committed.
	unverified        []wire.StripeRange
	sharedStripeCount int
	passCount         int
	// pageIndex is that of check. epoch is that of the pass's first page.
	pageIndex int
	epoch     cluster.Epoch
	// mustRepeat means that the present pass does not count.
	mustRepeat bool
}

func (c *confirmation) startCheck(timeout time.Duration) {
	c.check = &stripeCheck{env: c.env, request: c.pages[c.pageIndex]}
	c.check.awaitsSpareHolder = c.pageIndex < c.indexPageCount && (len(c.check.request.Ranges) > 0 || c.prefersShared)
	c.check.done = func(result checkResult, err error) { c.events.Run(func() { c.handleResult(result, err) }) }
	c.check.start(timeout)
}

func (c *confirmation) cancel() {
	c.events.Run(func() {
		// The check may have ended already, with its result still queued.
		c.isCanceled = true
		c.check.cancel()
	})
}

func (c *confirmation) handleResult(result checkResult, err error) {
	isFinished := true
	if err == nil {
		isFinished, err = c.finishPage(result)
	}
	if isFinished {
		c.done(c.epoch, err)
	} else {
		c.startCheck(stallTimeout)
	}
}

// finishPage selects the next page, unless the confirmation has ended.
func (c *confirmation) finishPage(result checkResult) (isFinished bool, err error) {
	if c.pageIndex == 0 {
		c.epoch, c.mustRepeat = result.group.Epoch, false
		c.pages, c.unverified, c.sharedStripeCount = c.pages[:c.indexPageCount], nil, 0
		c.passCount++
	}
	c.mustRepeat = c.mustRepeat || result.hasRebuilt || result.group.Epoch != c.epoch
	needsExtents := c.prefersShared && len(c.check.request.Ranges) == 0 && lacksSpareHolder(result.holders[0])
	if c.pageIndex < c.indexPageCount && !c.mustRepeat {
		c.addVerification(result.holders)
	}
	c.pageIndex = (c.pageIndex + 1) % len(c.pages)
	switch isPassComplete := c.pageIndex == 0; {
	case c.isCanceled:
		return true, errCanceled
	case needsExtents:
		return true, ErrContentIncomplete
	case isPassComplete && !c.mustRepeat:
		return true, nil
	case isPassComplete && c.passCount == maxConfirmationPasses:
		return true, fmt.Errorf("%w: members or fragments changed in each of %d checks of the content", wire.ErrUnavailable, c.passCount)
	default:
		return false, nil
	}
}

// addVerification makes the members read the stripes of the present page that have only a write quorum of holders.
// One damaged fragment would leave such a stripe unable to survive a loss.
func (c *confirmation) addVerification(holders []cluster.SlotSet) {
	for _, stripes := range c.check.request.Ranges {
		for offset := range stripes.Count {
			if lacksSpareHolder(holders[offset]) {
				c.addUnverifiedStripe(wire.StripeRange{Blob: stripes.Blob, First: stripes.First + offset, Count: 1, IsCommitted: stripes.IsCommitted})
			}
		}
		holders = holders[stripes.Count:]
	}
	if c.pageIndex < c.indexPageCount-1 {
		return
	}
	for _, ranges := range splitRanges(c.unverified, wire.MaxVerifiedStripes) {
		c.pages = append(c.pages, wire.CheckStripes{Allocation: c.pages[0].Allocation, Ranges: ranges, VerifiesChecksums: true})
	}
}

func (c *confirmation) addUnverifiedStripe(stripe wire.StripeRange) {
	if stripe.IsCommitted {
		if c.sharedStripeCount == maxVerifiedSharedStripes {
			return
		}
		c.sharedStripeCount++
	}
	if len(c.unverified) > 0 {
		if last := &c.unverified[len(c.unverified)-1]; last.Blob == stripe.Blob && last.First+last.Count == stripe.First {
			last.Count++
			return
		}
	}
	c.unverified = append(c.unverified, stripe)
}

func makeStripeRange(extent history.Extent, isCommitted bool) wire.StripeRange {
	first, end := erasure.GetStripeIndex(extent.Offset), erasure.CountStripes(extent.Offset+extent.Length)
	return wire.StripeRange{Blob: extent.Blob, First: first, Count: end - first, IsCommitted: isCommitted}
}

// splitIntoPages returns ranges as lists that each fit one CheckStripes.
func splitIntoPages(ranges []wire.StripeRange) [][]wire.StripeRange {
	return splitRanges(ranges, wire.MaxCheckedStripes)
}

func splitRanges(ranges []wire.StripeRange, maxStripeCount uint32) (pages [][]wire.StripeRange) {
	var capacity uint32
	for _, remainder := range ranges {
		for remainder.Count > 0 {
			if capacity == 0 || len(pages[len(pages)-1]) == wire.MaxCheckedRanges {
				pages, capacity = append(pages, nil), maxStripeCount
			}
			taken := remainder
			taken.Count = min(remainder.Count, capacity)
			pages[len(pages)-1] = append(pages[len(pages)-1], taken)
			capacity -= taken.Count
			remainder.First += taken.Count
			remainder.Count -= taken.Count
		}
	}
	return pages
}
