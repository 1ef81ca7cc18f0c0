package history

// Rights limits what a sender with a grant on an allocation may do there.
// The zero value permits everything, as for an admin key or a process of the cluster.
type Rights struct {
	// IsUser marks an access key without admin rights.
	IsUser bool
	// OldestVersion is the lowest version that the sender may read or restore. The log starts above it.
	OldestVersion uint64
	// Author is the ID of the user's key.
	Author string
}

// Permits reports whether the sender, which has a write grant, may submit operation.
// A user may change files, but not the rules by which their earlier versions are kept or protected.
func (r Rights) Permits(operation *Operation) bool {
	if !r.IsUser {
		return true
	}
	for index := range operation.Changes {
		switch change := &operation.Changes[index]; change.Kind {
		case ChangeSettings, ChangePrune, ChangeDeleteAllocation:
			return false
		case ChangeCorrectUsage, ChangeAddLocation, ChangeFinishRelease, ChangeSetOwner, ChangeDeleteBlobs, ChangeCloseRange:
			return false
		case ChangeMaintainSnapshots, ChangeCreateSnapshot, ChangeDeleteSnapshot:
			if !r.permitsSnapshotChange(change) {
				return false
			}
		case ChangeRestore, ChangeRestorePrefix, ChangeCopyVersion:
			if change.Version < r.OldestVersion {
				return false
			}
		}
	}
	return true
}

// permitsSnapshotChange lets a user create snapshots without a lock, and delete those of its own key.
func (r Rights) permitsSnapshotChange(change *Change) bool {
	switch snapshot := change.Snapshot; {
	case snapshot == nil || change.Kind == ChangeMaintainSnapshots:
		return false
	case change.Kind == ChangeCreateSnapshot:
		return snapshot.LockedUntil == 0 && change.Version >= r.OldestVersion
	default:
		return snapshot.Author != "" && snapshot.Author == r.Author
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
