package staging

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// parallelLookupCount is the number of reads that a confirmation has pending at a time.
const parallelLookupCount = 16

// catchUpDelay is how long a confirmation waits for lagging members to catch up from their peers.
const catchUpDelay = 500 * time.Millisecond

// errTooManySources means that the conditions on the sources of an operation's copies exceed the limits of an operation.
var errTooManySources = fmt.Errorf("%w: a write with this many sources must wait for the repair of the allocation", wire.ErrUnavailable)

// confirmation precedes one attempt of a confirmedWrite.
//
// Usually a write quorum has all content of the allocation, which covers whatever the operation shares: content
// that arrives later is confirmed by its own write. Otherwise the operation's extents are looked up and confirmed.
type confirmation struct {
	write  *confirmedWrite
	events taskqueue.Serial
	// submission is the router's. Only a successful end changes it.
	submission *coordinator.Submission
	// operation has the caller's conditions, and then those of the lookups.
	operation history.Operation
	request   coordinator.ConfirmationRequest
	// deadline is the elapsed time at which the first request.Timeout ends.
	deadline time.Duration
	// lookups have not begun. pendingCount others await their answers.
	lookups      []lookup
	pendingCount int
	cancelCheck  func()
	// hasNewSource means that a lookup has found a source written or removed since the write began.
	hasNewSource    bool
	hasListedPrefix bool
	// done is nil once the confirmation has ended.
	done func(error)
}

// lookup is a read whose handler adds extents to the request, or further lookups.
type lookup struct {
	query  history.Query
	handle func(*history.Answer)
}

func (w *confirmedWrite) newConfirmation(submission *coordinator.Submission, timeout time.Duration, done func(error)) *confirmation {
	c := &confirmation{
		write: w, submission: submission, operation: w.Submission.Operation, done: done, cancelCheck: func() {},
		request: coordinator.ConfirmationRequest{Allocation: w.Allocation, Staged: w.staged, Decided: w.decided, Timeout: timeout},
	}
	c.deadline = w.env.Clock.GetElapsed() + timeout
	c.operation.Conditions = slices.Clone(c.operation.Conditions)
	c.request.PrefersShared = hasCheapLookups(c.operation.Changes)
	return c
}

// hasCheapLookups reports whether one round of reads finds all extents that changes share.
func hasCheapLookups(changes []history.Change) bool {
	return len(changes) <= parallelLookupCount && !slices.ContainsFunc(changes, func(change history.Change) bool {
		return change.Kind == history.ChangeRestorePrefix || change.Kind == history.ChangeCompleteUpload
	})
}

// startConfirmation is a router.Confirmer.
func (w *confirmedWrite) startConfirmation(submission *coordinator.Submission, timeout time.Duration, done func(error)) (cancel func()) {
	mayOverlap := w.mayOverlapCheck()
	w.hasBegunConfirmation = true
	if mayOverlap {
		return w.startOverlappedCheck(submission, timeout, done)
	}
	w.dropOverlappedCheck()
	c := w.newConfirmation(submission, timeout, done)
	if w.decided != nil {
		// A member takes a committed fragment only once it has the history that names it.
		timer := w.env.Clock.AfterFunc(catchUpDelay, func() { w.router.GetCoordinator(w.Allocation).RecoverIfQuorumLags(w.decided.Version) })
		c.done = func(err error) {
			timer.Stop()
			done(err)
		}
	}
	startChecks := func() {
		if w.hasLocations {
			c.events.Run(c.startLookups)
		} else {
			c.events.Run(c.checkContent)
		}
	}
	c.events.Run(func() { c.storeRemoteBlobs(startChecks) })
	return c.cancelConfirmation
}

func (c *confirmation) cancelConfirmation() {
	c.events.Run(func() {
		c.cancelCheck()
		c.endConfirmation(0, context.Canceled)
	})
}

func (c *confirmation) checkContent() {
	c.cancelCheck = ConfirmAllGroups(c.write.env, c.request, func(epoch cluster.Epoch, err error) {
		c.events.Run(func() {
			if !errors.Is(err, coordinator.ErrContentIncomplete) {
				c.endConfirmation(epoch, c.convertExpiredStore(err))
				return
			}
			c.startLookups()
		})
	})
}

func (c *confirmation) startLookups() {
	c.request.Decided = nil
	c.resolveSharedContent()
	c.advanceLookups()
}

func (c *confirmation) addLookup(query history.Query, handle func(*history.Answer)) {
	c.lookups = append(c.lookups, lookup{query, handle})
}

// advanceLookups starts the lookups that are due. After the last answer, it checks the extents that they have found.
func (c *confirmation) advanceLookups() {
	if c.done == nil {
		return
	}
	for ; len(c.lookups) > 0 && c.pendingCount < parallelLookupCount; c.lookups = c.lookups[1:] {
		c.startLookup(c.lookups[0])
	}
	if c.pendingCount > 0 {
		return
	}
	if err := c.operation.Validate(); err != nil {
		c.endConfirmation(0, fmt.Errorf("%w: %w", errTooManySources, err))
		return
	}
	env := c.write.env
	remainingTime := coordinator.ExtendDeadline(env, c.write.Allocation.Group, c.deadline) - env.Clock.GetElapsed()
	c.request.Timeout = max(remainingTime, coordinator.ContactDelay)
	c.checkContent()
}

func (c *confirmation) startLookup(started lookup) {
	c.pendingCount++
	options := coordinator.ReadOptions{Query: started.query, Deadline: c.deadline}
	c.write.readAllocation(options, &c.events, func(result *coordinator.ReadResult, err error) {
		c.pendingCount--
		if err != nil {
			c.endConfirmation(0, err)
			return
		}
		started.handle(&result.Answer)
		c.advanceLookups()
	})
}

// endConfirmation has no effect after the first call.
func (c *confirmation) endConfirmation(epoch cluster.Epoch, err error) {
	done := c.done
	if done == nil {
		return
	}
	c.done = nil
	if err == nil {
		// Without local content the submission still needs an epoch, so that a coordinator returns it instead of sending it again.
		if w := c.write; epoch == 0 && (w.isStored || w.hasLocations) {
			epoch = cmp.Or(w.env.Directory.GetGroup(w.Allocation.Group), &cluster.Group{}).Epoch
		}
		c.submission.ConfirmedEpoch, c.submission.Operation.Conditions = epoch, c.operation.Conditions
		c.write.hasListedPrefix = c.hasListedPrefix
		c.write.hasNewSource = c.hasNewSource
		c.write.hasUnguardedAttempt = c.write.hasUnguardedAttempt || c.request.Decided != nil
	}
	done(err)
}
