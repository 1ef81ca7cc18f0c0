package gateway_test

import (
	"bytes"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func testBuckets(f *fixture) {
	creation := &s3.CreateBucketInput{
		Bucket: f.bucket, CreateBucketConfiguration: &types.CreateBucketConfiguration{LocationConstraint: "eu-south-2"},
	}
	_, err := f.s3.CreateBucket(f.ctx, creation)
	f.requireError(err, http.StatusConflict, "BucketAlreadyOwnedByYou")
	_, err = f.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: aws.String("a b")})
	f.requireError(err, http.StatusBadRequest, "InvalidBucketName")
	_, err = f.s3.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: f.bucket})
	require.NoError(f, err)
	require.Contains(f, f.listBuckets(), *f.bucket)
	versioning, err := f.s3.GetBucketVersioning(f.ctx, &s3.GetBucketVersioningInput{Bucket: f.bucket})
	require.NoError(f, err)
	require.Empty(f, versioning.Status)

	f.mustPut("file", nil)
	_, err = f.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusConflict, "BucketNotEmpty")
	_, err = f.s3.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: aws.String("file")})
	require.NoError(f, err)
	_, err = f.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	require.NoError(f, err)
	_, err = f.withSecondGateway().put("file", nil, s3.PutObjectInput{})
	f.requireError(err, http.StatusNotFound, "NoSuchBucket")
	_, err = f.s3.HeadBucket(f.ctx, &s3.HeadBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusNotFound, "NotFound")

	_, err = f.s3.CreateBucket(f.ctx, creation)
	require.NoError(f, err)
	f.withSecondGateway().mustPut("file", makeData(1))
	f.requireContent("file", makeData(1))
}

func (f *fixture) listBuckets() (names []string) {
	output, err := f.s3.ListBuckets(f.ctx, &s3.ListBucketsInput{})
	require.NoError(f, err)
	for _, bucket := range output.Buckets {
		names = append(names, *bucket.Name)
	}
	return names
}

func testListing(f *fixture) {
	require.Equal(f, []string{""}, f.listPages(s3.ListObjectsV2Input{}))
	for _, key := range []string{"a", "b/1", "b/2", "b/c/3", "c", "d/4"} {
		f.mustPut(key, makeData(5))
	}
	slash, two := aws.String("/"), aws.Int32(2)
	require.Equal(f, []string{"a b/1", "b/2 b/c/3", "c d/4"}, f.listPages(s3.ListObjectsV2Input{MaxKeys: two}))
	require.Equal(f, []string{"a b/", "c d/"}, f.listPages(s3.ListObjectsV2Input{MaxKeys: two, Delimiter: slash}))
	require.Equal(f, []string{"b/1 b/2 b/c/"}, f.listPages(s3.ListObjectsV2Input{Prefix: aws.String("b/"), Delimiter: slash}))
	require.Equal(f, []string{"b/c/3 c", "d/4"}, f.listPages(s3.ListObjectsV2Input{MaxKeys: two, StartAfter: aws.String("b/2")}))

	page, err := f.s3.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, MaxKeys: aws.Int32(0)})
	require.NoError(f, err)
	require.Empty(f, page.Contents)
	page, err = f.s3.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket, FetchOwner: aws.Bool(true)})
	require.NoError(f, err)
	_, output, err := f.get("a", s3.GetObjectInput{})
	require.NoError(f, err)
	listed := page.Contents[0]
	require.Equal(f, []any{*output.ETag, *output.ContentLength, output.LastModified.Unix()}, []any{
		*listed.ETag, *listed.Size, listed.LastModified.Unix(),
	})
}

func testAuthentication(f *fixture) {
	manifest := f.cluster.GetManifest()
	change := f.withChangedRequests
	for _, test := range []struct {
		sender         *fixture
		expectedStatus int
		expectedCode   string
	}{
		{f.withKey(manifest.AccessKey, "wrong"), 403, "SignatureDoesNotMatch"},
		{f.withKey("UNKNOWN", manifest.SecretKey), 403, "InvalidAccessKeyId"},
		{change(func(r *http.Request) { r.Header.Del("Authorization") }), 403, "AccessDenied"},
		{change(func(r *http.Request) { r.Header.Set("Authorization", "AWS key:signature") }), 400, "AuthorizationHeaderMalformed"},
		{change(func(r *http.Request) { r.Header.Set("X-Amz-Meta-Added", "1") }), 403, "AccessDenied"},
		{change(func(r *http.Request) { r.Header.Set("X-Amz-Date", "20200101T000000Z") }), 403, "RequestTimeTooSkewed"},
		{change(func(r *http.Request) { r.URL.RawQuery = "" }), 403, "SignatureDoesNotMatch"},
		{change(func(r *http.Request) { r.Body = io.NopCloser(bytes.NewReader(make([]byte, 10))) }), 400, "XAmzContentSHA256Mismatch"},
	} {
		_, err := test.sender.put("file", makeData(10), s3.PutObjectInput{})
		f.requireError(err, test.expectedStatus, test.expectedCode)
		f.requireAbsent("file")
	}
}

func testGrants(f *fixture) {
	admin := f.cluster.NewClient()
	createUser := func(grants map[string]api.Access) (*fixture, string) {
		key, err := admin.CreateKey(f.ctx, api.KeyOptions{Grants: grants})
		require.NoError(f, err)
		return f.withKey(key.ID, key.Secret.Reveal()), key.ID
	}
	requireDenied := func(_ any, err error) {
		f.Helper()
		f.requireError(err, http.StatusForbidden, "AccessDenied")
	}
	writer, _ := createUser(map[string]api.Access{*f.bucket: api.AccessWrite})
	reader, readerID := createUser(map[string]api.Access{*f.bucket: api.AccessRead})
	other, _ := createUser(nil)

	writer.mustPut("file", makeData(1))
	reader.requireContent("file", makeData(1))
	require.Equal(f, []string{*f.bucket}, reader.listBuckets())
	require.Empty(f, other.listBuckets())
	_, err := writer.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket})
	f.requireError(err, http.StatusConflict, "BucketAlreadyOwnedByYou")
	deletion := &s3.DeleteObjectInput{Bucket: f.bucket, Key: aws.String("file")}
	requireDenied(reader.put("file", nil, s3.PutObjectInput{}))
	requireDenied(reader.s3.DeleteObject(f.ctx, deletion))
	requireDenied(other.s3.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: f.bucket}))
	requireDenied(other.s3.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: aws.String("absent")}))
	requireDenied(writer.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: aws.String("absent")}))
	requireDenied(writer.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket}))

	require.NoError(f, admin.RevokeKey(f.ctx, readerID))
	require.Eventually(f, func() bool {
		_, _, err = reader.get("file", s3.GetObjectInput{})
		return err != nil
	}, clustertest.ConvergenceTimeout, 10*time.Millisecond)
	f.requireError(err, http.StatusForbidden, "InvalidAccessKeyId")

	// A grant does not extend to a new bucket of the same name.
	_, err = writer.s3.DeleteObject(f.ctx, deletion)
	require.NoError(f, err)
	_, err = f.s3.DeleteBucket(f.ctx, &s3.DeleteBucketInput{Bucket: f.bucket})
	require.NoError(f, err)
	_, err = f.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket})
	require.NoError(f, err)
	requireDenied(writer.put("file", nil, s3.PutObjectInput{}))
}
