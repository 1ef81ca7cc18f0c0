package gateway_test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

func testDeleteObjects(f *fixture) {
	deleteObjects := func(objects ...types.ObjectIdentifier) (*s3.DeleteObjectsOutput, error) {
		return f.s3.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{Objects: objects}})
	}
	const escapedKey = " <a&b>\r\n"
	f.mustPut(escapedKey, nil)
	f.mustPut("kept", nil)
	etag := f.mustPut("matched", makeData(1))
	objects := []types.ObjectIdentifier{
		{Key: aws.String(escapedKey)}, {Key: aws.String("matched"), ETag: etag, VersionId: aws.String("null")},
		{Key: aws.String("kept"), ETag: etag}, {Key: aws.String("kept"), VersionId: aws.String("1")}, {
			Key: aws.String(strings.Repeat("k", 1025)),
		},
	}
	for len(objects) < 1001 {
		objects = append(objects, types.ObjectIdentifier{Key: aws.String(fmt.Sprint("absent-", len(objects)))})
	}
	f.expectError(http.StatusBadRequest, "MalformedXML")(deleteObjects(objects...))
	f.expectError(http.StatusNotImplemented, "NotImplemented")(deleteObjects(types.ObjectIdentifier{
		Key: aws.String("kept"), Size: aws.Int64(1),
	}))
	output, err := deleteObjects(objects[:1000]...)
	require.NoError(f, err)
	require.Len(f, output.Deleted, 997)
	require.Equal(f, escapedKey, *output.Deleted[0].Key)
	var codes []string
	for _, failure := range output.Errors {
		codes = append(codes, *failure.Code)
	}
	require.Equal(f, []string{"PreconditionFailed", "NotImplemented", "KeyTooLongError"}, codes)
	require.Equal(f, []string{"kept"}, f.listPages(s3.ListObjectsV2Input{}))
	f.bucket = aws.String("absent")
	f.expectError(http.StatusNotFound, "NoSuchBucket")(deleteObjects(objects[0]))
}

func testListingVersion1(f *fixture) {
	for _, key := range []string{"a", "b/1", "b/2", "c d"} {
		f.mustPut(key, nil)
	}
	input := &s3.ListObjectsInput{Bucket: f.bucket, Delimiter: aws.String("/"), MaxKeys: aws.Int32(2), EncodingType: types.EncodingTypeUrl}
	page, err := f.s3.ListObjects(f.ctx, input)
	require.NoError(f, err)
	require.Equal(f, []any{"a", "b/", true}, []any{*page.Contents[0].Key, *page.CommonPrefixes[0].Prefix, *page.IsTruncated})
	input.Marker = page.NextMarker
	page, err = f.s3.ListObjects(f.ctx, input)
	require.NoError(f, err)
	require.Equal(f, []any{"c%20d", 0, false}, []any{*page.Contents[0].Key, len(page.CommonPrefixes), *page.IsTruncated})
}

func testBucketPages(f *fixture) {
	for _, suffix := range []string{"-a", "-b", "-c", "-d"} {
		f.withNewBucket(suffix)
	}
	var pages []string
	for paginator := s3.NewListBucketsPaginator(f.s3,
		&s3.ListBucketsInput{Prefix: aws.String(*f.bucket + "-"), MaxBuckets: aws.Int32(2)}); paginator.HasMorePages(); {
		page, err := paginator.NextPage(f.ctx)
		require.NoError(f, err)
		var suffixes string
		for _, bucket := range page.Buckets {
			suffixes += strings.TrimPrefix(*bucket.Name, *f.bucket)
		}
		pages = append(pages, suffixes)
	}
	require.Equal(f, []string{"-a-b", "-c-d"}, pages)
}

// sendPresigned returns the response with its body.
func (f *fixture) sendPresigned(signed *v4.PresignedHTTPRequest, body string) (status int, header http.Header, responseBody string) {
	request, err := http.NewRequestWithContext(f.ctx, signed.Method, signed.URL, strings.NewReader(body))
	require.NoError(f, err)
	request.Header = signed.SignedHeader
	response, err := http.DefaultClient.Do(request)
	require.NoError(f, err)
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	require.NoError(f, err)
	return response.StatusCode, response.Header, string(data)
}

