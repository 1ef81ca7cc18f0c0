package history

import (
	"cmp"
	"sync"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
)

// applier is the state of one call of Apply.
type applier struct {
	keys    keyBuilder
	effects *Effects
	// version is the batch's. state.Head stays the parent's until buildEffects.
	version uint64
	results []Result
	// verifiedTime is the batch's time if the members' clocks confirm it, and otherwise 0.
	verifiedTime int64
	// operations are the batch's.
	operations []Operation
	// work is never reverted, because a failed operation also takes time.
	work int
	// newTombstoneCount counts those since the last sweep.
	newTombstoneCount int
	// lastWriters maps each path that the batch changed to the index of the last operation that did.
	lastWriters map[string]int
	// successors caches the renames of the batches that a prune passes. It is nil until its first use.
	successors *successorFinder
	// spanHints belongs to the Machine.
	spanHints *spanHints
	// mustSumFiles is set by a ChangeSumFiles.
	mustSumFiles bool
	revertible
	// record and digestBuffer are here to save their allocations.
	record       Record
	digestBuffer [192]byte

	// The fields of the current operation.
	operation      *Operation
	operationIndex int
	result         *Result
	workLimit      int
	guarded        guardedPaths
	changeIndex    uint32
	overlaps       []overlap
}

// revertible is the part of an applier that is restored by assignment when an operation fails. Its slices only grow.
type revertible struct {
	state      State
	pathWrites []pathWrite
	named      []Blob
	released   []Blob
}

// maxRecycledWrites keeps the memory of a large batch out of appliers.
const maxRecycledWrites = 1024

// appliers recycles appliers with their lastWriters and pathWrites.
var appliers = sync.Pool{New: func() any { return &applier{lastWriters: map[string]int{}} }}

func newApplier(reader kv.Reader, allocation cluster.AllocationID, parent State, batch *SealedBatch) *applier {
	a := appliers.Get().(*applier)
	a.keys, a.version, a.results = keyBuilder{allocation}, parent.Head.Version+1, make([]Result, len(batch.Operations))
	a.effects = &Effects{Writes: kv.NewOverlay(reader), keys: a.keys, parentHorizon: parent.Horizon, parentDeleted: parent.Deleted}
	a.state, a.operations = parent, batch.Operations
	a.state.Format = max(parent.Format, batch.Format)
	if parent.Format < 5 && a.hasFormat(5) {
		a.state.Renames.LastUnloggedVersion = parent.LastDeleteVersion
	}
	a.state.Usage.IsCounted = parent.Usage.IsCounted || (parent.Head.Version == 0 && !a.isLegacy())
	a.advanceTime(batch)
	if batch.IsTimeVerified {
		a.verifiedTime = max(batch.Time, 0)
	}
	a.named = make([]Blob, 0, len(batch.InlineBlobs))
	return a
}

func (a *applier) release() {
	if cap(a.pathWrites) <= maxRecycledWrites {
		a.revertLastWriters(a.pathWrites)
		clear(a.pathWrites)
		*a = applier{lastWriters: a.lastWriters, revertible: revertible{pathWrites: a.pathWrites[:0]}}
		appliers.Put(a)
	}
}

func (a *applier) getValue(key []byte) []byte {
	value := a.effects.Writes.Get(key)
	a.work += keyWork + len(value)
	return value
}

// setValue deletes key if value is nil.
func (a *applier) setValue(key, value []byte) {
	a.work += keyWork + len(key) + len(value)
	a.effects.Writes.Set(key, value)
}

func (a *applier) checkWork() Status {
	if a.work > a.workLimit || a.result.FileCount > MaxChangedFiles {
		return StatusTooManyFiles
	}
	return StatusOK
}

