package gateway

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"net/http"
	"os"
	"strconv"
	"strings"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// payload reads a request's decoded body. Nothing may be committed before verify succeeds.
type payload struct {
	request *request
	source  io.Reader
	// size is -1 if the request does not declare it.
	size      int64
	readCount int64
	isEnded   bool

	sha256         hash.Hash
	expectedSHA256 []byte
	expectedMD5    []byte
	actualMD5      []byte
	checksum       checksum
	chunks         *chunkReader
}

func openPayload(r *request) (p *payload, err error) {
	p = &payload{request: r, source: bodyReader{r}, size: r.ContentLength}
	if p.checksum, err = parseChecksum(r); err != nil {
		return nil, err
	}
	if text, found := r.Header.Find("content-md5"); found {
		if p.expectedMD5, err = base64.StdEncoding.DecodeString(text); err != nil || len(p.expectedMD5) != md5.Size {
			return nil, newBadRequest("InvalidDigest", "Content-MD5 %q is not %d bytes in base64", text, md5.Size)
		}
	}
	switch r.payloadHash {
	case sigv4.SignedChunks, sigv4.SignedChunksAndTrailer, sigv4.UnsignedChunksAndTrailer:
		if err := p.decodeChunks(r); err != nil {
			return nil, err
		}
		return p, checkEntitySize(p.size)
	case sigv4.UnsignedPayload:
	default:
		if p.expectedSHA256, err = hex.DecodeString(r.payloadHash); err != nil || len(p.expectedSHA256) != sha256.Size {
			return nil, newBadRequest("InvalidArgument", "x-amz-content-sha256 %q is neither a SHA-256 nor a supported payload form", r.payloadHash)
		}
		p.sha256 = sha256.New()
	}
	// Storing the framing as content would corrupt the file.
	if r.Header.Get("x-amz-trailer") != "" || strings.Contains(r.Header.Get("content-encoding"), awsChunked) {
		return nil, newBadRequest("InvalidRequest", "aws-chunked encoding and x-amz-trailer require a STREAMING value of x-amz-content-sha256")
	}
	return p, checkEntitySize(p.size)
}

// openContent is openPayload for a file or a part. HTTP gives a request without a declared
// length an empty body, which would replace the file although the sender may have sent data.
func openContent(r *request) (*payload, error) {
	if r.ContentLength == 0 && r.Header.Get("content-length") == "" {
		return nil, newError(http.StatusLengthRequired, "MissingContentLength", "an upload requires Content-Length or Transfer-Encoding: chunked")
	}
	return openPayload(r)
}

func checkEntitySize(size int64) error {
	if size > client.MaxFileSize {
		return newBadRequest("EntityTooLarge", "the body has %d bytes; the limit is %d", size, int64(client.MaxFileSize))
	}
	return nil
}

func (p *payload) decodeChunks(r *request) error {
	p.size = -1
	if text := r.Header.Get("x-amz-decoded-content-length"); text != "" {
		size, err := strconv.ParseUint(text, 10, 63)
		if err != nil {
			return newBadRequest("InvalidArgument", "x-amz-decoded-content-length %q is not a size", text)
		}
		p.size = int64(size)
	}
	p.chunks = newChunkReader(p.source, &r.identity, strings.ToLower(r.Header.Get("x-amz-trailer")))
	p.source = p.chunks
	return nil
}

func (p *payload) Read(output []byte) (int, error) {
	count, err := p.source.Read(output)
	p.recordData(output[:count], err == io.EOF)
	return count, err
}

func (p *payload) recordData(data []byte, isEnded bool) {
	p.readCount, p.isEnded = p.readCount+int64(len(data)), isEnded
	if p.sha256 != nil {
		p.sha256.Write(data)
	}
	if p.checksum.hash != nil {
		p.checksum.hash.Write(data)
	}
}

// verify checks everything that the request declared about its body, and then its sender.
// The caller supplies the MD5, which it needs for the ETag.
func (p *payload) verify(actualMD5 []byte) error {
	switch {
	case !p.isEnded || (p.size >= 0 && p.readCount != p.size):
		return newBadRequest("IncompleteBody", "the body has %d bytes, expected %d", p.readCount, p.size)
	case p.sha256 != nil && !bytes.Equal(p.sha256.Sum(nil), p.expectedSHA256):
		return newBadRequest("XAmzContentSHA256Mismatch", "x-amz-content-sha256 is %x, but the body has %x", p.expectedSHA256, p.sha256.Sum(nil))
	case p.expectedMD5 != nil && !bytes.Equal(actualMD5, p.expectedMD5):
		return newBadRequest("BadDigest", "Content-MD5 is %x, but the body has %x", p.expectedMD5, actualMD5)
	}
	if p.chunks != nil && p.chunks.trailerName != "" {
		p.checksum.expected = p.chunks.trailerValue
	}
	for _, field := range p.request.Trailer {
		if isOptionHeader(field.Name) || strings.HasPrefix(field.Name, amzPrefix) || field.Name == "content-md5" {
			return newNotImplemented("%.80s in an HTTP trailer", field.Name)
		}
	}
	if err := p.checksum.verify(); err != nil {
		return err
	}
	p.actualMD5, p.request.verifiedBody = actualMD5, p
	return p.request.checkCaller()
}

// readDocument returns a verified body of at most limit bytes.
func readDocument(r *request, limit int64) ([]byte, error) {
	body, err := openPayload(r)
	if err != nil {
		return nil, err
	}
	return body.readAll(limit)
}

func (p *payload) readAll(limit int64) (data []byte, err error) {
	if p.size <= limit {
		if data, err = io.ReadAll(io.LimitReader(p, limit+1)); err != nil {
			return nil, err
		}
	}
	if max(p.size, p.readCount) > limit {
		return nil, newBadRequest("MaxMessageLengthExceeded", "the body exceeds %d bytes", limit)
	}
	sum := md5.Sum(data)
	return data, p.verify(sum[:])
}

// bodyReader reads the HTTP body, and attributes failures to the sender.
type bodyReader struct{ request *request }

func (b bodyReader) Read(output []byte) (int, error) {
	if err := b.request.checkLastKnownGrants(); err != nil {
		return 0, err
	}
	count, err := b.request.Body.Read(output)
	switch {
	case err == nil || err == io.EOF:
		return count, err
	case errors.Is(err, os.ErrDeadlineExceeded):
		return count, newBadRequest("RequestTimeout", "no part of the body arrived for %v", stallTimeout)
	default:
		return count, newBadRequest("IncompleteBody", "read the body: %v", err)
	}
}
