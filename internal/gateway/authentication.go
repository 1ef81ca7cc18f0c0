package gateway

import (
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// maxClockSkew is S3's limit on the difference between a request's timestamp and the server's clock.
const maxClockSkew = 15 * time.Minute

// identity is the result of authentication, with what is needed to verify the body.
type identity struct {
	accessKey   *api.Key
	signingKey  *sigv4.Key
	signature   sigv4.Signature
	timestamp   string
	payloadHash string
}

func (h *handler) authenticateRequest(r *request) error {
	header := r.Header.Get("authorization")
	if header == "" {
		return h.authenticatePresigned(r)
	}
	authorization, err := sigv4.ParseAuthorization(header)
	if err != nil {
		return newBadRequest("AuthorizationHeaderMalformed", "%v", err)
	}
	if r.timestamp, err = parseTimestamp(r, authorization.Scope); err != nil {
		return err
	}
	r.payloadHash = r.Header.Get("x-amz-content-sha256")
	if r.payloadHash == "" {
		return newBadRequest("InvalidRequest", "header x-amz-content-sha256 is required")
	}
	return h.verifySignature(r, &authorization)
}

// verifySignature completes r.identity, whose timestamp and payload hash are set.
func (h *handler) verifySignature(r *request, authorization *sigv4.Authorization) error {
	headers, err := appendSignedHeaders(make([]sigv4.Field, 0, 16), r, authorization.SignedHeaders)
	if err != nil {
		return err
	}
	r.accessKey, err = h.control.GetKey(r.ctx, authorization.AccessKey)
	if errors.Is(err, api.ErrNotFound) {
		return describeInvalidKey(err)
	} else if err != nil {
		return err
	}
	var isCached bool
	r.signingKey, isCached = h.signingKeys.findKey(r.accessKey.ID, authorization.Scope)
	if !isCached {
		r.signingKey = sigv4.DeriveKey(r.accessKey.Secret.Reveal(), authorization.Scope)
	}
	signed := sigv4.Request{
		Method: r.Method, Path: r.Path, Query: r.query, Headers: headers, PayloadHash: r.payloadHash, Timestamp: r.timestamp,
	}
	r.signature = r.signingKey.SignRequest(&signed)
	if !r.signature.Matches(authorization.Signature) {
		// The SDK for Go signs a tab as it is. Those for Python and JavaScript sign it as a space.
		for index := range headers {
			headers[index].Value = strings.ReplaceAll(headers[index].Value, "\t", " ")
		}
		r.signature = r.signingKey.SignRequest(&signed)
	}
	if !r.signature.Matches(authorization.Signature) {
		return errSignatureMismatch
	}
	if !isCached {
		h.signingKeys.storeKey(r.accessKey.ID, r.signingKey)
	}
	return nil
}

// describeInvalidKey converts the ErrNotFound of GetKey.
func describeInvalidKey(err error) *apiError {
	if expired, isExpired := errors.AsType[*api.ExpiredKeyError](err); isExpired {
		return &apiError{errInvalidAccessKey.status, errInvalidAccessKey.code, expired.Error()}
	}
	return errInvalidAccessKey
}

// parseTimestamp returns the request's time in the signature's format.
func parseTimestamp(r *request, scope string) (string, error) {
	timestamp := r.Header.Get("x-amz-date")
	if timestamp == "" {
		timestamp = r.Header.Get("date")
		if date, found := parseTimeHeader(r, "date"); found {
			timestamp = date.UTC().Format(sigv4.TimestampLayout)
		}
	}
	signedTime, err := time.Parse(sigv4.TimestampLayout, timestamp)
	switch {
	case err != nil:
		return "", newError(http.StatusForbidden, "AccessDenied",
			"x-amz-date or Date %q does not have the form %s", timestamp, sigv4.TimestampLayout)
	case r.startTime.Sub(signedTime).Abs() > maxClockSkew:
		return "", newError(http.StatusForbidden, "RequestTimeTooSkewed", "request time %s differs from the server's by more than %v",
			timestamp, maxClockSkew)
	case scope[:sigv4.DateLength] != timestamp[:sigv4.DateLength]:
		return "", newBadRequest("AuthorizationHeaderMalformed", "the date of credential scope %q is not that of request time %s",
			scope, timestamp)
	}
	return timestamp, nil
}

// appendSignedHeaders requires that the host and every x-amz-* header are signed, so that none can be added in transit.
func appendSignedHeaders(headers []sigv4.Field, r *request, names string) ([]sigv4.Field, error) {
	for name := range strings.SplitSeq(names, ";") {
		// The order also keeps a repeated name from multiplying the size of the canonical request.
		if (len(headers) > 0 && name <= headers[len(headers)-1].Name) || name != strings.ToLower(name) {
			return nil, newBadRequest("AuthorizationHeaderMalformed", "SignedHeaders is not a sorted list of distinct lowercase names at %q", name)
		}
		headers = append(headers, sigv4.Field{Name: name, Value: getSignedHeader(r, name)})
	}
	isSigned := func(name string) bool {
		return slices.ContainsFunc(headers, func(field sigv4.Field) bool { return field.Name == name })
	}
	if !isSigned("host") {
		return nil, newError(http.StatusForbidden, "AccessDenied", "header host is not signed")
	}
	for _, field := range r.Header {
		// The payload hash is a part of the canonical request in any case.
		if strings.HasPrefix(field.Name, amzPrefix) && field.Name != "x-amz-content-sha256" && !isSigned(field.Name) {
			return nil, newError(http.StatusForbidden, "AccessDenied", "header %s is not signed", field.Name)
		}
	}
	return headers, nil
}

// getSignedHeader takes the host from an absolute request target, if there is one, because that selects the bucket.
func getSignedHeader(r *request, name string) string {
	if name == "host" {
		return r.Host
	}
	return r.Header.Get(name)
}

// signingKeyCache holds the signing key of each access key's latest valid request. A key's secret never changes,
// and the cache is consulted only for keys that are not revoked.
type signingKeyCache struct{ keys sync.Map }

func (c *signingKeyCache) findKey(accessKey, scope string) (*sigv4.Key, bool) {
	stored, _ := c.keys.Load(accessKey)
	key, found := stored.(*sigv4.Key)
	return key, found && key.GetScope() == scope
}

func (c *signingKeyCache) storeKey(accessKey string, key *sigv4.Key) { c.keys.Store(accessKey, key) }
