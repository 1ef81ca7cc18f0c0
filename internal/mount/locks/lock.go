//go:build linux

package locks

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Key names the owner of a lock: a process for fcntl, and an open file description for flock.
type Key struct {
	FileID, Owner uint64
	IsByteRange   bool
	// isFormer marks the lock of an earlier mount of the same directory, whose owner is its lease.
	isFormer bool
}

// Lease is the part of engine.Lock that the mount uses. It knows which ranges the members have granted.
type Lease interface {
	GetCondition() (_ history.Condition, isHeld bool)
	FindFence(context.Context) (_ history.Condition, isNeeded bool)
	CheckHeld(context.Context) error
	FindLiveConflict(context.Context, history.LockRange) (*history.Lock, error)
	AcquireRange(ctx context.Context, requested history.LockRange, maxWait time.Duration, onGranted func() error) error
	ReleaseRange(ctx context.Context, first, last uint64) error
}

// state says which requests a lock takes. Whether it holds a range is a matter of its lease.
//
//	State      Entered by                            A request
//	active     the first request, or the last        runs
//	           release's end
//	releasing  an unlock or a close                  waits
//	former     the start of the mount                has another key
//	ended      the last request's or release's end   begins another lock
//	           without a range, or a former lock's
type state uint8

const (
	stateActive state = iota
	stateReleasing
	stateFormer
	stateEnded
)

// Lock is the lock of one owner on one file. The mount's mutex guards its fields, and not its lease.
type Lock struct {
	Lease
	Key Key
	// RequestedAt is the start of the first request.
	RequestedAt time.Time
	// Handle and holder are those of the last request. A former lock has no handle.
	Handle any
	Holder *Holder

	state state
	// wasExclusive means that the owner has asked for an exclusive range.
	wasExclusive bool
	// hasReportedLoss means that RecordLoss was called.
	hasReportedLoss bool
	// useCount is the number of requests and releases in progress.
	useCount int
	// lastRelease is the last one that has begun, in stateReleasing.
	lastRelease *Release
	record      lockRecordFile
	// survivors are the processes that held a former lock when this mount started.
	survivors []procfs.Process
}

// IsHeld reports whether the lease has a range, which another owner may have broken.
func (l *Lock) IsHeld() bool {
	_, isHeld := l.GetCondition()
	return isHeld
}

// IsExclusive reports whether the owner has ever asked for an exclusive range.
func (l *Lock) IsExclusive() bool { return l.wasExclusive }

// IsFormer reports whether an earlier mount of the same directory has taken l.
func (l *Lock) IsFormer() bool { return l.Key.isFormer }

// IsIdle reports whether l is a lock of this mount without a request or a release in progress.
func (l *Lock) IsIdle() bool { return l.state == stateActive && l.useCount == 0 }

// RecordLoss follows each notice that another owner has broken l.
func (l *Lock) RecordLoss() (isFirst bool) {
	isFirst, l.hasReportedLoss = !l.hasReportedLoss, true
	return isFirst
}
