//go:build linux

package locks

import (
	"maps"
	"slices"
	"sync"

	"github.com/picoleta/ostraka/internal/mount/procfs"
)

// A change is conditional on the locks of the process that commits it, and on those under which its edit was written.
// The second are bound at the open and at the write, because the writer may have ended or released them by the time of the save.

// HeldLocks has the holder of each lock at one time, so that /proc can be read without the mutex.
type HeldLocks map[*Lock]*Holder

// ListHeldLocks includes the former locks.
func (t *Table) ListHeldLocks() HeldLocks {
	held := HeldLocks{}
	for _, l := range t.locks {
		if l.IsHeld() {
			held[l] = l.Holder
		}
	}
	return held
}

// SelectFencingLocks returns those whose loss must stop the changes of p. The caller holds no mutex.
func (held HeldLocks) SelectFencingLocks(p procfs.Process) (locks []*Lock) {
	lockedFileIDs := map[uint64]bool{}
	getLineage := sync.OnceValue(func() []procfs.Relative { return procfs.ReadLineage(p.ID) })
	for l, holder := range held {
		if holder.IsCaller(p) || (holder.lineage != nil && holder.isAncestorOf(getLineage())) {
			locks, lockedFileIDs[l.Key.FileID] = append(locks, l), true
		}
	}
	// A process with a lock of its own has that file open for its own sake.
	inodes := procfs.OpenInodes{}
	for l, holder := range held {
		if holder.lineage != nil && !lockedFileIDs[l.Key.FileID] && holder.mayHaveOrphan(getLineage(), inodes) {
			locks = append(locks, l)
		}
	}
	return locks
}

// Binding has the locks that the opener and the writers of one handle have held while they used it.
type Binding struct {
	locks []*Lock
	// locks includes those that process had when Table.grantCount was grantCount.
	process    procfs.Process
	grantCount uint64
}

// NeedsBinding reports whether b may lack a lock of p. The caller then passes the locks of p, and grantCount, to BindLocks.
func (t *Table) NeedsBinding(b *Binding, p procfs.Process) (grantCount uint64, isNeeded bool) {
	return t.grantCount, len(t.locks) > 0 && (b.process != p || b.grantCount != t.grantCount)
}

// BindLocks adds the locks that p had at grantCount, and drops those that have ended.
func (b *Binding) BindLocks(p procfs.Process, grantCount uint64, locks []*Lock) {
	b.locks = slices.DeleteFunc(b.locks, func(l *Lock) bool { return l.state == stateEnded || slices.Contains(locks, l) })
	b.locks, b.process, b.grantCount = append(b.locks, locks...), p, grantCount
}

// ListBoundLocks returns a slice that the caller must not modify.
func (b *Binding) ListBoundLocks() []*Lock { return b.locks }

// Fence has the locks under which one edit was written.
type Fence struct {
	// fencingLocks are those of any part of the edit.
	fencingLocks map[*Lock]bool
	// savingLocks are those whose release may save the edit: the exclusive ones that the process of its first write had taken.
	// It is nil before that write. An edit that began earlier, or in a descendant, may be unrelated and incomplete.
	savingLocks map[*Lock]bool
}

// BindChange follows a change by writer through the handle of b. Without isWrite it is the creation or the truncation by an open.
// Appends are complete at any time, so with isAppend it counts as a first write.
func (f *Fence) BindChange(b *Binding, writer procfs.Process, isWrite, isAppend bool) {
	isFirstWrite := f.savingLocks == nil && isWrite || isAppend
	if isFirstWrite && f.savingLocks == nil {
		f.savingLocks = map[*Lock]bool{}
	}
	for _, l := range b.locks {
		if l.state == stateEnded || !l.IsHeld() {
			continue
		}
		if f.fencingLocks == nil {
			f.fencingLocks = map[*Lock]bool{}
		}
		f.fencingLocks[l] = true
		if isFirstWrite && l.wasExclusive && l.Holder.IsCaller(writer) {
			f.savingLocks[l] = true
		}
	}
}

// IsFencedBy reports whether any part of the edit was written under l.
func (f *Fence) IsFencedBy(l *Lock) bool { return f.fencingLocks[l] }

// IsBegunUnder reports whether the release of l saves the edit, if l guards its file.
func (f *Fence) IsBegunUnder(l *Lock) bool { return f.savingLocks[l] }

// ListFencingLocks returns a copy.
func (f *Fence) ListFencingLocks() []*Lock { return slices.Collect(maps.Keys(f.fencingLocks)) }