// applyOperation sets results[index], and leaves no other effect if the operation fails.
func (a *applier) applyOperation(index int, operation *Operation, isStale bool) {
	a.operation, a.operationIndex, a.result, a.workLimit = operation, index, &a.results[index], a.work+maxWork
	a.guarded, a.overlaps = collectGuardedPaths(operation.Conditions), nil
	a.guarded.isAll = a.guarded.isAll || (a.isLegacy() && guardsAllLegacyPaths(operation.Conditions))
	result := a.result
	result.Version, result.Time = a.version, a.state.Time
	result.IsShortOfSpace = a.state.Relocation.IsShortOfSpace && a.state.Settings.Placement.MaySpread()
	switch {
	case isStale:
		result.Status = StatusStale
	case a.state.Deleted:
		result.Status = StatusDeleted
	case a.work > maxWork || len(a.pathWrites) >= MaxChangedFiles:
		result.Status = StatusBatchFull
	default:
		result.Status = a.checkConditions()
	}
	if result.Status != StatusOK {
		return
	}

	saved := a.revertible
	a.effects.Writes.RunTransaction(func() bool {
		result.Status = a.applyChanges()
		return result.Status == StatusOK
	})
	writes := a.pathWrites[len(saved.pathWrites):]
	if result.Status == StatusOK {
		a.markSupersededResults(writes)
		return
	}
	if result.Status == StatusConflict && operation.IsBaseUncertain {
		result.Status = StatusBaseUncertain
	}
	a.revertLastWriters(writes)
	a.revertible = saved
	result.FileCount, result.ETag, result.Size, result.FileID, result.ContentVersion = 0, ETag{}, 0, 0, 0
}

func (a *applier) checkConditions() Status {
	for i := range a.operation.Conditions {
		holds, isAbsent := a.evaluateCondition(&a.operation.Conditions[i])
		if !holds {
			a.result.Index, a.result.PathAbsent = uint32(i), isAbsent
			return StatusConditionFailed
		}
		if status := a.checkWork(); status != StatusOK {
			return status
		}
	}
	return StatusOK
}

// evaluateCondition never lets the batch's own version satisfy a condition: no caller can have seen it.
func (a *applier) evaluateCondition(condition *Condition) (holds, isAbsent bool) {
	if condition.Kind == ConditionAllocationVersion {
		return a.state.LastChangeVersion <= condition.Version && condition.Version < a.version, false
	}
	if condition.Kind == ConditionOtherPathsUnchanged {
		return true, false
	}
	if condition.Kind == ConditionPrefixAbsent {
		return !a.hasPrefix(condition.Path), false
	}
	if condition.Kind == ConditionLease {
		return a.hasLease(condition), false
	}
	if condition.Kind == ConditionDirectoryEmpty {
		return !a.hasPathBelow(condition.Path), false
	}
	file := decodeFileHeader(a.getValue(a.keys.makeFileKey(condition.Path)))
	switch {
	case condition.Kind == ConditionNotRenamedOnto:
		return file == nil || file.Version <= condition.Version || !a.mayBeRenamedOnto(condition.Path, file.Version), false
	case file == nil:
		return condition.Kind == ConditionAbsent, true
	case condition.Kind == ConditionVersion || condition.Kind == ConditionSourceVersion:
		return file.Version == condition.Version && condition.Version < a.version, false
	case condition.Kind == ConditionFile:
		return file.deriveIdentity(condition.Path).HasIdentity(condition.FileID, condition.ContentVersion), false
	case condition.Kind == ConditionETag:
		return file.ETag == condition.ETag, false
	default:
		return condition.Kind == ConditionPresent, false
	}
}

func (a *applier) applyChanges() Status {
	initialBytes, initialUsage := a.state.GetUsedBytes(), a.state.Usage
	for i := range a.operation.Changes {
		a.changeIndex = uint32(i)
		if status := cmp.Or(a.applyChange(&a.operation.Changes[i]), a.checkWork()); status != StatusOK {
			a.result.Index = uint32(i)
			return status
		}
		if a.state.GetUsedBytes() > maxUsedBytes {
			return StatusQuotaExceeded
		}
	}
	if status := a.checkOverlaps(); status != StatusOK {
		return status
	}
	if a.exceedsTotalQuota(initialUsage) {
		return StatusQuotaExceeded
	}
	// Only the net growth counts, so an allocation that is over its quota can still replace and delete files.
	if quota := a.state.Settings.QuotaBytes; quota != 0 && a.state.GetUsedBytes() > max(quota, initialBytes) {
		return StatusQuotaExceeded
	}
	return StatusOK
}

