package client

import (
	"fmt"

	"github.com/picoleta/ostraka/internal/engine"
)

// The error classes, for errors.Is. An error belongs to at most one of them.
var (
	// ErrConflict matches both ErrConditionFailed and ErrConcurrentWrite.
	ErrConflict = engine.ErrConflict
	// ErrUnavailable means that too few nodes or no controller answered. A write was not applied.
	ErrUnavailable = engine.ErrUnavailable
	// ErrOutcomeUnknown means that a write may have been applied, or may be applied later.
	ErrOutcomeUnknown = engine.ErrOutcomeUnknown
	// ErrNotFound means that a file, an allocation or an access key does not exist.
	ErrNotFound = engine.ErrNotFound
	// ErrPermission means that the access key is unknown or revoked, or lacks the grant.
	ErrPermission = engine.ErrPermission
	// ErrNoSpace means that the nodes' disks are full, or that the allocation's quota is exhausted.
	ErrNoSpace = engine.ErrNoSpace
	// ErrInvalid means that an argument is malformed or exceeds a limit.
	ErrInvalid = engine.ErrInvalid
)

// Specific causes. Each also matches its class.
var (
	// ErrConditionFailed is an ErrConflict: a Condition of the write did not hold.
	ErrConditionFailed = engine.ErrConditionFailed
	// ErrPathAbsent is an ErrConditionFailed: the Condition requires a file, and the path has none.
	ErrPathAbsent = engine.ErrPathAbsent
	// ErrConcurrentWrite is an ErrConflict: another write changed the path after this one began.
	ErrConcurrentWrite = engine.ErrConcurrentWrite
	// ErrAllocationExists is an ErrConflict of CreateAllocation.
	ErrAllocationExists = engine.ErrAllocationExists
	// ErrAllocationNotEmpty is an ErrConflict of DeleteAllocation.
	ErrAllocationNotEmpty = engine.ErrAllocationNotEmpty
	// ErrAllocationNotFound is an ErrNotFound for the allocation itself.
	ErrAllocationNotFound = engine.ErrAllocationNotFound
	// ErrVersionPruned is an ErrNotFound: the version or time is older than the allocation's retention.
	ErrVersionPruned = engine.ErrVersionPruned
	// ErrTooManyFiles is an ErrInvalid: an atomic write exceeds MaxChangedFiles, or the limit on the metadata that it reads.
	ErrTooManyFiles = engine.ErrTooManyFiles
	// ErrOverloaded is an ErrUnavailable: too many writes to the allocation are queued. Repeat the write after a delay.
	ErrOverloaded = engine.ErrOverloaded
	// ErrQuotaExceeded is an ErrNoSpace caused by Settings.QuotaBytes or TotalQuotaBytes.
	ErrQuotaExceeded = engine.ErrQuotaExceeded
	// ErrSizeMismatch is an ErrInvalid: the body's length differs from PutOptions.Size.
	ErrSizeMismatch = engine.ErrSizeMismatch
)

// The causes that are specific to snapshots and read-only allocations. Each also matches its class.
var (
	// ErrSnapshotExists is an ErrConflict of CreateSnapshot.
	ErrSnapshotExists = engine.ErrSnapshotExists
	// ErrSnapshotNotFound is an ErrNotFound: the snapshot never existed, was deleted, or has expired.
	ErrSnapshotNotFound = engine.ErrSnapshotNotFound
	// ErrSnapshotLocked is an ErrPermission of DeleteSnapshot and DeleteAllocation.
	ErrSnapshotLocked = engine.ErrSnapshotLocked
	// ErrReadOnly is an ErrPermission caused by Settings.ReadOnly.
	ErrReadOnly = engine.ErrReadOnly
)

// The causes that are specific to multipart uploads. Each also matches its class.
var (
	// ErrUploadNotFound is an ErrNotFound: the upload never existed, or is completed or aborted.
	ErrUploadNotFound = engine.ErrUploadNotFound
	// ErrInvalidPart is an ErrInvalid of Complete.
	ErrInvalidPart = engine.ErrInvalidPart
	// ErrInvalidPartOrder is an ErrInvalid of Complete.
	ErrInvalidPartOrder = engine.ErrInvalidPartOrder
	// ErrPartTooSmall is an ErrInvalid of Complete.
	ErrPartTooSmall = engine.ErrPartTooSmall
	// ErrInvalidRange is an ErrInvalid of CopyPart.
	ErrInvalidRange = engine.ErrInvalidRange
	// ErrTooLarge is an ErrInvalid: the file would exceed MaxFileSize, or the limit on its pieces or attributes.
	ErrTooLarge = engine.ErrTooLarge
)

// operationError names the call that failed. Its text is built on demand, because a missing file is a common result.
type operationError struct {
	action, allocation, path string
	cause                    error
}

func (e *operationError) Error() string {
	target := e.allocation
	if e.path != "" {
		target += "/" + e.path
	}
	return fmt.Sprintf("%s %.300q: %v", e.action, target, e.cause)
}

func (e *operationError) Unwrap() error { return e.cause }

func (a *Allocation) wrapError(action, path string, err error) error {
	if err == nil {
		return nil
	}
	return &operationError{action: action, allocation: a.GetName(), path: path, cause: engine.TranslateError(err)}
}
