package client

import (
	"errors"
	"fmt"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The error classes, for errors.Is. An error belongs to at most one of them.
var (
	// ErrConflict matches both ErrConditionFailed and ErrConcurrentWrite.
	ErrConflict = errors.New("conflict")
	// ErrUnavailable means that too few nodes or no controller answered. A write was not applied.
	ErrUnavailable = errors.New("unavailable")
	// ErrOutcomeUnknown means that a write may have been applied, or may be applied later.
	ErrOutcomeUnknown = errors.New("outcome unknown")
	// ErrNotFound means that a file, an allocation or an access key does not exist.
	ErrNotFound = errors.New("not found")
	// ErrPermission means that the access key is unknown or revoked, or lacks the grant.
	ErrPermission = errors.New("permission denied")
	// ErrNoSpace means that the nodes' disks are full, or that the allocation's quota is exhausted.
	ErrNoSpace = errors.New("no space")
	// ErrInvalid means that an argument is malformed or exceeds a limit.
	ErrInvalid = errors.New("invalid argument")
)

// Specific causes. Each also matches its class.
var (
	// ErrConditionFailed is an ErrConflict: a Condition of the write did not hold.
	ErrConditionFailed error = &causeError{ErrConflict, "conflict: condition failed"}
	// ErrPathAbsent is an ErrConditionFailed: the Condition requires a file, and the path has none.
	ErrPathAbsent error = &causeError{ErrConditionFailed, "conflict: condition failed: path has no file"}
	// ErrConcurrentWrite is an ErrConflict: another write changed the path after this one began.
	ErrConcurrentWrite error = &causeError{ErrConflict, "conflict: concurrent write to the same path"}
	// ErrAllocationExists is an ErrConflict of CreateAllocation.
	ErrAllocationExists error = &causeError{ErrConflict, "allocation already exists"}
	// ErrAllocationNotEmpty is an ErrConflict of DeleteAllocation.
	ErrAllocationNotEmpty error = &causeError{ErrConflict, "allocation is not empty"}
	// ErrAllocationNotFound is an ErrNotFound for the allocation itself.
	ErrAllocationNotFound error = &causeError{ErrNotFound, "allocation not found"}
	// ErrVersionPruned is an ErrNotFound: the version or time is older than the allocation's retention.
	ErrVersionPruned error = &causeError{ErrNotFound, history.StatusVersionPruned.String()}
	// ErrTooManyFiles is an ErrInvalid: an atomic write exceeds MaxChangedFiles, or the limit on the metadata that it reads.
	ErrTooManyFiles error = &causeError{ErrInvalid, history.StatusTooManyFiles.String()}
	// ErrOverloaded is an ErrUnavailable: too many writes to the allocation are queued. Repeat the write after a delay.
	ErrOverloaded error = &causeError{ErrUnavailable, "unavailable: overloaded"}
	// ErrQuotaExceeded is an ErrNoSpace caused by Settings.QuotaBytes.
	ErrQuotaExceeded error = &causeError{ErrNoSpace, "no space: allocation quota exceeded"}
	// ErrSizeMismatch is an ErrInvalid: the body's length differs from PutOptions.Size.
	ErrSizeMismatch error = &causeError{ErrInvalid, "body length differs from the declared size"}
)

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

func translateError(err error) error {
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

func makeInvalidError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %s", ErrInvalid, fmt.Sprintf(format, arguments...))
}

// convertStatus returns the error for the status of a query or an operation.
func convertStatus(status history.Status) error {
	switch status {
	case history.StatusOK:
		return nil
	case history.StatusNotFound:
		return ErrNotFound
	case history.StatusConditionFailed:
		return ErrConditionFailed
	case history.StatusConflict:
		return ErrConcurrentWrite
	case history.StatusDeleted:
		return ErrAllocationNotFound
	case history.StatusNotEmpty:
		return ErrAllocationNotEmpty
	case history.StatusQuotaExceeded:
		return ErrQuotaExceeded
	case history.StatusBlobAborted:
		return fmt.Errorf("%w: %s", ErrUnavailable, status)
	case history.StatusVersionPruned:
		return ErrVersionPruned
	case history.StatusVersionNotGranted:
		return fmt.Errorf("%w: %s", ErrPermission, status)
	case history.StatusTooManyFiles:
		return ErrTooManyFiles
	default:
		if err, found := uploadErrors[status]; found {
			return err
		}
		return makeInvalidError("%s", status)
	}
}

// convertResult returns the error for result. It names the failed path if the operation has several.
func convertResult(operation *history.Operation, result *history.Result) error {
	err, path := convertStatus(result.Status), ""
	if result.PathAbsent {
		err = ErrPathAbsent
	}
	switch index := int(result.Index); {
	case result.Status == history.StatusConditionFailed && index < len(operation.Conditions):
		path = operation.Conditions[index].Path
	case (result.Status == history.StatusNotFound || result.Status == history.StatusConflict) && index < len(operation.Changes):
		change := &operation.Changes[index]
		if path = change.Path; result.Status == history.StatusNotFound && change.Source != "" {
			path = change.Source
		}
	}
	if path == "" || len(operation.Changes) == 1 && path == operation.Changes[0].Path {
		return err
	}
	return fmt.Errorf("path %q: %w", path, err)
}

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
	return &operationError{action: action, allocation: a.name, path: path, cause: translateError(err)}
}
