package gateway

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/gateway/http1"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

const checkInput = "123456789"

func newPayloadRequest(payloadHash, body string, headers ...string) *request {
	r := &request{Request: &http1.Request{Method: http.MethodPut, ContentLength: -1, Body: iotest.OneByteReader(strings.NewReader(body))}}
	r.identity = identity{signingKey: sigv4.DeriveKey("secret", "scope"), timestamp: "timestamp", payloadHash: payloadHash}
	for index := 0; index < len(headers); index += 2 {
		r.Header = append(r.Header, http1.Field{Name: strings.ToLower(headers[index]), Value: headers[index+1]})
	}
	return r
}

// encodeSignedChunks returns an aws-chunked body for newPayloadRequest.
func encodeSignedChunks(trailer string, chunks ...string) string {
	signer := newPayloadRequest("", "").identity
	var body strings.Builder
	for _, chunk := range append(chunks, "") {
		signer.signature = signer.signingKey.SignChunk(signer.timestamp, signer.signature, sha256.Sum256([]byte(chunk)))
		fmt.Fprintf(&body, "%x;chunk-signature=%s\r\n", len(chunk), signer.signature)
		if chunk != "" {
			body.WriteString(chunk + "\r\n")
		}
	}
	if trailer != "" {
		fmt.Fprintf(&body, "%s\r\n%s:%s\r\n", trailer, trailerSignatureName,
			signer.signingKey.SignTrailer(signer.timestamp, signer.signature, []byte(trailer+"\n")))
	}
	return body.String() + "\r\n"
}

func TestPayloadIsDecodedAndVerified(t *testing.T) {
	const (
		crc32Name = "x-amz-checksum-crc32"
		trailer   = crc32Name + ":y/Q5Jg=="
		unsigned  = "4\r\n1234\r\n5\r\n56789\r\n0\r\n" + trailer + "\r\n\r\n"
	)
	signed, signedTrailer := encodeSignedChunks("", "1234", "56789"), encodeSignedChunks(trailer, "1234", "56789")
	plain := func(headers ...string) *request {
		return newPayloadRequest(sigv4.UnsignedPayload, checkInput, headers...)
	}
	chunked := func(form, body string, headers ...string) *request {
		return newPayloadRequest(form, body, append([]string{"x-amz-trailer", crc32Name}, headers...)...)
	}
	replace := func(text, old, replacement string) string { return strings.Replace(text, old, replacement, 1) }
	for name, test := range map[string]struct {
		request      *request
		expectedCode string
	}{
		"SHA-256":              {newPayloadRequest(fmt.Sprintf("%x", sha256.Sum256([]byte(checkInput))), checkInput), ""},
		"wrong SHA-256":        {newPayloadRequest(sigv4.EmptyPayloadHash, checkInput), "XAmzContentSHA256Mismatch"},
		"unknown payload form": {newPayloadRequest("STREAMING-OTHER", checkInput), "InvalidArgument"},
		"MD5":                  {plain("Content-MD5", "JfnnlDI7RTiF9RgfG2JNCw=="), ""},
		"wrong MD5":            {plain("Content-MD5", "AfnnlDI7RTiF9RgfG2JNCw=="), "BadDigest"},
		"malformed MD5":        {plain("Content-MD5", ""), "InvalidDigest"},
		"CRC32C":               {plain("x-amz-checksum-crc32c", "4waSgw=="), ""},
		"CRC64NVME":            {plain("x-amz-checksum-crc64nvme", "rosUhgp5mIg="), ""},
		"wrong CRC32":          {plain(crc32Name, "AAAAAA=="), "BadDigest"},
		"unknown checksum":     {plain("x-amz-checksum-other", "AAAAAA=="), "NotImplemented"},
		"two checksums":        {plain(crc32Name, "y/Q5Jg==", "x-amz-checksum-crc32c", "4waSgw=="), "InvalidRequest"},
		"missing checksum":     {plain("x-amz-sdk-checksum-algorithm", "CRC32"), "InvalidRequest"},
		"undeclared framing":   {plain("Content-Encoding", awsChunked), "InvalidRequest"},
		"signed chunks":        {newPayloadRequest(sigv4.SignedChunks, signed), ""},
		"changed chunk":        {newPayloadRequest(sigv4.SignedChunks, replace(signed, "\n56789", "\n56780")), "SignatureDoesNotMatch"},
		"no final chunk":       {newPayloadRequest(sigv4.SignedChunks, signed[:strings.Index(signed, "\n0;")+1]), "IncompleteBody"},
		"signed trailer":       {chunked(sigv4.SignedChunksAndTrailer, signedTrailer), ""},
		"changed trailer":      {chunked(sigv4.SignedChunksAndTrailer, replace(signedTrailer, "y/Q", "y/A")), "SignatureDoesNotMatch"},
		"unsigned chunks":      {chunked(sigv4.UnsignedChunksAndTrailer, unsigned, "x-amz-decoded-content-length", "9"), ""},
		"wrong decoded length": {chunked(sigv4.UnsignedChunksAndTrailer, unsigned, "x-amz-decoded-content-length", "0"), "IncompleteBody"},
		"wrong trailer":        {chunked(sigv4.UnsignedChunksAndTrailer, replace(unsigned, "1234", "4321")), "BadDigest"},
		"missing trailer":      {chunked(sigv4.UnsignedChunksAndTrailer, replace(unsigned, trailer, "")), "MalformedTrailerError"},
		"undeclared trailer":   {newPayloadRequest(sigv4.UnsignedChunksAndTrailer, unsigned), "MalformedTrailerError"},
		"wrong chunk size":     {chunked(sigv4.UnsignedChunksAndTrailer, "3"+unsigned[1:]), "IncompleteBody"},
		"truncated chunk":      {chunked(sigv4.UnsignedChunksAndTrailer, unsigned[:5]), "IncompleteBody"},
	} {
		t.Run(name, func(t *testing.T) {
			data, err := readDocument(test.request, 100)
			if test.expectedCode != "" {
				require.ErrorContains(t, err, test.expectedCode+": ")
				return
			}
			require.NoError(t, err)
			require.Equal(t, checkInput, string(data))
		})
	}
}

func FuzzSignedChunks(f *testing.F) {
	f.Add(encodeSignedChunks("", "1234", "56789"))
	f.Add("0\r\n\r\n")
	f.Fuzz(func(t *testing.T, body string) {
		if data, err := readDocument(newPayloadRequest(sigv4.SignedChunks, body), 100); err == nil {
			require.Equal(t, checkInput, string(data))
		}
	})
}

func FuzzParseRange(f *testing.F) {
	for _, text := range []string{"bytes=0-0", "bytes=-5", "bytes=3-", "bytes=1-18446744073709551615", "bytes=-0"} {
		f.Add(text, uint32(10))
	}
	f.Fuzz(func(t *testing.T, text string, size uint32) {
		if selected, err := parseRange(text, int64(size)); err == nil {
			require.True(t, selected.offset >= 0 && selected.length > 0 && selected.offset+selected.length <= int64(size))
			bounds := boundRange(newPayloadRequest("", "", "Range", text))
			require.True(t, bounds.offset <= selected.offset && selected.offset+selected.length <= bounds.offset+bounds.length)
		}
	})
}
