//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// releaseDelay is how long flock with LOCK_NB waits. The kernel reports the close that releases such a lock only after it has returned.
const releaseDelay = 50 * time.Millisecond

var errNoLock = errors.New("no lock is available")

// lockKey names the owner of a lock: a process for fcntl, and an open file description for flock.
type lockKey struct {
	fileID, owner uint64
	isByteRange   bool
	// isFormer marks the lock of an earlier mount of the same directory, whose owner is its lease.
	isFormer bool
}

// makeLockKey needs the mutex.
func makeLockKey(n *node, in *fuse.LkIn) lockKey {
	return lockKey{fileID: n.Entry.FileID, owner: in.Owner, isByteRange: in.LkFlags&fuse.LK_FLOCK == 0}
}

// ownedLock is the lock of one owner on one file. fileSystem.mutex guards its fields.
type ownedLock struct {
	*engine.Lock
	key lockKey
	// requestedAt is the start of the first request.
	requestedAt time.Time
	// handle and holder are those of the last acquisition. A former lock has no handle.
	handle *fileHandle
	holder *lockHolder
	isLost bool
	// wasExclusive means that the owner has asked for an exclusive range.
	wasExclusive bool
	// useCount is the number of requests in progress.
	useCount int
	// isReleased is nil unless a release is in progress. It is closed at the end of the last one that has begun.
	isReleased chan struct{}
	// recordPath names the lock's record in the cache directory, once it has one. That has the condition with recordedSequence.
	recordPath       string
	recordedSequence uint64
	// recordMutex is held while the record is written.
	recordMutex sync.Mutex
	// survivors are the processes that held a former lock when this mount started.
	survivors []procfs.Process
}

func convertLockRange(lock *fuse.FileLock) history.LockRange {
	return history.LockRange{First: lock.Start, Last: lock.End, IsExclusive: lock.Typ == syscall.F_WRLCK}
}

// newLock returns a lock that holds nothing. The caller holds the mutex.
func newLock(n *node, key lockKey, locker procfs.Process, onLost func()) *engine.Lock {
	v := n.volume
	return v.Handle.NewLock(engine.LockOptions{
		Allocation: v.Allocation, FileID: key.fileID, Path: n.GetPath(), ProcessID: uint32(locker.ID), IsByteRange: key.isByteRange,
		Timeout: v.Timeout, OnLost: onLost,
	})
}

// beginLockUse returns the lock of the request's owner, which is listed in its volume for as long as it holds a range.
//
// It waits for any release of that lock. An owner is the address of a kernel object, which the next open or process reuses
// at once, so a release that is still saving files would otherwise remove the new owner's range.
func (f *fileSystem) beginLockUse(ctx context.Context, n *node, in *fuse.LkIn) (l *ownedLock, _ error) {
	v, h := n.volume, f.getHandle(in.Fh)
	holder := makeLockHolder(f.threads.findProcess(&in.InHeader), h.opener, in.LkFlags&fuse.LK_FLOCK != 0)
	for {
		var isReleased chan struct{}
		f.runLocked(func() {
			key := makeLockKey(n, in)
			if l = v.locks[key]; l == nil {
				created := &ownedLock{key: key, requestedAt: time.Now()}
				created.Lock = newLock(n, key, holder.locker, func() { f.fenceOwner(v, created) })
				l, v.locks[key] = created, created
			}
			if isReleased = l.isReleased; isReleased == nil {
				holder.inode = n.GetInode()
				l.handle, l.holder = h, holder
				l.wasExclusive = l.wasExclusive || in.Lk.Typ == syscall.F_WRLCK
				l.useCount++
			}
		})
		if isReleased == nil {
			return l, nil
		}
		if !wait.ReceiveSignal(ctx, isReleased) {
			return nil, ctx.Err()
		}
	}
}

func (f *fileSystem) endLockUse(v *volume, l *ownedLock) {
	var recordPath string
	f.runLocked(func() {
		l.useCount--
		if _, isHeld := l.GetCondition(); !isHeld && l.useCount == 0 {
			delete(v.locks, l.key)
			v.bases.RecordUnlock(l)
			recordPath = l.takeRecordPath()
		}
	})
	f.removeLockRecord(recordPath)
}

