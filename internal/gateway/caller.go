package gateway

import (
	"errors"
	"net/http"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
)

var errAbandoned = &apiError{
	http.StatusBadRequest, "RequestTimeout", "the client closed its side of the connection before the response, so the write was not applied",
}

// checkGrants repeats the authorization, because a request can outlast its key or grant. It normally reads only the cache.
func (r *request) checkGrants() error {
	for _, grant := range r.grants {
		err := r.control.AuthorizeKey(r.ctx, r.accessKey, grant)
		if errors.Is(err, api.ErrPermission) {
			return newError(http.StatusForbidden, "AccessDenied", "access key %s lost its access during the request", r.accessKey.ID)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkLastKnownGrants is checkGrants for a body, whose commit checks again. A restart of the controllers clears the cache of keys,
// and the body must not wait for them.
func (r *request) checkLastKnownGrants() error {
	for _, grant := range r.grants {
		if !r.control.HasLastKnownGrant(r.accessKey.ID, grant) {
			return r.checkGrants()
		}
	}
	return nil
}

// refineDenial gives a key that was revoked during the request the same answer as one that was revoked before it.
func (r *request) refineDenial(failure *apiError) *apiError {
	if failure.code != "AccessDenied" || r.accessKey == nil {
		return failure
	}
	if _, err := r.control.GetKey(r.ctx, r.accessKey.ID); errors.Is(err, api.ErrNotFound) {
		return describeInvalidKey(err)
	}
	return failure
}

// checkCaller precedes each commit. A closed connection does not cancel a write to an object, because ffmpeg closes it after its last byte.
// If the client has given up instead, the conflict check from the request's arrival protects its later saves. Buckets have no such check.
func (r *request) checkCaller() error {
	if r.key == "" && !r.hasParameter("delete") {
		return r.checkWaitingCaller()
	}
	return r.checkGrants()
}

// minAbandonedAge is less than a client needs to time out and save again. Younger writes save a system call.
const minAbandonedAge = 50 * time.Millisecond

// describeCaller is the check of engine.WithCommitCheck.
func (r *request) describeCaller() (engine.Caller, error) {
	if r.startMarkTimer != nil {
		// From here, the members record the result.
		r.startMarkTimer.Stop()
	}
	hasLeft := time.Since(r.startTime) > minAbandonedAge && r.HasPeerClosed()
	return engine.Caller{
		RequestID: r.requestID, Attempt: r.encodeAttempt(), HasLeft: hasLeft,
		ReplaceReusedID: r.replaceReusedID, RecordVersion: r.recordVersion, FindPredecessor: r.findPredecessor,
	}, r.checkCaller()
}

// checkWaitingCaller also requires that the client has not closed the connection.
func (r *request) checkWaitingCaller() error {
	err := r.checkGrants()
	if err == nil && r.HasPeerClosed() {
		return errAbandoned
	}
	return err
}
