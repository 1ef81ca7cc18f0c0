package history

import (
	"slices"
	"strings"
)

// mayBeRenamedOnto reports whether the batch at version, which wrote the file at path, has a rename onto path.
// A rename that failed counts too, and so does a batch whose record is pruned.
func (a *applier) mayBeRenamedOnto(path string, version uint64) bool {
	if version <= a.state.PrunedVersion {
		return true
	}
	operations := a.operations[:a.operationIndex]
	if version < a.version {
		record := mustLoadRecord(a.effects.Writes, a.keys.allocation, version)
		a.work += keyWork + len(record.Encoded)
		operations = record.decodeBatch().Operations
	}
	isRenameOntoPath := func(change Change) bool {
		isFileRename := change.Kind == ChangeRename && change.Path == path
		return isFileRename || (change.Kind == ChangeRenamePrefix && strings.HasPrefix(path, change.Path))
	}
	return slices.ContainsFunc(operations, func(operation Operation) bool {
		a.work += len(operation.Changes)
		return slices.ContainsFunc(operation.Changes, isRenameOntoPath)
	})
}
