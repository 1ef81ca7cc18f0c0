package gateway

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/engine"
	"github.com/picoleta/ostraka/internal/engine/deadline"
	"github.com/picoleta/ostraka/internal/gateway/http1"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

const (
	maxKeyLength = 1024
	amzPrefix    = "x-amz-"
)

// request is one S3 call and its response.
type request struct {
	*http1.Request
	ctx       context.Context
	response  *http1.Response
	startTime time.Time
	// deadline covers all reads and writes of the request, on any bucket.
	deadline deadline.Deadline
	// id is the x-amz-request-id, in hexadecimal. The log line of a failure has it too.
	id     [16]byte
	bucket string
	key    string
	query  []sigv4.Field

	identity
	// allocation is set for the routes that require a grant.
	allocation *client.Allocation
	// grants has one element for each bucket that the request has opened. The allocation is zero for an admin key.
	grants  []api.Permission
	control *api.Client

	// attempt is 0 for a read. requestID is zero unless the write is one with the other attempts of its call.
	attempt   uint32
	requestID cluster.UniqueID
	callStart callStart
	// isFirstAttemptLost is set if no gateway knows that attempt, and one may have lost it.
	isFirstAttemptLost bool
	// isAfterCrash is set if no gateway knows that attempt, and one has ended without handing over its attempts.
	isAfterCrash bool
	// answers is nil unless the answer to the request is still to be recorded there.
	answers *answeredCalls
	// replaceReusedID, recordVersion and findPredecessor are those of engine.Caller.
	recordVersion   func(key string, version uint64)
	replaceReusedID func(key string, id cluster.UniqueID, recorded engine.RecordedResult) (cluster.UniqueID, bool)
	findPredecessor func(id cluster.AllocationID, base uint64) (uint64, error)
	// isStartUncertain is set if the write's base version allows for UncertainPeriod.
	isStartUncertain bool
	// startMarkTimer runs from the start of a first attempt with content until its commit. It is nil for other requests.
	startMarkTimer *time.Timer
	// copySource is nil unless the request is a copy whose source bucket it may read.
	copySource *copySource
	// verifiedBody is nil until the body has passed its checks.
	verifiedBody    *payload
	isAuthenticated bool
	// sentByteCount counts the content of a download.
	sentByteCount int64
}

func (r *request) isWrite() bool { return r.Method != http.MethodGet && r.Method != http.MethodHead }

func (r *request) getHandle() *engine.Handle { return (*engine.Handle)(r.allocation) }

// beginWrite is engine.Call.BeginWrite on r.allocation.
func (r *request) beginWrite(key string) (*client.Allocation, error) {
	begun, err := r.getHandle().BeginCall().BeginWrite(r.ctx, key)
	return (*client.Allocation)(begun), err
}

// parseTarget finds the bucket and the key. The key is never cleaned: "a//b/../" is a key like any other.
func (r *request) parseTarget(domains []string) error {
	path := strings.TrimPrefix(r.Path, "/")
	r.bucket, r.key = findHostBucket(r.Host, domains), path
	if r.bucket == "" {
		r.bucket, r.key, _ = strings.Cut(path, "/")
	}
	switch {
	case !utf8.ValidString(path):
		return newBadRequest("InvalidURI", "path %q is not valid UTF-8", r.Path)
	case r.bucket == "" && r.key != "":
		return newBadRequest("InvalidBucketName", "path %q has an empty bucket name", r.Path)
	case len(r.key) > maxKeyLength:
		return checkKey(r.key)
	}
	return r.parseQuery()
}

// findHostBucket returns the bucket of a virtual-host style request, or "". The longest matching domain counts.
func findHostBucket(host string, domains []string) string {
	name := getHostName(host)
	prefixLength := len(name)
	for _, domain := range domains {
		if start := len(name) - len(domain); start >= 0 && (start == 0 || name[start-1] == '.') && strings.EqualFold(name[start:], domain) {
			prefixLength = min(prefixLength, start)
		}
	}
	if prefixLength == 0 || prefixLength == len(name) {
		return ""
	}
	return strings.ToLower(name[:prefixLength-1])
}

func getHostName(host string) string {
	name, _, _ := strings.Cut(host, ":")
	return strings.TrimSuffix(name, ".")
}

func checkKey(key string) error {
	switch {
	case len(key) > maxKeyLength:
		return newBadRequest("KeyTooLongError", "the key has %d bytes; the limit is %d", len(key), maxKeyLength)
	case key == "" || !utf8.ValidString(key):
		return newBadRequest("InvalidArgument", "key %q is empty or not valid UTF-8", key)
	}
	return nil
}

// checkVersionID accepts only the ID that S3 gives each object of a bucket without versioning.
func checkVersionID(id string) error {
	if id != "" && id != "null" {
		return newNotImplemented("version ID %.80q", id)
	}
	return nil
}

const maxParameterCount = 64

// binaryParameters can repeat a listed path from the Go client or the CLI, which need not be UTF-8.
var binaryParameters = []string{"prefix", "marker", "start-after", "key-marker"}

func (r *request) parseQuery() error {
	for parameter := range strings.SplitSeq(r.RawQuery, "&") {
		if parameter == "" {
			continue
		}
		escapedName, escapedValue, _ := strings.Cut(parameter, "=")
		name, nameError := url.QueryUnescape(escapedName)
		value, valueError := url.QueryUnescape(escapedValue)
		isTextValid := utf8.ValidString(value) || slices.Contains(binaryParameters, name)
		if nameError != nil || valueError != nil || !isTextValid {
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

// parseCount returns a parameter that is a non-negative integer, reduced to at most limit.
func parseCount(r *request, name string, defaultCount, limit int) (int, error) {
	text := r.getParameter(name)
	if text == "" {
		return defaultCount, nil
	}
	count, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, newBadRequest("InvalidArgument", "%s %q is not a non-negative integer", name, text)
	}
	return int(min(count, uint64(limit))), nil
}
