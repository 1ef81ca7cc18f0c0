package engine

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// LastLockedByte ends a range that includes any later growth of its file.
	LastLockedByte  = math.MaxInt64
	renewalInterval = history.LeaseDuration / 6
	// A waiter reads the file's locks at random intervals, whose bound doubles between these.
	minLockPollInterval = 2 * time.Millisecond
	maxLockPollInterval = 200 * time.Millisecond
	// undoTimeout is how long a failed acquisition waits for its release, which continues in the background.
	undoTimeout = time.Second
)

// LockOptions identify the owner and the file of a Lock.
type LockOptions struct {
	Allocation  cluster.AllocationID
	FileID      uint64
	Path        string
	ProcessID   uint32
	IsByteRange bool
	// RequiresPath makes the first acquisition return ErrConditionFailed unless Path still has FileID.
	RequiresPath bool
	// Timeout is that of CommitConditional.
	Timeout time.Duration
	// OnLost, unless nil, runs once the lock is found to be broken. It must not use the Lock.
	OnLost func()
}

// Lock is what one owner holds of one file, at first nothing. It renews its lease while it holds a range, and is safe for concurrent use.
type Lock struct {
	handle  *Handle
	options LockOptions
	lease   uint64
	// firstSequence is that of the request since which the lock has held some range, or 0.
	firstSequence atomic.Uint64
	// releasedSequence is the last firstSequence until the members confirm that the lock was held up to its release, and then 0.
	releasedSequence atomic.Uint64

	// mutex is held during each request, and guards the fields below.
	mutex    *semaphore.Weighted
	sequence uint64
	ranges   []history.LockRange
	renewal  *time.Timer
	// isUncertain means that the members may have granted ranges whose request has failed.
	isUncertain bool
}

// NewLock performs no I/O.
func (h *Handle) NewLock(options LockOptions) *Lock {
	l := &Lock{handle: h, options: options, lease: rand.Uint64() | 1, mutex: semaphore.NewWeighted(1)}
	l.renewal = time.AfterFunc(math.MaxInt64, l.renewLease)
	l.renewal.Stop()
	return l
}

// RestoreLock returns the lock that another process of this machine held under condition. It has no range, and is never renewed.
func (h *Handle) RestoreLock(condition history.Condition) *Lock {
	l := h.NewLock(LockOptions{FileID: condition.FileID})
	l.lease = condition.Lease
	l.firstSequence.Store(condition.Version)
	return l
}

// GetCondition returns the condition that nobody has broken the lock. isHeld is false if the owner believes to hold nothing.
func (l *Lock) GetCondition() (condition history.Condition, isHeld bool) {
	sequence := l.firstSequence.Load()
	return history.Condition{Kind: history.ConditionLease, FileID: l.options.FileID, Lease: l.lease, Version: sequence}, sequence != 0
}

// FindFence returns the condition for a change that began under the lock. It waits for a release in progress.
// isNeeded is false once the members have confirmed that nobody broke the lock before its release.
func (l *Lock) FindFence(ctx context.Context) (condition history.Condition, isNeeded bool) {
	if condition, isNeeded = l.GetCondition(); isNeeded {
		return condition, true
	}
	if l.releasedSequence.Load() != 0 && l.mutex.Acquire(ctx, 1) == nil {
		l.mutex.Release(1)
	}
	condition.Version = l.releasedSequence.Load()
	return condition, condition.Version != 0
}

// AcquireRange adds added to the lock, or converts what it holds there. It returns ErrLocked if another owner still excludes
// that after maxWait, and ErrLockLost if the lock was broken.
//
// onGranted, unless nil, runs under the lock. If it fails, the lock returns to what it held in that range before.
func (l *Lock) AcquireRange(ctx context.Context, added history.LockRange, maxWait time.Duration, onGranted func() error) error {
	var previous []history.LockRange
	err := l.waitForRange(ctx, added, maxWait, func(ranges []history.LockRange) []history.LockRange {
		previous = ranges
		return addLockRange(ranges, added)
	})
	if err != nil || onGranted == nil {
		return err
	}
	if err = onGranted(); err != nil {
		undoContext, endUndo := context.WithTimeout(context.Background(), undoTimeout)
		go func() {
			defer endUndo()
			// If this fails too, the next renewal or the expiry completes it.
			_ = l.changeRanges(l.handle.engine.lifetime, func(ranges []history.LockRange) []history.LockRange {
				return intersectLockRanges(ranges, undoLockRange(ranges, previous, added))
			})
		}()
		<-undoContext.Done()
	}
	return err
}

