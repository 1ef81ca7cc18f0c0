package gateway

import (
	"net/http"
	"slices"
	"strings"
)

// A file's S3 headers are stored as its attributes, under their lowercase names.
const (
	userMetadataPrefix = "x-amz-meta-"
	// maxUserMetadataSize is S3's limit on the sum of the lengths of names and values.
	maxUserMetadataSize = 2 << 10
)

var contentHeaders = [...]string{"content-type", "cache-control", "content-disposition", "content-encoding", "content-language", "expires"}

// isHeaderAttribute reports whether S3 clients see and set the attribute name.
func isHeaderAttribute(name string) bool {
	return strings.HasPrefix(name, userMetadataPrefix) || slices.Contains(contentHeaders[:], strings.ToLower(name))
}

// parseAttributes returns nil if the request has no header to store.
func parseAttributes(r *request) (attributes map[string]string, err error) {
	userMetadataSize := 0
	for _, field := range r.Header {
		name, value := field.Name, field.Value
		if !isHeaderAttribute(name) {
			continue
		}
		if name == "content-encoding" {
			value = removeAWSChunked(value)
		}
		if strings.HasPrefix(name, userMetadataPrefix) {
			userMetadataSize += len(name) - len(userMetadataPrefix) + len(value)
		} else if value == "" {
			continue
		}
		if attributes == nil {
			attributes = map[string]string{}
		}
		attributes[name] = value
	}
	if userMetadataSize > maxUserMetadataSize {
		return nil, newBadRequest("MetadataTooLarge", "the user metadata has %d bytes; the limit is %d", userMetadataSize, maxUserMetadataSize)
	}
	return attributes, nil
}

func removeAWSChunked(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool {
		return strings.TrimSpace(encoding) == awsChunked
	})
	return strings.TrimSpace(strings.Join(encodings, ","))
}

// contentResponseHeaders has the usual case of contentHeaders, which some clients depend on.
var contentResponseHeaders = func() (names [len(contentHeaders)]string) {
	for index, name := range contentHeaders {
		names[index] = http.CanonicalHeaderKey(name)
	}
	return names
}()

// addAttributeHeaders adds a file's stored headers to the response. The response-* parameters override them.
func (r *request) addAttributeHeaders(attributes map[string]string, isWholeFile bool) {
	contentValues := [len(contentHeaders)]string{"binary/octet-stream"}
	setContentValue := func(name, value string) {
		if index := slices.Index(contentHeaders[:], strings.ToLower(name)); index >= 0 {
			contentValues[index] = value
		}
	}
	for name, value := range attributes {
		if strings.HasPrefix(name, userMetadataPrefix) {
			r.response.AddHeader(name, value) // stays lowercase, because boto3 keeps the case in its result
		} else {
			setContentValue(name, value)
		}
	}
	for _, field := range r.query {
		if name, found := strings.CutPrefix(field.Name, "response-"); found {
			setContentValue(name, field.Value)
		}
	}
	for index, value := range contentValues {
		if value != "" {
			r.response.AddHeader(contentResponseHeaders[index], value)
		}
	}
	if isWholeFile && strings.EqualFold(r.Header.Get("x-amz-checksum-mode"), "ENABLED") {
		if stored := findStoredChecksum(attributes); stored.value != "" {
			r.response.AddHeader(stored.name, stored.value)
			r.response.AddHeader(checksumTypeName, stored.checksumType)
		}
	}
}
