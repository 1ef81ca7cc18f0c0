//go:build linux

package mount

import (
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// senderKey is the context key of a func() process, which returns the process on whose behalf an operation is committed.
type senderKey struct{}

func withSender(ctx context.Context, findSender func() process) context.Context {
	return context.WithValue(ctx, senderKey{}, findSender)
}

func getSender(ctx context.Context) process { return ctx.Value(senderKey{}).(func() process)() }

// listLeaseConditions returns a condition for each lock in v that the sender holds. A paused holder whose lock
// was broken then changes nothing, not even another file such as its journal.
func (f *fileSystem) listLeaseConditions(ctx context.Context, v *volume) (conditions []history.Condition) {
	var hasLocks, hasFlocks bool
	f.runLocked(func() {
		for key := range v.locks {
			hasLocks, hasFlocks = true, hasFlocks || !key.isByteRange
		}
	})
	if !hasLocks {
		return nil
	}
	sender := getSender(ctx)
	// The command of flock(1) is a child of the holder.
	var ancestorIDs []int
	if hasFlocks {
		ancestorIDs = listAncestorIDs(sender.id)
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, l := range v.locks {
		isInherited := !l.key.isByteRange && (slices.Contains(ancestorIDs, l.locker.id) || slices.Contains(ancestorIDs, l.handle.opener.id))
		if condition, isHeld := l.GetCondition(); isHeld && (l.isHeldBy(sender) || isInherited) {
			conditions = append(conditions, condition)
		}
	}
	return conditions
}

func (l *ownedLock) isHeldBy(p process) bool { return l.locker == p || l.handle.opener == p }

// fenceEdit follows a failed save at the release of l. A later close must not repeat that save without the lock.
func (f *fileSystem) fenceEdit(n *node, l *ownedLock) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if n.edit != nil && l.wasExclusive {
		n.edit.isFenced = true
		n.detachFromParent()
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
		if n := h.node; n.volume == v && lost.isHeldBy(h.opener) {
			h.isFenced = true
			if n.edit != nil && h.hasWritten {
				n.edit.isFenced = true
				n.detachFromParent()
			}
			go f.invalidatePages(n)
		}
	}
}
