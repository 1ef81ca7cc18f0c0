package engine

import (
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The error classes, for errors.Is. Package client exports and documents them.
var (
	ErrConflict       = errors.New("conflict")
	ErrUnavailable    = errors.New("unavailable")
	ErrOutcomeUnknown = errors.New("outcome unknown")
	ErrNotFound       = errors.New("not found")
	ErrPermission     = errors.New("permission denied")
	ErrNoSpace        = errors.New("no space")
	ErrInvalid        = errors.New("invalid argument")
)

// Specific causes. Each also matches its class.
var (
	ErrConditionFailed    error = &causeError{ErrConflict, "conflict: condition failed"}
	ErrPathAbsent         error = &causeError{ErrConditionFailed, "conflict: condition failed: path has no file"}
	ErrConcurrentWrite    error = &causeError{ErrConflict, "conflict: concurrent write to the same path"}
	ErrLocked             error = &causeError{ErrConflict, "conflict: another owner has locked the file"}
	ErrLockLost           error = &causeError{ErrConflict, "conflict: the lock is no longer held"}
	ErrAllocationExists   error = &causeError{ErrConflict, "allocation already exists"}
	ErrAllocationNotEmpty error = &causeError{ErrConflict, "allocation is not empty"}
	ErrAllocationNotFound error = &causeError{ErrNotFound, "allocation not found"}
	ErrVersionPruned      error = &causeError{ErrNotFound, history.StatusVersionPruned.String()}
	ErrTooManyFiles       error = &causeError{ErrInvalid, history.StatusTooManyFiles.String()}
	ErrTooManyLocks       error = &causeError{ErrInvalid, fmt.Sprintf("file has reached the limit of %d lock owners", history.MaxFileLocks)}
	ErrOverloaded         error = &causeError{ErrUnavailable, "unavailable: overloaded"}
	ErrBaseUncertain      error = &causeError{ErrUnavailable, "unavailable: " + history.StatusBaseUncertain.String()}
	ErrQuotaExceeded      error = &causeError{ErrNoSpace, "no space: allocation quota exceeded"}
	ErrSizeMismatch       error = &causeError{ErrInvalid, "body length differs from the declared size"}
)

// The causes that are specific to snapshots and read-only allocations. Each also matches its class.
var (
	ErrSnapshotExists   error = &causeError{ErrConflict, history.StatusSnapshotExists.String()}
	ErrSnapshotNotFound error = &causeError{ErrNotFound, history.StatusNoSuchSnapshot.String()}
	ErrSnapshotLocked   error = &causeError{ErrPermission, "permission denied: " + history.StatusSnapshotLocked.String()}
	ErrReadOnly         error = &causeError{ErrPermission, "permission denied: " + history.StatusReadOnly.String()}
)

// The causes that are specific to multipart uploads. Each also matches its class.
var (
	ErrUploadNotFound   error = &causeError{ErrNotFound, "multipart upload not found"}
	ErrInvalidPart      error = &causeError{ErrInvalid, history.StatusInvalidPart.String()}
	ErrInvalidPartOrder error = &causeError{ErrInvalid, history.StatusInvalidPartOrder.String()}
	ErrPartTooSmall     error = &causeError{ErrInvalid, history.StatusPartTooSmall.String()}
	ErrInvalidRange     error = &causeError{ErrInvalid, history.StatusInvalidRange.String()}
	ErrTooLarge         error = &causeError{ErrInvalid, history.StatusTooLarge.String()}
)

// ErrDeniedByPeer is the cause of an ErrPermission with which a node or a home has refused this process's own credentials.
var ErrDeniedByPeer = wire.ErrPermission

type causeError struct {
	class   error
	message string
}

func (e *causeError) Error() string { return e.message }
func (e *causeError) Unwrap() error { return e.class }

// internalErrors pairs each error of the internal packages with its public equivalent. The first match counts.
var internalErrors = []struct{ internal, public error }{
	{wire.ErrOutcomeUnknown, ErrOutcomeUnknown},
	{wire.ErrOverloaded, ErrOverloaded},
	{wire.ErrUnavailable, ErrUnavailable},
	{wire.ErrPermission, ErrPermission},
	{wire.ErrNoSpace, ErrNoSpace},
	{api.ErrOutcomeUnknown, ErrOutcomeUnknown},
	{api.ErrUnavailable, ErrUnavailable},
	{api.ErrTooFewNodes, ErrUnavailable},
	{api.ErrPermission, ErrPermission},
	{api.ErrNotFound, ErrNotFound},
	{api.ErrAlreadyExists, ErrAllocationExists},
	{api.ErrInvalidArgument, ErrInvalid},
}

// translatedError is an internal error that also matches a public one.
type translatedError struct{ internal, public error }

func (e *translatedError) Error() string   { return e.internal.Error() }
func (e *translatedError) Unwrap() []error { return []error{e.public, e.internal} }

// TranslateError makes an error of a lower package match its class too.
func TranslateError(err error) error {
	if err == nil {
		return nil
	}
	for _, pair := range internalErrors {
		if errors.Is(err, pair.internal) {
			return &translatedError{internal: err, public: pair.public}
		}
	}
	return err
}

// MakeInvalidError returns an ErrInvalid.
func MakeInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// ErrContentExpired is the ErrUnavailable of a commit whose staged content the members have aborted. The commit has had no effect.
var ErrContentExpired = fmt.Errorf("%w: %s", ErrUnavailable, history.StatusBlobAborted)

var errVersionNotGranted = fmt.Errorf("%w: %s (an admin gives it with 'ostraka key grant ACCESS_KEY --history')",
	ErrPermission, history.StatusVersionNotGranted)

// statusErrors has the error for each status of a query or an operation that is not simply ErrInvalid.
var statusErrors = map[history.Status]error{
	history.StatusNotFound:          ErrNotFound,
	history.StatusConditionFailed:   ErrConditionFailed,
	history.StatusConflict:          ErrConcurrentWrite,
	history.StatusLocked:            ErrLocked,
	history.StatusDeleted:           ErrAllocationNotFound,
	history.StatusNotEmpty:          ErrAllocationNotEmpty,
	history.StatusQuotaExceeded:     ErrQuotaExceeded,
	history.StatusBlobAborted:       ErrContentExpired,
	history.StatusBaseUncertain:     ErrBaseUncertain,
	history.StatusVersionPruned:     ErrVersionPruned,
	history.StatusVersionNotGranted: errVersionNotGranted,
	history.StatusTooManyFiles:      ErrTooManyFiles,
	history.StatusNoSuchUpload:      ErrUploadNotFound,
	history.StatusInvalidPart:       ErrInvalidPart,
	history.StatusInvalidPartOrder:  ErrInvalidPartOrder,
	history.StatusPartTooSmall:      ErrPartTooSmall,
	history.StatusInvalidRange:      ErrInvalidRange,
	history.StatusSnapshotExists:    ErrSnapshotExists,
	history.StatusNoSuchSnapshot:    ErrSnapshotNotFound,
	history.StatusSnapshotLocked:    ErrSnapshotLocked,
	history.StatusNotSnapshotOwner:  fmt.Errorf("%w: %s", ErrPermission, history.StatusNotSnapshotOwner),
	history.StatusReadOnly:          ErrReadOnly,
	history.StatusCanceled:          errRequestCanceled,
	history.StatusTooLarge:          ErrTooLarge,
}

// ConvertStatus returns the error for the status of a query or an operation.
func ConvertStatus(status history.Status) error {
	if status == history.StatusOK {
		return nil
	}
	if err, isFound := statusErrors[status]; isFound {
		return err
	}
	return MakeInvalidError("%s", status)
}

// convertResult returns the error for result. It names the failed path if the operation has several.
func convertResult(operation *history.Operation, result *history.Result) error {
	err, path := ConvertStatus(result.Status), ""
	if result.PathAbsent {
		err = ErrPathAbsent
	}
	switch index := int(result.Index); {
	case result.Status == history.StatusConditionFailed && index < len(operation.Conditions):
		if path = operation.Conditions[index].Path; operation.Conditions[index].Kind == history.ConditionLease {
			err = ErrLockLost
		}
	case (result.Status == history.StatusNotFound || result.Status == history.StatusConflict) && index < len(operation.Changes):
		change := &operation.Changes[index]
		path = change.Path
		if result.Status == history.StatusNotFound && change.Source != "" {
			path = change.Source
		}
	}
	if path == "" || (len(operation.Changes) == 1 && path == operation.Changes[0].Path) {
		return err
	}
	return fmt.Errorf("path %q: %w", path, err)
}
