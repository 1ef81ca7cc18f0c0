//go:build linux

package locks

import (
	"iter"
	"maps"
	"time"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// Table has the locks of one allocation. The zero value is empty. The mount's mutex guards it.
type Table struct {
	locks map[Key]*Lock
	// grantCount is the number of requests that the members have granted.
	grantCount uint64
}

// Request asks for a range of a file.
type Request struct {
	Key         Key
	Handle      any
	Holder      *Holder
	IsExclusive bool
	StartedAt   time.Time
	// NewLease is called if the owner has no lock yet.
	NewLease func(*Lock) Lease
}

// Release is the removal of a range from one lock. Those of a lock run in their order.
type Release struct {
	Lock *Lock
	// previous, unless nil, is closed at the end of the release before, and done at that of this one.
	previous <-chan struct{}
	done     chan struct{}
}

func (t *Table) addLock(l *Lock) {
	if t.locks == nil {
		t.locks = map[Key]*Lock{}
	}
	t.locks[l.Key] = l
}

// EndLock removes l. The caller must remove its record.
func (t *Table) EndLock(l *Lock) {
	l.state = stateEnded
	delete(t.locks, l.Key)
}

// BeginRequest returns the lock of the request's owner, for which the caller must call EndUse. During a release of that lock,
// it returns only a channel, after whose close the caller repeats the request.
//
// An owner is the address of a kernel object, which the next open or process reuses at once.
// A release that is still saving files would otherwise remove the new owner's range.
func (t *Table) BeginRequest(request *Request) (_ *Lock, isReleased <-chan struct{}) {
	l := t.locks[request.Key]
	if l == nil {
		l = &Lock{Key: request.Key, RequestedAt: request.StartedAt}
		l.Lease = request.NewLease(l)
		t.addLock(l)
	}
	if l.state == stateReleasing {
		return nil, l.lastRelease.done
	}
	l.Handle, l.Holder, l.wasExclusive = request.Handle, request.Holder, l.wasExclusive || request.IsExclusive
	l.useCount++
	return l, nil
}

// RecordGrant follows each request that the members have granted.
func (t *Table) RecordGrant() { t.grantCount++ }

// BeginReleases begins one for each selected lock of this mount. The caller must call EndRelease, and then EndUse, for each.
func (t *Table) BeginReleases(isSelected func(*Lock) bool) (releases []*Release) {
	for _, l := range t.locks {
		if l.state == stateFormer || !isSelected(l) {
			continue
		}
		release := &Release{Lock: l, done: make(chan struct{})}
		if l.state == stateReleasing {
			release.previous = l.lastRelease.done
		}
		l.state, l.lastRelease, releases = stateReleasing, release, append(releases, release)
		l.useCount++
	}
	return releases
}

// WaitForTurn returns once the earlier releases of the lock have ended. The caller holds no mutex.
func (r *Release) WaitForTurn() {
	if r.previous != nil {
		<-r.previous
	}
}

// EndRelease lets the next release of the lock run, or else the requests.
func (r *Release) EndRelease() {
	if l := r.Lock; l.lastRelease == r {
		l.state, l.lastRelease = stateActive, nil
	}
	close(r.done)
}

// EndUse follows a request or a release. If l has then ended, the caller must remove its record.
func (t *Table) EndUse(l *Lock) (hasEnded bool) {
	if l.useCount--; l.useCount == 0 && !l.IsHeld() {
		t.EndLock(l)
	}
	return l.state == stateEnded
}

// FindLock returns nil if the owner in key has none.
func (t *Table) FindLock(key Key) *Lock { return t.locks[key] }

// ListLocks iterates in no particular order. It includes the former locks, and those that are only requested.
func (t *Table) ListLocks() iter.Seq[*Lock] { return maps.Values(t.locks) }

// ListLockedFileIDs returns the files on which p holds a lock.
func (t *Table) ListLockedFileIDs(p procfs.Process) (fileIDs []uint64) {
	for _, l := range t.locks {
		if l.IsHeld() && l.Holder.IsCaller(p) {
			fileIDs = append(fileIDs, l.Key.FileID)
		}
	}
	return fileIDs
}

// HasSharedLock reports whether p holds or requests a lock on fileID that was never exclusive.
func (t *Table) HasSharedLock(fileID uint64, p procfs.Process) bool {
	for _, l := range t.locks {
		if l.Key.FileID == fileID && !l.wasExclusive && l.Holder.IsCaller(p) {
			return true
		}
	}
	return false
}

// HasExclusiveLock reports whether p holds a lock on fileID that is or was exclusive.
func (t *Table) HasExclusiveLock(fileID uint64, p procfs.Process) bool {
	for _, l := range t.locks {
		if l.Key.FileID == fileID && l.wasExclusive && l.IsHeld() && l.Holder.IsCaller(p) {
			return true
		}
	}
	return false
}
