//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/locks"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// senderKey is the context key of a func() process, which returns the process on whose behalf an operation is committed.
type senderKey struct{}

// editKey is the context key of the edit that an operation saves.
type editKey struct{}

func withSender(ctx context.Context, findSender func() procfs.Process) context.Context {
	return context.WithValue(ctx, senderKey{}, findSender)
}

func getSender(ctx context.Context) procfs.Process {
	return ctx.Value(senderKey{}).(func() procfs.Process)()
}

// withEdit makes the operations of ctx conditional on the locks of e, and of its last writer.
func withEdit(ctx context.Context, e *edit) context.Context {
	return context.WithValue(withSender(ctx, func() procfs.Process { return e.Saver }), editKey{}, e)
}

// findLocks returns the locks in v that fence the result of findProcess.
func (f *fileSystem) findLocks(v *volume, findProcess func() procfs.Process) []*locks.Lock {
	f.removeFormerLocks(v, (*locks.Lock).IsAbandoned)
	var held locks.HeldLocks
	if f.runLocked(func() { held = v.locks.ListHeldLocks() }); len(held) == 0 {
		return nil
	}
	return held.SelectFencingLocks(findProcess())
}

// bindHandle adds the present locks of user to h, which can write. The caller holds no mutex.
func (f *fileSystem) bindHandle(h *fileHandle, user procfs.Process) {
	v := f.getHandleNode(h).volume
	var grantCount uint64
	var isNeeded bool
	if f.runLocked(func() { grantCount, isNeeded = v.locks.NeedsBinding(&h.binding, user) }); isNeeded {
		found := f.findLocks(v, func() procfs.Process { return user })
		f.runLocked(func() { h.binding.BindLocks(user, grantCount, found) })
	}
}

// bindCreation follows the open with which h has created its file. Its edit may be saved without any change.
func (f *fileSystem) bindCreation(h *fileHandle) {
	f.bindHandle(h, h.opener)
	f.runLocked(func() {
		if e := h.node.edit; e != nil {
			e.bindEdit(h, new(modification))
		}
	})
}

// getWriter returns the process that makes the change through h. The pages of a mapping count as the opener's.
func (c *modification) getWriter(h *fileHandle) procfs.Process { return *cmp.Or(c.writer, &h.opener) }

// bindEdit follows a change of e through h, which bindHandle has preceded. The caller holds the mutex.
func (e *edit) bindEdit(h *fileHandle, change *modification) {
	e.fence.BindChange(&h.binding, change.getWriter(h), change.writer != nil || e.Size > 0, e.IsOnlyAppend())
}

// listLeaseConditions returns a condition for each lock in v that fences the operation of ctx. A paused holder whose lock
// was broken then changes nothing, not even another file such as its journal.
func (f *fileSystem) listLeaseConditions(ctx context.Context, v *volume) (conditions []history.Condition) {
	var bound []*locks.Lock
	if e, isSave := ctx.Value(editKey{}).(*edit); isSave {
		f.runLocked(func() { bound = e.fence.ListFencingLocks() })
	}
	for _, l := range f.findLocks(v, func() procfs.Process { return getSender(ctx) }) {
		if condition, isHeld := l.GetCondition(); isHeld && !slices.Contains(bound, l) {
			conditions = append(conditions, condition)
		}
	}
	for _, l := range bound {
		if condition, isNeeded := l.FindFence(ctx); isNeeded {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

// fenceEdit follows a failed save at the release of l. A later close must not repeat that save without the lock.
func (f *fileSystem) fenceEdit(n *node, l *locks.Lock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if n.edit != nil && l.IsExclusive() {
		n.edit.IsFenced = true
		n.DetachFromParent()
	}
}

// fenceOwner fails each file in v that the holder of a broken lock has open. Its unsaved changes must not outlive its unlock.
func (f *fileSystem) fenceOwner(v *volume, lost *locks.Lock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if lost.RecordLoss() {
		f.metrics.lostLockCount.Add(1)
	}
	for _, h := range f.fileHandles {
		if n := h.node; n.volume == v && (lost.Holder.IsCaller(h.opener) || slices.Contains(h.binding.ListBoundLocks(), lost)) {
			h.isFenced = true
			if n.edit != nil && h.hasWritten {
				n.edit.IsFenced = true
				n.DetachFromParent()
			}
			go f.invalidatePages(n)
		}
	}
}

// confirmOtherHolders precedes the adoption of another version by n. The holder of a broken lock on its fileID
// would read that version from the kernel's pages without a request, so it must release its lock first.
func (f *fileSystem) confirmOtherHolders(ctx context.Context, n *node, fileID uint64) error {
	v, conditions := n.volume, map[*locks.Lock]history.Condition{}
	// A request in progress reports the loss of its own lock.
	isIdleReader := func(l *locks.Lock) bool {
		return l.IsIdle() && slices.ContainsFunc(n.handles, func(h *fileHandle) bool {
			return h.isReadable && (h == l.Handle || l.Holder.IsCaller(h.opener))
		})
	}
	f.runLocked(func() {
		for l := range v.locks.ListLocks() {
			if condition, isHeld := l.GetCondition(); isHeld && l.Key.FileID == fileID && isIdleReader(l) {
				conditions[l] = condition
			}
		}
	})
	for l, condition := range conditions {
		err := l.CheckHeld(ctx)
		if errors.Is(err, engine.ErrLockLost) {
			var isIdle bool
			f.runLocked(func() { isIdle = isIdleReader(l) })
			if current, _ := l.GetCondition(); isIdle && current == condition {
				return fmt.Errorf("%w: another process has lost its lock on an earlier version of the locked file", engine.ErrConflict)
			}
		} else if err != nil {
			return err
		}
	}
	return nil
}
