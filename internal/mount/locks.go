//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// releaseDelay is how long flock with LOCK_NB waits. The kernel reports the close that releases such a lock only after it has returned.
const releaseDelay = 50 * time.Millisecond

var errNoLock = errors.New("no lock is available")

// lockKey names the owner of a lock: a process for fcntl, and an open file description for flock.
type lockKey struct {
	fileID, owner uint64
	isByteRange   bool
}

// makeLockKey needs the mutex.
func makeLockKey(n *node, in *fuse.LkIn) lockKey {
	return lockKey{fileID: n.entry.fileID, owner: in.Owner, isByteRange: in.LkFlags&fuse.LK_FLOCK == 0}
}

// ownedLock is the lock of one owner on one file. fileSystem.mutex guards its fields.
type ownedLock struct {
	*engine.Lock
	key lockKey
	// handle and locker are those of the last request.
	handle *fileHandle
	locker process
	isLost bool
	// wasExclusive means that the owner has asked for an exclusive range.
	wasExclusive bool
	// useCount is the number of requests in progress.
	useCount int
}

func convertLockRange(lock *fuse.FileLock) history.LockRange {
	return history.LockRange{First: lock.Start, Last: lock.End, IsExclusive: lock.Typ == syscall.F_WRLCK}
}

// useLock calls use with the lock of the request's owner, which is listed in its volume for as long as it holds a range.
func (f *fileSystem) useLock(n *node, in *fuse.LkIn, use func(*ownedLock) error) error {
	v, locker := n.volume, f.threads.findProcess(&in.InHeader)
	var l *ownedLock
	f.runLocked(func() {
		key := makeLockKey(n, in)
		if l = v.locks[key]; l == nil {
			l = &ownedLock{key: key}
			l.Lock, v.locks[key] = v.Handle.NewLock(engine.LockOptions{
				Allocation: v.Allocation, FileID: key.fileID, Path: n.getPath(), ProcessID: uint32(locker.id), IsByteRange: key.isByteRange,
				Timeout: v.Timeout, OnLost: func() { f.fenceOwner(v, l) },
			}), l
		}
		l.handle, l.locker = f.fileHandles[in.Fh], locker
		l.wasExclusive = l.wasExclusive || in.Lk.Typ == syscall.F_WRLCK
		l.useCount++
	})
	defer f.endLockUse(v, l)
	return use(l)
}

func (f *fileSystem) endLockUse(v *volume, l *ownedLock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	l.useCount--
	if _, isHeld := l.GetCondition(); !isHeld && l.useCount == 0 {
		delete(v.locks, l.key)
	}
}

// GetLk reports no process ID, because the holder may be on another machine.
func (f *fileSystem) GetLk(interrupted <-chan struct{}, in *fuse.LkIn, out *fuse.LkOut) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		if out.Lk.Typ = syscall.F_UNLCK; n.volume.isSnapshot() {
			return nil
		}
		return f.useLock(n, in, func(l *ownedLock) error {
			holder, err := l.FindConflict(ctx, convertLockRange(&in.Lk))
			if out.Lk = (fuse.FileLock{Typ: syscall.F_UNLCK}); holder != nil && !holder.IsExpiredAt(time.Now().UnixNano()) {
				held := holder.Ranges[0]
				if out.Lk = (fuse.FileLock{Start: held.First, End: held.Last, Typ: syscall.F_RDLCK}); held.IsExclusive {
					out.Lk.Typ = syscall.F_WRLCK
				}
			}
			return err
		})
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
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, n *node) error {
		if n.volume.isSnapshot() {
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
		if err := f.publishName(ctx, n); err != nil {
			return err
		}
		err := f.useLock(n, in, func(l *ownedLock) error {
			// The request may turn an exclusive range into a shared one.
			if _, isHeld := l.GetCondition(); isHeld && !requested.IsExclusive {
				if err := f.saveFile(ctx, n, nil, nil); err != nil {
					return err
				}
			}
			return l.AcquireRange(ctx, requested, maxWait)
		})
		if errors.Is(err, engine.ErrPermission) || errors.Is(err, engine.ErrInvalid) {
			return fmt.Errorf("%w: %w", errNoLock, err)
		}
		if errors.Is(err, engine.ErrLocked) {
			return syscall.EAGAIN
		}
		if err != nil {
			return err
		}
		return f.refreshLockedFile(ctx, n, f.getHandle(in.Fh))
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

// releaseLocks saves n, and then removes released from each selected lock on its file.
// If ctx ends first, it continues, because nothing else would release the lock of a killed process.
func (f *fileSystem) releaseLocks(ctx context.Context, n *node, released history.LockRange, isSelected func(*ownedLock) bool) error {
	var locks []*ownedLock
	f.runLocked(func() {
		for _, l := range n.volume.locks {
			// A node that has become a conflict copy has another ID.
			if (l.key.fileID == n.entry.fileID || l.handle.node == n) && isSelected(l) {
				l.useCount++
				locks = append(locks, l)
			}
		}
	})
	if len(locks) == 0 {
		return nil
	}
	return runInBackground(ctx, func() error {
		err := f.waitForLateSaves(f.lifetime, n)
		for _, l := range locks {
			if _, isHeld := l.GetCondition(); isHeld {
				saveErr := f.saveFile(f.lifetime, n, nil, nil)
				if saveErr != nil {
					f.fenceEdit(n, l)
				}
				err = cmp.Or(err, l.ReleaseRange(f.lifetime, released.First, released.Last), saveErr)
			}
			f.endLockUse(n.volume, l)
		}
		return err
	})
}

var wholeFile = history.LockRange{Last: engine.LastLockedByte}

// releaseAllLocks runs when the mount stops, and spares other mounts the wait for the expiry.
func (f *fileSystem) releaseAllLocks() {
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	var releases sync.WaitGroup
	defer releases.Wait()
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, n := range f.nodes {
		if n.volume != nil && n.isVolumeRoot() {
			for _, l := range n.volume.locks {
				releases.Go(func() { _ = l.ReleaseRange(ctx, wholeFile.First, wholeFile.Last) }) // After a failure it expires.
			}
		}
	}
}
