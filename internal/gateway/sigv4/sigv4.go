// Package sigv4 computes AWS Signature Version 4 for S3, for servers and clients alike.
// Signing a request of ordinary size allocates no memory.
package sigv4

import (
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
	"strings"
)

const (
	// Algorithm starts an Authorization header.
	Algorithm = "AWS4-HMAC-SHA256"
	// TimestampLayout is the time layout of x-amz-date. Its first DateLength bytes are the date.
	TimestampLayout = "20060102T150405Z"
	// DateLength is the length of the date in a timestamp or a scope.
	DateLength = 8

	scopeSuffix = "/s3/aws4_request"
)

// Values of x-amz-content-sha256.
const (
	EmptyPayloadHash         = "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855"
	UnsignedPayload          = "UNSIGNED-PAYLOAD"
	SignedChunks             = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD"
	SignedChunksAndTrailer   = "STREAMING-AWS4-HMAC-SHA256-PAYLOAD-TRAILER"
	UnsignedChunksAndTrailer = "STREAMING-UNSIGNED-PAYLOAD-TRAILER"
)

// Signature is a signature in lowercase hexadecimal.
type Signature [2 * sha256.Size]byte

// Matches compares the signature with text in constant time.
func (s *Signature) Matches(text string) bool {
	var other Signature
	copy(other[:], text)
	return subtle.ConstantTimeCompare(s[:], other[:]) == 1 && len(text) == len(s)
}

// FormatScope returns the credential scope of a timestamp's date and a region.
func FormatScope(timestamp, region string) string {
	return timestamp[:DateLength] + "/" + region + scopeSuffix
}

// Key is a signing key for one scope. Deriving it costs more than a signature, so callers cache it.
type Key struct {
	scope  string
	secret [sha256.Size]byte
}

// DeriveKey returns the signing key of secretKey for scope.
func DeriveKey(secretKey, scope string) *Key {
	key := &Key{scope: strings.Clone(scope)}
	secret := []byte("AWS4" + secretKey)
	for component := range strings.SplitSeq(scope, "/") {
		key.secret = computeHMAC(secret, []byte(component))
		secret = key.secret[:]
	}
	return key
}

// GetScope returns the scope that the key was derived for.
func (k *Key) GetScope() string { return k.scope }

// SignRequest returns the signature of request.
func (k *Key) SignRequest(request *Request) Signature {
	hash := sha256.Sum256(request.appendCanonicalForm(make([]byte, 0, 1024)))
	return k.computeSignature(Algorithm, request.Timestamp, nil, hash)
}

// SignChunk returns the signature of an aws-chunked chunk. The first chunk follows the request's signature.
func (k *Key) SignChunk(timestamp string, previous Signature, dataHash [sha256.Size]byte) Signature {
	lines := append(make([]byte, 0, 2*(len(previous)+1)), previous[:]...)
	return k.computeSignature(Algorithm+"-PAYLOAD", timestamp, append(lines, "\n"+EmptyPayloadHash+"\n"...), dataHash)
}

// SignTrailer returns the signature of the trailer, whose lines have the form "name:value\n".
func (k *Key) SignTrailer(timestamp string, previous Signature, trailer []byte) Signature {
	return k.computeSignature(Algorithm+"-TRAILER", timestamp, append(previous[:], '\n'), sha256.Sum256(trailer))
}

func (k *Key) computeSignature(algorithm, timestamp string, extraLines []byte, hash [sha256.Size]byte) (signature Signature) {
	text := appendLines(make([]byte, 0, 320), algorithm, timestamp, k.scope)
	text = hex.AppendEncode(append(text, extraLines...), hash[:])
	sum := computeHMAC(k.secret[:], text)
	hex.Encode(signature[:], sum[:])
	return signature
}

// computeHMAC is HMAC-SHA256 (RFC 2104) on the stack; hmac.New makes five heap allocations.
func computeHMAC(key, message []byte) [sha256.Size]byte {
	var block [sha256.BlockSize]byte
	if len(key) > len(block) {
		sum := sha256.Sum256(key)
		copy(block[:], sum[:])
	} else {
		copy(block[:], key)
	}
	hashWithPad := func(pad byte, data []byte) [sha256.Size]byte {
		input := make([]byte, len(block), 384)
		for index, value := range block {
			input[index] = value ^ pad
		}
		return sha256.Sum256(append(input, data...))
	}
	inner := hashWithPad(0x36, message)
	return hashWithPad(0x5c, inner[:])
}

func appendLines(output []byte, lines ...string) []byte {
	for _, line := range lines {
		output = append(append(output, line...), '\n')
	}
	return output
}
