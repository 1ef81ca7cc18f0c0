package gateway

import (
	"cmp"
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

var contentHeaders = []string{"Content-Type", "Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Expires"}

// parseAttributes returns nil if the request has no header to store.
func parseAttributes(r *request) (attributes map[string]string, err error) {
	userMetadataSize := 0
	for name := range r.Header {
		isUserMetadata := strings.HasPrefix(name, "X-Amz-Meta-")
		if !isUserMetadata && !slices.Contains(contentHeaders, name) {
			continue
		}
		value := r.getHeader(name)
		if name == "Content-Encoding" {
			value = removeAWSChunked(value)
		}
		if isUserMetadata {
			userMetadataSize += len(name) - len(userMetadataPrefix) + len(value)
		} else if value == "" {
			continue
		}
		if attributes == nil {
			attributes = map[string]string{}
		}
		attributes[strings.ToLower(name)] = value
	}
	if userMetadataSize > maxUserMetadataSize {
		return nil, newBadRequest("MetadataTooLarge", "the user metadata has %d bytes; the limit is %d", userMetadataSize, maxUserMetadataSize)
	}
	return attributes, nil
}

func removeAWSChunked(contentEncoding string) string {
	encodings := slices.DeleteFunc(strings.Split(contentEncoding, ","), func(encoding string) bool { return strings.TrimSpace(encoding) == awsChunked })
	return strings.TrimSpace(strings.Join(encodings, ","))
}

var defaultContentType = []string{"binary/octet-stream"}

// setAttributeHeaders adds a file's stored headers to the response, and then applies the response-* parameters.
func (r *request) setAttributeHeaders(attributes map[string]string, isWholeFile bool) {
	header := r.response.Header()
	header["Content-Type"] = defaultContentType
	for name, value := range attributes {
		switch {
		case strings.HasPrefix(name, userMetadataPrefix):
			header[name] = []string{value} // stays lowercase, because boto3 keeps the case in its result
		case strings.HasPrefix(name, checksumPrefix):
			if isWholeFile && name != checksumTypeName && value != "" && r.getHeader("X-Amz-Checksum-Mode") == "ENABLED" {
				header[name], header[checksumTypeName] = []string{value}, []string{cmp.Or(attributes[checksumTypeName], fullObjectChecksum)}
			}
		case slices.Contains(contentHeaders, http.CanonicalHeaderKey(name)):
			header.Set(name, value)
		}
	}
	for _, field := range r.query {
		if name, found := strings.CutPrefix(field.Name, "response-"); found {
			header.Set(name, field.Value)
		}
	}
}
