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
	// A waiter reads the file's locks more often the nearer its turn is, and the more recently the lock has changed its holder.
	minLockPollInterval = time.Millisecond
	maxLockPollInterval = 200 * time.Millisecond
	// turnTimeout is how long a free lock is left to an earlier waiter. A request with a shorter wait takes no turn.
	turnTimeout = time.Second
)

// LockOptions identify the owner and the file of a Lock.
type LockOptions struct {
	Allocation  cluster.AllocationID
	FileID      uint64
	Path        string
	ProcessID   uint32
	IsByteRange bool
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

	// mutex is held during each request, and guards the fields below.
	mutex    *semaphore.Weighted
	sequence uint64
	ranges   []history.LockRange
	renewal  *time.Timer
	// isWaiter means that the members may have a record of the owner although it holds nothing.
	isWaiter bool
}

// NewLock performs no I/O.
func (h *Handle) NewLock(options LockOptions) *Lock {
	l := &Lock{handle: h, options: options, lease: rand.Uint64() | 1, mutex: semaphore.NewWeighted(1)}
	l.renewal = time.AfterFunc(math.MaxInt64, l.renewLease)
	l.renewal.Stop()
	return l
}

// GetCondition returns the condition that nobody has broken the lock. isHeld is false if the owner believes to hold nothing.
func (l *Lock) GetCondition() (condition history.Condition, isHeld bool) {
	sequence := l.firstSequence.Load()
	return history.Condition{Kind: history.ConditionLease, FileID: l.options.FileID, Lease: l.lease, Version: sequence}, sequence != 0
}

// AcquireRange adds added to the lock, or converts what it holds there. It returns ErrLocked if another owner still excludes
// that after maxWait, and ErrLockLost if the lock was broken. Owners that hold nothing of the file wait in order.
func (l *Lock) AcquireRange(ctx context.Context, added history.LockRange, maxWait time.Duration) (err error) {
	addRange := func(ranges []history.LockRange) []history.LockRange { return addLockRange(ranges, added) }
	startedAt, turn := time.Now(), history.TurnIgnored
	if _, isHeld := l.GetCondition(); !isHeld && maxWait > turnTimeout {
		turn = history.TurnRespected
	}
	if err = l.changeRanges(ctx, turn, addRange); errors.Is(err, ErrLocked) && turn != history.TurnIgnored {
		defer func() {
			if err != nil {
				go l.endWait()
			}
		}()
	}
	for errors.Is(err, ErrLocked) && time.Since(startedAt) < maxWait {
		var nextTurn history.LockTurn
		if nextTurn, err = l.waitForTurn(ctx, l.makeRequest(turn, added), min(maxWait-time.Since(startedAt), renewalInterval)); err == nil {
			err = l.changeRanges(ctx, nextTurn, addRange)
		}
	}
	return err
}

func (l *Lock) makeRequest(turn history.LockTurn, ranges ...history.LockRange) *history.Lock {
	return &history.Lock{FileID: l.options.FileID, Lease: l.lease, IsByteRange: l.options.IsByteRange, Turn: turn, Ranges: ranges}
}

// waitForTurn polls until requested may succeed with the returned turn, because reads leave no record in the log.
// Only members can tell that a lease has expired, so it also returns after timeout.
func (l *Lock) waitForTurn(ctx context.Context, requested *history.Lock, timeout time.Duration) (history.LockTurn, error) {
	var blocker history.Lock
	for startedAt, changedAt := time.Now(), time.Now(); time.Since(startedAt) < timeout; {
		locks, err := l.readLocks(ctx)
		holders, waiters := history.FindBlockers(locks, requested)
		blockers := slices.Concat(holders, waiters)
		if err != nil || len(blockers) == 0 {
			return requested.Turn, err
		}
		position := slices.IndexFunc(append(locks, *requested), func(other history.Lock) bool { return other.Lease == l.lease })
		if isFirstPoll := blocker.Lease == 0; isFirstPoll && position == len(locks) && requested.Turn == history.TurnRespected {
			// After a failure the owner follows all waiters.
			_ = l.changeRanges(ctx, history.TurnAwaited, func([]history.LockRange) []history.LockRange { return requested.Ranges })
		}
		if blockers[0].Lease != blocker.Lease || (len(holders) == 0) != (blocker.Turn == history.TurnAwaited) {
			blocker, changedAt = blockers[0], time.Now()
		}
		isLive := func(held history.Lock) bool { return !held.IsExpiredAt(time.Now().UnixNano()) }
		if time.Since(changedAt) >= turnTimeout && !slices.ContainsFunc(holders, isLive) {
			return history.TurnForced, nil
		}
		interval := time.Duration(1+position)*minLockPollInterval + time.Since(changedAt)/2
		if !wait.Sleep(ctx, min(interval, maxLockPollInterval, timeout-time.Since(startedAt))) {
			return 0, ctx.Err()
		}
	}
	return requested.Turn, nil
}

// endWait spares the next waiter the turnTimeout.
func (l *Lock) endWait() {
	_ = l.changeRanges(l.handle.engine.lifetime, history.TurnIgnored, slices.Clone)
}

