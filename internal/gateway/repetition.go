package gateway

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/engine"
)

// An SDK repeats a call after a lost response, possibly at another gateway, and reports only the last answer.
// So all attempts are one write, and the answer to a repetition holds for the earlier attempts too.
const (
	invocationHeader = "amz-sdk-invocation-id"
	// attemptHeader has the form "attempt=2; max=3".
	attemptHeader = "amz-sdk-request"
)

var errReusedInvocation = &apiError{
	http.StatusBadRequest, "IdempotentParameterMismatch", "an earlier request with this " + invocationHeader + " has stored other content",
}

// deriveRequestID returns zero for a client that does not identify its calls.
func (r *request) deriveRequestID() cluster.UniqueID {
	invocation := r.Header.Get(invocationHeader)
	// A repeated CreateMultipartUpload only leaves an empty upload, which expires.
	if invocation == "" || r.hasParameter("uploads") {
		return cluster.UniqueID{}
	}
	return hashFields(
		invocation, r.accessKey.ID, r.Method, r.getParameter("uploadId"), r.getParameter("partNumber"), r.Header.Get(copySourceHeader))
}

func hashFields(fields ...string) cluster.UniqueID {
	input := make([]byte, 0, 256)
	for _, field := range fields {
		input = append(binary.AppendUvarint(input, uint64(len(field))), field...)
	}
	sum := sha256.Sum256(input)
	return cluster.ParseUniqueKey(sum[:cluster.UniqueKeyLength])
}

// parseAttempt returns 1 for a first attempt, and if text does not tell.
func parseAttempt(text string) uint32 {
	_, remainder, isFound := strings.Cut(text, "attempt=")
	if !isFound {
		return 1
	}
	number, _, _ := strings.Cut(remainder, ";")
	attempt, _ := strconv.ParseUint(strings.TrimSpace(number), 10, 32)
	return max(uint32(attempt), 1)
}

// serveWrite answers for all attempts of the call.
func (h *handler) serveWrite(r *request, route *route) error {
	err := r.settleAttempts(r.key, h.serveFromCallStart(r, route))
	if applied, isApplied := errors.AsType[*engine.AlreadyAppliedError](err); isApplied {
		return r.sendAppliedResult(route, applied)
	}
	return err
}

// settleAttempts returns the result of the whole call for key, given that of this attempt.
func (r *request) settleAttempts(key string, err error) error {
	err = r.settleRefusal(key, err)
	if recorded, isApplied := errors.AsType[*engine.AlreadyAppliedError](err); isApplied && r.mayReuseID() {
		return r.verifyRecordedResult(key, recorded)
	}
	return err
}

// settleRefusal ends the other attempts before err is final. A refusal may be the effect of an earlier attempt,
// as if that has ended the upload or filled the quota, and an earlier attempt may still be on its way.
func (r *request) settleRefusal(key string, err error) error {
	if err == nil || r.requestID.IsZero() || checkKey(key) != nil {
		return err
	}
	if r.isStartUncertain && errors.Is(err, engine.ErrBaseUncertain) {
		// A repetition at any gateway must not replace the save that may have overlapped this attempt.
		return cmp.Or(r.getHandle().BeginCall().CancelCall(r.ctx, key, r.requestID), err)
	}
	// A proxy repeats a request without counting it. Its copy of a first attempt matters only if the refusal may not last.
	if errors.As(err, new(*engine.AlreadyAppliedError)) || isRetryable(err) || (r.attempt == 1 && (r.mayReuseID() || !isStateRefusal(err))) {
		return err
	}
	switch cancelErr := r.getHandle().BeginCall().CancelAttempts(r.ctx, key); {
	case cancelErr == nil:
		return err
	case r.attempt == 1 && !errors.As(cancelErr, new(*engine.AlreadyAppliedError)):
		// Nothing shows that a copy exists, and a full cluster must still answer 507.
		return err
	case errors.Is(cancelErr, client.ErrNoSpace):
		return markOutcomeUnknown(cancelErr)
	default:
		return cancelErr
	}
}

// isStateRefusal reports whether the same request could succeed after a change of the bucket.
func isStateRefusal(err error) bool {
	status := convertError(err).status
	return status == http.StatusNotFound || status == http.StatusPreconditionFailed ||
		errors.Is(err, client.ErrNoSpace) || errors.Is(err, client.ErrReadOnly)
}

func isRetryable(err error) bool {
	status := convertError(err).status
	return status == http.StatusInternalServerError || status == http.StatusServiceUnavailable
}

// refineUnavailability keeps a repeated write from getting 503, which would claim that no attempt was applied.
func (r *request) refineUnavailability(err error) error {
	if r.attempt > 1 && convertError(err).status == http.StatusServiceUnavailable {
		return markOutcomeUnknown(err)
	}
	return err
}

func markOutcomeUnknown(err error) error {
	return fmt.Errorf("%w: an earlier attempt may have been applied, and this one failed: %s", client.ErrOutcomeUnknown, err.Error())
}

func (r *request) sendAppliedResult(route *route, applied *engine.AlreadyAppliedError) error {
	attributes, err := r.confirmAppliedContent(route, applied)
	if err != nil && !errors.Is(err, engine.ErrFileReplaced) && !errors.Is(err, client.ErrUploadNotFound) {
		return markOutcomeUnknown(err)
	}
	switch {
	case r.Method == http.MethodDelete:
		r.response.WriteHeader(http.StatusNoContent, 0)
	case r.isCompletion():
		r.sendCompletionResult(applied.ETag, attributes)
	case route.name == "CopyObject":
		document := newCopyDocument("CopyObjectResult", applied.ETag, applied.Time)
		findStoredChecksum(attributes).addValueAndType(document)
		r.sendDocument(http.StatusOK, document)
	case route.resource == copyResource:
		document := newCopyDocument("CopyPartResult", applied.ETag, applied.Time)
		findStoredChecksum(attributes).addValue(document)
		r.sendDocument(http.StatusOK, document)
	case r.verifiedBody == nil:
		r.addETagHeader(applied.ETag)
	case hex.EncodeToString(r.verifiedBody.actualMD5) == applied.ETag:
		r.addWriteHeaders(applied.ETag, r.verifiedBody.checksum.name, r.verifiedBody.checksum.expected)
	default:
		return errReusedInvocation
	}
	return nil
}

// confirmAppliedContent returns the attributes of the file or part that an earlier copy or completion has stored. They have its checksum.
func (r *request) confirmAppliedContent(route *route, applied *engine.AlreadyAppliedError) (map[string]string, error) {
	if route.name == "CopyObject" || r.isCompletion() {
		call := r.getHandle().BeginCall()
		// That attempt may have ended before enough members held the shared content.
		if err := call.ConfirmFile(r.ctx, r.key, applied.Version); err != nil {
			return nil, err
		}
		return call.ReadStoredAttributes(r.ctx, r.key, applied.Version)
	}
	if route.resource != copyResource {
		return nil, nil
	}
	number, _ := parsePartNumber(r) // the earlier attempt had the same
	upload, err := r.openUpload()
	if err != nil {
		return nil, err
	}
	for part, err := range upload.ListParts(r.ctx, number-1) {
		if err != nil || part.Number > number {
			return nil, err
		}
		if part.ETag == applied.ETag {
			return part.Attributes, nil
		}
	}
	return nil, nil
}
