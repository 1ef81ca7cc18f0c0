package gateway_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway/sigv4"
)

// withHeader signs and sends the header with each request.
func (f *fixture) withHeader(name, value string) *fixture {
	return f.withOptions(s3.WithAPIOptions(smithyhttp.SetHeaderValue(name, value)))
}

func testHeadersWithoutEffect(f *fixture) {
	for name, value := range map[string]string{
		"x-amz-api-version": "2006-03-01", "x-amz-acl": "", "x-amz-request-payer": "requester", "x-amz-trace": "1", "x-amz-meta-a": "b",
	} {
		sender := f.withHeader(name, value)
		sender.mustPut("file", []byte(name))
		sender.requireContent("file", []byte(name))
		_, err := sender.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: aws.String("file")})
		require.NoError(f, err, name)
	}
	f.mustPut("file", []byte("kept"))
	for _, name := range []string{
		"x-amz-write-offset-bytes", "x-amz-rename-source", "x-amz-if-match-size", "x-amz-object-lock-mode",
		"x-amz-grant-read", "x-amz-expected-bucket-owner",
		"x-amz-server-side-encryption-customer-key", "x-amz-website-redirect-location", "x-amz-copy-source-range", "if-unmodified-since",
	} {
		_, err := f.withHeader(name, "1").put("file", nil, s3.PutObjectInput{})
		f.requireError(err, http.StatusNotImplemented, "NotImplemented")
	}
	_, err := f.withHeader("x-amz-copy-source", "").put("file", nil, s3.PutObjectInput{})
	f.requireError(err, http.StatusNotImplemented, "NotImplemented")
	f.requireContent("file", []byte("kept"))
}

func testKeysThatXMLCannotExpress(f *fixture) {
	paths := []string{"a\x01/x", "a\x02", "ab", "b\uFFFE", "b\U0010FF01", "b\xfe/x", "b\xff", "c"}
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	for _, path := range paths {
		_, err := allocation.PutBytes(f.ctx, path, nil, client.PutOptions{})
		require.NoError(f, err)
	}
	listed := strings.Split(f.listPages(s3.ListObjectsV2Input{})[0], " ")
	require.Len(f, listed, len(paths))
	require.Subset(f, listed, []string{"a\U0010FF02", "ab", "c"})
	require.Equal(f, listed[5:6], f.listPages(s3.ListObjectsV2Input{Prefix: aws.String(strings.TrimSuffix(listed[5], "x"))}))

	// A marker of version 1 is a key, so it must lead back to the stored one.
	for encoding, expected := range map[types.EncodingType][]string{"": listed, types.EncodingTypeUrl: paths} {
		input, actual := &s3.ListObjectsInput{Bucket: f.bucket, MaxKeys: aws.Int32(1), EncodingType: encoding}, []string{}
		for range paths {
			page, err := f.s3.ListObjects(f.ctx, input)
			require.NoError(f, err)
			key, err := url.PathUnescape(*page.Contents[0].Key)
			require.NoError(f, err)
			input.Marker, actual = &key, append(actual, key)
		}
		require.Equal(f, expected, actual)
	}
	_, err := f.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: aws.String("a\x01")})
	require.NoError(f, err)
	uploads, err := f.s3.ListMultipartUploads(f.ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(f, err)
	require.Len(f, uploads.Uploads, 1)
}

// putWithSignedHeaders signs the values in signed, and sends those in sent where they differ.
func (f *fixture) putWithSignedHeaders(now time.Time, signed []sigv4.Field, sent map[string]string) int {
	endpoint, path := *f.s3.Options().BaseEndpoint, "/"+*f.bucket+"/file"
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPut, endpoint+path, http.NoBody)
	require.NoError(f, err)
	signed = append(signed, sigv4.Field{Name: "host", Value: request.Host},
		sigv4.Field{Name: "x-amz-content-sha256", Value: sigv4.EmptyPayloadHash})
	slices.SortFunc(signed, func(a, b sigv4.Field) int { return strings.Compare(a.Name, b.Name) })
	for _, field := range signed {
		request.Header.Set(field.Name, field.Value)
	}
	for name, value := range sent {
		request.Header.Set(name, value)
	}
	manifest, timestamp := f.cluster.GetManifest(), now.Format(sigv4.TimestampLayout)
	key := sigv4.DeriveKey(manifest.SecretKey, sigv4.FormatScope(timestamp, "ostraka"))
	canonical := &sigv4.Request{Method: http.MethodPut, Path: path, Headers: signed, PayloadHash: sigv4.EmptyPayloadHash, Timestamp: timestamp}
	request.Header.Set("Authorization", string(key.AppendAuthorization(nil, manifest.AccessKey, canonical)))
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	require.NoError(f, response.Body.Close())
	return response.StatusCode
}

