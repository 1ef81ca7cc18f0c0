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
// that after maxWait, and ErrLockLost if the lock was broken.
func (l *Lock) AcquireRange(ctx context.Context, added history.LockRange, maxWait time.Duration) error {
	startedAt := time.Now()
	for {
		err := l.changeRanges(ctx, func(ranges []history.LockRange) []history.LockRange { return addLockRange(ranges, added) })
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
			holder, err := l.FindConflict(ctx, added)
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

// FindConflict returns the most recently renewed lock of another owner that excludes tested, with only that range, or nil.
func (l *Lock) FindConflict(ctx context.Context, tested history.LockRange) (holder *history.Lock, err error) {
	query := history.Query{Kind: history.QueryLocks, FirstFileID: l.options.FileID, LastFileID: l.options.FileID}
	result, err := l.handle.ReadWithRetries(ctx, l.options.Allocation, coordinator.ReadOptions{Query: query}, l.options.Timeout)
	if err != nil {
		return nil, err
	}
	requested := history.Lock{Lease: l.lease, IsByteRange: l.options.IsByteRange, Ranges: []history.LockRange{tested}}
	for _, held := range result.Answer.Locks {
		if excluding, isFound := held.FindConflict(&requested); isFound && (holder == nil || held.RenewalTime > holder.RenewalTime) {
			held.Ranges, holder = []history.LockRange{excluding}, &held
		}
	}
	return holder, nil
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
	if len(ranges) == 0 && len(l.ranges) == 0 {
		return nil
	}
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
	host, _ := os.Hostname() // It only describes the lock.
	m.AddChange(history.Change{Kind: history.ChangeSetLock, Path: l.options.Path, Lock: &history.Lock{
		FileID: l.options.FileID, Lease: l.lease, Sequence: l.sequence, IsByteRange: l.options.IsByteRange, Ranges: ranges,
		Host: host, ProcessID: l.options.ProcessID,
	}})
	_, err := l.handle.BeginCall().CommitConditional(ctx, l.options.Allocation, &m, l.options.Timeout)
	switch {
	case errors.Is(err, ErrLockLost):
		if l.options.OnLost != nil {
			l.options.OnLost()
		}
	case len(ranges) == 0:
	case err == nil:
		l.ranges = ranges
		l.firstSequence.CompareAndSwap(0, l.sequence)
		l.renewal.Reset(renewalInterval)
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
