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
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// releaseDelay is how long flock with LOCK_NB waits. The kernel reports the close that releases such a lock only after it has returned.
const releaseDelay = 50 * time.Millisecond

var errNoLock = errors.New("no lock is available")

// makeLockKey needs the mutex.
func makeLockKey(n *node, in *fuse.LkIn) locks.Key {
	return locks.Key{FileID: n.Entry.FileID, Owner: in.Owner, IsByteRange: in.LkFlags&fuse.LK_FLOCK == 0}
}

func convertLockRange(lock *fuse.FileLock) history.LockRange {
	return history.LockRange{First: lock.Start, Last: lock.End, IsExclusive: lock.Typ == syscall.F_WRLCK}
}

// newLock returns a lock that holds nothing. The caller holds the mutex.
func newLock(n *node, key locks.Key, locker procfs.Process, onLost func()) *engine.Lock {
	v := n.volume
	return v.Handle.NewLock(engine.LockOptions{
		Allocation: v.Allocation, FileID: key.FileID, Path: n.GetPath(), ProcessID: uint32(locker.ID), IsByteRange: key.IsByteRange,
		Timeout: v.Timeout, OnLost: onLost,
	})
}

// getLockHandle returns that of the last request of l, which is no former lock. The caller holds the mutex.
func getLockHandle(l *locks.Lock) *fileHandle { return l.Handle.(*fileHandle) }

// beginLockUse returns the lock of the request's owner, once any release of it has ended.
func (f *fileSystem) beginLockUse(ctx context.Context, n *node, in *fuse.LkIn) (l *locks.Lock, _ error) {
	v, h := n.volume, f.getHandle(in.Fh)
	holder := locks.NewHolder(f.threads.findProcess(&in.InHeader), h.opener, in.LkFlags&fuse.LK_FLOCK != 0)
	request := locks.Request{Handle: h, Holder: holder, IsExclusive: in.Lk.Typ == syscall.F_WRLCK}
	request.NewLease = func(created *locks.Lock) locks.Lease {
		return newLock(n, created.Key, holder.Locker, func() { f.fenceOwner(v, created) })
	}
	for {
		var isReleased <-chan struct{}
		f.runLocked(func() {
			request.Key, request.StartedAt, holder.Inode = makeLockKey(n, in), time.Now(), n.GetInode()
			l, isReleased = v.locks.BeginRequest(&request)
		})
		if l != nil {
			return l, nil
		}
		if !wait.ReceiveSignal(ctx, isReleased) {
			return nil, ctx.Err()
		}
	}
}

func (f *fileSystem) endLockUse(v *volume, l *locks.Lock) {
	var hasEnded bool
	f.runLocked(func() {
		if hasEnded = v.locks.EndUse(l); hasEnded {
			v.bases.RecordUnlock(l)
		}
	})
	if hasEnded {
		f.lockRecords.RemoveLockRecord(l)
	}
}

// recordLock follows each grant of l. It ends the former locks of the same file that l replaces for their holder.
func (f *fileSystem) recordLock(v *volume, l *locks.Lock) error {
	var holder *locks.Holder
	f.runLocked(func() {
		v.locks.RecordGrant()
		if holder = l.Holder; l.IsExclusive() {
			v.bases.RecordExclusiveLock(l, holder.Locker)
		}
	})
	f.removeFormerLocks(v, func(former *locks.Lock) bool { return former.IsReplacedBy(l.Key, holder) })
	if err := f.lockRecords.WriteLockRecord(v.Allocation, l, holder); err != nil {
		return fmt.Errorf("%w: record the lock in the cache directory: %w", errNoLock, err)
	}
	return nil
}

// removeFormerLocks calls isEnded without the mutex.
func (f *fileSystem) removeFormerLocks(v *volume, isEnded func(*locks.Lock) bool) {
	if !f.lockRecords.HasFormerLocks() {
		return
	}
	var listed []*locks.Lock
	f.runLocked(func() { listed = slices.Collect(v.locks.ListLocks()) })
	for _, l := range listed {
		if l.IsFormer() && isEnded(l) {
			f.runLocked(func() { v.locks.EndLock(l) })
			f.lockRecords.RemoveLockRecord(l)
		}
	}
}