func testSignatureVariants(f *fixture) {
	now := time.Now().UTC()
	for _, layout := range []string{http.TimeFormat, "Mon, 02 Jan 2006 15:04:05 -0000", time.RFC1123Z, sigv4.TimestampLayout} {
		require.Equal(f, http.StatusOK, f.putWithSignedHeaders(now, []sigv4.Field{{Name: "date", Value: now.Format(layout)}}, nil), layout)
	}
	for signedValue, expected := range map[string]int{"a b c": http.StatusOK, "a\tb \t c": http.StatusOK, "ab c": http.StatusForbidden} {
		signed := []sigv4.Field{{Name: "date", Value: now.Format(http.TimeFormat)}, {Name: "x-amz-meta-note", Value: signedValue}}
		require.Equal(f, expected, f.putWithSignedHeaders(now, signed, map[string]string{"x-amz-meta-note": "a\tb \t c"}), "%q", signedValue)
	}
	_, output, err := f.get("file", s3.GetObjectInput{})
	require.NoError(f, err)
	require.Equal(f, "a\tb \t c", output.Metadata["note"])
}

func testOptionalRequestParts(f *fixture) {
	f.mustPut("file", []byte("content"))
	for text, expected := range map[string]string{"lines=1-2,4-": "content", "Bytes=1-2": "on"} {
		data, _, err := f.get("file", s3.GetObjectInput{Range: &text})
		require.NoError(f, err)
		require.Equal(f, expected, string(data))
	}
	page, err := f.s3.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, ContinuationToken: aws.String("")})
	require.NoError(f, err)
	require.Len(f, page.Contents, 1)
	require.Equal(f, aws.String(""), page.ContinuationToken)

	firstID, _ := middleware.GetRequestIDMetadata(page.ResultMetadata)
	_, _, err = f.get("absent", s3.GetObjectInput{})
	var failure s3.ResponseError
	require.ErrorAs(f, err, &failure)
	require.Regexp(f, `^[0-9a-f]{16} [0-9a-f]{16}$`, firstID+" "+failure.ServiceRequestID())
	require.NotEqual(f, firstID, failure.ServiceRequestID())
}

func testPresignedChecksums(f *fixture) {
	credentials, err := f.s3.Options().Credentials.Retrieve(f.ctx)
	require.NoError(f, err)
	// The first is the CRC32 of an empty body, and the second that of "content".
	for checksum, expected := range map[string]int{"AAAAAA==": http.StatusOK, "/sUwqQ==": http.StatusOK, "AAAAAQ==": http.StatusBadRequest} {
		target := fmt.Sprintf("%s/%s/file?X-Amz-Expires=60&x-amz-sdk-checksum-algorithm=CRC32&x-amz-checksum-crc32=%s",
			*f.s3.Options().BaseEndpoint, *f.bucket, url.QueryEscape(checksum))
		request, err := http.NewRequestWithContext(f.ctx, http.MethodPut, target, nil)
		require.NoError(f, err)
		put := &v4.PresignedHTTPRequest{Method: http.MethodPut}
		put.URL, put.SignedHeader, err = v4.NewSigner().PresignHTTP(f.ctx, credentials, request,
			sigv4.UnsignedPayload, "s3", "ostraka", time.Now())
		require.NoError(f, err)
		status, _, body := f.sendPresigned(put, "content")
		require.Equal(f, expected, status, "%s: %s", put.URL, body)
	}
	f.requireContent("file", []byte("content"))
	_, err = f.put("file", []byte("content"), s3.PutObjectInput{ChecksumCRC32: aws.String("AAAAAA==")})
	f.requireError(err, http.StatusBadRequest, "BadDigest")
}
