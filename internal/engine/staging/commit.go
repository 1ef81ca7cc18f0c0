package staging

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/engine/router"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxSourceChanges bounds the repetitions of a copy whose source is replaced by a rename between its confirmation and its commit.
const maxSourceChanges = 64

var (
	errSourceChanged   = fmt.Errorf("%w: a rename replaced the source in each of %d attempts", wire.ErrUnavailable, maxSourceChanges)
	errCopyUnconfirmed = fmt.Errorf("%w: the write shared content that may have changed since its check, and that could not be confirmed",
		wire.ErrOutcomeUnknown)
)

// Router is the part of router.Router that Commit uses.
type Router interface {
	Commit(write router.Write, done func(history.Result, error)) (cancel func(cause error))
	GetCoordinator(allocation cluster.AllocationID) *coordinator.Coordinator
}

// StatusError ends a write whose content cannot be looked up. It is the status that the operation would have as its result.
type StatusError history.Status

func (e StatusError) Error() string { return history.Status(e).String() }

// confirmedWrite is a write with staged or shared content. Each of its operations has the same changes.
type confirmedWrite struct {
	// Write has only the caller's conditions.
	router.Write
	stager *Stager
	env    *wire.Environment
	router Router
	staged []history.Blob
	// decided includes every write that was acknowledged before this one began. It is nil if no change shares content.
	decided *history.Head
	// hasLocations means that shared content may be in data allocations.
	hasLocations bool

	events taskqueue.Serial
	// done is nil once the write has ended.
	done func(history.Result, error)
	// cancelOperation is nil until the first operation begins.
	cancelOperation func(cause error)
	cancelCause     error
	operationCount  int
	// isStored means that the data allocations have committed the remote blobs of staged. Only confirmations use it.
	isStored bool
	// hasNewSource is that of the last confirmation, which sets it before its attempt begins.
	hasNewSource bool
	// hasUnguardedAttempt means that a confirmation needed no lookup, so its attempt has no condition on its sources.
	hasUnguardedAttempt bool
	// hasListedPrefix means that the restore of a prefix may have restored a file which was superseded after its confirmation.
	hasListedPrefix      bool
	hasBegunConfirmation bool
	// overlapped is nil unless it belongs to the latest attempt.
	overlapped *overlappedCheck
}

// Commit is router.Router.Commit for any write, whose Confirm it sets. The uploads of its staged blobs must have finished.
func (s *Stager) Commit(r Router, write router.Write, done func(history.Result, error)) (cancel func(cause error)) {
	var staged []history.Blob
	hasSharedContent := false
	for i := range write.Submission.Operation.Changes {
		change := &write.Submission.Operation.Changes[i]
		staged = append(staged, change.Content.Staged...)
		hasSharedContent = hasSharedContent || change.SharesContent()
	}
	if len(staged) == 0 && !hasSharedContent {
		return r.Commit(write, done)
	}
	w := &confirmedWrite{Write: write, stager: s, env: s.env, router: r, staged: staged, done: done}
	w.Confirm = w.startConfirmation
	startedAt, stateQuery := w.Submission.InitStartTime(s.env.Clock.GetElapsed()), history.Query{Kind: history.QueryState}
	switch {
	case !hasSharedContent:
		w.events.Run(w.commitOperation)
	case w.Submission.BaseVersionFixed:
		w.readAllocation(coordinator.ReadOptions{Query: stateQuery, Deadline: w.Deadline}, &w.events, w.handleState)
	default:
		r.GetCoordinator(w.Allocation).ReadWithBase(stateQuery, startedAt, w.Deadline, makeReadHandler(&w.events, w.handleState))
	}
	return w.cancelWrite
}

// readAllocation runs handle as one of events. Its result has StatusOK, or says that the file or the upload is absent.
func (w *confirmedWrite) readAllocation(
	options coordinator.ReadOptions, events *taskqueue.Serial, handle func(*coordinator.ReadResult, error),
) {
	w.router.GetCoordinator(w.Allocation).Read(options, makeReadHandler(events, handle))
}