// waitForRange commits change, which adds added, once no other owner excludes it.
func (l *Lock) waitForRange(
	ctx context.Context, added history.LockRange, maxWait time.Duration, change func([]history.LockRange) []history.LockRange,
) error {
	startedAt := time.Now()
	for {
		err := l.changeRanges(ctx, change)
		if !errors.Is(err, ErrLocked) {
			return err
		}
		// Reads leave no record in the log. Only members can tell that a lease has expired, so a request follows in any case.
		isLocked, interval := true, minLockPollInterval
		for requestedAt := time.Now(); isLocked && time.Since(requestedAt) < renewalInterval; interval = min(2*interval, maxLockPollInterval) {
			if time.Since(startedAt) >= maxWait {
				return ErrLocked
			}
			wait.Sleep(ctx, rand.N(interval))
			holder, err := l.findConflict(ctx, added)
			if err = cmp.Or(ctx.Err(), err); err != nil {
				return err
			}
			isLocked = holder != nil && (interval < maxLockPollInterval || !holder.IsExpiredAt(time.Now().UnixNano()))
		}
	}
}

// ReleaseRange removes the bytes from first to last. If nothing remains, the owner gives the lock up even after an error.
func (l *Lock) ReleaseRange(ctx context.Context, first, last uint64) error {
	return l.changeRanges(ctx, func(ranges []history.LockRange) []history.LockRange { return removeLockRange(ranges, first, last) })
}

// FindLiveConflict returns a lock of another owner that excludes tested, with only that range, or nil.
// The members' clocks decide whether it has expired, as they would for an acquisition.
func (l *Lock) FindLiveConflict(ctx context.Context, tested history.LockRange) (*history.Lock, error) {
	holder, err := l.findConflict(ctx, tested)
	if holder == nil {
		return nil, err
	}
	var now time.Time
	err = RepeatWhileUnavailable(ctx, l.options.Timeout, func() (err error) {
		now, err = l.handle.engine.readGroupTime(ctx, l.options.Allocation)
		return err
	})
	if err != nil || holder.IsExpiredAt(now.UnixNano()) {
		return nil, err
	}
	return holder, nil
}

// findConflict returns the most recently renewed lock of another owner that excludes tested, with only that range, or nil.
func (l *Lock) findConflict(ctx context.Context, tested history.LockRange) (holder *history.Lock, err error) {
	locks, err := l.handle.readLocks(ctx, &l.options)
	if err != nil {
		return nil, err
	}
	requested := history.Lock{Lease: l.lease, IsByteRange: l.options.IsByteRange, Ranges: []history.LockRange{tested}}
	for _, held := range locks {
		if excluding, isFound := held.FindConflict(&requested); isFound && (holder == nil || held.RenewalTime > holder.RenewalTime) {
			held.Ranges, holder = []history.LockRange{excluding}, &held
		}
	}
	return holder, nil
}

// CheckHeld reads the file's locks, and returns ErrLockLost unless the lock has been held since its acquisition.
func (l *Lock) CheckHeld(ctx context.Context) error {
	locks, err := l.handle.readLocks(ctx, &l.options)
	if condition, isHeld := l.GetCondition(); err == nil && (!isHeld || !condition.IsMetByLocks(locks)) {
		return ErrLockLost
	}
	return err
}

func (l *Lock) renewLease() {
	if ctx := l.handle.engine.lifetime; ctx.Err() == nil {
		if err := l.changeRanges(ctx, slices.Clone); err != nil && ctx.Err() == nil {
			l.handle.engine.logger.Warn("renewal of a lock failed", "path", l.options.Path, "error", err)
		}
	}
}

