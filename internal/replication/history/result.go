package history

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/base/codec"
)

// Status is the outcome of an operation or a query. Values never change.
type Status uint8

// The statuses. An operation with any status but StatusOK changed nothing, and
// a retry with the same ID gets the same status.
const (
	StatusOK Status = iota
	// StatusNotFound: the path, the source, or every path with the prefix is absent.
	StatusNotFound
	// StatusConditionFailed: Conditions[Result.Index] does not hold.
	StatusConditionFailed
	// StatusConflict: a path changed above BaseVersion, or the upload ID is in use.
	StatusConflict
	// StatusStale: KnownVersion is too old to rule out a duplicate. This copy of
	// the operation was not applied, but one that was sent earlier may have been.
	StatusStale
	// StatusDeleted: the allocation is deleted.
	StatusDeleted
	// StatusNotEmpty: ChangeDeleteAllocation with OnlyIfEmpty found a file or a snapshot.
	StatusNotEmpty
	// StatusQuotaExceeded: the operation increases the usage to more than the quota.
	StatusQuotaExceeded
	// StatusBlobAborted: the operation names a staged blob that was aborted or released.
	StatusBlobAborted
	// StatusVersionPruned: the version or time is below the horizon.
	StatusVersionPruned
	// StatusVersionInFuture: the version is above the allocation's.
	StatusVersionInFuture
	// StatusTooManyFiles: the operation exceeds MaxChangedFiles, or the limit on metadata that it may access.
	StatusTooManyFiles
	// StatusTooLarge: the result would exceed MaxFileSize, MaxExtents or an attribute limit.
	StatusTooLarge
	// StatusBatchFull: earlier operations used up the batch's work limit. The caller may submit it again with a new ID.
	StatusBatchFull
	// StatusNoSuchUpload: the upload does not exist.
	StatusNoSuchUpload
	// StatusInvalidPart: a listed part is absent or has another ETag.
	StatusInvalidPart
	// StatusInvalidPartOrder: the part numbers do not ascend.
	StatusInvalidPartOrder
	// StatusPartTooSmall: a part other than the last is below MinPartSize.
	StatusPartTooSmall
	// StatusInvalidRange: the range of ChangeCopyPart is not within the source.
	StatusInvalidRange
	// StatusInvalidPath: ChangeRenamePrefix would produce a path that is empty or exceeds MaxPathLength.
	StatusInvalidPath
	// StatusVersionNotGranted: the version or time of a query is below Query.OldestVersion. No operation has this status.
	StatusVersionNotGranted
	// StatusBaseUncertain replaces StatusConflict with Operation.IsBaseUncertain: the other write may have been an earlier one.
	StatusBaseUncertain
	// StatusCanceled: ChangeCancelRequest has ended this attempt of the request.
	StatusCanceled
	// StatusLocked: another owner holds a lock that conflicts with that of ChangeSetLock.
	StatusLocked
	// StatusSnapshotExists: another snapshot has the name.
	StatusSnapshotExists
	// StatusNoSuchSnapshot: no snapshot has the name and the ID.
	StatusNoSuchSnapshot
	// StatusSnapshotLocked: the change would delete a snapshot before its LockedUntil.
	StatusSnapshotLocked
	// StatusNotSnapshotOwner: a user may not delete the snapshot.
	StatusNotSnapshotOwner
	// StatusTooManySnapshots: the allocation has MaxSnapshots.
	StatusTooManySnapshots
	// StatusReadOnly: Settings.ReadOnly refuses the change.
	StatusReadOnly
)

