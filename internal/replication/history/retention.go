package history

// MarkExpiry says that the horizon of the operation's only change, a prune, follows from the retention at version.
// Members refuse it if the retention was set since.
func (o *Operation) MarkExpiry(version uint64) { o.Changes[0].RetentionVersion = &version }

// IsExpiry reports whether MarkExpiry was called.
func (o *Operation) IsExpiry() bool {
	return len(o.Changes) == 1 && o.Changes[0].Kind == ChangePrune && o.Changes[0].RetentionVersion != nil
}

// GetExpiryVersion returns the argument of MarkExpiry.
func (o *Operation) GetExpiryVersion() uint64 { return *o.Changes[0].RetentionVersion }

// MayUseWholeReserve reports whether the operation frees space or changes settings, so that a full member must accept it.
// A deletion of files does neither: it retains each as an earlier version.
func (o *Operation) MayUseWholeReserve() bool {
	for index := range o.Changes {
		switch o.Changes[index].Kind {
		case ChangeAbortUpload, ChangeAbortBlob, ChangeSettings, ChangePrune, ChangeDeleteAllocation:
		case ChangeDeleteSnapshot, ChangeMaintainSnapshots:
		case ChangeCorrectUsage, ChangeAddLocation, ChangeSealRange, ChangeFinishRelease, ChangeDeleteBlobs, ChangeCloseRange:
		case ChangeRelocateBlob, ChangeReserveCopies, ChangeSetShortage, ChangeSumFiles:
		default:
			return false
		}
	}
	return true
}

// SetsRetention reports whether one of operations sets the retention, if it succeeds.
func SetsRetention(operations []Operation) bool {
	for index := range operations {
		for changeIndex := range operations[index].Changes {
			if change := &operations[index].Changes[changeIndex]; change.Kind == ChangeSettings && change.Settings.Retention != nil {
				return true
			}
		}
	}
	return false
}

// SetsRetention is the function SetsRetention for the record's batch.
func (r *Record) SetsRetention() bool { return SetsRetention(r.decodeBatch().Operations) }
