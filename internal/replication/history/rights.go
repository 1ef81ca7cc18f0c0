package history

// Rights limits what a sender with a grant on an allocation may do there.
// The zero value permits everything, as for an admin key or a process of the cluster.
type Rights struct {
	// IsUser marks an access key without admin rights.
	IsUser bool
	// OldestVersion is the lowest version that the sender may read or restore. The log starts above it.
	OldestVersion uint64
	// MayLackHistory means that the controllers may have lost a change that lifted OldestVersion.
	MayLackHistory bool
	// Author is the ID of the user's key.
	Author string
}

// MayWronglyDeny reports whether StatusVersionNotGranted is a possible answer to query, and may be outdated.
func (r Rights) MayWronglyDeny(query *Query) bool {
	if !r.MayLackHistory || r.OldestVersion == 0 {
		return false
	}
	readsFiles := query.Kind == QueryFile || query.Kind == QueryList || query.Kind == QueryUsage
	return query.Kind == QueryVersionAtTime || (query.Kind == QueryDiff && min(query.Version, query.ToVersion) < r.OldestVersion) ||
		(readsFiles && query.AtVersion && query.Version < r.OldestVersion)
}

// Permits reports whether the sender, which has a write grant, may submit operation.
// A user may change files, but not the rules by which their earlier versions are kept or protected.
// It may create snapshots without a lock, and delete those of its own key.
func (r Rights) Permits(operation *Operation) bool {
	if !r.IsUser {
		return true
	}
	for index := range operation.Changes {
		if !r.permitsUserChange(&operation.Changes[index]) {
			return false
		}
	}
	return true
}

// permitsUserChange denies each kind that it does not list.
func (r Rights) permitsUserChange(change *Change) bool {
	switch change.Kind {
	case ChangePut, ChangeDelete, ChangeRename, ChangeCopy, ChangeDeletePrefix, ChangeRenamePrefix, ChangeSetAttributes, ChangeWriteRanges,
		ChangeCreateUpload, ChangeCreateCheckedUpload, ChangePutPart, ChangeCopyPart, ChangeCompleteUpload, ChangeAbortUpload,
		ChangeAbortBlob, ChangeCancelRequest, ChangeSetLock, ChangeReserveRange, ChangeSealRange, ChangeStoreBlobs:
		return true
	case ChangeRestore, ChangeRestorePrefix, ChangeCopyVersion:
		return change.Version >= r.OldestVersion
	case ChangeCreateSnapshot:
		return change.Snapshot != nil && change.Snapshot.LockedUntil == 0 && change.Version >= r.OldestVersion
	case ChangeDeleteSnapshot:
		return change.Snapshot != nil && change.Snapshot.Author != "" && change.Snapshot.Author == r.Author
	default:
		return false
	}
}

// PermitsBatch reports whether the sender may submit every operation of batch.
func (r Rights) PermitsBatch(batch *Batch) bool {
	for index := range batch.Operations {
		if !r.Permits(&batch.Operations[index]) {
			return false
		}
	}
	return true
}
