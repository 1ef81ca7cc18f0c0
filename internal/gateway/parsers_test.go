package gateway

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway/http1"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

func TestCombinedCRCEqualsThatOfTheWholeFile(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for name, algorithm := range checksumAlgorithms {
		if algorithm.polynomial == 0 {
			continue
		}
		whole := algorithm.newHash()
		var parts []client.PartInfo
		for index := range 20 {
			data, hash := make([]byte, random.IntN(1<<index)), algorithm.newHash()
			_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(data)
			hash.Write(data)
			whole.Write(data)
			parts = append(parts, client.PartInfo{Size: int64(len(data)), Attributes: map[string]string{name: formatChecksum(hash)}})
			combined, err := combineChecksums(name, fullObjectChecksum, parts)
			require.NoError(t, err)
			require.Equal(t, formatChecksum(whole), combined, name)
		}
	}
}

func TestFindHostBucket(t *testing.T) {
	for host, expected := range map[string]string{
		"a.example.com": "a", "A.b.EXAMPLE.com.:9000": "a.b", "a.s3.example.com": "a", "s3.example.com": "",
		"example.com:80": "", "anexample.com": "", ".example.com": "", "[::1]:9000": "", "": "",
	} {
		require.Equal(t, expected, findHostBucket(host, []string{"example.com", "s3.example.com"}), host)
	}
}

const presignedQuery = "X-Amz-Algorithm=AWS4-HMAC-SHA256&X-Amz-Credential=key/20270101/region/s3/aws4_request" +
	"&X-Amz-Date=20270101T000000Z&X-Amz-Expires=60&X-Amz-SignedHeaders=host&X-Amz-Signature=0&x-amz-meta-a=b"

var presignedTime = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)

func newTargetRequest(host, path, query string) *request {
	return &request{Request: &http1.Request{Host: host, Path: path, RawQuery: query}}
}

func TestPresignedURLIsValidOnlyForItsLifetime(t *testing.T) {
	for age, isValid := range map[time.Duration]bool{
		-time.Hour: false, -time.Minute: true, time.Minute: true, time.Minute + time.Second: false,
	} {
		r := newTargetRequest("", "/", presignedQuery)
		require.NoError(t, r.parseTarget(nil))
		_, err := parsePresignedQuery(r, presignedTime.Add(age))
		require.Equal(t, isValid, err == nil, "age %v: %v", age, err)
	}
}

func FuzzRequestTarget(f *testing.F) {
	f.Add("bucket.example.com:80", "/a//b", presignedQuery)
	f.Add("example.com", "/bucket/key", "X-Amz-Meta-a%0Ab=c&X-Amz-Meta-a=%0A")
	f.Fuzz(func(t *testing.T, host, path, query string) {
		r := newTargetRequest(host, path, query)
		if r.parseTarget([]string{"example.com"}) != nil {
			return
		}
		require.True(t, strings.HasSuffix(path, r.key) && len(r.key) <= maxKeyLength)
		_, _ = parsePresignedQuery(r, presignedTime)
		_ = r.moveParametersToHeaders()
		for _, field := range r.Header {
			require.False(t, strings.ContainsAny(field.Name+field.Value, "\r\n"))
		}
	})
}

func FuzzCopyHeaders(f *testing.F) {
	f.Add("/bucket/a%20b+c?versionId=null", "bytes=0-4611686018427387903")
	f.Fuzz(func(t *testing.T, sourceText, rangeText string) {
		if source, err := parseCopySource(sourceText); err == nil {
			reparsed, err := parseCopySource(string(sigv4.AppendEscapedPath(nil, source.bucket+"/"+source.key)))
			require.NoError(t, err)
			require.Equal(t, source, reparsed)
		}
		if selected, err := parseCopyRange(rangeText); err == nil && rangeText != "" {
			require.True(t, selected.offset >= 0 && selected.offset+selected.length > selected.offset)
		}
	})
}

func FuzzPartSizes(f *testing.F) {
	f.Add("8x3,5x1", uint32(29), 4)
	f.Add("4611686018427387904x4", uint32(0), 2)
	f.Fuzz(func(t *testing.T, text string, size uint32, number int) {
		part, partCount := locatePart(text, int64(size), number)
		require.Equal(t, number >= 1 && number <= partCount, part.length > 0)
		require.True(t, part.offset >= 0 && part.offset+part.length <= int64(size))
	})
}

func FuzzRequestDocuments(f *testing.F) {
	f.Add(`<Delete><Quiet>true</Quiet><Object><Key>a&amp;b</Key><ETag>"0"</ETag></Object></Delete>`)
	f.Add(
		`<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>0</ETag>` +
			`<ChecksumCRC32>A</ChecksumCRC32></Part></CompleteMultipartUpload>`,
	)
	f.Fuzz(func(t *testing.T, body string) {
		if list, err := parseDeletionList(newPayloadRequest(sigv4.UnsignedPayload, body)); err == nil {
			require.NotEmpty(t, list.Objects)
		}
		if c, err := parseCompletion(newPayloadRequest(sigv4.UnsignedPayload, body)); err == nil {
			_ = c.Parts[0].checkAgainst(&client.PartInfo{ETag: "0"})
		}
	})
}

func TestOversizedDocumentsAreRefused(t *testing.T) {
	for body, expectedCode := range map[string]string{
		strings.Repeat(" ", maxDocumentSize+1): "MaxMessageLengthExceeded", strings.Repeat("<a>", 100_000): "MalformedXML",
		`<Delete a=">"` + strings.Repeat(` a=''`, 100_000) + "><Object><Key>a</Key></Object></Delete>": "MalformedXML",
	} {
		r := newPayloadRequest(sigv4.UnsignedPayload, body)
		r.ContentLength = int64(len(body))
		_, err := parseDeletionList(r)
		require.ErrorContains(t, err, expectedCode)
	}
}