// GetLk reports no process ID, because the holder may be on another machine.
func (f *fileSystem) GetLk(interrupted <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		var l locks.Lease
		f.runLocked(func() {
			key := makeLockKey(n, in)
			if own := n.volume.locks.FindLock(key); own != nil {
				l = own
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
		requested, isByteRange := convertLockRange(&in.Lk), in.LkFlags&fuse.LK_FLOCK == 0
		isOwned := func(l *locks.Lock) bool { return l.Key.Owner == in.Owner && l.Key.IsByteRange == isByteRange }
		if in.Lk.Typ != syscall.F_WRLCK {
			f.collectMappedWrites(n, in)
		}
		// As in Linux, flock converts a lock by releasing it first, so two readers that both ask to write do not deadlock.
		if in.Lk.Typ == syscall.F_UNLCK || (!isByteRange && f.swapFlockType(in) != in.Lk.Typ) {
			if err := f.releaseLocks(ctx, n, requested, 0, isOwned); err != nil || in.Lk.Typ == syscall.F_UNLCK {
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
	if l.IsHeld() && !requested.IsExclusive {
		if err := f.saveLockedFiles(ctx, n, l, false, func(*node) {}); err != nil {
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
		if f.runLocked(func() { isFenced = h.node.edit != nil && h.node.edit.IsFenced }); isFenced {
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
// closerID is the thread whose close ends the locks, or 0.
func (f *fileSystem) releaseLocks(
	ctx context.Context, n *node, released history.LockRange, closerID uint32, isSelected func(*locks.Lock) bool,
) error {
	var releases []*locks.Release
	f.runLocked(func() {
		releases = n.volume.locks.BeginReleases(func(l *locks.Lock) bool {
			// A node that has become a conflict copy has another ID.
			return (l.Key.FileID == n.Entry.FileID || getLockHandle(l).node == n) && isSelected(l)
		})
	})
	if len(releases) == 0 {
		return nil
	}
	isExiting := procfs.IsExiting(closerID)
	return runInBackground(ctx, func() (err error) {
		for _, release := range releases {
			l := release.Lock
			if release.WaitForTurn(); l.IsHeld() {
				saveErr := f.saveLockedFiles(f.lifetime, n, l, isExiting, func(unsaved *node) { f.fenceEdit(unsaved, l) })
				err = cmp.Or(err, l.ReleaseRange(f.lifetime, released.First, released.Last), saveErr)
			}
			f.runLocked(release.EndRelease)
			f.endLockUse(n.volume, l)
		}
		return err
	})
}

// findEarlierConflict returns errConflict if a save has put the writes of the holder of l to n into a conflict copy.
// That may have been the unlock of another process, which shares the edit. The caller holds the mutex.
func (n *node) findEarlierConflict(l *locks.Lock) error {
	isRefused := slices.ContainsFunc(n.handles, func(h *fileHandle) bool { return h.mayHaveRefusedWrites() && l.Holder.IsCaller(h.opener) })
	if isRefused && l.IsExclusive() {
		return errConflict
	}
	return nil
}

// saveLockedFiles precedes the end or the downgrade of l, whose next holder must see what this one has written.
// It saves the other files first, because a journal must not be older than its database. It calls onFailure for each failed save.
// With isExiting, l guards files of any name: the exit publishes them anyway, but may close the lock's descriptor first.
func (f *fileSystem) saveLockedFiles(ctx context.Context, n *node, l *locks.Lock, isExiting bool, onFailure func(*node)) error {
	f.collectGuardedMappings(n, l)
	err := f.waitForLateSavesOfLock(ctx, n, l)
	var others, locked []*node
	f.runLocked(func() {
		for _, h := range f.fileHandles {
			e := h.node.edit
			isGuarded := e != nil && e.fence.IsBegunUnder(l) && (isExiting || h.node.isGuardedBy(l))
			if isGuarded && !h.node.IsUnlinked && !slices.Contains(others, h.node) {
				others = append(others, h.node)
			}
		}
		locked = slices.DeleteFunc(f.listLockedNodes(n, l), func(other *node) bool { return other.isOnlyReadUnder(l) })
	})
	others = slices.DeleteFunc(others, func(other *node) bool { return slices.Contains(locked, other) })
	var hasFailedJournal bool
	for _, saved := range append(others, locked...) {
		// A database without its journal may be neither complete nor recoverable. The save of a fenced edit keeps it locally.
		if hasFailedJournal && slices.Contains(locked, saved) {
			var isFenced bool
			onFailure(saved)
			if f.runLocked(func() { isFenced = saved.edit != nil && saved.edit.IsFenced }); !isFenced {
				continue
			}
		}
		saveErr := omitLostAppends(f.saveFile(ctx, saved, nil, nil))
		if saveErr == nil && slices.Contains(locked, saved) {
			f.runLocked(func() { saveErr = saved.findEarlierConflict(l) })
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
func (f *fileSystem) listOwnLocks() (own []*locks.Lock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, v := range f.volumes {
		for l := range v.locks.ListLocks() {
			if !l.IsFormer() {
				own = append(own, l)
			}
		}
	}
	return own
}

// releaseAllLocks follows an unmount that has found all files closed, and spares other mounts the wait for the expiry.
func (f *fileSystem) releaseAllLocks() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	var releases sync.WaitGroup
	defer releases.Wait()
	for _, l := range f.listOwnLocks() {
		releases.Go(func() {
			_ = l.ReleaseRange(ctx, wholeFile.First, wholeFile.Last) // After a failure it expires.
			f.lockRecords.RemoveLockRecord(l)
		})
	}
}

// getChangeKind also applies to mapped writes that the kernel has not sent yet. The caller holds the mutex.
func (n *node) getChangeKind() locks.ChangeKind {
	switch e := n.edit; {
	case e != nil && e.IsOnlyAppend():
		return locks.AppendChange
	case n.Entry.Size == 0 || e != nil && !e.IsUpdateInPlace():
		return locks.RewriteChange
	default:
		return locks.UpdateChange
	}
}

// isGuardedBy reports whether the next holder of l may depend on the changes of n. The caller holds the mutex.
func (n *node) isGuardedBy(l *locks.Lock) bool {
	return locks.IsGuardedPath(getLockHandle(l).node.GetPath(), n.GetPath(), n.getChangeKind())
}

// isOnlyReadUnder reports whether l is a shared lock whose holder has no part in the edit of n. Its release must not publish
// another program's unfinished save. The caller holds the mutex.
func (n *node) isOnlyReadUnder(l *locks.Lock) bool {
	e := n.edit
	return e != nil && !l.IsExclusive() && !e.IsOnlyAppend() && !e.fence.IsFencedBy(l) &&
		!l.Holder.IsCaller(e.Saver) && !e.Writers[l.Holder.Locker.ID]
}

// listLockedFileIDs returns the files on which the opener of h holds a lock. The caller holds the mutex.
func (h *fileHandle) listLockedFileIDs() []uint64 {
	return h.node.volume.locks.ListLockedFileIDs(h.opener)
}

// hasReadLock reports whether the opener of h has only a shared lock on its file. The caller holds the mutex.
func (h *fileHandle) hasReadLock() bool {
	return h.node.volume.locks.HasSharedLock(h.node.Entry.FileID, h.opener)
}

// hasWriteLock reports whether the opener of h holds an exclusive lock on its file. The caller holds the mutex.
func (h *fileHandle) hasWriteLock() bool {
	return h.node.volume.locks.HasExclusiveLock(h.node.Entry.FileID, h.opener)
}
