package gateway

import (
	"cmp"
	"hash"
	"io"
	"strings"

	"github.com/picoleta/ostraka/client"
)

const (
	checksumPrefix = "x-amz-checksum-"
	// checksumTypeName is a header and an attribute. A stored checksum without it is fullObjectChecksum.
	checksumTypeName   = checksumPrefix + "type"
	fullObjectChecksum = "FULL_OBJECT"
	compositeChecksum  = "COMPOSITE"
)

// checksum is the x-amz-checksum-* value of a request, from a header or from the trailer.
type checksum struct {
	// name is the lowercase header name, or empty if the request has no checksum.
	name     string
	expected string
	hash     hash.Hash
}

func parseChecksum(r *request) (parsed checksum, err error) {
	parsed.name = strings.ToLower(r.Header.Get("x-amz-trailer"))
	for _, field := range r.Header {
		if !strings.HasPrefix(field.Name, checksumPrefix) || (field.Name == checksumTypeName && r.isCompletion()) {
			continue
		}
		if parsed.name != "" {
			return parsed, newBadRequest("InvalidRequest", "expected a single checksum, but found %q and %q", parsed.name, field.Name)
		}
		parsed.name, parsed.expected = field.Name, field.Value
	}
	if algorithm := r.Header.Get("x-amz-sdk-checksum-algorithm"); algorithm != "" && parsed.name == "" {
		return parsed, newBadRequest("InvalidRequest", "x-amz-sdk-checksum-algorithm is %q, but the request has no checksum header or trailer",
			algorithm)
	}
	if parsed.name == "" {
		return parsed, nil
	}
	algorithm, found := checksumAlgorithms[parsed.name]
	if !found {
		return parsed, newNotImplemented("checksum %q", parsed.name)
	}
	parsed.hash = algorithm.newHash()
	return parsed, nil
}

func (c *checksum) verify() error {
	if c.hash == nil {
		return nil
	}
	if actual := formatChecksum(c.hash); actual != c.expected {
		return newBadRequest("BadDigest", "%s is %q, but the body has %q", c.name, c.expected, actual)
	}
	return nil
}

// parseChecksumAlgorithm returns the header name of the checksum that x-amz-checksum-algorithm selects, if any.
func parseChecksumAlgorithm(r *request) (string, error) {
	text := r.Header.Get("x-amz-checksum-algorithm")
	if text == "" {
		return "", nil
	}
	name := checksumPrefix + strings.ToLower(text)
	if _, found := checksumAlgorithms[name]; !found {
		return "", newBadRequest("InvalidRequest", "x-amz-checksum-algorithm %q is not a checksum algorithm of S3", text)
	}
	return name, nil
}

// storedChecksum is the checksum in the attributes of a file or part. That of an incomplete upload has no value.
type storedChecksum struct{ name, value, checksumType string }

// findStoredChecksum returns the zero value if there is none.
func findStoredChecksum(attributes map[string]string) storedChecksum {
	for name, value := range attributes {
		if _, found := checksumAlgorithms[name]; found {
			return storedChecksum{name, value, cmp.Or(attributes[checksumTypeName], fullObjectChecksum)}
		}
	}
	return storedChecksum{}
}

func (c storedChecksum) storeIn(attributes map[string]string) {
	if c.name != "" {
		attributes[c.name], attributes[checksumTypeName] = c.value, c.checksumType
	}
}

// addValue writes an element such as ChecksumCRC32.
func (c storedChecksum) addValue(document *document) {
	document.addOptionalText("Checksum"+formatAlgorithm(c.name), c.value)
}

func (c storedChecksum) addValueAndType(document *document) {
	if c.value != "" {
		c.addValue(document)
		document.addText("ChecksumType", c.checksumType)
	}
}

func (c storedChecksum) addAlgorithmAndType(document *document) {
	document.addOptionalText("ChecksumAlgorithm", formatAlgorithm(c.name))
	document.addOptionalText("ChecksumType", c.checksumType)
}

// attachChecksum makes a put of the returned reader store the named checksum of source.
func attachChecksum(name string, source io.Reader, options *client.PutOptions) io.Reader {
	hash, verify := checksumAlgorithms[name].newHash(), options.BeforeCommit
	options.BeforeCommit = func(content *client.Content) error {
		content.Attributes[name] = formatChecksum(hash)
		if verify == nil {
			return nil
		}
		return verify(content)
	}
	return io.TeeReader(source, hash)
}
