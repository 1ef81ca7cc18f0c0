package history

// The earlier version of a renamed file has the same extents as its successor. Counting both would write a key for each extent.
// So in the rename of a prefix, it borrows the successor's references. That is safe until the horizon reaches the rename,
// because the successor expires at a later version. A file that outlasts its expiry takes its own references then.

// mayLendExtents reports whether no later change of the batch can release the files that the current one renames.
func (a *applier) mayLendExtents() bool {
	return !a.isLegacy() && len(a.operations) == 1 && len(a.operation.Changes) == 1 && a.operation.Changes[0].Kind == ChangeRenamePrefix
}

// ownExtents gives references of its own to the earlier version with key, if it has borrowed them.
func (a *applier) ownExtents(key []byte, file *File) {
	if file != nil && file.hasBorrowedExtents {
		file.hasBorrowedExtents = false
		a.retainExtents(file.Extents)
		a.setValue(key, encodeFile(file))
	}
}