// ReleaseRange removes the bytes from first to last. If nothing remains, the owner gives the lock up even after an error.
func (l *Lock) ReleaseRange(ctx context.Context, first, last uint64) error {
	return l.changeRanges(ctx, history.TurnIgnored, func(ranges []history.LockRange) []history.LockRange {
		return removeLockRange(ranges, first, last)
	})
}

// FindConflict returns the most recently renewed lock of another owner that excludes tested, with only that range, or nil.
func (l *Lock) FindConflict(ctx context.Context, tested history.LockRange) (holder *history.Lock, err error) {
	locks, err := l.readLocks(ctx)
	requested := l.makeRequest(history.TurnIgnored, tested)
	holders, _ := history.FindBlockers(locks, requested)
	for _, held := range holders {
		if excluding, _ := held.FindConflict(requested); holder == nil || held.RenewalTime > holder.RenewalTime {
			held.Ranges, holder = []history.LockRange{excluding}, &held
		}
	}
	return holder, err
}

func (l *Lock) readLocks(ctx context.Context) ([]history.Lock, error) {
	query := history.Query{Kind: history.QueryLocks, FirstFileID: l.options.FileID, LastFileID: l.options.FileID}
	result, err := l.handle.ReadWithRetries(ctx, l.options.Allocation, coordinator.ReadOptions{Query: query}, l.options.Timeout)
	if err != nil {
		return nil, err
	}
	return result.Answer.Locks, nil
}

func (l *Lock) renewLease() {
	if ctx := l.handle.engine.lifetime; ctx.Err() == nil {
		if err := l.changeRanges(ctx, history.TurnIgnored, slices.Clone); err != nil && ctx.Err() == nil {
			l.handle.engine.logger.Warn("renewal of a lock failed", "path", l.options.Path, "error", err)
		}
	}
}

// changeRanges commits the result of change, which must not modify its argument. turn applies only while the owner holds nothing.
func (l *Lock) changeRanges(ctx context.Context, turn history.LockTurn, change func([]history.LockRange) []history.LockRange) error {
	if !l.mutex.TryAcquire(1) {
		if err := l.mutex.Acquire(ctx, 1); err != nil {
			return err
		}
	}
	defer l.mutex.Release(1)
	ranges := change(l.ranges)
	switch {
	case len(l.ranges) > 0 && turn == history.TurnAwaited, len(ranges) == 0 && len(l.ranges) == 0 && !l.isWaiter:
		return nil
	case len(l.ranges) > 0:
		turn = history.TurnIgnored
	}
	l.isWaiter = turn == history.TurnAwaited || (l.isWaiter && len(ranges) > 0)
	var m Mutation
	if condition, isHeld := l.GetCondition(); isHeld {
		m.AddCondition(condition)
	}
	if len(ranges) == 0 {
		l.ranges = nil
		l.firstSequence.Store(0)
		l.renewal.Stop()
	}
	l.sequence++
	request := l.makeRequest(turn, ranges...)
	request.Sequence, request.ProcessID = l.sequence, l.options.ProcessID
	request.Host, _ = os.Hostname() // It only describes the lock.
	m.AddChange(history.Change{Kind: history.ChangeSetLock, Path: l.options.Path, Lock: request})
	_, err := l.handle.BeginCall().CommitConditional(ctx, l.options.Allocation, &m, l.options.Timeout)
	switch {
	case errors.Is(err, ErrLockLost):
		if l.options.OnLost != nil {
			l.options.OnLost()
		}
	case len(ranges) == 0, turn == history.TurnAwaited:
	case err == nil:
		l.ranges = ranges
		l.firstSequence.CompareAndSwap(0, l.sequence)
		// The renewals of one process coincide, and so share a batch.
		l.renewal.Reset(renewalInterval - l.handle.engine.env.Clock.GetElapsed()%renewalInterval)
	case slices.Equal(ranges, l.ranges):
		l.renewal.Reset(time.Second)
	}
	return TranslateError(err)
}

// removeLockRange returns the parts of ranges outside the bytes from first to last.
func removeLockRange(ranges []history.LockRange, first, last uint64) (kept []history.LockRange) {
	for _, held := range ranges {
		if held.First < first {
			kept = append(kept, history.LockRange{First: held.First, Last: min(held.Last, first-1), IsExclusive: held.IsExclusive})
		}
		if held.Last > last {
			kept = append(kept, history.LockRange{First: max(held.First, last+1), Last: held.Last, IsExclusive: held.IsExclusive})
		}
	}
	return kept
}

// addLockRange returns ranges with added in place of what it overlaps, sorted, and with adjacent ranges of one type joined.
func addLockRange(ranges []history.LockRange, added history.LockRange) (joined []history.LockRange) {
	ranges = append(removeLockRange(ranges, added.First, added.Last), added)
	slices.SortFunc(ranges, func(a, b history.LockRange) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if last := len(joined) - 1; last >= 0 && joined[last].Last+1 == next.First && joined[last].IsExclusive == next.IsExclusive {
			joined[last].Last = next.Last
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}
