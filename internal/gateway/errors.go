package gateway

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

// apiError is an S3 error response.
type apiError struct {
	status  int
	code    string
	message string
}

func (e *apiError) Error() string { return e.code + ": " + e.message }

func newError(status int, code, format string, arguments ...any) error {
	return &apiError{status, code, fmt.Sprintf(format, arguments...)}
}

func newBadRequest(code, format string, arguments ...any) error {
	return newError(http.StatusBadRequest, code, format, arguments...)
}

func newNotImplemented(format string, arguments ...any) error {
	return newError(http.StatusNotImplemented, "NotImplemented", format+" is not supported", arguments...)
}

var (
	errNoSuchKey          = &apiError{http.StatusNotFound, "NoSuchKey", "the specified key does not exist"}
	errPreconditionFailed = &apiError{http.StatusPreconditionFailed, "PreconditionFailed", "a precondition of the request does not hold"}
	errAdminRequired      = &apiError{http.StatusForbidden, "AccessDenied", "this call requires an admin key"}
	errInvalidAccessKey   = &apiError{http.StatusForbidden, "InvalidAccessKeyId", "the access key does not exist or is revoked"}
	errSignatureMismatch  = &apiError{
		http.StatusForbidden, "SignatureDoesNotMatch", "the signature does not match; check the secret key and the signing method",
	}
)

// clientErrors maps the client's errors, each specific cause before its class. An empty message selects the error's own.
var clientErrors = []struct {
	cause    error
	response *apiError
}{
	{client.ErrOutcomeUnknown, &apiError{http.StatusInternalServerError, "InternalError", ""}},
	{client.ErrAllocationNotFound, &apiError{http.StatusNotFound, "NoSuchBucket", "the specified bucket does not exist"}},
	{client.ErrUploadNotFound, &apiError{http.StatusNotFound, "NoSuchUpload", "the upload does not exist, or is completed or aborted"}},
	{client.ErrVersionPruned, &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", "the object was replaced during the request"}},
	{client.ErrNotFound, errNoSuchKey},
	{client.ErrConditionFailed, errPreconditionFailed},
	{client.ErrAllocationExists, &apiError{http.StatusConflict, "BucketAlreadyOwnedByYou", "the bucket already exists"}},
	{client.ErrAllocationNotEmpty, &apiError{http.StatusConflict, "BucketNotEmpty", "the bucket is not empty"}},
	{client.ErrConflict, &apiError{http.StatusConflict, "OperationAborted", "another write changed this key while this one was in progress; " +
		"repeat the request, or enable the allocation's last-writer-wins setting (ostraka allocation set)"}},
	// A gateway's certificate permits everything, so a node or a home refuses only one that was removed or replaced.
	{engine.ErrDeniedByPeer, &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", "this gateway's certificate is refused"}},
	{client.ErrPermission, &apiError{http.StatusForbidden, "AccessDenied", ""}},
	{client.ErrQuotaExceeded, &apiError{http.StatusForbidden, "QuotaExceeded", ""}},
	{client.ErrNoSpace, &apiError{http.StatusInsufficientStorage, "InsufficientStorage", ""}},
	{client.ErrSizeMismatch, &apiError{http.StatusBadRequest, "IncompleteBody", ""}},
	{client.ErrInvalidPart, &apiError{http.StatusBadRequest, "InvalidPart", ""}},
	{client.ErrInvalidPartOrder, &apiError{http.StatusBadRequest, "InvalidPartOrder", ""}},
	{client.ErrPartTooSmall, &apiError{http.StatusBadRequest, "EntityTooSmall", ""}},
	{client.ErrTooLarge, &apiError{http.StatusBadRequest, "EntityTooLarge", ""}},
	{client.ErrInvalid, &apiError{http.StatusBadRequest, "InvalidArgument", ""}},
	{client.ErrOverloaded, errSlowDown},
	{client.ErrUnavailable, &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", ""}},
	{api.ErrUnavailable, &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", "no controller answered"}},
	{context.DeadlineExceeded, &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", ""}},
	{context.Canceled, &apiError{http.StatusServiceUnavailable, "ServiceUnavailable", ""}},
}

func convertError(err error) *apiError {
	if response, found := errors.AsType[*apiError](err); found {
		return response
	}
	for _, mapping := range clientErrors {
		switch {
		case !errors.Is(err, mapping.cause):
		case mapping.response.message == "":
			return &apiError{mapping.response.status, mapping.response.code, err.Error()}
		default:
			return mapping.response
		}
	}
	return &apiError{http.StatusInternalServerError, "InternalError", err.Error()}
}

func (r *request) sendError(response *apiError) {
	document := newDocument("Error", "")
	document.addText("Code", response.code)
	document.addText("Message", response.message)
	document.addText("RequestId", string(r.id[:]))
	r.sendDocument(response.status, document)
}
