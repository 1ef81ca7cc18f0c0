package client

import (
	"maps"
	"strings"

	"github.com/picoleta/ostraka/internal/engine"
)

// The S3 gateway derives these attributes from a file's content.
const (
	checksumAttributePrefix = "x-amz-checksum-"
	checksumTypeAttribute   = checksumAttributePrefix + "type"
	completionAttribute     = engine.CompletionAttribute
	partSizesAttribute      = "s3-part-sizes"
)

// omitContentAttributes returns the attributes for new content. A program that keeps a file's
// attributes when it edits the file would otherwise make S3 serve the checksum of the old content.
// A checksum without a value only selects the algorithm of an upload, and stays.
func omitContentAttributes(attributes map[string]string) map[string]string {
	var omittedNames []string
	for name, value := range attributes {
		switch {
		case name == completionAttribute || name == partSizesAttribute:
			omittedNames = append(omittedNames, name)
		case strings.HasPrefix(name, checksumAttributePrefix) && name != checksumTypeAttribute && value != "":
			omittedNames = append(omittedNames, name, checksumTypeAttribute)
		}
	}
	if len(omittedNames) == 0 {
		return attributes
	}
	kept := maps.Clone(attributes)
	for _, name := range omittedNames {
		delete(kept, name)
	}
	return kept
}
