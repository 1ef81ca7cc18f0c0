package plan

import (
	"io/fs"
	"slices"
)

// Policy holds the flags of one command. Its methods perform no I/O.
type Policy struct {
	// IsUpload makes the local side the source, and the allocation the destination. Otherwise it is the reverse.
	IsUpload bool
	// Force makes the destination equal to the source, whichever side has changed.
	Force bool
	// Delete removes the files that are gone from the source.
	Delete bool
	// Checksum reads the content also where the size and the times are unchanged.
	Checksum bool
}

// Action is what a command does with one File.
type Action uint8

// The values of Action.
const (
	// Ignore leaves both sides and the Base as they are.
	Ignore Action = iota
	// Adopt records a new Base, because both sides have the same content.
	Adopt
	// Transfer copies the source to the destination.
	Transfer
	// Delete removes the file from the destination.
	Delete
	// Keep leaves a change that only the destination has.
	Keep
	// Conflict leaves a file that has changed on both sides, or that differs where no record tells which side has changed.
	Conflict
	// Blocked leaves a name that has another file type at the destination, where no record tells which side has changed.
	Blocked
)

// change is how one side differs from the Base.
type change uint8

const (
	unchanged change = iota
	// touched means a new time or version, with the same content and permissions. Overwriting it loses nothing.
	touched
	edited
)

// NeedsDigest reports whether a decision depends on f.Local.Digest. Without it, the local file counts as edited.
func (p Policy) NeedsDigest(f *File) bool {
	if f.Local == nil || f.Type.IsDir() || f.Local.Digest != (Digest{}) || (f.Base != nil && !p.isStatInsufficient(f)) {
		return false
	}
	hasBaseSize := f.Base != nil && f.Local.Size == f.Base.Local.Size && f.Base.Local.Digest != (Digest{})
	return hasBaseSize || slices.ContainsFunc(f.Earlier, func(earlier EarlierBase) bool { return earlier.Size == f.Local.Size })
}

// NeedsComparison reports whether DecideFile depends on f.Comparison. Without it, the contents count as different.
// The caller first provides what NeedsDigest asks for.
func (p Policy) NeedsComparison(f *File) bool {
	switch {
	case f.Local == nil || f.Stored == nil || f.Type.IsDir() || f.Local.Size != f.Stored.Size || f.Comparison != NotCompared:
		return false
	case f.Base == nil:
		return true
	case classifyStored(f) == edited:
		return p.classifyLocal(f) == edited
	default:
		return p.isLocalContentUncertain(f) && f.Base.Local.Digest == (Digest{})
	}
}

// isLocalContentUncertain reports whether the stat call neither proves nor excludes an edit since the Base.
func (p Policy) isLocalContentUncertain(f *File) bool {
	if f.Local == nil || f.Base == nil || f.Type.IsDir() {
		return false
	}
	return f.Local.Size == f.Base.Local.Size && f.Local.Mode == f.Base.Local.Mode && p.isStatInsufficient(f)
}

func (p Policy) isStatInsufficient(f *File) bool {
	base := &f.Base.Local
	// A write through a memory mapping can leave all times as they are, so a download verifies what it replaces.
	mayBeReplaced := !p.IsUpload && base.Digest != (Digest{}) && classifyStored(f) != unchanged
	return p.Checksum || mayBeReplaced || base.IsRecent || !f.Local.HasSameStat(base)
}

func hasEqualMode(f *File) bool {
	if !f.Stored.HasMode || f.Type == fs.ModeSymlink {
		return f.Stored.Mode.Type() == f.Type
	}
	return f.Stored.Mode == f.Local.Mode
}

func hasEqualMetadata(f *File) bool {
	local, stored := f.Local, f.Stored
	return local.Size == stored.Size && stored.HasMode && local.Mode == stored.Mode && stored.HasModTime && local.ModTime == stored.ModTime
}

func (p Policy) classifyLocal(f *File) change {
	switch {
	case f.Local == nil || f.Base == nil || f.Local.Size != f.Base.Local.Size || f.Local.Mode != f.Base.Local.Mode:
		return edited
	case f.Doubt != NoDoubt, p.isLocalContentUncertain(f) && !hasBaseContent(f):
		return edited
	case f.Local.ModTime != f.Base.Local.ModTime:
		return touched
	default:
		return unchanged
	}
}

// hasBaseContent reports whether a read has shown that the local file still has the content of its Base.
func hasBaseContent(f *File) bool {
	if f.Base.Local.Digest != (Digest{}) {
		return f.Local.Digest == f.Base.Local.Digest
	}
	return f.Comparison == ContentEqual && classifyStored(f) != edited
}