// GetLk reports no process ID, because the holder may be on another machine.
func (f *fileSystem) GetLk(interrupted <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		if out.Lk.Typ = syscall.F_UNLCK; n.volume.IsSnapshot() {
			return nil
		}
		var l *engine.Lock
		f.runLocked(func() {
			if key := makeLockKey(n, in); n.volume.locks[key] != nil {
				l = n.volume.locks[key].Lock
			} else {
				l = newLock(n, key, procfs.Process{}, nil)
			}
		})
		holder, err := l.FindLiveConflict(ctx, convertLockRange(&in.Lk))
		if out.Lk = (fuse.FileLock{Typ: syscall.F_UNLCK}); holder != nil {
			held := holder.Ranges[0]
			if out.Lk = (fuse.FileLock{Start: held.First, End: held.Last, Typ: syscall.F_RDLCK}); held.IsExclusive {
				out.Lk.Typ = syscall.F_WRLCK
			}
		}
		return err
	})
}

func (f *fileSystem) SetLk(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	if in.LkFlags&fuse.LK_FLOCK != 0 {
		return f.setLock(interrupted, in, releaseDelay)
	}
	return f.setLock(interrupted, in, 0)
}

func (f *fileSystem) SetLkw(interrupted <-chan struct{}, in *fuse.LkIn) fuse.Status {
	return f.setLock(interrupted, in, math.MaxInt64)
}

func (f *fileSystem) setLock(interrupted <-chan struct{}, in *fuse.LkIn, maxWait time.Duration) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) error {
		n := f.getHandleNode(f.getHandle(in.Fh))
		if n.volume.IsSnapshot() {
			return checkSnapshotLock(in)
		}
		requested, isByteRange := convertLockRange(&in.Lk), in.LkFlags&fuse.LK_FLOCK == 0
		isOwned := func(l *ownedLock) bool { return l.key.owner == in.Owner && l.key.isByteRange == isByteRange }
		if in.Lk.Typ != syscall.F_WRLCK {
			f.collectMappedWrites(n, in)
		}
		// As in Linux, flock converts a lock by releasing it first, so two readers that both ask to write do not deadlock.
		if in.Lk.Typ == syscall.F_UNLCK || (!isByteRange && f.swapFlockType(in) != in.Lk.Typ) {
			if err := f.releaseLocks(ctx, n, requested, isOwned); err != nil || in.Lk.Typ == syscall.F_UNLCK {
				return err
			}
		}
		if err := f.publishName(ctx, n, false); err != nil {
			return err
		}
		h, isWithdrawn := f.getHandle(in.Fh), false
		f.runLocked(func() { isWithdrawn = h.withdrawUnusedBase(!isByteRange) })
		err := f.acquireRange(ctx, n, in, maxWait)
		if err != nil && isWithdrawn {
			f.runLocked(h.restoreUnusedBase)
		}
		if errors.Is(err, engine.ErrPermission) || errors.Is(err, engine.ErrInvalid) {
			return fmt.Errorf("%w: %w", errNoLock, err)
		}
		if errors.Is(err, engine.ErrLocked) {
			return syscall.EAGAIN
		}
		return err
	})
}

// acquireRange leaves the lock as it was if it fails, also after the members have granted it.
func (f *fileSystem) acquireRange(ctx context.Context, n *node, in *fuse.LkIn, maxWait time.Duration) error {
	l, err := f.beginLockUse(ctx, n, in)
	if err != nil {
		return err
	}
	defer f.endLockUse(n.volume, l)
	requested := convertLockRange(&in.Lk)
	// The request may turn an exclusive range into a shared one.
	if _, isHeld := l.GetCondition(); isHeld && !requested.IsExclusive {
		if err := f.saveLockedFiles(ctx, n, l, func(*node) {}); err != nil {
			return err
		}
	}
	return l.AcquireRange(ctx, requested, maxWait, func() error {
		if err := f.recordLock(n.volume, l); err != nil {
			return err
		}
		h := f.getHandle(in.Fh)
		// The save of the holder for which this request has waited may have failed.
		var isFenced bool
		if f.runLocked(func() { isFenced = h.node.edit != nil && h.node.edit.isFenced }); isFenced {
			return engine.ErrLockLost
		}
		if err := f.expireAttributes(ctx, h, l); err != nil {
			return err
		}
		if err := f.refreshLockedFile(ctx, h, l); err != nil {
			return err
		}
		// A save may have turned the node into a conflict copy since publishName. The refresh has waited for one in progress.
		var failure error
		f.runLocked(func() { failure = omitLostAppends(h.node.failure) })
		return failure
	})
}

// swapFlockType records the type of a flock request, and returns that of the handle's previous one.
func (f *fileSystem) swapFlockType(in *fuse.LkIn) (previous uint32) {
	f.runLocked(func() {
		h := f.fileHandles[in.Fh]
		previous, h.flockType = h.flockType, in.Lk.Typ
	})
	return previous
}