func testPresignedURLs(f *fixture) {
	presigner, key := s3.NewPresignClient(f.s3), aws.String(sourceKey)
	put, err := presigner.PresignPutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: key, Metadata: map[string]string{"shot": "7"}})
	require.NoError(f, err)
	status, _, body := f.sendPresigned(put, "content")
	require.Equal(f, http.StatusOK, status, body)

	input := &s3.GetObjectInput{
		Bucket: f.bucket, Key: key, ResponseContentDisposition: aws.String("attachment"), ChecksumMode: types.ChecksumModeEnabled,
	}
	get, err := presigner.PresignGetObject(f.ctx, input)
	require.NoError(f, err)
	status, header, body := f.sendPresigned(get, "")
	require.Equal(f, []any{http.StatusOK, "content", "7", "attachment"}, []any{
		status, body, header.Get("x-amz-meta-shot"), header.Get("Content-Disposition"),
	})

	// Go's client always declares a length.
	connection, err := net.Dial("tcp", put.SignedHeader.Get("Host"))
	require.NoError(f, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "PUT %s HTTP/1.0\r\nHost: %s\r\nx-amz-meta-shot: 7\r\n\r\nundeclared",
		put.URL, put.SignedHeader.Get("Host"))
	require.NoError(f, err)
	response, err := io.ReadAll(connection)
	require.NoError(f, err)
	require.Contains(f, string(response), "MissingContentLength")
	f.requireContent(sourceKey, []byte("content"))

	requireRefusal := func(signed v4.PresignedHTTPRequest, expectedStatus int, expectedText string) {
		f.Helper()
		status, _, body := f.sendPresigned(&signed, "")
		require.Equal(f, expectedStatus, status, body)
		require.Contains(f, body, expectedText)
	}
	requireRefusal(v4.PresignedHTTPRequest{Method: http.MethodDelete, URL: get.URL, SignedHeader: get.SignedHeader},
		http.StatusForbidden, "SignatureDoesNotMatch")
	get.URL = strings.Replace(get.URL, "X-Amz-Expires=900", "X-Amz-Expires=901", 1)
	requireRefusal(*get, http.StatusForbidden, "SignatureDoesNotMatch")
	put.SignedHeader.Set("X-Amz-Copy-Source", *f.formatCopySource())
	requireRefusal(*put, http.StatusForbidden, "is not signed")
	get, err = presigner.PresignGetObject(f.ctx, input, s3.WithPresignExpires(8*24*time.Hour))
	require.NoError(f, err)
	requireRefusal(*get, http.StatusBadRequest, "AuthorizationQueryParametersError")
}

func testVirtualHosts(f *fixture) {
	address := strings.TrimPrefix(*f.s3.Options().BaseEndpoint, "http://")
	hosted := f.withOptions(func(options *s3.Options) {
		options.UsePathStyle, options.BaseEndpoint = false, aws.String("http://"+strings.Replace(address, "127.0.0.1", "localhost", 1))
		dial := func(_ context.Context, network, host string) (net.Conn, error) {
			if !strings.HasPrefix(host, *f.bucket+".localhost:") {
				return nil, fmt.Errorf("host %q does not name the bucket", host)
			}
			return net.Dial(network, address)
		}
		options.HTTPClient = &http.Client{Transport: &http.Transport{DialContext: dial}}
	})
	hosted.mustPut("a/b", makeData(1))
	f.requireContent("a/b", makeData(1))
	require.Equal(f, []string{"a/b"}, hosted.listPages(s3.ListObjectsV2Input{}))
}

// withHTTPS makes the SDK send aws-chunked bodies, which it does only over HTTPS.
func (f *fixture) withHTTPS() *fixture {
	endpoint, certificateFile := f.cluster.ForSubtest(f.T).StartHTTPSGateway()
	certificate, err := os.ReadFile(certificateFile)
	require.NoError(f, err)
	roots := x509.NewCertPool()
	require.True(f, roots.AppendCertsFromPEM(certificate))
	return f.withOptions(func(options *s3.Options) {
		options.BaseEndpoint, options.HTTPClient = &endpoint, &http.Client{
			Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}},
		}
	})
}

func testLineBreaksStayInTheirHeader(f *fixture) {
	const value = "a\r\nAdded: 1"
	options := client.PutOptions{Attributes: map[string]string{"x-amz-meta-value": value, "x-amz-meta-" + value: "name"}}
	_, err := f.cluster.NewClient().Allocation(*f.bucket).PutBytes(f.ctx, "file", []byte("content"), options)
	require.NoError(f, err)
	get, err := s3.NewPresignClient(f.s3).PresignGetObject(f.ctx, &s3.GetObjectInput{
		Bucket: f.bucket, Key: aws.String("file"), ResponseCacheControl: aws.String(value),
	})
	require.NoError(f, err)
	_, header, body := f.sendPresigned(get, "")
	require.Equal(f, []string{"", "content"}, []string{header.Get("Added"), body})
}
