//go:build linux

package edits

import (
	"syscall"
	"time"

	"github.com/picoleta/ostraka/internal/engine/content"
	"github.com/picoleta/ostraka/internal/mount/procfs"
	"github.com/picoleta/ostraka/internal/mount/tree"
)

// state says what the save of an edit may replace. It only rises.
type state uint8

const (
	// stateCreating is that of an open without O_TRUNC which has created the file. It replaces no content.
	stateCreating state = iota
	// stateAppending has only writes with O_APPEND. It adds to the end of any version of its file.
	stateAppending
	// stateReplacing replaces the version that it began with.
	stateReplacing
	// stateOutdated has a writer that has not seen the stored version. It is a conflict copy, unless the last writer wins.
	stateOutdated
	// stateRefused is a creation or an append whose name has another file. It is a conflict copy in any case.
	stateRefused
	// statePartial has lost its unchanged ranges with a pruned version. It is a conflict copy of the changed ones.
	statePartial
)

// Edit is the unsaved changes of one file. The lock of its node guards it. Changes need the mount's mutex too,
// apart from those of draft, WriteFailure and unsavedPath.
type Edit struct {
	Draft      *content.Draft
	Shared     SharedContent
	Size       int64
	ModTime    time.Time
	Attributes AttributeChanges
	// Saver is the process that made the last change.
	Saver procfs.Process
	// Writers has the IDs of the processes whose close saves the edit. A process may change its user before the close.
	Writers map[int]bool
	// WriteFailure is the error of a write that the cluster or the cache disk refused. The edit is then incomplete, and is never saved.
	WriteFailure error
	// HasFailed means that a save has failed since the last change.
	HasFailed bool

	state state
	// isInPlace means that the file had content at the start, and that no change has lowered its size.
	isInPlace bool
	// unsavedPath is the file in which a failed save left the content.
	unsavedPath string

	// Only the mutex guards the fields below.

	// IsFenced means that a writer has lost a lock, so the edit is never saved.
	IsFenced bool
	// InheritedFailure, unless 0, is that of an earlier edit, whose change this one does not make up for.
	InheritedFailure syscall.Errno
	// UncertainSave is nil unless a save of the edit has had an unknown outcome.
	UncertainSave *UncertainSave
}

// New returns one without a change. draft has the content of stored, which may be unpublished.
func New(draft *content.Draft, stored *tree.Entry, saver procfs.Process) *Edit {
	e := &Edit{
		Draft: draft, Shared: SharedContent{Version: stored.Content}, Size: stored.Size, ModTime: time.Now(),
		Attributes: AttributeChanges{}, Saver: saver, Writers: map[int]bool{}, state: stateReplacing, isInPlace: stored.Size > 0,
	}
	if stored.IsStored() {
		e.state = stateAppending
	}
	return e
}

// NewCreation is New for an open without O_TRUNC that has created the file.
func NewCreation(draft *content.Draft, created *tree.Entry, creator procfs.Process) *Edit {
	e := New(draft, created, creator)
	e.state = stateCreating
	return e
}

// RecordChange follows each change of draft, also one that has failed.
func (e *Edit) RecordChange(saver procfs.Process, isAppend bool) {
	if e.state == stateCreating || !isAppend {
		e.state = max(e.state, stateReplacing)
	}
	if !isAppend && e.InheritedFailure != 0 && !e.Draft.HasUnwrittenRange() {
		e.InheritedFailure = 0
	}
	e.isInPlace = e.isInPlace && e.Draft.GetSize() >= e.Size
	e.Size, e.ModTime, e.Saver, e.HasFailed = e.Draft.GetSize(), time.Now(), saver, false
}

// MarkOutdated follows a change by a writer that has not seen the stored version.
func (e *Edit) MarkOutdated() { e.state = max(e.state, stateOutdated) }

// RecordConflict follows a save that has found another version, or was outdated. Its next attempt refers to no stored range.
func (e *Edit) RecordConflict() {
	if e.Shared = (SharedContent{}); e.state < stateReplacing {
		e.state = stateRefused
	}
	e.MarkOutdated()
}

// MarkPartial follows the removal of the stored ranges from draft.
func (e *Edit) MarkPartial() { e.Shared, e.state = SharedContent{}, statePartial }

// Rebase replaces the first previousSize bytes by current, to whose end the appends move.
func (e *Edit) Rebase(previousSize int64, current *content.Version) {
	e.Draft.ReplacePrefix(previousSize, current)
	e.Shared, e.Size = SharedContent{Version: current}, e.Draft.GetSize()
}

// IsOnlyCreation reports whether no change has followed NewCreation.
func (e *Edit) IsOnlyCreation() bool { return e.state == stateCreating }

// IsOnlyAppend reports whether the edit applies to any version of its file.
func (e *Edit) IsOnlyAppend() bool { return e.state == stateAppending }

// IsOutdated reports whether the save is a conflict.
func (e *Edit) IsOutdated() bool { return e.state >= stateOutdated }

// MayWinAsLastWriter reports whether an allocation without conflicts lets the save replace any version.
func (e *Edit) MayWinAsLastWriter() bool {
	return e.state == stateReplacing || e.state == stateOutdated
}

// IsPartial reports whether the unchanged ranges are lost.
func (e *Edit) IsPartial() bool { return e.state == statePartial }

// IsUpdateInPlace reports whether the edit has neither given the file its first content, nor shortened it.
func (e *Edit) IsUpdateInPlace() bool { return e.isInPlace }

// SharedContent is the stored version whose ranges a save refers to, without uploading them.
type SharedContent struct {
	Version *content.Version
	// Source is nil if version is that of the edited file itself.
	Source      *tree.Node
	SourceStamp tree.Stamp
}
