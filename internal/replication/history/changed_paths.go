package history

import (
	"slices"
	"strings"
)

// FindCheckedTargets returns the paths without a condition at which the operation puts, copies or renames a file.
func (o *Operation) FindCheckedTargets() map[string]bool {
	targets, guarded := map[string]bool{}, o.findGuardedPaths()
	for index := range o.Changes {
		change := &o.Changes[index]
		storesFile := change.Kind == ChangePut || change.Kind == ChangeCopy || change.Kind == ChangeRename
		if storesFile && !guarded.hasPath(change.Path) {
			targets[change.Path] = true
		}
	}
	return targets
}

// listEffectiveChanges iterates over the changes of each operation that has changed a file, and whether it has only that change.
func (e *LogEntry) listEffectiveChanges(yield func(change *Change, isOnlyChange bool) bool) {
	for index, result := range e.Results {
		if result.Status != StatusOK || result.Duplicate || result.FileCount == 0 {
			continue
		}
		changes := e.Batch.Operations[index].Changes
		for changeIndex := range changes {
			if !yield(&changes[changeIndex], len(changes) == 1) {
				return
			}
		}
	}
}

// ListChangedPaths returns the paths that the batch has certainly changed. The log does not name those under a prefix.
func (e *LogEntry) ListChangedPaths() (paths []string) {
	for change, isOnlyChange := range e.listEffectiveChanges {
		if change.Kind.writesFiles() && !change.Kind.IsPrefix() && (!change.IgnoreAbsent || isOnlyChange) {
			paths = append(paths, change.Path)
		}
		if change.Kind == ChangeRename {
			paths = append(paths, change.Source)
		}
	}
	return paths
}

// NewDeletionPredicate returns a function that reports whether the batch may have deleted a path that ListChangedPaths omits.
func (e *LogEntry) NewDeletionPredicate() func(path string) bool {
	var prefixes []string
	paths := map[string]bool{}
	for change := range e.listEffectiveChanges {
		switch change.Kind {
		case ChangeDelete:
			paths[change.Path] = true
		case ChangeDeletePrefix, ChangeRestorePrefix:
			prefixes = append(prefixes, change.Path)
		case ChangeRenamePrefix:
			prefixes = append(prefixes, change.Source)
		default:
		}
	}
	return func(path string) bool {
		return paths[path] || slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(path, prefix) })
	}
}
