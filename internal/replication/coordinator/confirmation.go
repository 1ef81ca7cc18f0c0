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

// maxConfirmationPasses ends a confirmation whose members keep changing, or keep losing fragments.
const maxConfirmationPasses = 8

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
		ranges = append(ranges, makeStripeRange(extent, true))
	}
	c := &confirmation{env: env, done: done, unverified: ranges[:len(request.Staged)]}
	if request.Decided != nil {
		c.pages = append(c.pages, wire.CheckStripes{Allocation: request.Allocation, Decided: *request.Decided})
	}
	for _, page := range splitIntoPages(ranges) {
		c.pages = append(c.pages, wire.CheckStripes{Allocation: request.Allocation, Ranges: page})
	}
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
	env   *wire.Environment
	pages []wire.CheckStripes
	done  func(cluster.Epoch, error)

	events     taskqueue.Serial
	check      *stripeCheck
	isCanceled bool
	// unverified has the staged stripes, until pages has their verification.
	unverified []wire.StripeRange
	passCount  int
	// pageIndex is that of check. epoch is that of the pass's first page.
	pageIndex int
	epoch     cluster.Epoch
	// mustRepeat means that the present pass does not count.
	mustRepeat bool
}

func (c *confirmation) startCheck(timeout time.Duration) {
	c.check = &stripeCheck{env: c.env, request: c.pages[c.pageIndex]}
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
		c.passCount++
	}
	c.mustRepeat = c.mustRepeat || result.hasRebuilt || result.group.Epoch != c.epoch
	if getGroupHealth(c.env.Transport, result.group).getUnresponsive().Count() >= toleratedCount {
		c.addVerification()
	}
	c.pageIndex = (c.pageIndex + 1) % len(c.pages)
	switch isPassComplete := c.pageIndex == 0; {
	case c.isCanceled:
		return true, errCanceled
	case isPassComplete && !c.mustRepeat:
		return true, nil
	case isPassComplete && c.passCount == maxConfirmationPasses:
		return true, fmt.Errorf("%w: members or fragments changed in each of %d checks of the content", wire.ErrUnavailable, c.passCount)
	default:
		return false, nil
	}
}

// addVerification makes the members read the staged fragments. With only a write quorum of holders, one that is
// damaged would leave the file unable to survive a loss. No scrub has covered them, unlike committed ones.
func (c *confirmation) addVerification() {
	for _, ranges := range splitRanges(c.unverified, wire.MaxVerifiedStripes) {
		page := wire.CheckStripes{Allocation: c.pages[0].Allocation, Ranges: ranges}
		page.RequestVerification()
		c.pages = append(c.pages, page)
	}
	c.unverified = nil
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
