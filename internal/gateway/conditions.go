package gateway

import (
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/picoleta/ostraka/client"
)

// parseWriteCondition converts If-Match and If-None-Match, which the members evaluate at the write's position in the history.
func parseWriteCondition(r *request) (condition client.Condition, err error) {
	if noneMatch, found := r.Header.Find("if-none-match"); found {
		if noneMatch != "*" {
			return condition, newNotImplemented("If-None-Match other than * on a write")
		}
		condition.IfAbsent = true
	}
	match, found := r.Header.Find("if-match")
	if !found {
		return condition, nil
	}
	if condition.IfAbsent {
		return condition, errPreconditionFailed
	}
	return parseMatchCondition(match)
}

func parseMatchCondition(value string) (client.Condition, error) {
	switch etag := strings.Trim(value, `"`); {
	case strings.Contains(value, ","):
		return client.Condition{}, newNotImplemented("If-Match with several ETags on a write")
	case etag == "":
		return client.Condition{}, errPreconditionFailed
	case value == "*":
		return client.Condition{IfExists: true}, nil
	default:
		return client.Condition{IfETag: etag}, nil
	}
}

// conditionHeaders names the conditions on a file that a request reads.
type conditionHeaders struct{ match, noneMatch, modifiedSince, unmodifiedSince string }

var readConditionHeaders = conditionHeaders{"if-match", "if-none-match", "if-modified-since", "if-unmodified-since"}

// evaluateConditions returns 200, 304 or 412, with the precedence of RFC 9110, section 13.2.2.
func evaluateConditions(r *request, names *conditionHeaders, info *client.FileInfo) int {
	if list := r.Header.Get(names.match); list != "" {
		if !containsETag(list, info.ETag, false) {
			return http.StatusPreconditionFailed
		}
	} else if limit, found := parseTimeHeader(r, names.unmodifiedSince); found && info.ModTime.Unix() > limit.Unix() {
		return http.StatusPreconditionFailed
	}
	if list := r.Header.Get(names.noneMatch); list != "" {
		if containsETag(list, info.ETag, true) {
			return http.StatusNotModified
		}
	} else if limit, found := parseTimeHeader(r, names.modifiedSince); found && isUnmodifiedSince(r, info, limit) {
		return http.StatusNotModified
	}
	return http.StatusOK
}

func isUnmodifiedSince(r *request, info *client.FileInfo, limit time.Time) bool {
	if r.isWrite() {
		return info.ModTime.Unix() <= limit.Unix()
	}
	return isCachedCopyCurrent(info.ModTime, limit, func() (time.Time, error) { return r.getHandle().BeginCall().ReadRevokedTime(r.ctx) })
}

// isCachedCopyCurrent trusts a cachedTime above modTime only if no wrong clock can have given it to an earlier file of the key.
// In doubt it costs a download.
func isCachedCopyCurrent(modTime, cachedTime time.Time, readRevokedTime func() (time.Time, error)) bool {
	if cachedTime.After(time.Now()) || cachedTime.Unix() < modTime.Unix() {
		return false
	}
	if cachedTime.Unix() == modTime.Unix() {
		return true
	}
	revokedTime, err := readRevokedTime()
	return err == nil && cachedTime.After(revokedTime)
}

// containsETag also accepts ETags without quotation marks, as S3 does.
func containsETag(list, etag string, allowsWeak bool) bool {
	for item := range strings.SplitSeq(list, ",") {
		item = strings.TrimSpace(item)
		if allowsWeak {
			item = strings.TrimPrefix(item, "W/")
		}
		if item == "*" || strings.Trim(item, `"`) == etag {
			return true
		}
	}
	return false
}

// parseTimeHeader treats an invalid date as absent, as HTTP requires.
func parseTimeHeader(r *request, name string) (time.Time, bool) {
	text := r.Header.Get(name)
	if text == "" {
		return time.Time{}, false
	}
	parsed, err := http.ParseTime(text)
	if err != nil {
		parsed, err = time.Parse(time.RFC1123Z, text) // botocore writes the zone as -0000.
	}
	return parsed, err == nil
}

// byteRange is the part of a file that a response carries.
type byteRange struct {
	offset, length int64
	isPartial      bool
}

// getByteRangeHeader returns "" for a Range with another unit, which RFC 9110, section 14.2, requires a server to ignore.
func getByteRangeHeader(r *request) string {
	text := r.Header.Get("range")
	switch unit, ranges, hasUnit := strings.Cut(text, "="); {
	case !hasUnit || unit == "bytes":
		return text
	case strings.EqualFold(unit, "bytes"):
		return "bytes=" + ranges
	default:
		return ""
	}
}

// selectRange applies partNumber, Range and If-Range. A date in If-Range selects the whole file, because two versions can share a second.
func selectRange(r *request, info *client.FileInfo) (byteRange, error) {
	if r.hasParameter("partNumber") {
		return selectPart(r, info)
	}
	text, validator := getByteRangeHeader(r), r.Header.Get("if-range")
	if text == "" || (validator != "" && strings.Trim(validator, `"`) != info.ETag) {
		return byteRange{length: info.Size}, nil
	}
	return parseRange(text, info.Size)
}

// boundRange returns a range that contains what selectRange will select from any file.
func boundRange(r *request) byteRange {
	if text := getByteRangeHeader(r); text != "" && !strings.HasPrefix(text, "bytes=-") && r.Header.Get("if-range") == "" {
		if bounds, err := parseRange(text, client.MaxFileSize); err == nil {
			return bounds
		}
	}
	return byteRange{length: client.MaxFileSize}
}

func parseRange(text string, size int64) (byteRange, error) {
	if strings.Contains(text, ",") {
		return byteRange{}, newNotImplemented("a Range with several parts")
	}
	specification, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, hasDash := strings.Cut(specification, "-")
	first, firstError := strconv.ParseUint(firstText, 10, 64)
	last, lastError := strconv.ParseUint(lastText, 10, 64)
	end := uint64(size)
	switch {
	case hasUnit && firstText == "" && lastError == nil:
		first = end - min(last, end)
	case hasUnit && hasDash && firstError == nil && lastText == "":
	case hasUnit && firstError == nil && lastError == nil && first <= last:
		end = min(min(last, end)+1, end)
	default:
		return byteRange{}, newBadRequest("InvalidArgument", "Range %q is not bytes=FIRST-LAST, bytes=FIRST- or bytes=-COUNT", text)
	}
	if first >= end {
		return byteRange{}, newError(http.StatusRequestedRangeNotSatisfiable,
			"InvalidRange", "Range %q selects none of the object's %d bytes", text, size)
	}
	return byteRange{int64(first), int64(end - first), true}, nil
}
