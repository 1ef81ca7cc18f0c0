package history

// SharingKinds are the changes that give committed content another reference. A rename only moves one.
var SharingKinds = []ChangeKind{
	ChangeCopy, ChangeCopyPart, ChangeCompleteUpload, ChangeRestore, ChangeRestorePrefix, ChangeWriteRanges,
}

// IsPrefix reports whether the paths of a change of this kind are prefixes.
func (k ChangeKind) IsPrefix() bool { return k.isValid() && changeKinds[k].isPrefix }

func (k ChangeKind) writesFiles() bool {
	return (k >= ChangePut && k <= ChangeRestorePrefix) || k == ChangeCompleteUpload || k == ChangeSetAttributes || k == ChangeWriteRanges
}

// ListWrittenPaths iterates over the paths and prefixes at which the operation may store or remove a file.
func (o *Operation) ListWrittenPaths(yield func(string) bool) {
	for i := range o.Changes {
		change := &o.Changes[i]
		if change.Kind.writesFiles() && !yield(change.Path) {
			return
		}
		if (change.Kind == ChangeRename || change.Kind == ChangeRenamePrefix) && !yield(change.Source) {
			return
		}
	}
}

// GetOnlyPath returns the path of an operation that concerns exactly one, and otherwise the empty string.
func (o *Operation) GetOnlyPath() string {
	if len(o.Changes) != 1 || o.Changes[0].Kind.IsPrefix() || o.Changes[0].Kind == ChangeRename {
		return ""
	}
	return o.Changes[0].Path
}
