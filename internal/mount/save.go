//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// Flush runs at each close of a descriptor, also of a shell's or a child's copy. So it saves only for a process that has written.
func (f *fileSystem) Flush(interrupted <-chan struct{}, in *fuse.FlushIn) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) error {
		var saveErr error
		h := f.getHandle(in.Fh)
		f.runLocked(func() { h.recordOwnerClose(h.opener.WithLockOwner(in.LockOwner)) })
		if h.isWritable {
			closer := f.threads.findProcess(&in.InHeader)
			f.countClose(h, closer)
			saveErr = f.saveHandle(ctx, h, &closer)
			f.recordClose(h)
			f.shareSave(ctx, h)
		}
		isOwned := func(l *locks.Lock) bool { return l.Key.IsByteRange && l.Key.Owner == in.LockOwner }
		return cmp.Or(saveErr, f.releaseLocks(ctx, f.getHandleNode(h), wholeFile, in.Pid, isOwned))
	})
}

func (f *fileSystem) Fsync(interrupted <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return f.serveRequest(interrupted, &in.InHeader, func(ctx context.Context, _ *node) error {
		h := f.getHandle(in.Fh)
		defer f.shareSave(ctx, h)
		return f.saveHandle(ctx, h, nil)
	})
}

// saveHandle is saveFile for the node of h.
func (f *fileSystem) saveHandle(ctx context.Context, h *fileHandle, writer *procfs.Process) error {
	for {
		n := f.getHandleNode(h)
		if err := f.saveFile(ctx, n, h, writer); err != nil || f.getHandleNode(h) == n {
			return f.filterLostAppends(h, err, writer == nil)
		}
	}
}

// saveFile saves the edit of n, if it has one that writer has changed. A nil writer matches any edit.
// It also reports an earlier failure to h, unless that is nil. If ctx ends first, the save continues.
func (f *fileSystem) saveFile(ctx context.Context, n *node, h *fileHandle, writer *procfs.Process) error {
	var failure error
	needsSave := func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		if h != nil && h.isRefused {
			failure = errConflict
			return false
		}
		if h != nil && h.node != n {
			return false
		}
		if h != nil && (h.hasWritten || h.mayHaveRefusedWrites()) {
			failure = n.failure
		}
		return n.edit != nil && (writer == nil || n.edit.Writers[writer.ID])
	}
	// The first check spares a child process the wait for its parent's save.
	if !needsSave() {
		return failure
	}
	if err := f.acquireLockBetweenWrites(ctx, n, h, writer); err != nil {
		return err
	}
	if !needsSave() {
		n.releaseLock()
		return failure
	}
	return runInBackground(ctx, func() error {
		defer n.releaseLock()
		err := f.saveEdit(n)
		// The kernel releases the handle only after the close has returned. No open may find the refused content until then.
		if err != nil && writer != nil {
			f.runLocked(n.DetachFromParent)
		}
		return err
	})
}

// finishEdit saves or drops an edit that no handle can continue.
func (f *fileSystem) finishEdit(n *node) {
	if n.acquireLock(f.lifetime) != nil {
		return
	}
	defer n.releaseLock()
	defer f.runLocked(func() { f.removeUnusedBranch(n) })
	var isAbandoned bool
	if f.runLocked(func() { isAbandoned = n.isEditAbandoned() }); !isAbandoned {
		return
	}
	// A program that was told of a failure does not expect the save to happen after all.
	if !n.edit.HasFailed {
		_ = f.saveEdit(n) // It logs its error, which no caller waits for.
	}
	if n.edit != nil {
		f.dropEdit(n)
	}
}

// dropEdit returns n to its stored content. The caller holds the lock of n.
func (f *fileSystem) dropEdit(n *node) {
	n.edit.Draft.Discard()
	f.runLocked(func() {
		n.edit, n.hasOutdatedPages = nil, true
		// The next open gets another node, because the kernel's pages of this one have the dropped content.
		n.DetachFromParent()
	})
	go f.invalidatePages(n)
}

// saveEdit commits the edit of n. After a failure it leaves the content in the cache directory. The caller holds the lock of n.
func (f *fileSystem) saveEdit(n *node) (err error) {
	var isUnlinked, isFenced bool
	if f.runLocked(func() { isUnlinked, isFenced = n.IsUnlinked, n.edit.IsFenced }); isUnlinked {
		return nil
	}
	defer recordDuration(&f.metrics.saveLatency, time.Now())
	e := n.edit
	if err = e.WriteFailure; isFenced {
		err = engine.ErrLockLost
	} else if err == nil {
		ctx := withEdit(f.lifetime, e)
		// The members abort the uploads of a mount that was suspended or cut off for longer than their staging timeout.
		if err = f.commitEdit(ctx, n); errors.Is(err, engine.ErrContentExpired) && e.Draft.RepeatUploads() {
			err = f.commitEdit(ctx, n)
		}
		if errors.Is(err, engine.ErrVersionPruned) {
			f.dropPrunedRanges(n)
			err = f.commitEdit(ctx, n)
		}
	}
	if errors.Is(err, engine.ErrLockLost) {
		f.runLocked(func() { e.IsFenced = true })
	}
	if err == nil {
		f.runLocked(func() {
			if err = n.failure; err == nil {
				// All mapped writes so far are stored under the name, so a later conflict has none of them.
				for _, h := range n.handles {
					h.mayHaveWrittenPages = false
				}
			}
		})
		return err
	}
	f.runLocked(func() {
		e.HasFailed = true
		n.volume.bases.RecordFailure(n.GetPath(), e.Saver, n.Entry.Stamp, findErrorNumber(err))
	})
	f.keepUnsavedContent(n, err)
	f.dropUncertainAppends(n, err)
	return err
}
