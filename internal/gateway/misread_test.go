package gateway_test

import (
	"encoding/xml"
	"net/http"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// sendSigned returns the status of a request for the key "file", which change edits before it is signed.
func (f *fixture) sendSigned(method, body string, change func(*http.Request)) int {
	options := f.s3.Options()
	request, err := http.NewRequestWithContext(f.ctx, method, *options.BaseEndpoint+"/"+*f.bucket+"/file", strings.NewReader(body))
	require.NoError(f, err)
	request.Header.Set("x-amz-content-sha256", sigv4.UnsignedPayload)
	change(request)
	credentials, err := options.Credentials.Retrieve(f.ctx)
	require.NoError(f, err)
	require.NoError(f, v4.NewSigner().SignHTTP(f.ctx, credentials, request, sigv4.UnsignedPayload, "s3", options.Region, time.Now()))
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	require.NoError(f, response.Body.Close())
	return response.StatusCode
}

func testMisreadRequests(f *fixture) {
	f.mustPut("file", makeData(1))
	f.mustPut("source", makeData(2))
	for name, method := range map[string]string{"AbortMultipartUpload": "DELETE", "UploadPart": "PUT", "CopyObject": "PUT"} {
		require.Equal(f, http.StatusBadRequest, f.sendSigned(method, "", func(r *http.Request) { r.URL.RawQuery = "x-id=" + name }), name)
	}
	for name, value := range map[string]string{"match": "", "unmodified-since": "Fri, 1 Jan 2021 00:00:00 GMT"} {
		require.Equal(f, http.StatusBadRequest, f.sendSigned(http.MethodPut, "", func(r *http.Request) {
			r.Header.Set("x-amz-copy-source", *f.bucket+"/source")
			r.Header.Set("x-amz-copy-source-if-"+name, value)
		}), name)
	}
	require.Equal(f, http.StatusNotImplemented, f.sendSigned(http.MethodPut, "ab", func(r *http.Request) {
		r.Header.Set("Range", "bytes=2-3")
	}))
	require.Equal(f, http.StatusNotImplemented, f.sendSigned(http.MethodPut, "ab", func(r *http.Request) {
		r.ContentLength, r.Trailer = -1, http.Header{"X-Amz-Checksum-Crc32": {"AAAAAA=="}}
	}))
	f.requireContent("file", makeData(1))
}

func testAmbiguousHosts(f *fixture) {
	sendTo := func(host string) int {
		return f.sendSigned(http.MethodPut, "a", func(r *http.Request) { r.Host = host })
	}
	for _, host := range []string{"absent.s3.invalid", *f.bucket + ".s3.invalid:9000", "s3.invalid", *f.bucket + ".127.0.0.1"} {
		require.Equal(f, http.StatusBadRequest, sendTo(host), host)
	}
	f.requireAbsent("file")
	for _, host := range []string{"gateway", "LocalHost.:9000", "192.0.2.1:9000", "[::1]:9000", "[::ffff:192.0.2.1]"} {
		require.Equal(f, http.StatusOK, sendTo(host), host)
	}
}

func testListingMakesRcloneEncodeKeys(f *fixture) {
	f.mustPut("frame\x1b", nil)
	f.mustPut("plain", nil)
	rclone := f.withChangedRequests(func(r *http.Request) { r.Header.Set("User-Agent", "rclone/v1.73.0") })
	_, err := rclone.s3.ListObjects(f.ctx, &s3.ListObjectsInput{Bucket: f.bucket})
	require.ErrorAs(f, err, new(*xml.SyntaxError))
	require.Equal(f, []string{"frame%1B plain"}, rclone.listPages(s3.ListObjectsV2Input{EncodingType: "url"}))
	require.Equal(f, []string{"plain"}, rclone.listPages(s3.ListObjectsV2Input{Prefix: aws.String("p")}))
}