var statusTexts = [...]string{
	StatusOK:                "ok",
	StatusNotFound:          "not found",
	StatusConditionFailed:   "condition failed",
	StatusConflict:          "conflicting concurrent write",
	StatusStale:             "known version is too old",
	StatusDeleted:           "allocation is deleted",
	StatusNotEmpty:          "allocation is not empty",
	StatusQuotaExceeded:     "quota exceeded",
	StatusBlobAborted:       "staged data expired before the commit",
	StatusVersionPruned:     "version is older than the retained history",
	StatusVersionInFuture:   "version does not exist yet",
	StatusTooManyFiles:      fmt.Sprintf("operation affects more than %d files or %d MiB of metadata", MaxChangedFiles, maxWork>>20),
	StatusTooLarge:          "result exceeds the limit on file size, extent count or attributes",
	StatusLocked:            "file is locked",
	StatusBatchFull:         "batch is full",
	StatusNoSuchUpload:      "no such upload",
	StatusInvalidPart:       "part is absent or has another ETag",
	StatusInvalidPartOrder:  "part numbers do not ascend",
	StatusPartTooSmall:      fmt.Sprintf("part is smaller than %d MiB", MinPartSize>>20),
	StatusInvalidRange:      "range is not within the source",
	StatusInvalidPath:       fmt.Sprintf("a new path would be empty or longer than %d bytes", MaxPathLength),
	StatusVersionNotGranted: "version is older than the key's grant, and the key has no access to history",
	StatusBaseUncertain:     "members no longer know which writes preceded this one",
	StatusCanceled:          "the attempts of the request are canceled",
	StatusSnapshotExists:    "snapshot already exists",
	StatusNoSuchSnapshot:    "snapshot not found",
	StatusSnapshotLocked:    "a snapshot's lock has not ended",
	StatusNotSnapshotOwner:  "only an admin key or the key that created the snapshot may delete it",
	StatusTooManySnapshots:  fmt.Sprintf("allocation has reached the limit of %d snapshots", MaxSnapshots),
	StatusReadOnly:          "allocation is read-only",
}

func (s Status) String() string {
	if int(s) < len(statusTexts) && statusTexts[s] != "" {
		return statusTexts[s]
	}
	return fmt.Sprintf("status %d", uint8(s))
}

// Result is the recorded outcome of one operation.
type Result struct {
	Status Status
	// Duplicate marks a copy of the result of an earlier operation with the same ID.
	Duplicate bool
	// IsRepetition, with Duplicate, marks the result of another operation with the same Request.ID.
	IsRepetition bool
	// Superseded means that a later operation of the same batch replaced or removed a file that this one wrote. See GetFileVersion.
	Superseded bool
	// PathAbsent is set with StatusConditionFailed if the condition's path has no file.
	PathAbsent bool
	// IsShortOfSpace asks the writer to send content from MinSpreadSize to data allocations.
	IsShortOfSpace bool
	// Index is that of the failed condition with StatusConditionFailed, else that of the failed change.
	Index uint32
	// FileCount is the number of files that were written, deleted or renamed.
	FileCount uint32
	// Version and Time (Unix nanoseconds) are those of the batch that evaluated the operation.
	Version uint64
	Time    int64
	// ETag and Size describe the result of the last ChangeCopy, ChangeCopyPart or ChangeCompleteUpload.
	ETag ETag
	Size int64
	// FileID and ContentVersion are those of the last file that got new content.
	FileID, ContentVersion uint64
	// SnapshotVersion is the version that the last ChangeCreateSnapshot named.
	SnapshotVersion uint64
}

// HasChangedFiles reports whether this copy of the operation has written, deleted or renamed a file.
func (r *Result) HasChangedFiles() bool {
	return r.Status == StatusOK && !r.Duplicate && r.FileCount > 0
}

// GetFileVersion returns the version to give the writer for a later ConditionVersion.
// After a superseded write the path has Version with another writer's content,
// so this returns the preceding version, which that path can never have again.
func (r *Result) GetFileVersion() uint64 {
	if r.Superseded {
		return r.Version - 1
	}
	return r.Version
}

// Code implements codec.Value.
func (r *Result) Code(c *codec.Codec) {
	hasContent := r.ETag != ETag{} || r.Size != 0
	fields := c.BeginTagged()
	fields.CodeUint(1, &r.FileID)
	fields.CodeUint(2, &r.ContentVersion)
	fields.CodeFlag(5, &r.IsRepetition)
	fields.CodeUint(20, &r.SnapshotVersion)
	if c.HasVersion(5) {
		fields.CodeFlag(90, &r.IsShortOfSpace)
	}
	fields.End()
	codec.Uint(c, &r.Status)
	codeFlags(c, &r.Duplicate, &r.Superseded, &r.PathAbsent, &hasContent)
	codec.Uint(c, &r.Index)
	codec.Uint(c, &r.FileCount)
	codec.Uint(c, &r.Version)
	codec.Int(c, &r.Time)
	if hasContent {
		r.ETag.Code(c)
		codec.Int(c, &r.Size)
	}
}

// Outcome is what a member reports about one batch. It is equal on all members.
type Outcome struct {
	// Digest is State.Digest after the batch.
	Digest uint64
	// Results has one element for each operation.
	Results []Result
}

// Code implements codec.Value.
func (o *Outcome) Code(c *codec.Codec) {
	c.Fixed64(&o.Digest)
	codec.Slice(c, &o.Results, (*Result).Code)
}