func makeReadHandler(events *taskqueue.Serial, handle func(*coordinator.ReadResult, error)) func(*coordinator.ReadResult, error) {
	return func(result *coordinator.ReadResult, err error) {
		expected := []history.Status{history.StatusOK, history.StatusNotFound, history.StatusNoSuchUpload}
		if err == nil && !slices.Contains(expected, result.Answer.Status) {
			err = StatusError(result.Answer.Status)
		}
		events.Run(func() { handle(result, err) })
	}
}

// handleState gives the write a base version if it has none, because the confirmation may outlast the members' logs.
func (w *confirmedWrite) handleState(state *coordinator.ReadResult, err error) {
	if err = cmp.Or(w.cancelCause, err); err != nil {
		w.endWrite(history.Result{}, err)
		return
	}
	w.decided = &state.Answer.State.Head
	w.hasLocations = state.Answer.State.Spread.LocationCount > 0
	if s := &w.Submission; !s.BaseVersionFixed && !state.Base.IsUncertain {
		s.Operation.BaseVersion, s.BaseVersionFixed = state.Base.Version, true
	}
	w.commitOperation()
}

func (w *confirmedWrite) commitOperation() {
	w.operationCount++
	w.cancelOperation = w.router.Commit(w.Write, func(result history.Result, err error) {
		w.events.Run(func() { w.handleResult(result, err) })
	})
}

// handleResult repeats an operation that failed a condition of its confirmation. That one is decided and had no effect.
// The recorded result of an earlier attempt is acknowledged only once a confirmation has covered what that attempt copied.
func (w *confirmedWrite) handleResult(result history.Result, err error) {
	isApplied := err == nil && result.Status == history.StatusOK
	isSourceChanged := result.Status == history.StatusConditionFailed && int(result.Index) >= len(w.Submission.Operation.Conditions)
	if isApplied && w.overlapped != nil {
		w.awaitOverlappedCheck(result)
		return
	}
	w.dropOverlappedCheck()
	switch {
	case isApplied && w.hasListedPrefix, isApplied && result.Duplicate && w.hasNewSource:
		w.confirmAppliedCopy(result)
	case !isSourceChanged:
		w.endWrite(result, err)
	case w.cancelCause != nil, w.operationCount == maxSourceChanges:
		w.endWrite(history.Result{}, cmp.Or(w.cancelCause, errSourceChanged))
	default:
		// A quorum has answered, so the next operation has the whole timeout.
		w.Deadline = 0
		w.commitOperation()
	}
}

// confirmAppliedCopy confirms the targets of an operation that is decided. Their content no longer depends on any source.
func (w *confirmedWrite) confirmAppliedCopy(result history.Result) {
	c := w.newConfirmation(new(coordinator.Submission), router.RefusalTimeout/2, func(err error) {
		w.events.Run(func() {
			if err != nil {
				w.endWrite(history.Result{}, fmt.Errorf("%w: %s", errCopyUnconfirmed, err.Error()))
			} else {
				w.endWrite(result, nil)
			}
		})
	})
	c.request.Decided = nil
	w.cancelOperation = func(error) { c.cancelConfirmation() }
	c.events.Run(func() {
		c.resolveTargets(result.Version)
		c.advanceLookups()
	})
}

func (w *confirmedWrite) cancelWrite(cause error) {
	w.events.Run(func() {
		w.cancelCause = cause
		if w.cancelOperation != nil {
			w.cancelOperation(cause)
		} else {
			w.endWrite(history.Result{}, cause)
		}
	})
}

// endWrite has no effect after the first call, because a read cannot be canceled.
func (w *confirmedWrite) endWrite(result history.Result, err error) {
	if done := w.done; done != nil {
		w.done = nil
		done(result, err)
	}
}
