package history

// SharingKinds are the changes that give committed content another reference. A rename only moves one.
var SharingKinds = []ChangeKind{
	ChangeCopy, ChangeCopyPart, ChangeCompleteUpload, ChangeRestore, ChangeRestorePrefix, ChangeWriteRanges, ChangeCopyVersion,
}

// IsPrefix reports whether the paths of a change of this kind are prefixes.
func (k ChangeKind) IsPrefix() bool { return k.isValid() && changeKinds[k].isPrefix }

func (k ChangeKind) writesFiles() bool {
	return (k >= ChangePut && k <= ChangeRestorePrefix) || k == ChangeCompleteUpload || k == ChangeSetAttributes || k == ChangeWriteRanges ||
		k == ChangeCopyVersion
}

// needsWritableAllocation reports whether Settings.ReadOnly refuses a change of this kind.
func (k ChangeKind) needsWritableAllocation() bool {
	return k.writesFiles() || changeKinds[k].addsData || k == ChangeDeleteAllocation
}

// ListWrittenPaths iterates over the paths and prefixes at which the operation may store or remove a file.
func (o *Operation) ListWrittenPaths(yield func(string) bool) {
	for i := range o.Changes {
		for path := range o.Changes[i].ListWrittenPaths {
			if !yield(path) {
				return
			}
		}
	}
}

// ListWrittenPaths is Operation.ListWrittenPaths for one change.
func (h *Change) ListWrittenPaths(yield func(string) bool) {
	if h.Kind.writesFiles() && yield(h.Path) && (h.Kind == ChangeRename || h.Kind == ChangeRenamePrefix) {
		yield(h.Source)
	}
}

// GetOnlyPath returns the path of an operation that concerns exactly one, and otherwise the empty string.
func (o *Operation) GetOnlyPath() string {
	if len(o.Changes) != 1 || o.Changes[0].Kind.IsPrefix() || o.Changes[0].Kind == ChangeRename {
		return ""
	}
	return o.Changes[0].Path
}