func classifyStored(f *File) change {
	switch {
	case f.Stored == nil || f.Base == nil || f.Doubt != NoDoubt:
		return edited
	case f.Stored.Version == f.Base.Version:
		return unchanged
	case (f.Base.ContentID == f.Stored.getContentID() || f.Base.ContentID == f.Stored.ETag) && f.Stored.Mode == f.Base.StoredMode:
		return touched
	default:
		return edited
	}
}

func (p Policy) classifySides(f *File) (source, destination change) {
	if p.IsUpload {
		return p.classifyLocal(f), classifyStored(f)
	}
	return classifyStored(f), p.classifyLocal(f)
}

func (p Policy) findSides(f *File) (hasSource, hasDestination bool) {
	if p.IsUpload {
		return f.Local != nil, f.Stored != nil
	}
	return f.Stored != nil, f.Local != nil
}

// DecideFile returns the action for f by itself. PlanTree also considers names that change their file type.
func (p Policy) DecideFile(f *File) Action {
	action := p.decideChange(f)
	if action == Conflict && f.Type.IsDir() {
		return Keep // A directory has no content to merge, and its files are decided by themselves.
	}
	return action
}

func (p Policy) decideChange(f *File) Action {
	hasSource, hasDestination := p.findSides(f)
	switch {
	case !hasSource && hasDestination && p.Delete:
		return p.decideDeletion(f)
	case !hasSource:
		return Ignore
	case !hasDestination:
		return p.decideCreation(f)
	case f.Base == nil:
		return p.decideWithoutBase(f)
	default:
		return p.decideWithBase(f)
	}
}

func (p Policy) decideDeletion(f *File) Action {
	_, destination := p.classifySides(f)
	switch {
	case !p.IsUpload && f.Base == nil:
		return Ignore // No history could restore the file, so even Force leaves it.
	case !p.Force && f.IsMigrated:
		return Conflict
	case p.Force || destination != edited:
		return Delete
	case f.Base == nil && f.Doubt == NoDoubt:
		return Keep // The source never had the file.
	default:
		return Conflict
	}
}

// decideCreation lets a download restore a deleted local file, but no upload undo the deletion of a stored one.
func (p Policy) decideCreation(f *File) Action {
	switch {
	case !p.IsUpload || p.Force, f.Base == nil && f.Doubt == NoDoubt:
		return Transfer
	case p.classifyLocal(f) == edited:
		return Conflict
	default:
		return Keep
	}
}

// decideWithoutBase ignores which side is newer: that tells neither who edited a file, nor whether the other side had the edit.
func (p Policy) decideWithoutBase(f *File) Action {
	isContentEqual := f.Type.IsDir() || f.Comparison == ContentEqual
	switch {
	case isContentEqual && hasEqualMetadata(f):
		return Adopt
	case p.Force, isContentEqual && p.needsSourceMode(f):
		return Transfer
	case f.Type.IsDir(), isContentEqual && hasEqualMode(f):
		return Adopt
	default:
		return Conflict
	}
}

// needsSourceMode reports whether permissions are transferred without a Base, because that replaces none that a user has chosen.
func (p Policy) needsSourceMode(f *File) bool {
	// A new file gets these permissions under the usual umasks.
	defaultPermissions := fs.ModePerm
	if f.Type.IsRegular() {
		defaultPermissions = 0o666
	}
	isLocalDefault := f.Local.Mode.Perm()|0o022 == defaultPermissions
	if p.IsUpload {
		return !f.Stored.HasMode && !isLocalDefault
	}
	// The download of a subdirectory creates its parents.
	return f.Type.IsDir() && f.Stored.HasMode && isLocalDefault
}

func (p Policy) decideWithBase(f *File) Action {
	source, destination := p.classifySides(f)
	isNeitherEdited := source != edited && destination != edited
	isContentEqual := isNeitherEdited || f.Type.IsDir() || f.Comparison == ContentEqual
	switch {
	case p.Force && !hasEqualMode(f):
		return Transfer
	case source == unchanged && destination == unchanged, isContentEqual && hasEqualMetadata(f):
		return Adopt
	case p.Force:
		return Transfer
	case source == edited && destination == edited && isContentEqual && hasEqualMode(f):
		return Adopt
	case source == edited && destination == edited:
		return Conflict
	case destination == edited:
		return Keep
	case source == unchanged:
		return Ignore
	default:
		return Transfer
	}
}
