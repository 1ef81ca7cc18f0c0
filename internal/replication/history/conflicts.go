package history

import (
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// guardedPaths are the paths for which an operation's conditions replace the check of its base version.
type guardedPaths struct {
	isAll bool
	paths map[string]bool
	// prefixes is sorted, and none starts with another, so only the last one up to a path can match it.
	prefixes []string
}

func (g *guardedPaths) hasPath(path string) bool {
	index, isPrefix := slices.BinarySearch(g.prefixes, path)
	hasPrefix := index > 0 && strings.HasPrefix(path, g.prefixes[index-1])
	return g.isAll || g.paths[path] || isPrefix || hasPrefix
}

// collectGuardedPaths returns the paths that conditions name.
func collectGuardedPaths(conditions []Condition) guardedPaths {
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

func (o *Operation) hasWriteCondition() bool {
	return slices.ContainsFunc(o.Conditions, func(condition Condition) bool {
		return condition.Kind != ConditionSourceVersion && condition.Kind != ConditionNotRenamedOnto
	})
}

func (o *Operation) findGuardedPaths() guardedPaths {
	if slices.ContainsFunc(o.Conditions, func(condition Condition) bool { return condition.Kind == ConditionOtherPathsUnchanged }) {
		return collectGuardedPaths(o.Conditions)
	}
	return guardedPaths{isAll: o.hasWriteCondition()}
}

// CheckOtherPaths adds ConditionOtherPathsUnchanged if the operation has conditions, and may write a path that they do not name.
func (o *Operation) CheckOtherPaths() {
	if !o.hasWriteCondition() {
		return
	}
	guarded := collectGuardedPaths(o.Conditions)
	for i := range o.Changes {
		change := &o.Changes[i]
		writesSource := change.Kind == ChangeRename || change.Kind == ChangeRenamePrefix
		if !guarded.hasPath(change.Path) || (writesSource && !guarded.hasPath(change.Source)) {
			o.Conditions = append(o.Conditions, Condition{Kind: ConditionOtherPathsUnchanged})
			return
		}
	}
}

// isConflictChecked reports whether a write of the current operation to path may conflict.
func (a *applier) isConflictChecked(path string) bool {
	return !a.state.Settings.LastWriterWins && !a.guarded.hasPath(path)
}

// hasConflict implements the rule of Operation.BaseVersion for base.
func (a *applier) hasConflict(base uint64, write pathWrite, current, next *File) bool {
	switch {
	case base >= a.version || !a.isConflictChecked(write.path):
		return false
	case write.previousWriter == a.operationIndex:
		return false
	case current != nil:
		return current.Version > base && (next == nil || !current.hasSameContent(next))
	case write.previousWriter != noWriter:
		return true
	default:
		// The last superseded file of an absent path is its tombstone, until it is pruned.
		return base < a.state.LastDeleteVersion && a.findSupersededFile(write.path, base) != nil
	}
}

// uploadBase is the state of an upload's path when the upload was created.
type uploadBase struct {
	isSet   bool
	version uint64
	// hasFile reveals a deletion even if the upload outlasts the retention of its tombstone.
	hasFile bool
}

// Code implements codec.Value.
func (b *uploadBase) Code(c *codec.Codec) {
	codeFlags(c, &b.isSet, &b.hasFile)
	codec.Uint(c, &b.version)
}

func (a *applier) makeUploadBase(path string) uploadBase {
	hasFile := a.getValue(a.keys.makeFileKey(path)) != nil
	return uploadBase{isSet: true, version: min(a.operation.BaseVersion, a.version-1), hasFile: hasFile}
}

// hasUploadConflict reports whether file, the result of an upload with base, would replace a write that overlapped the upload.
func (a *applier) hasUploadConflict(base uploadBase, path string, file *File) bool {
	if !base.isSet || !a.isConflictChecked(path) {
		return false
	}
	current := a.getFile(path)
	isDeleted := base.hasFile && current == nil
	return isDeleted || a.hasConflict(base.version, a.makePathWrite(path, current), current, file)
}
