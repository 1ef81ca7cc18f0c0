package staging

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxOverlappedBlobs bounds the work for each receipt. One round is a small part of a write with more blobs.
const maxOverlappedBlobs = 16

var errStagingUnconfirmed = fmt.Errorf("%w: the write was applied, but its content could not be confirmed", wire.ErrOutcomeUnknown)

// overlappedCheck is the first confirmation of a write that has only staged content in its own group. With recent receipts, the attempt
// begins before the check has ended, so that both take one round. The write's acknowledgement then waits for the check.
type overlappedCheck struct {
	write  *confirmedWrite
	events taskqueue.Serial
	// submission is the router's, and may be changed only before startAttempt.
	submission *coordinator.Submission
	// startAttempt is nil once it has been called.
	startAttempt func(error)
	attemptEpoch cluster.Epoch

	cancelCheck         func()
	isEnded, isCanceled bool
	// isConfirmed means that the check has succeeded, with the members of the attempt or after its decision.
	isConfirmed bool
	// report is nil unless a decided write waits for the check. isRepeated means that the check began after that decision.
	report     func(error)
	isRepeated bool
}

func (w *confirmedWrite) mayOverlapCheck() bool {
	return !w.hasBegunConfirmation && w.decided == nil && len(w.staged) <= maxOverlappedBlobs &&
		w.Submission.Operation.Changes[0].Kind != history.ChangeStoreBlobs && !slices.ContainsFunc(w.staged, history.Blob.IsRemote)
}

func (w *confirmedWrite) startOverlappedCheck(submission *coordinator.Submission, timeout time.Duration, done func(error)) (cancel func()) {
	k := &overlappedCheck{write: w, submission: submission, startAttempt: done}
	w.overlapped = k
	k.events.Run(func() {
		k.startCheck(timeout)
		w.stager.watchReceipts(w.staged, func() { k.events.Run(k.tryEarlyAttempt) })
		k.tryEarlyAttempt()
	})
	return k.cancelConfirmation
}

// dropOverlappedCheck follows an attempt whose result does not depend on its check.
func (w *confirmedWrite) dropOverlappedCheck() {
	if w.overlapped != nil {
		w.overlapped.cancelConfirmation()
	}
	w.overlapped = nil
}

// awaitOverlappedCheck ends a write whose first attempt is applied.
func (w *confirmedWrite) awaitOverlappedCheck(result history.Result) {
	k := w.overlapped
	w.cancelOperation = func(error) { k.cancelConfirmation() }
	k.awaitResult(func(err error) {
		w.events.Run(func() {
			switch {
			case err == nil:
				w.endWrite(result, nil)
			case w.cancelCause != nil:
				w.endWrite(history.Result{}, fmt.Errorf("%w: %w", wire.ErrOutcomeUnknown, w.cancelCause))
			default:
				w.endWrite(history.Result{}, err)
			}
		})
	})
	if w.cancelCause != nil {
		k.cancelConfirmation()
	}
}

func (k *overlappedCheck) startCheck(timeout time.Duration) {
	request := coordinator.ConfirmationRequest{Allocation: k.write.Allocation, Staged: k.write.staged, Timeout: timeout}
	k.isEnded = false
	k.cancelCheck = coordinator.ConfirmDurability(k.write.env, request, func(epoch cluster.Epoch, err error) {
		k.events.Run(func() { k.handleResult(epoch, err) })
	})
}

func (k *overlappedCheck) tryEarlyAttempt() {
	w := k.write
	group := w.env.Directory.GetGroup(w.Allocation.Group)
	if k.startAttempt == nil || group == nil {
		return
	}
	if !slices.ContainsFunc(w.staged, func(blob history.Blob) bool { return !w.stager.hasRecentReceipts(group, blob) }) {
		k.resumeWrite(group.Epoch, nil)
	}
}

// resumeWrite ends the router's wait. It has no effect after the first call.
func (k *overlappedCheck) resumeWrite(epoch cluster.Epoch, err error) {
	startAttempt := k.startAttempt
	if startAttempt == nil {
		return
	}
	k.startAttempt = nil
	k.write.stager.watchReceipts(k.write.staged, nil)
	if err == nil {
		k.attemptEpoch, k.submission.ConfirmedEpoch = epoch, epoch
	}
	startAttempt(err)
}

func (k *overlappedCheck) handleResult(epoch cluster.Epoch, err error) {
	k.resumeWrite(epoch, err)
	k.isEnded, k.isConfirmed = true, err == nil && (epoch == k.attemptEpoch || k.isRepeated)
	switch {
	case k.report == nil:
	case err != nil:
		// The text alone is kept, because the error must have one class.
		k.report(fmt.Errorf("%w: %s", errStagingUnconfirmed, err.Error()))
	default:
		k.reportOrRepeat()
	}
}

// awaitResult follows the decision of the attempt. report gets nil once the content is confirmed, or an unknown outcome.
func (k *overlappedCheck) awaitResult(report func(error)) {
	k.events.Run(func() {
		if k.report = report; k.isEnded {
			k.reportOrRepeat()
		}
	})
}

func (k *overlappedCheck) reportOrRepeat() {
	switch {
	case k.isConfirmed:
		k.report(nil)
	case k.isCanceled:
		k.report(errStagingUnconfirmed)
	default:
		k.isRepeated = true
		k.startCheck(router.RefusalTimeout / 2)
	}
}

func (k *overlappedCheck) cancelConfirmation() {
	k.events.Run(func() {
		k.isCanceled = true
		if !k.isEnded {
			k.cancelCheck()
		}
		k.resumeWrite(0, context.Canceled)
	})
}