// releaseLocks removes released from each selected lock on the file of n, after the saves of its holder.
// If ctx ends first, it continues, because nothing else would release the lock of a killed process.
func (f *fileSystem) releaseLocks(ctx context.Context, n *node, released history.LockRange, isSelected func(*ownedLock) bool) error {
	// It has the end of each lock's previous release, or nil.
	previousReleases, isReleased := map[*ownedLock]chan struct{}{}, make(chan struct{})
	f.runLocked(func() {
		for _, l := range n.volume.locks {
			// A node that has become a conflict copy has another ID.
			if l.handle != nil && (l.key.fileID == n.Entry.FileID || l.handle.node == n) && isSelected(l) {
				l.useCount++
				previousReleases[l], l.isReleased = l.isReleased, isReleased
			}
		}
	})
	if len(previousReleases) == 0 {
		return nil
	}
	return runInBackground(ctx, func() (err error) {
		defer close(isReleased)
		for l, previous := range previousReleases {
			if previous != nil {
				<-previous
			}
			if _, isHeld := l.GetCondition(); isHeld {
				saveErr := f.saveLockedFiles(f.lifetime, n, l, func(unsaved *node) { f.fenceEdit(unsaved, l) })
				err = cmp.Or(err, l.ReleaseRange(f.lifetime, released.First, released.Last), saveErr)
			}
			f.runLocked(func() {
				if l.isReleased == isReleased {
					l.isReleased = nil
				}
			})
			f.endLockUse(n.volume, l)
		}
		return err
	})
}

// findEarlierConflict returns errConflict if a save has put the writes of the holder of l to n into a conflict copy.
// That may have been the unlock of another process, which shares the edit. The caller holds the mutex.
func (l *ownedLock) findEarlierConflict(n *node) error {
	isRefused := slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.mayHaveRefusedWrites() && l.holder.isCaller(h.opener) })
	if isRefused && l.wasExclusive {
		return errConflict
	}
	return nil
}

// saveLockedFiles precedes the end or the downgrade of l, whose next holder must see what this one has written.
// It saves the other files first, because a journal must not be older than its database. It calls onFailure for each failed save.
func (f *fileSystem) saveLockedFiles(ctx context.Context, n *node, l *ownedLock, onFailure func(*node)) error {
	f.collectGuardedMappings(n, l)
	err := f.waitForLateSavesOfLock(ctx, n, l)
	var others, locked []*node
	f.runLocked(func() {
		for _, h := range f.fileHandles {
			if e := h.node.edit; e != nil && e.savingLocks[l] && l.mayGuard(h.node) && !h.node.IsUnlinked && !slices.Contains(others, h.node) {
				others = append(others, h.node)
			}
		}
		locked = slices.DeleteFunc(f.listLockedNodes(n, l), l.isOnlyReaderOf)
	})
	others = slices.DeleteFunc(others, func(other *node) bool { return slices.Contains(locked, other) })
	var hasFailedJournal bool
	for _, saved := range append(others, locked...) {
		// A database without its journal may be neither complete nor recoverable. The save of a fenced edit keeps it locally.
		if hasFailedJournal && slices.Contains(locked, saved) {
			var isFenced bool
			onFailure(saved)
			if f.runLocked(func() { isFenced = saved.edit != nil && saved.edit.isFenced }); !isFenced {
				continue
			}
		}
		saveErr := omitLostAppends(f.saveFile(ctx, saved, nil, nil))
		if saveErr == nil && slices.Contains(locked, saved) {
			f.runLocked(func() { saveErr = l.findEarlierConflict(saved) })
		}
		if saveErr != nil {
			hasFailedJournal = hasFailedJournal || !errors.Is(saveErr, errConflict) && !slices.Contains(locked, saved)
			onFailure(saved)
			// The close of another file reports its conflict. Here it would mean that the locked file was refused.
			if !errors.Is(saveErr, errConflict) || slices.Contains(locked, saved) {
				err = cmp.Or(err, saveErr)
			}
		}
	}
	return err
}

var wholeFile = history.LockRange{Last: engine.LastLockedByte}

// listOwnLocks omits the former locks.
func (f *fileSystem) listOwnLocks() (locks []*ownedLock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, v := range f.volumes {
		for _, l := range v.locks {
			if !l.key.isFormer {
				locks = append(locks, l)
			}
		}
	}
	return locks
}

// releaseAllLocks follows an unmount that has found all files closed, and spares other mounts the wait for the expiry.
func (f *fileSystem) releaseAllLocks() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	var releases sync.WaitGroup
	defer releases.Wait()
	for _, l := range f.listOwnLocks() {
		var recordPath string
		f.runLocked(func() { recordPath = l.takeRecordPath() })
		releases.Go(func() {
			_ = l.ReleaseRange(ctx, wholeFile.First, wholeFile.Last) // After a failure it expires.
			f.removeLockRecord(recordPath)
		})
	}
}
