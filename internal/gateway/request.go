package gateway

import (
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/sigv4"
)

const maxKeyLength = 1024

// request is one S3 call and its response.
type request struct {
	*http.Request
	response http.ResponseWriter
	bucket   string
	key      string
	query    []sigv4.Field

	identity
	// allocation is set for the routes that require a grant.
	allocation *client.Allocation
	// progressTime is when the connection's deadlines were last set.
	progressTime time.Time
}

// parseTarget splits the path-style URL. The key is never cleaned: "a//b/../" is a key like any other.
func (r *request) parseTarget() error {
	r.bucket, r.key, _ = strings.Cut(strings.TrimPrefix(r.URL.Path, "/"), "/")
	switch {
	case !utf8.ValidString(r.URL.Path):
		return newBadRequest("InvalidURI", "path %q is not valid UTF-8", r.URL.Path)
	case r.bucket == "" && r.key != "":
		return newBadRequest("InvalidBucketName", "path %q has an empty bucket name", r.URL.Path)
	case len(r.key) > maxKeyLength:
		return newBadRequest("KeyTooLongError", "the key has %d bytes; the limit is %d", len(r.key), maxKeyLength)
	}
	return r.parseQuery()
}

const maxParameterCount = 32

func (r *request) parseQuery() error {
	for parameter := range strings.SplitSeq(r.URL.RawQuery, "&") {
		if parameter == "" {
			continue
		}
		escapedName, escapedValue, _ := strings.Cut(parameter, "=")
		name, nameError := url.QueryUnescape(escapedName)
		value, valueError := url.QueryUnescape(escapedValue)
		if nameError != nil || valueError != nil || !utf8.ValidString(value) {
			return newBadRequest("InvalidURI", "query parameter %q is not percent-encoded UTF-8", parameter)
		}
		if r.hasParameter(name) || len(r.query) == maxParameterCount {
			return newBadRequest("InvalidArgument", "query parameter %q is repeated or exceeds the limit of %d parameters", name, maxParameterCount)
		}
		r.query = append(r.query, sigv4.Field{Name: name, Value: value})
	}
	return nil
}

func (r *request) findParameter(name string) (string, bool) {
	for _, field := range r.query {
		if field.Name == name {
			return field.Value, true
		}
	}
	return "", false
}

func (r *request) getParameter(name string) string {
	value, _ := r.findParameter(name)
	return value
}

func (r *request) hasParameter(name string) bool {
	_, found := r.findParameter(name)
	return found
}

// getHeader joins repeated values with commas, as the signature does. name is in net/http's canonical form.
func (r *request) getHeader(name string) string { return strings.Join(r.Header[name], ",") }
