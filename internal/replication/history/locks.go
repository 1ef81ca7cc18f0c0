package history

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
)

const (
	// LeaseDuration is the time after its last renewal from which a conflicting request breaks a lock.
	// A wrong clock can only do that early or late, because each write of the holder has a ConditionLease.
	LeaseDuration = 30 * time.Second
	// MaxLockRanges limits the ranges of one lock.
	MaxLockRanges = 256
	// MaxFileLocks limits the locks on one file.
	MaxFileLocks = 1024

	// tagLocks is followed, in kv.SpaceUpload, by a file ID. The value is a lockList.
	tagLocks             = 'l'
	lockRangeEncodedSize = 21
)

// LockRange is the bytes from First to Last, inclusive.
type LockRange struct {
	First, Last uint64
	IsExclusive bool
}

// Code implements codec.Value.
func (r *LockRange) Code(c *codec.Codec) {
	codec.Uint(c, &r.First)
	codec.Uint(c, &r.Last)
	c.Bool(&r.IsExclusive)
}

// Lock is all that one owner holds of one file. Locks are advisory: they exclude only each other.
type Lock struct {
	FileID uint64
	// Lease is the owner's random ID. Sequence rises with each of its requests, so that a delayed one undoes no later one.
	Lease, Sequence uint64
	// IsByteRange selects the locks of fcntl instead of those of flock. As in Linux, the two kinds are independent.
	IsByteRange bool
	Ranges      []LockRange
	// Path, Host and ProcessID only describe the lock.
	Path, Host string
	ProcessID  uint32
	// Members set Author, and RenewalTime in Unix nanoseconds.
	Author      string
	RenewalTime int64
}

// Code implements codec.Value.
func (l *Lock) Code(c *codec.Codec) {
	codec.Uint(c, &l.FileID)
	codec.Uint(c, &l.Lease)
	codec.Uint(c, &l.Sequence)
	c.Bool(&l.IsByteRange)
	codeBoundedSlice(c, &l.Ranges, MaxLockRanges, (*LockRange).Code, func(*LockRange) int { return lockRangeEncodedSize })
	c.String(&l.Path)
	c.String(&l.Host)
	codec.Uint(c, &l.ProcessID)
	c.String(&l.Author)
	codec.Int(c, &l.RenewalTime)
}

func (l *Lock) getEncodedSize() int {
	if l == nil {
		return 0
	}
	return 64 + lockRangeEncodedSize*len(l.Ranges) + len(l.Path) + len(l.Host) + len(l.Author)
}

func (l *Lock) validate() error {
	if l == nil || l.FileID == 0 || l.Lease == 0 {
		return errors.New("lock has no file ID or no lease")
	}
	for _, locked := range l.Ranges {
		if locked.First > locked.Last {
			return fmt.Errorf("lock range starts at %d, after its last byte %d", locked.First, locked.Last)
		}
	}
	return cmp.Or(
		checkLimit("lock range count", len(l.Ranges), MaxLockRanges), validatePath(l.Path, true),
		checkLimit("host length", len(l.Host), MaxAuthorLength), checkLimit("author length", len(l.Author), MaxAuthorLength),
	)
}

// FindConflict returns a range of l that excludes requested, which is a lock on the same file.
func (l *Lock) FindConflict(requested *Lock) (LockRange, bool) {
	if l.Lease == requested.Lease || l.IsByteRange != requested.IsByteRange {
		return LockRange{}, false
	}
	for _, held := range l.Ranges {
		for _, other := range requested.Ranges {
			if held.First <= other.Last && other.First <= held.Last && (held.IsExclusive || other.IsExclusive) {
				return held, true
			}
		}
	}
	return LockRange{}, false
}

// IsExpiredAt reports whether a conflicting request breaks the lock at now, in Unix nanoseconds.
func (l *Lock) IsExpiredAt(now int64) bool { return now-l.RenewalTime > int64(LeaseDuration) }

type lockList []Lock

// Code implements codec.Value.
func (l *lockList) Code(c *codec.Codec) { codec.Slice(c, (*[]Lock)(l), (*Lock).Code) }

func decodeLocks(value []byte) (locks lockList) {
	if value != nil {
		decodeStored(value, &locks)
	}
	return locks
}

func (k keyBuilder) makeLockPrefix() []byte { return k.makeEscapedPrefix(kv.SpaceUpload, tagLocks, "") }

func (k keyBuilder) makeLockKey(fileID uint64) []byte {
	return binary.BigEndian.AppendUint64(k.makeLockPrefix(), fileID)
}

// IsMetByLocks evaluates a ConditionLease for locks, which are those of its FileID.
func (n *Condition) IsMetByLocks(locks []Lock) bool {
	return slices.ContainsFunc(locks, func(held Lock) bool { return held.Lease == n.Lease && held.Sequence >= n.Version })
}

func (a *applier) hasLease(condition *Condition) bool {
	return condition.IsMetByLocks(decodeLocks(a.getValue(a.keys.makeLockKey(condition.FileID))))
}

func (a *applier) applySetLock(change *Change) Status {
	requested, key := *change.Lock, a.keys.makeLockKey(change.Lock.FileID)
	requested.Path, requested.Author, requested.RenewalTime = change.Path, a.operation.Author, a.state.Time
	var kept lockList
	for _, held := range decodeLocks(a.getValue(key)) {
		a.work += len(held.Ranges) * len(requested.Ranges)
		_, isConflicting := held.FindConflict(&requested)
		// After the allocation's time has stepped back, a dead holder's renewal would otherwise last until that time returns.
		isAbandoned := max(a.state.Time-held.RenewalTime, held.RenewalTime-a.state.Time) > int64(maxClockSkew)
		switch {
		case held.Lease == requested.Lease && held.Sequence > requested.Sequence:
			return StatusOK
		case isConflicting && !held.IsExpiredAt(a.state.Time) && !isAbandoned:
			return StatusLocked
		case held.Lease != requested.Lease && !isConflicting && !isAbandoned:
			kept = append(kept, held)
		}
	}
	if len(requested.Ranges) > 0 {
		kept = append(kept, requested)
	}
	switch {
	case len(kept) > MaxFileLocks:
		return StatusTooLarge
	case len(kept) == 0:
		a.setValue(key, nil)
	default:
		a.setValue(key, codec.Encode(&kept))
	}
	return StatusOK
}

// getLockBounds returns the keys that a QueryLocks reads.
func (k keyBuilder) getLockBounds(query *Query) (lower, upper []byte) {
	return k.makeLockKey(query.FirstFileID), getNextKey(k.makeLockKey(query.LastFileID))
}

func (q *queryContext) listLocks() {
	page := q.newPage()
	lower, upper := q.keys.getLockBounds(q.query)
	for _, value := range kv.ScanRange(q.reader, lower, upper) {
		if !page.reserveEntry() {
			break
		}
		page.remainingBytes -= len(value)
		q.answer.Locks = append(q.answer.Locks, decodeLocks(value)...)
	}
}
