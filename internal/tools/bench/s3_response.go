package bench

import (
	"errors"
	"fmt"
	"html"
	"net/http"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/client"
)

// convertS3Error returns the client error that has the meaning of a failed response.
func convertS3Error(header responseHeader, body string) error {
	var class error
	switch code := findElement(body, "<Code>"); {
	case code == "NoSuchBucket":
		class = client.ErrAllocationNotFound
	case header.status == http.StatusNotFound:
		return client.ErrNotFound
	case code == "BucketAlreadyOwnedByYou", code == "BucketAlreadyExists":
		class = client.ErrAllocationExists
	case header.status == http.StatusConflict:
		class = client.ErrConcurrentWrite
	case header.status == http.StatusInsufficientStorage && header.isFromOstraka:
		class = client.ErrNoSpace
	case header.status == http.StatusTooManyRequests, header.status == http.StatusServiceUnavailable && header.isFromOstraka:
		class = client.ErrUnavailable
	case header.status >= http.StatusInternalServerError:
		// Other stores do not promise that a write was not applied after a 503.
		class = client.ErrOutcomeUnknown
	default:
		class = errors.New(code)
	}
	return fmt.Errorf("%w: HTTP status %d: %q", class, header.status, html.UnescapeString(findElement(body, "<Message>")))
}

// parseListing appends the files of a ListObjectsV2 response and returns its continuation token. It is a scan for
// tags, because encoding/xml would cost more than the server spends on the listing. The checker rejects malformed entries.
func parseListing(body string, output []fileEntry) ([]fileEntry, string) {
	for element := range strings.SplitAfterSeq(body, "</Contents>") {
		if !strings.HasSuffix(element, "</Contents>") {
			break
		}
		size, _ := strconv.ParseInt(findElement(element, "<Size>"), 10, 64)
		etag := findElement(element, "<ETag>")
		for _, quote := range [...]string{`"`, "&quot;", "&#34;"} {
			etag = strings.TrimSuffix(strings.TrimPrefix(etag, quote), quote)
		}
		output = append(output, fileEntry{findElement(element, "<Key>"), size, etag})
	}
	if findElement(body, "<IsTruncated>") != "true" {
		return output, ""
	}
	return output, html.UnescapeString(findElement(body, "<NextContinuationToken>"))
}

// findElement returns the text that follows the first startTag, or "".
func findElement(document, startTag string) string {
	// The search omits '<', because strings.Index is fastest when the first byte is rare.
	for offset := 0; ; {
		index := strings.Index(document[offset:], startTag[1:])
		if index < 0 {
			return ""
		}
		offset += index + len(startTag) - 1
		if strings.HasSuffix(document[:offset], startTag) {
			text, _, _ := strings.Cut(document[offset:], "<")
			return text
		}
	}
}
