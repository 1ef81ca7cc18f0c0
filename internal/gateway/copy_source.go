package gateway

import (
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	copySourceHeader = "x-amz-copy-source"
	// maxStreamedCopySize is S3's limit on one copy request. It applies only where data
	// moves, because the client waits for the response without any sign of progress.
	maxStreamedCopySize = 5 << 30
	// maxCopyAttemptCount bounds the repetitions of a copy whose source keeps changing.
	maxCopyAttemptCount    = 8
	maxSharingAttemptCount = 4
)

var copyConditionHeaders = conditionHeaders{
	copySourceHeader + "-if-match", copySourceHeader + "-if-none-match",
	copySourceHeader + "-if-modified-since", copySourceHeader + "-if-unmodified-since",
}

// copySource is the file that a copy request reads.
type copySource struct {
	allocation  *client.Allocation
	bucket, key string
}

// parseCopySource parses "[/]BUCKET/KEY[?versionId=null]", which is percent-encoded. As in S3, "+" is a space: s5cmd relies on that.
func parseCopySource(text string) (source copySource, err error) {
	escapedPath, version, _ := strings.Cut(text, "?versionId=")
	path, err := url.QueryUnescape(escapedPath)
	source.bucket, source.key, _ = strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || source.bucket == "" || source.key == "" {
		return source, newBadRequest("InvalidArgument", "x-amz-copy-source %.200q is not a percent-encoded BUCKET/KEY", text)
	}
	if err := checkKey(source.key); err != nil {
		return source, err
	}
	return source, checkVersionID(version)
}

func (h *handler) openCopySource(r *request) (source copySource, err error) {
	if r.ContentLength > 0 {
		return source, newBadRequest("InvalidRequest", "a copy request has no body, but Content-Length is %d", r.ContentLength)
	}
	if err := validateCopyConditions(r); err != nil {
		return source, err
	}
	if source, err = parseCopySource(r.Header.Get(copySourceHeader)); err == nil {
		source.allocation, err = h.openBucket(r, source.bucket, api.Scope{Path: source.key}, api.AccessRead)
	}
	if err == nil {
		r.copySource = &source
	}
	return source, err
}

// validateCopyConditions refuses the values that evaluateConditions ignores, as HTTP requires only of a read.
func validateCopyConditions(r *request) error {
	names := &copyConditionHeaders
	for _, name := range []string{names.match, names.noneMatch} {
		if value, found := r.Header.Find(name); found && value == "" {
			return newBadRequest("InvalidArgument", "%s is empty", name)
		}
	}
	for _, name := range []string{names.modifiedSince, names.unmodifiedSince} {
		value, found := r.Header.Find(name)
		if _, isValid := parseTimeHeader(r, name); found && !isValid {
			return newBadRequest("InvalidArgument", "%s %.80q does not have the form %q", name, value, http.TimeFormat)
		}
	}
	return nil
}

func hasCopyCondition(r *request) bool {
	names := &copyConditionHeaders
	return slices.ContainsFunc([]string{names.match, names.noneMatch, names.modifiedSince, names.unmodifiedSince},
		func(name string) bool { return r.Header.Get(name) != "" })
}

// copyAction copies file, which it may open again through source.
type copyAction func(source *client.Allocation, file *client.File) error

// runOnVersion calls action with a range of the source's current version, if that satisfies the request's conditions. A metadata-only
// copy commits on the condition that the source still has this version, and is repeated here if it has changed.
// The later attempts stream the opened version, which no save of the source can fail.
// A copy onto itself never does, because with last-writer-wins it would revert such a save.
func (s *copySource) runOnVersion(r *request, offset, length int64, action copyAction) error {
	return r.runWithKeepAlive(func() error { return s.runAttempts(r, offset, length, action) })
}

func (s *copySource) runAttempts(r *request, offset, length int64, action copyAction) error {
	isOwnTarget := s.bucket == r.bucket && s.key == r.key && !r.hasParameter("uploadId")
	var failedVersion uint64
	for attemptIndex := range maxCopyAttemptCount {
		file, err := s.allocation.OpenRange(r.ctx, s.key, offset, length)
		if err != nil {
			return err
		}
		info := file.GetInfo()
		// If the version is the same, it was the target's condition that failed.
		if info.Version == failedVersion || evaluateConditions(r, &copyConditionHeaders, &info) != http.StatusOK {
			return errPreconditionFailed
		}
		source := s.allocation
		if attemptIndex >= maxSharingAttemptCount && !isOwnTarget {
			source = source.AtVersion(info.Version)
		}
		if err = r.checkCaller(); err == nil {
			err = action(source, file)
		}
		io.Closer(file).Close()
		// The opened version cannot change, so then it was the target's condition that failed.
		if errors.Is(err, client.ErrConditionFailed) && source == s.allocation {
			failedVersion = info.Version
		} else if !errors.Is(err, client.ErrVersionPruned) {
			return err
		}
	}
	return newError(http.StatusServiceUnavailable, "SlowDown", "the source changed during each of %d attempts to copy it", maxCopyAttemptCount)
}

func checkStreamedSize(size int64) error {
	if size > maxStreamedCopySize {
		return newBadRequest("InvalidRequest", "the copy would read %d bytes; the limit for one request is %d, so copy it in parts",
			size, int64(maxStreamedCopySize))
	}
	return nil
}

// parseCopyRange returns a zero length for the whole source.
func parseCopyRange(text string) (byteRange, error) {
	if text == "" {
		return byteRange{}, nil
	}
	specification, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, _ := strings.Cut(specification, "-")
	first, firstError := strconv.ParseUint(firstText, 10, 62)
	last, lastError := strconv.ParseUint(lastText, 10, 62)
	if !hasUnit || firstError != nil || lastError != nil || first > last {
		return byteRange{}, newBadRequest("InvalidArgument", "x-amz-copy-source-range %q is not bytes=FIRST-LAST", text)
	}
	return byteRange{offset: int64(first), length: int64(last - first + 1)}, nil
}
