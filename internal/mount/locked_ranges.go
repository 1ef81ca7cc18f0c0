//go:build linux

package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/content"
)

// Mounts may change disjoint ranges of one file at once, each under its exclusive lock. An edit that has changed nothing else
// moves to the current version, if that has the same bytes in those ranges as the version that the edit began with.

// These bound what one edit compares. A lock up to the end of the file exceeds them.
const maxRebasedBytes, maxRebasedRanges = 16 << 20, 1024

// lockedRanges is the part of an edit that a rebase uses. fileSystem.mutex guards it.
type lockedRanges struct {
	// ranges cover all changes, unless hasUnlockedChange.
	ranges            []content.Range
	byteCount         int64
	hasUnlockedChange bool
	// hasUnseenChanges means that a save, and no lock, has moved the edit. Its writers get no base from that save.
	hasUnseenChanges bool
}

// recordLockedRange follows change through h. A mapping writes whole pages, so it never qualifies. The caller holds the mutex.
func (r *lockedRanges) recordLockedRange(h *fileHandle, change *modification) {
	if r.hasUnlockedChange = r.hasUnlockedChange || change.writer == nil || change.length == 0; r.hasUnlockedChange {
		return
	}
	held, isFound := h.findExclusiveRange(change)
	if isFound && slices.Contains(r.ranges, held) {
		return
	}
	r.ranges, r.byteCount = append(r.ranges, held), r.byteCount+held.End-held.Start
	r.hasUnlockedChange = !isFound || r.byteCount > maxRebasedBytes || len(r.ranges) > maxRebasedRanges
}

// findExclusiveRange returns the range of a lock of its writer that contains change. The caller holds the mutex.
func (h *fileHandle) findExclusiveRange(change *modification) (_ content.Range, isFound bool) {
	for _, l := range h.locks {
		if l.key.fileID != h.node.entry.fileID || !l.holder.isCaller(*change.writer) {
			continue
		}
		for _, held := range l.GetRanges() {
			isInside := held.First <= uint64(change.offset) && uint64(change.offset+change.length-1) <= held.Last
			if isInside && held.IsExclusive && held.Last-held.First < maxRebasedBytes {
				return content.Range{Start: int64(held.First), End: int64(held.Last) + 1}, true
			}
		}
	}
	return content.Range{}, false
}

// canRebase needs the mutex.
func (n *node) canRebase() bool {
	e := n.edit
	return e != nil && len(e.ranges) > 0 && !e.hasUnlockedChange && !e.isOutdated && !e.isFenced && e.writeFailure == nil &&
		e.uncertainSave == nil && n.entry.isStored() && n.trunk == nil && len(n.branches) == 0
}

// rebaseLockedEdit moves the edit of n to current, unless that would undo a change. The caller holds the lock of n.
func (f *fileSystem) rebaseLockedEdit(ctx context.Context, n *node, current *entry) (isRebased bool, _ error) {
	var base entry
	var isPossible bool
	f.runLocked(func() { base, isPossible = n.entry, n.canRebase() })
	if !isPossible || current.fileID != base.fileID || current.contentVersion <= base.contentVersion || current.size < base.size {
		return false, nil
	}
	e, draft := n.edit, content.NewDraft(current.content, n.volume, &f.spool)
	defer func() { draft.Discard() }()
	for _, locked := range e.ranges {
		before, beforeErr := readPaddedRange(ctx, base.content, locked)
		after, afterErr := readPaddedRange(ctx, current.content, locked)
		if err := cmp.Or(beforeErr, afterErr); err != nil || !bytes.Equal(before, after) {
			if errors.Is(err, engine.ErrVersionPruned) {
				err = nil
			}
			return false, err
		}
		changed := clipBuffer(before, locked.Start, e.size)
		if err := e.draft.ReadAt(ctx, changed, locked.Start); err != nil {
			return false, err
		}
		if err := draft.WriteAt(changed, locked.Start); err != nil {
			return false, err
		}
	}
	if err := f.confirmOtherHolders(ctx, n, base.fileID); err != nil {
		return false, err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	// The writers have seen all that they change.
	for _, h := range n.handles {
		if h.changedEdit == e {
			h.base, h.isUnread = current.stamp, true
		}
	}
	e.draft, draft, e.shared, e.size = draft, e.draft, sharedContent{version: current.content}, draft.GetSize()
	n.setAdoptedVersion(current)
	n.hasRebasedPages = true
	return true, nil
}

// readPaddedRange has zeros beyond the end of version.
func readPaddedRange(ctx context.Context, version *content.Version, read content.Range) ([]byte, error) {
	data := make([]byte, read.End-read.Start)
	return data, version.ReadAt(ctx, clipBuffer(data, read.Start, version.GetSize()), read.Start)
}

// commitLockedEdit is commitIfUnchanged, which it repeats while the edit of n can move to the current version.
func (f *fileSystem) commitLockedEdit(ctx context.Context, n *node) error {
	for deadline := time.Now().Add(f.config.Timeout); ; wait.Sleep(ctx, rand.N(maxSaveBackoff)) {
		commitErr := f.commitIfUnchanged(ctx, n)
		var isPossible bool
		if f.runLocked(func() { isPossible = n.canRebase() }); !isPossible || !errors.Is(commitErr, engine.ErrConditionFailed) {
			return commitErr
		}
		current, err := f.readOwnName(ctx, n)
		if err != nil || time.Now().After(deadline) {
			return cmp.Or(err, commitErr)
		}
		if isRebased, err := f.rebaseLockedEdit(ctx, n, &current); !isRebased {
			if errors.Is(err, engine.ErrConflict) {
				err = nil
			}
			return cmp.Or(err, commitErr)
		}
		f.runLocked(func() { n.edit.hasUnseenChanges = true })
		go func() { _ = f.updateKernel(f.lifetime, n, false) }() // The next lock repeats it after a failure.
	}
}
