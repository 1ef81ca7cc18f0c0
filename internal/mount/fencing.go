//go:build linux

package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// A change is conditional on the locks of the process that commits it, and on those under which its edit was written.
// The second are bound at the open and at the write, because the writer may have ended or released them by the time of the save.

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
	return context.WithValue(withSender(ctx, func() procfs.Process { return e.saver }), editKey{}, e)
}

// handleLocks is the part of a fileHandle that fencing uses. fileSystem.mutex guards it.
type handleLocks struct {
	// locks are those that the opener and the writers have held while they used the handle.
	locks []*ownedLock
	// locks includes those that boundProcess had when volume.grantCount was boundGrantCount.
	boundProcess    procfs.Process
	boundGrantCount uint64
}

// editLocks is the part of an edit that fencing uses. fileSystem.mutex guards it.
type editLocks struct {
	// fencingLocks are those under which any part of the edit was written.
	fencingLocks map[*ownedLock]bool
	// savingLocks are those whose release saves the edit: the exclusive ones that the process of its first write had taken.
	// It is nil before that write. An edit that began earlier, or in a descendant, may be unrelated and incomplete.
	savingLocks map[*ownedLock]bool
}

// findLocks returns the locks in v that fence the result of findProcess.
func (f *fileSystem) findLocks(v *volume, findProcess func() procfs.Process) (locks []*ownedLock) {
	f.removeEndedFormerLocks(v)
	holders := map[*ownedLock]*lockHolder{}
	f.runLocked(func() {
		for _, l := range v.locks {
			if _, isHeld := l.GetCondition(); isHeld {
				holders[l] = l.holder
			}
		}
	})
	if len(holders) == 0 {
		return nil
	}
	p, lockedFileIDs := findProcess(), map[uint64]bool{}
	getLineage := sync.OnceValue(func() []procfs.Relative { return procfs.ReadLineage(p.ID) })
	for l, holder := range holders {
		if holder.isCaller(p) || (holder.lineage != nil && holder.isAncestorOf(getLineage())) {
			locks, lockedFileIDs[l.key.fileID] = append(locks, l), true
		}
	}
	// A process with a lock of its own has that file open for its own sake.
	inodes := procfs.OpenInodes{}
	for l, holder := range holders {
		if holder.lineage != nil && !lockedFileIDs[l.key.fileID] && holder.mayHaveOrphan(getLineage(), inodes) {
			locks = append(locks, l)
		}
	}
	return locks
}

// bindHandle adds the present locks of user to h, which can write. The caller holds no mutex.
func (f *fileSystem) bindHandle(h *fileHandle, user procfs.Process) {
	v := f.getHandleNode(h).volume
	var grantCount uint64
	var isBound bool
	f.runLocked(func() {
		grantCount = v.grantCount
		isBound = len(v.locks) == 0 || (h.boundProcess == user && h.boundGrantCount == grantCount)
	})
	if isBound {
		return
	}
	locks := f.findLocks(v, func() procfs.Process { return user })
	f.mutex.Lock()
	defer f.mutex.Unlock()
	h.locks = slices.DeleteFunc(h.locks, func(l *ownedLock) bool { return v.locks[l.key] != l || slices.Contains(locks, l) })
	h.locks, h.boundProcess, h.boundGrantCount = append(h.locks, locks...), user, grantCount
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
	// The truncation by an open is no write. Appends are complete at any time.
	isFirstWrite := (e.savingLocks == nil && (change.writer != nil || e.size > 0)) || e.isAppend
	if isFirstWrite && e.savingLocks == nil {
		e.savingLocks = map[*ownedLock]bool{}
	}
	for _, l := range h.locks {
		if _, isHeld := l.GetCondition(); !isHeld || h.node.volume.locks[l.key] != l {
			continue
		}
		if e.fencingLocks == nil {
			e.fencingLocks = map[*ownedLock]bool{}
		}
		e.fencingLocks[l] = true
		if isFirstWrite && l.wasExclusive && l.holder.isCaller(change.getWriter(h)) {
			e.savingLocks[l] = true
		}
	}
}

// listLeaseConditions returns a condition for each lock in v that fences the operation of ctx. A paused holder whose lock
// was broken then changes nothing, not even another file such as its journal.
func (f *fileSystem) listLeaseConditions(ctx context.Context, v *volume) (conditions []history.Condition) {
	locks := map[*ownedLock]bool{}
	if e, isSave := ctx.Value(editKey{}).(*edit); isSave {
		f.runLocked(func() { maps.Copy(locks, e.fencingLocks) })
	}
	for _, l := range f.findLocks(v, func() procfs.Process { return getSender(ctx) }) {
		if condition, isHeld := l.GetCondition(); isHeld && !locks[l] {
			conditions = append(conditions, condition)
		}
	}
	for l := range locks {
		if condition, isNeeded := l.FindFence(ctx); isNeeded {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

// fenceEdit follows a failed save at the release of l. A later close must not repeat that save without the lock.
func (f *fileSystem) fenceEdit(n *node, l *ownedLock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if n.edit != nil && l.wasExclusive {
		n.edit.isFenced = true
		n.DetachFromParent()
	}
}

// fenceOwner fails each file in v that the holder of a broken lock has open. Its unsaved changes must not outlive its unlock.
func (f *fileSystem) fenceOwner(v *volume, lost *ownedLock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !lost.isLost {
		lost.isLost = true
		f.metrics.lostLockCount.Add(1)
	}
	for _, h := range f.fileHandles {
		if n := h.node; n.volume == v && (lost.holder.isCaller(h.opener) || slices.Contains(h.locks, lost)) {
			h.isFenced = true
			if n.edit != nil && h.hasWritten {
				n.edit.isFenced = true
				n.DetachFromParent()
			}
			go f.invalidatePages(n)
		}
	}
}

// confirmOtherHolders precedes the adoption of another version by n. The holder of a broken lock on its fileID
// would read that version from the kernel's pages without a request, so it must release its lock first.
func (f *fileSystem) confirmOtherHolders(ctx context.Context, n *node, fileID uint64) error {
	v, conditions := n.volume, map[*ownedLock]history.Condition{}
	// A request in progress reports the loss of its own lock.
	isIdleReader := func(l *ownedLock) bool {
		return l.useCount == 0 && v.locks[l.key] == l && slices.ContainsFunc(n.handles, func(h *fileHandle) bool {
			return h.isReadable && (h == l.handle || l.holder.isCaller(h.opener))
		})
	}
	f.runLocked(func() {
		for _, l := range v.locks {
			if condition, isHeld := l.GetCondition(); isHeld && l.key.fileID == fileID && !l.key.isFormer && isIdleReader(l) {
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