// changeRanges commits the result of change, which must not modify its argument.
func (l *Lock) changeRanges(ctx context.Context, change func([]history.LockRange) []history.LockRange) error {
	if !l.mutex.TryAcquire(1) {
		if err := l.mutex.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	defer l.mutex.Release(1)
	ranges := change(l.ranges)
	if len(ranges) == 0 && len(l.ranges) == 0 && !l.isUncertain {
		return nil
	}
	var conditions []history.Condition
	if condition, isHeld := l.GetCondition(); isHeld {
		conditions = append(conditions, condition)
	} else if l.options.RequiresPath && len(ranges) > 0 {
		conditions = append(conditions, history.Condition{Kind: history.ConditionFile, Path: l.options.Path, FileID: l.options.FileID})
	}
	isFinalRelease := len(ranges) == 0 && len(l.ranges) > 0
	if isFinalRelease {
		l.releasedSequence.Store(l.firstSequence.Load())
		l.firstSequence.Store(0)
		l.renewal.Stop()
	}
	l.sequence++
	err := l.commitRanges(ctx, conditions, ranges)
	isUnknown := err != nil && (ctx.Err() != nil || errors.Is(err, ErrOutcomeUnknown))
	l.isUncertain = isUnknown && len(ranges) > 0
	// The owner counts only on what it holds whether or not the request was applied.
	if err == nil || len(ranges) == 0 {
		l.ranges = ranges
	} else if !errors.Is(err, ErrLocked) && !errors.Is(err, ErrInvalid) {
		l.ranges = intersectLockRanges(l.ranges, ranges)
	}
	switch {
	case errors.Is(err, ErrLockLost):
		if l.options.OnLost != nil {
			l.options.OnLost()
		}
	case err == nil && isFinalRelease:
		l.releasedSequence.Store(0)
	case len(ranges) == 0:
	case err == nil:
		l.firstSequence.CompareAndSwap(0, l.sequence)
		l.renewal.Reset(renewalInterval)
	case l.isUncertain || slices.Equal(ranges, l.ranges):
		l.renewal.Reset(time.Second)
	}
	return err
}

// commitRanges replaces the lock's record. If the file has history.MaxFileLocks owners, it removes an expired one.
func (l *Lock) commitRanges(ctx context.Context, conditions []history.Condition, ranges []history.LockRange) error {
	var removals []history.Change
	for {
		var m Mutation
		m.Operation.Conditions, m.Operation.Changes = conditions, removals
		m.AddChange(l.options.makeChange(l.lease, l.sequence, ranges...))
		result, err := l.handle.BeginCall().CommitConditional(ctx, l.options.Allocation, &m, l.options.Timeout)
		if !errors.Is(err, ErrTooLarge) {
			return TranslateError(err)
		}
		locks, err := l.handle.readLocks(ctx, &l.options)
		if err != nil {
			return err
		}
		if removals = nil; len(locks) < history.MaxFileLocks {
			continue
		}
		// Concurrent requests should not select the same owner.
		locks = slices.DeleteFunc(locks, func(held history.Lock) bool { return !held.IsExpiredAt(result.Time) })
		if len(locks) == 0 {
			return ErrTooManyLocks
		}
		expired := &locks[rand.N(len(locks))]
		removals = append(removals, l.options.makeChange(expired.Lease, expired.Sequence))
	}
}

// makeChange returns the change that gives lease exactly ranges. It has no effect if the record of lease has a higher sequence.
func (o *LockOptions) makeChange(lease, sequence uint64, ranges ...history.LockRange) history.Change {
	host, _ := os.Hostname() // It only describes the lock.
	return history.Change{Kind: history.ChangeSetLock, Path: o.Path, Lock: &history.Lock{
		FileID: o.FileID, Lease: lease, Sequence: sequence, IsByteRange: o.IsByteRange, Ranges: ranges, Host: host, ProcessID: o.ProcessID,
	}}
}

// readLocks returns the records of options.FileID, in the order of their last changes.
func (h *Handle) readLocks(ctx context.Context, options *LockOptions) ([]history.Lock, error) {
	query := history.Query{Kind: history.QueryLocks, FirstFileID: options.FileID, LastFileID: options.FileID}
	result, err := h.ReadWithRetries(ctx, options.Allocation, coordinator.ReadOptions{Query: query}, options.Timeout)
	if err != nil {
		return nil, err
	}
	return slices.Clone(result.Answer.Locks), nil
}
