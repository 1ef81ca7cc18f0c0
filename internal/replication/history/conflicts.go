package history

import (
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// The conflict rule: an operation fails if it writes a path that has changed above its base version, unless a condition
// guards that path, or the operation leaves a file there that equals the one it found. No other package decides a conflict.

// modTimeAttribute is the only attribute that this package interprets. Package posixattr writes it.
const modTimeAttribute = "x-amz-meta-mtime"

// guardedPaths are the paths for which an operation's conditions replace the check of its base version.
type guardedPaths struct {
	isAll bool
	paths map[string]bool
	// prefixes is sorted, and none starts with another, so only the last one up to a path can match it.
	prefixes []string
}

func (g *guardedPaths) hasPath(path string) bool { return g.paths[path] || g.hasPrefix(path) }

// hasPrefix reports whether every path that starts with prefix is guarded.
func (g *guardedPaths) hasPrefix(prefix string) bool {
	index, isEqual := slices.BinarySearch(g.prefixes, prefix)
	return g.isAll || isEqual || (index > 0 && strings.HasPrefix(prefix, g.prefixes[index-1]))
}

// collectGuardedPaths returns the paths that conditions name.
func collectGuardedPaths(conditions []Condition) guardedPaths {
	if len(conditions) == 0 {
		return guardedPaths{}
	}
	guarded := guardedPaths{paths: make(map[string]bool, len(conditions))}
	for i := range conditions {
		switch condition := &conditions[i]; condition.Kind {
		case ConditionSourceVersion, ConditionNotRenamedOnto, ConditionOtherPathsUnchanged:
		case ConditionAllocationVersion:
			guarded.isAll = true
		case ConditionPrefixAbsent:
			guarded.prefixes = append(guarded.prefixes, condition.Path)
		default:
			guarded.paths[condition.Path] = true
		}
	}
	slices.Sort(guarded.prefixes)
	outermost := guarded.prefixes[:0]
	for _, prefix := range guarded.prefixes {
		if len(outermost) == 0 || !strings.HasPrefix(prefix, outermost[len(outermost)-1]) {
			outermost = append(outermost, prefix)
		}
	}
	guarded.prefixes = outermost
	return guarded
}

// MayConflict reports whether BaseVersion can affect the result of the operation, or of an upload that it creates.
func (o *Operation) MayConflict() bool {
	var guarded guardedPaths
	if !o.IsUnattended {
		guarded = collectGuardedPaths(o.Conditions)
	}
	for index := range o.Changes {
		change, isGuarded := &o.Changes[index], guarded.hasPath
		if change.Kind.IsPrefix() {
			isGuarded = guarded.hasPrefix
		}
		writesPath := change.Kind.writesFiles() || change.Kind == ChangeCreateCheckedUpload ||
			(o.IsUnattended && change.Kind.hasField(fieldPartNumber))
		writesSource := change.Kind == ChangeRename || change.Kind == ChangeRenamePrefix
		if (writesPath && !isGuarded(change.Path)) || (writesSource && !isGuarded(change.Source)) {
			return true
		}
	}
	return false
}

// IsUnguardedCopy reports whether the operation is one copy without a condition on its target.
// Unless the allocation is last-writer-wins, IsUnattended adds no check to it.
func (o *Operation) IsUnguardedCopy() bool {
	change, guarded := &o.Changes[0], collectGuardedPaths(o.Conditions)
	return len(o.Changes) == 1 && (change.Kind == ChangeCopy || change.Kind == ChangeCopyVersion) && !guarded.hasPath(change.Path)
}

// overlap is a path that the current operation writes, and that has changed above its base version.
type overlap struct {
	path string
	// found is nil after a deletion.
	found       *File
	changeIndex uint32
}

// isConflictChecked reports whether a write of the current operation to path may conflict.
func (a *applier) isConflictChecked(path string) bool {
	return a.operation.IsUnattended || (!a.state.Settings.LastWriterWins && !a.guarded.hasPath(path))
}

// checkWrite precedes the change of a path from current to next, either of which may be nil. checkOverlaps completes it.
func (a *applier) checkWrite(base uint64, write pathWrite, current, next *File) Status {
	switch {
	case write.previousWriter == a.operationIndex || !a.hasChangedAbove(base, write, current):
		return StatusOK
	case !a.isLegacy():
		// The caller may modify current.
		a.overlaps = append(a.overlaps, overlap{path: write.path, found: a.getFile(write.path), changeIndex: a.changeIndex})
	case current == nil || !current.hasSameETag(next):
		return StatusConflict
	}
	return StatusOK
}

// hasChangedAbove reports whether a checked path may have changed above base.
func (a *applier) hasChangedAbove(base uint64, write pathWrite, current *File) bool {
	switch {
	case base >= a.version || !a.isConflictChecked(write.path):
		return false
	case current != nil:
		return current.Version > base
	default:
		return write.previousWriter != noWriter || (base < a.state.LastDeleteVersion && a.mayBeDeletedAbove(write.path, base))
	}
}

// checkOverlaps follows the last change of an operation, because only the final file of a path can excuse an overlap.
func (a *applier) checkOverlaps() Status {
	for index := range a.overlaps {
		if overlapped := &a.overlaps[index]; !overlapped.found.isEquivalent(a.getFile(overlapped.path), overlapped.path) {
			a.result.Index = overlapped.changeIndex
			return StatusConflict
		}
	}
	return StatusOK
}

// isEquivalent reports whether replacing f at path by other loses nothing. Either may be nil.
func (f *File) isEquivalent(other *File, path string) bool {
	if f == nil || other == nil || f.Size != other.Size || f.ETag != other.ETag {
		return false
	}
	attributes, otherAttributes := f.Attributes, other.Attributes
	if isDirectoryMarker := f.Size == 0 && strings.HasSuffix(path, "/"); isDirectoryMarker {
		// Every writer of a directory's files changes its time.
		noTime := []Attribute{{Key: modTimeAttribute}}
		attributes, otherAttributes = mergeAttributes(attributes, noTime), mergeAttributes(otherAttributes, noTime)
	}
	return f.HasSameContent(other) && slices.Equal(attributes, otherAttributes)
}

// HasSameContent reports whether the files provably have equal bytes. An ETag is no proof.
func (f *File) HasSameContent(other *File) bool {
	return (f.Digest.IsSet() && f.Digest == other.Digest) || slices.Equal(f.Extents, other.Extents)
}

// uploadBase is the state of an upload's path when the upload was created.
type uploadBase struct {
	isSet   bool
	version uint64
	// hasFile reveals a deletion that was pruned before format 3, and so has no tombstone.
	hasFile bool
}

// Code implements codec.Value.
func (b *uploadBase) Code(c *codec.Codec) {
	codeFlags(c, &b.isSet, &b.hasFile)
	codec.Uint(c, &b.version)
}

// makeUploadBase refuses an uncertain base version that could give the completion a false conflict.
func (a *applier) makeUploadBase(path string) (uploadBase, Status) {
	current, version := a.getFile(path), min(a.operation.BaseVersion, a.version-1)
	if a.operation.IsBaseUncertain && a.hasChangedAbove(version, a.makePathWrite(path, current), current) {
		return uploadBase{}, StatusConflict
	}
	return uploadBase{isSet: true, version: version, hasFile: current != nil}, StatusOK
}

// checkCompletion is checkWrite with the base of the upload that change completes as file.
func (a *applier) checkCompletion(base uploadBase, change *Change, file *File) Status {
	if !base.isSet || !a.isConflictChecked(change.Path) {
		return StatusOK
	}
	current := a.getFile(change.Path)
	if current == nil && (base.hasFile || a.hasConflictMarker(change)) {
		return StatusConflict
	}
	return a.checkWrite(base.version, a.makePathWrite(change.Path, current), current, file)
}
