package gateway

import (
	"cmp"
	"errors"
	"net/http"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// permission is what a route requires of the access key. The zero value denies every request.
type permission int

const (
	// authenticated leaves any further check to the route.
	authenticated permission = iota + 1
	// readBucket and writeBucket need a grant that covers the request's key, or the whole bucket if it has none.
	readBucket
	writeBucket
	// listPrefix needs a grant that covers the parameter prefix.
	listPrefix
	// describeBucket needs any grant on the bucket. The route reveals no key.
	describeBucket
	// writeListedKeys needs any write grant on the bucket. The route calls authorizeListedKey for each key.
	writeListedKeys
	administer
)

// authorizeRoute precedes every route.
func (h *handler) authorizeRoute(r *request, route *route) error {
	switch route.permission {
	case authenticated:
		return nil
	case readBucket:
		return h.authorizeBucket(r, api.Scope{Path: r.key}, api.AccessRead)
	case listPrefix:
		prefix := (&listing{isURLEncoded: r.getParameter("encoding-type") == "url"}).getKeyParameter(r, "prefix")
		return h.authorizeBucket(r, api.Scope{Path: prefix}, api.AccessRead)
	case describeBucket:
		return h.authorizeBucket(r, api.Scope{IsAnyPath: true}, api.AccessRead)
	case writeBucket, writeListedKeys:
		if r.requestID = r.deriveRequestID(); !r.requestID.IsZero() {
			h.openCalls.beginAttempt(r)
			h.answers.trackRequest(r)
		}
		scope := api.Scope{Path: r.key, IsAnyPath: route.permission == writeListedKeys}
		return cmp.Or(h.authorizeBucket(r, scope, api.AccessWrite), h.refuseDefectiveWriter(r))
	case administer:
		if r.accessKey.Admin {
			return nil
		}
	}
	return errAdminRequired
}

// authorizeBucket sets r.allocation.
func (h *handler) authorizeBucket(r *request, scope api.Scope, access api.Access) (err error) {
	r.allocation, err = h.openBucket(r, r.bucket, scope, access)
	return err
}

// openBucket checks the key's grant. Its error does not tell whether the bucket exists, so a key cannot discover other allocations.
// The caller must use the result only within scope.
func (h *handler) openBucket(r *request, bucket string, scope api.Scope, access api.Access) (*client.Allocation, error) {
	// The handle checks the key again, in case the name comes to mean another allocation.
	handle := h.engine.NewRequestHandle(bucket, r.accessKey, scope, &r.deadline)
	if access == api.AccessWrite {
		handle = handle.WithStartTime(r.startTime)
	}
	required := api.Permission{Name: bucket, Access: access, Scope: scope}
	var err error
	if !r.accessKey.Admin {
		err = h.control.ResolveGrantedAllocation(r.ctx, r.accessKey, &required)
	}
	r.grants = append(r.grants, required)
	if errors.Is(err, api.ErrNotFound) || errors.Is(err, api.ErrPermission) || errors.Is(err, api.ErrInvalidArgument) {
		return nil, r.newDenial(bucket, scope.Path, access)
	}
	return (*client.Allocation)(handle), err
}

// authorizeListedKey checks a key in the body of a request with the permission writeListedKeys.
func (r *request) authorizeListedKey(key string) error {
	required := r.grants[0]
	required.Scope = api.Scope{Path: key}
	// checkCaller has just loaded the key. AuthorizeKey would ask the controllers before each of up to 1,000 denials.
	if !r.control.HasLastKnownGrant(r.accessKey.ID, required) {
		return r.newDenial(r.bucket, key, api.AccessWrite)
	}
	return nil
}

func (r *request) newDenial(bucket, path string, access api.Access) error {
	if api.HasGrantOnName(r.accessKey, bucket, api.Scope{IsAnyPath: true}) && !api.HasGrantOnName(r.accessKey, bucket, api.Scope{}) {
		return newError(http.StatusForbidden, "AccessDenied", "access key %s has no %s grant on bucket %q that covers the key or prefix %q",
			r.accessKey.ID, access, bucket, path)
	}
	return newError(http.StatusForbidden, "AccessDenied", "access key %s has no %s grant on bucket %q", r.accessKey.ID, access, bucket)
}