var changeHandlers = [len(changeKinds)]func(*applier, *Change) Status{
	ChangePut:              (*applier).applyPut,
	ChangeDelete:           (*applier).applyDelete,
	ChangeRename:           (*applier).applyRename,
	ChangeCopy:             (*applier).applyCopy,
	ChangeDeletePrefix:     (*applier).applyDeletePrefix,
	ChangeRenamePrefix:     (*applier).applyRenamePrefix,
	ChangeRestore:          (*applier).applyRestore,
	ChangeRestorePrefix:    (*applier).applyRestorePrefix,
	ChangeCreateUpload:     (*applier).applyCreateUpload,
	ChangePutPart:          (*applier).applyPutPart,
	ChangeCopyPart:         (*applier).applyCopyPart,
	ChangeCompleteUpload:   (*applier).applyCompleteUpload,
	ChangeAbortUpload:      (*applier).applyAbortUpload,
	ChangeAbortBlob:        (*applier).applyAbortBlob,
	ChangeSettings:         (*applier).applySettings,
	ChangePrune:            (*applier).applyPrune,
	ChangeDeleteAllocation: (*applier).applyDeleteAllocation,

	ChangeCreateCheckedUpload: (*applier).applyCreateUpload,
	ChangeSetAttributes:       (*applier).applySetAttributes,
	ChangeWriteRanges:         (*applier).applyWriteRanges,
	ChangeCancelRequest:       (*applier).applyCancelRequest,
	ChangeSetLock:             (*applier).applySetLock,

	ChangeCorrectUsage:  (*applier).applyCorrectUsage,
	ChangeAddLocation:   (*applier).applyAddLocation,
	ChangeReserveRange:  (*applier).applyReserveRange,
	ChangeSealRange:     (*applier).applySealRange,
	ChangeFinishRelease: (*applier).applyFinishRelease,
	ChangeSetOwner:      (*applier).applySetOwner,
	ChangeStoreBlobs:    (*applier).applyStoreBlobs,
	ChangeDeleteBlobs:   (*applier).applyDeleteBlobs,
	ChangeCloseRange:    (*applier).applyCloseRange,

	ChangeCreateSnapshot:    (*applier).applyCreateSnapshot,
	ChangeDeleteSnapshot:    (*applier).applyDeleteSnapshot,
	ChangeMaintainSnapshots: (*applier).applyMaintainSnapshots,
	ChangeCopyVersion:       (*applier).applyCopyVersion,

	ChangeRelocateBlob:  (*applier).applyRelocateBlob,
	ChangeReserveCopies: (*applier).applyReserveRange,
	ChangeSetShortage:   (*applier).applySetShortage,
	ChangeSumFiles:      (*applier).applySumFiles,
}

func (a *applier) applyChange(change *Change) Status {
	if a.state.Deleted {
		return StatusDeleted
	}
	if a.isMisdirected(change) || !a.hasFormat(changeKinds[change.Kind].minFormat) {
		return StatusNotFound
	}
	if a.state.Settings.ReadOnly && change.Kind.needsWritableAllocation() {
		return StatusReadOnly
	}
	return changeHandlers[change.Kind](a, change)
}

func (a *applier) applySettings(change *Change) Status {
	a.state.Settings.applyUpdate(&change.Settings)
	if schedule := change.Settings.SnapshotSchedule; schedule != nil && *schedule != (SnapshotSchedule{}) {
		a.state.Snapshots.requestMaintenance(max(a.verifiedTime, 1))
	}
	return StatusOK
}
