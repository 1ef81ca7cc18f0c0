package engine

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/picoleta/ostraka/internal/replication/history"
)

// The S3 gateway derives these attributes from a file's content.
const (
	checksumAttributePrefix = "x-amz-checksum-"
	checksumTypeAttribute   = checksumAttributePrefix + "type"
	partSizesAttribute      = "s3-part-sizes"
)

// OmitContentAttributes returns the attributes for new content. A program that keeps a file's
// attributes when it edits the file would otherwise make S3 serve the checksum of the old content.
// A checksum without a value only selects the algorithm of an upload, and stays.
func OmitContentAttributes(attributes map[string]string) map[string]string {
	var omittedNames []string
	for name, value := range attributes {
		switch {
		case name == CompletionAttribute || name == partSizesAttribute:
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

// EncodeAttributes sorts by key, so that members recognize a repeated put as having the same result.
func EncodeAttributes(attributes map[string]string) []history.Attribute {
	if len(attributes) == 0 {
		return nil
	}
	encoded := make([]history.Attribute, 0, len(attributes))
	for key, value := range attributes {
		encoded = append(encoded, history.Attribute{Key: key, Value: value})
	}
	slices.SortFunc(encoded, func(a, b history.Attribute) int { return cmp.Compare(a.Key, b.Key) })
	return encoded
}

// DecodeAttributes reverses EncodeAttributes.
func DecodeAttributes(encoded []history.Attribute) map[string]string {
	if len(encoded) == 0 {
		return nil
	}
	attributes := make(map[string]string, len(encoded))
	for _, attribute := range encoded {
		attributes[attribute.Key] = attribute.Value
	}
	return attributes
}
