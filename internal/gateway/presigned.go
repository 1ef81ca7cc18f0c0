package gateway

import (
	"cmp"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"

	"github.com/picoleta/ostraka/internal/gateway/http1"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// maxPresignedLifetime is S3's limit on X-Amz-Expires.
const maxPresignedLifetime = 7 * 24 * time.Hour

var presignedParameters = []string{"X-Amz-Algorithm", "X-Amz-Credential", "X-Amz-Date", "X-Amz-Expires", "X-Amz-SignedHeaders"}

// authenticatePresigned handles a request without an Authorization header.
func (h *handler) authenticatePresigned(r *request) error {
	switch {
	case r.hasParameter("AWSAccessKeyId"):
		return newBadRequest("InvalidRequest", "Signature Version 2 is not supported; use AWS4-HMAC-SHA256 "+
			`(in boto3, set the region to "ostraka" or signature_version to "s3v4")`)
	case !r.hasParameter("X-Amz-Signature"):
		return newError(http.StatusForbidden, "AccessDenied", "the request has no Authorization header and no X-Amz-Signature")
	}
	authorization, err := parsePresignedQuery(r, r.startTime)
	if err != nil {
		return err
	}
	r.query = slices.DeleteFunc(r.query, func(field sigv4.Field) bool { return field.Name == "X-Amz-Signature" })
	if err := h.verifySignature(r, &authorization); err != nil {
		return err
	}
	return r.moveParametersToHeaders()
}

// parsePresignedQuery sets r.timestamp and r.payloadHash.
func parsePresignedQuery(r *request, now time.Time) (sigv4.Authorization, error) {
	const code = "AuthorizationQueryParametersError"
	authorization := sigv4.Authorization{SignedHeaders: r.getParameter("X-Amz-SignedHeaders"), Signature: r.getParameter("X-Amz-Signature")}
	authorization.AccessKey, authorization.Scope, _ = strings.Cut(r.getParameter("X-Amz-Credential"), "/")
	if algorithm := r.getParameter("X-Amz-Algorithm"); algorithm != sigv4.Algorithm {
		return authorization, newBadRequest(code, "X-Amz-Algorithm %q is not %s", algorithm, sigv4.Algorithm)
	}
	if err := authorization.Validate(); err != nil {
		return authorization, newBadRequest(code, "%v", err)
	}
	r.timestamp = r.getParameter("X-Amz-Date")
	r.payloadHash = cmp.Or(r.getParameter("X-Amz-Content-Sha256"), r.Header.Get("x-amz-content-sha256"), sigv4.UnsignedPayload)
	signedTime, timeError := time.Parse(sigv4.TimestampLayout, r.timestamp)
	seconds, lifetimeError := strconv.ParseUint(r.getParameter("X-Amz-Expires"), 10, 31)
	switch lifetime := time.Duration(seconds) * time.Second; {
	case timeError != nil || !strings.HasPrefix(r.timestamp, authorization.Scope[:sigv4.DateLength]):
		return authorization, newBadRequest(code, "X-Amz-Date %q does not have the form %s and the credential's date",
			r.timestamp, sigv4.TimestampLayout)
	case lifetimeError != nil || lifetime > maxPresignedLifetime:
		return authorization, newBadRequest(code, "X-Amz-Expires %q is not between 0 and %.0f seconds",
			r.getParameter("X-Amz-Expires"), maxPresignedLifetime.Seconds())
	case signedTime.Sub(now) > maxClockSkew:
		return authorization, newError(http.StatusForbidden, "AccessDenied", "Request is not valid yet: it was signed for %s", r.timestamp)
	case now.Sub(signedTime) > lifetime:
		return authorization, newError(http.StatusForbidden, "AccessDenied", "Request has expired: it was valid for %v from %s",
			lifetime, r.timestamp)
	}
	return authorization, nil
}

// moveParametersToHeaders restores the x-amz-* headers that the signer moved into the URL, so that routes treat both forms alike.
func (r *request) moveParametersToHeaders() error {
	var remaining []sigv4.Field
	for _, field := range r.query {
		name := strings.ToLower(field.Name)
		switch value, found := r.Header.Find(name); {
		case slices.Contains(presignedParameters, field.Name), isPlaceholderChecksum(name, field.Value):
		case !strings.HasPrefix(name, amzPrefix):
			remaining = append(remaining, field)
		case !httpguts.ValidHeaderFieldName(field.Name) || !httpguts.ValidHeaderFieldValue(field.Value):
			return newBadRequest("InvalidArgument", "query parameter %q has a character that a header cannot have", field.Name)
		case found && value != field.Value:
			return newBadRequest("InvalidArgument", "query parameter %q differs from the header of that name", field.Name)
		case !found:
			r.Header = append(r.Header, http1.Field{Name: name, Value: field.Value})
		}
	}
	r.query = remaining
	return nil
}

// isPlaceholderChecksum reports whether a URL's parameter is what an SDK adds when it signs without knowing the body:
// the name of its default algorithm, and the checksum of an empty body. S3 ignores both. Any other checksum is verified.
func isPlaceholderChecksum(name, value string) bool {
	if algorithm, isChecksum := checksumAlgorithms[name]; isChecksum {
		return value == formatChecksum(algorithm.newHash())
	}
	return name == "x-amz-sdk-checksum-algorithm"
}
