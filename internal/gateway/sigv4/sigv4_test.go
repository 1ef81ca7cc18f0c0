package sigv4

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"
)

// The expected signatures are those of the examples in the S3 API reference.
const exampleTimestamp = "20130524T000000Z"

func deriveExampleKey() *Key {
	return DeriveKey("wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY", FormatScope(exampleTimestamp, "us-east-1"))
}

func newExampleListRequest() *Request {
	return &Request{
		Method: "GET", Path: "/", Query: []Field{{"prefix", "J"}, {"max-keys", "2"}},
		Headers: []Field{
			{"host", "examplebucket.s3.amazonaws.com"}, {"x-amz-content-sha256", EmptyPayloadHash}, {"x-amz-date", exampleTimestamp},
		},
		PayloadHash: EmptyPayloadHash, Timestamp: exampleTimestamp,
	}
}

func TestAuthorizationMatchesReferenceExample(t *testing.T) {
	header := deriveExampleKey().AppendAuthorization(nil, "KEY", newExampleListRequest())
	parsed, err := ParseAuthorization(string(header))
	require.NoError(t, err)
	require.Equal(t, Authorization{
		AccessKey: "KEY", Scope: "20130524/us-east-1/s3/aws4_request", SignedHeaders: "host;x-amz-content-sha256;x-amz-date",
		Signature: "34b48302e7b5fa45bde8084f4b7868a86f0a534bc59db6670ed5711ef69dc6f7",
	}, parsed)
}

func TestChunkSignatureMatchesReferenceExample(t *testing.T) {
	seed := Signature([]byte("4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9"))
	signature := deriveExampleKey().SignChunk(exampleTimestamp, seed, sha256.Sum256(bytes.Repeat([]byte("a"), 65536)))
	require.True(t, signature.Matches("ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648"))
	require.False(t, signature.Matches(string(signature[:])+"0"))
}

func TestTrailerSignatureMatchesReferenceExample(t *testing.T) {
	previous := Signature([]byte("2ca2aba2005185cf7159c6277faf83795951dd77a3a99e6e65d5c9f85863f992"))
	signature := deriveExampleKey().SignTrailer(exampleTimestamp, previous, []byte("x-amz-checksum-crc32c:sOO8/Q==\n"))
	require.Equal(t, "d81f82fc3505edab99d459891051a732e8730629a2e4a59689829ca17fe2e435", string(signature[:]))
}

func TestHMACMatchesStandardLibrary(t *testing.T) {
	for _, size := range []int{0, 1, 63, 64, 65, 1000} {
		key, message := bytes.Repeat([]byte{7}, size), bytes.Repeat([]byte{9}, size)
		expected := hmac.New(sha256.New, key)
		expected.Write(message)
		actual := computeHMAC(key, message)
		require.Equal(t, expected.Sum(nil), actual[:])
	}
}

func TestCanonicalFormEscapesAndSorts(t *testing.T) {
	request := Request{
		Method: "PUT", Path: "/b//a +%é/../", Query: []Field{{"z", "a/b"}, {"é", ""}, {"a", "2"}, {"a", "1"}},
		Headers: []Field{{"x", " a   b  c "}}, PayloadHash: UnsignedPayload,
	}
	require.Equal(t, "PUT\n/b//a%20%2B%25%C3%A9/../\n%C3%A9=&a=1&a=2&z=a%2Fb\nx:a b c\n\nx\nUNSIGNED-PAYLOAD",
		string(request.appendCanonicalForm(nil)))
}

func FuzzParseAuthorization(f *testing.F) {
	f.Add(string(deriveExampleKey().AppendAuthorization(nil, "KEY", newExampleListRequest())))
	f.Add(Algorithm + " Credential=a/b,SignedHeaders=host,Signature=0")
	f.Fuzz(func(t *testing.T, header string) {
		if parsed, err := ParseAuthorization(header); err == nil {
			require.Greater(t, len(parsed.Scope), DateLength)
		}
	})
}

func BenchmarkSignRequest(b *testing.B) {
	key, request := deriveExampleKey(), newExampleListRequest()
	b.ReportAllocs()
	for b.Loop() {
		key.SignRequest(request)
	}
}
