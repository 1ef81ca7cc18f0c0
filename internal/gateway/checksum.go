package gateway

import (
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/base64"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"strings"
	"sync"
)

const checksumPrefix = "x-amz-checksum-"

// The table is built on first use, because every process of the binary runs this package's initializers.
var getNVMETable = sync.OnceValue(func() *crc64.Table { return crc64.MakeTable(0x9a6c9329ac4bc9b5) })

// checksumAlgorithms is keyed by header name.
var checksumAlgorithms = map[string]func() hash.Hash{
	checksumPrefix + "crc32":     func() hash.Hash { return crc32.NewIEEE() },
	checksumPrefix + "crc32c":    func() hash.Hash { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) },
	checksumPrefix + "crc64nvme": func() hash.Hash { return crc64.New(getNVMETable()) },
	checksumPrefix + "md5":       md5.New,
	checksumPrefix + "sha1":      sha1.New,
	checksumPrefix + "sha256":    sha256.New,
	checksumPrefix + "sha512":    sha512.New,
}

// checksum is the x-amz-checksum-* value of a request, from a header or from the trailer.
type checksum struct {
	// name is the lowercase header name, or empty if the request has no checksum.
	name     string
	expected string
	hash     hash.Hash
}

func parseChecksum(r *request) (parsed checksum, err error) {
	parsed.name = strings.ToLower(r.getHeader("X-Amz-Trailer"))
	for name := range r.Header {
		if !strings.HasPrefix(name, "X-Amz-Checksum-") {
			continue
		}
		if parsed.name != "" {
			return parsed, newBadRequest("InvalidRequest", "expected a single checksum, but found %q and %q", parsed.name, strings.ToLower(name))
		}
		parsed.name, parsed.expected = strings.ToLower(name), r.getHeader(name)
	}
	if algorithm := r.getHeader("X-Amz-Sdk-Checksum-Algorithm"); algorithm != "" && parsed.name == "" {
		return parsed, newBadRequest("InvalidRequest", "x-amz-sdk-checksum-algorithm is %q, but the request has no checksum header or trailer", algorithm)
	}
	if parsed.name == "" {
		return parsed, nil
	}
	newHash, found := checksumAlgorithms[parsed.name]
	if !found {
		return parsed, newNotImplemented("checksum %q", parsed.name)
	}
	parsed.hash = newHash()
	return parsed, nil
}

func (c *checksum) verify() error {
	if c.hash == nil {
		return nil
	}
	if actual := base64.StdEncoding.EncodeToString(c.hash.Sum(nil)); actual != c.expected {
		return newBadRequest("BadDigest", "%s is %q, but the body has %q", c.name, c.expected, actual)
	}
	return nil
}
