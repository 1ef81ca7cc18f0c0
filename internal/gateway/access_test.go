package gateway_test

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway"
)

var (
	allDirectories      = []string{"", "plates", "secret/", "plates/", "deliveries/"}
	readableDirectories = []string{"plates/", "deliveries/"}
	writableDirectories = []string{"deliveries/"}
)

// permittedDirectories has a row for each route: where the call passes the authorization of a key with makeVendorGrants.
var permittedDirectories = map[string][]string{
	"GetObject": readableDirectories, "HeadObject": readableDirectories, "GetObjectTagging": readableDirectories,
	"ListParts": readableDirectories, "ListObjects": readableDirectories,
	"ListObjectsV2": readableDirectories, "ListMultipartUploads": readableDirectories,

	"PutObject": writableDirectories, "DeleteObject": writableDirectories, "CopyObject": writableDirectories,
	"CreateMultipartUpload": writableDirectories, "UploadPart": writableDirectories, "UploadPartCopy": writableDirectories,
	"CompleteMultipartUpload": writableDirectories, "AbortMultipartUpload": writableDirectories,

	// These name no key in their URL. testPrefixKeyStaysInItsPrefixes checks the results of the first three.
	"DeleteObjects": allDirectories, "ListBuckets": allDirectories, "CreateBucket": allDirectories,
	"HeadBucket": allDirectories, "GetBucketLocation": allDirectories, "GetBucketVersioning": allDirectories,

	"DeleteBucket": nil,
}

func (f *fixture) makeVendorGrants() map[string]client.Access {
	return map[string]client.Access{*f.bucket + "/plates/": client.AccessRead, *f.bucket + "/deliveries/": client.AccessWrite}
}

func (f *fixture) withKeyOptions(options client.KeyOptions) *fixture {
	options.Name = *f.bucket
	key, err := f.cluster.NewClient().CreateKey(f.ctx, options)
	require.NoError(f, err)
	return f.withKey(key.ID, key.Secret.Reveal())
}

// signCall returns the call without a body, for a key or a listing in directory.
func (f *fixture) signCall(form gateway.RouteForm, directory, source string, isPresigned bool) *http.Request {
	path, query := "/", url.Values{}
	if form.HasBucket {
		path += *f.bucket
	}
	if form.HasKey {
		path += "/" + directory + "probe"
	} else if strings.HasPrefix(form.Name, "List") {
		query.Set("prefix", directory)
	}
	if strings.HasPrefix(form.Name, "UploadPart") {
		query.Set("partNumber", "1")
	}
	if form.Subresource != "" {
		query.Set(form.Subresource, "2")
	}
	request, err := http.NewRequestWithContext(f.ctx, form.Method, *f.s3.Options().BaseEndpoint+path+"?"+query.Encode(), http.NoBody)
	require.NoError(f, err)
	request.Close = true
	if form.IsCopy {
		request.Header.Set("X-Amz-Copy-Source", *f.bucket+"/"+source)
	}
	credentials, err := f.s3.Options().Credentials.Retrieve(f.ctx)
	require.NoError(f, err)
	const payloadHash = "UNSIGNED-PAYLOAD"
	if isPresigned {
		signedURL, _, err := v4.NewSigner().PresignHTTP(f.ctx, credentials, addExpiry(request), payloadHash, "s3", "ostraka", time.Now())
		require.NoError(f, err)
		request.URL, err = url.Parse(signedURL)
		require.NoError(f, err)
	} else {
		request.Header.Set("X-Amz-Content-Sha256", payloadHash)
		require.NoError(f, v4.NewSigner().SignHTTP(f.ctx, credentials, request, payloadHash, "s3", "ostraka", time.Now()))
	}
	return request
}

func addExpiry(request *http.Request) *http.Request {
	request.URL.RawQuery += "&X-Amz-Expires=600"
	return request
}

// requireAccessTable expects that each call is denied, except where hasGrants and permittedDirectories permit it.
// The calls are concurrent, because a gateway paces the lookups that precede its denials.
func (f *fixture) requireAccessTable(hasGrants bool) {
	var calls errgroup.Group
	calls.SetLimit(32)
	checkCall := func(form gateway.RouteForm, directory, source string, isDenialExpected bool) {
		for _, isPresigned := range []bool{false, true} {
			request := f.signCall(form, directory, source, isPresigned)
			calls.Go(func() error {
				response, err := http.DefaultClient.Do(request)
				if err != nil {
					return err
				}
				assert.Equal(f, isDenialExpected, response.StatusCode == http.StatusForbidden,
					"%s in %q has status %d, presigned: %t", form.Name, directory, response.StatusCode, isPresigned)
				return response.Body.Close()
			})
		}
	}
	for _, form := range gateway.ListRouteForms() {
		permitted, hasRow := permittedDirectories[form.Name]
		assert.True(f, hasRow, "route %s needs a row in permittedDirectories", form.Name)
		if !hasRow || (!hasGrants && !form.HasBucket) {
			continue // requireAccessEnds checks ListBuckets, which needs no grant.
		}
		for _, directory := range allDirectories {
			checkCall(form, directory, "plates/file", !hasGrants || !slices.Contains(permitted, directory))
			if form.IsCopy {
				checkCall(form, directory, "secret/file", true)
			}
		}
	}
	require.NoError(f, calls.Wait())
}

func testEveryCallWithAPrefixKey(f *fixture) {
	f.withKeyOptions(client.KeyOptions{Grants: f.makeVendorGrants()}).requireAccessTable(true)
}

func testPrefixKeyStaysInItsPrefixes(f *fixture) {
	vendor, content := f.withKeyOptions(client.KeyOptions{Grants: f.makeVendorGrants()}), makeData(10)
	for _, key := range []string{"archive/file", "plates-unreleased/file", "plates/file", "secret/file"} {
		f.mustPut(key, content)
	}
	vendor.requireContent("plates/file", content)
	_, _, err := vendor.get("plates/../secret/file", s3.GetObjectInput{})
	f.requireError(err, http.StatusForbidden, "AccessDenied")
	for _, key := range []string{"deliveries/../secret/file", "deliveries/a/../../file", `deliveries/..\secret\file`} {
		_, err = vendor.s3.PutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: &key})
		f.requireError(err, http.StatusForbidden, "AccessDenied")
	}
	vendor.mustPut("deliveries/..a/b../c..d", content)
	for start, expected := range map[string]string{"a": "plates/file", "q": ""} {
		require.Equal(f, []string{expected}, vendor.listPages(s3.ListObjectsV2Input{Prefix: aws.String("plates/"), StartAfter: &start}))
	}
	delivery := aws.String("deliveries/file")
	_, err = vendor.s3.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: delivery, CopySource: new(*f.bucket + "/plates/file")})
	require.NoError(f, err)
	vendor.requireContent(*delivery, content)

	deleted, err := vendor.s3.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: &types.Delete{
		Objects: []types.ObjectIdentifier{{Key: aws.String("plates/file")}, {Key: delivery}, {Key: aws.String("secret/file")}},
	}})
	require.NoError(f, err)
	require.Len(f, deleted.Errors, 2)
	for _, failure := range deleted.Errors {
		require.Equal(f, "AccessDenied", *failure.Code)
		f.requireContent(*failure.Key, content)
	}
	f.requireAbsent(*delivery)

	upload, err := f.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: aws.String("secret/file")})
	require.NoError(f, err)
	_, err = vendor.s3.ListParts(f.ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: delivery, UploadId: upload.UploadId})
	f.requireError(err, http.StatusNotFound, "NoSuchUpload")
	_, _ = vendor.s3.AbortMultipartUpload(f.ctx, &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: delivery, UploadId: upload.UploadId})
	_, err = f.s3.ListParts(f.ctx, &s3.ListPartsInput{Bucket: f.bucket, Key: upload.Key, UploadId: upload.UploadId})
	require.NoError(f, err)
	uploads, err := vendor.s3.ListMultipartUploads(f.ctx, &s3.ListMultipartUploadsInput{
		Bucket: f.bucket, Prefix: aws.String("plates/"), KeyMarker: aws.String("q"),
	})
	require.NoError(f, err)
	require.Empty(f, uploads.Uploads)

	buckets, err := vendor.s3.ListBuckets(f.ctx, &s3.ListBucketsInput{})
	require.NoError(f, err)
	require.Len(f, buckets.Buckets, 1)
	_, err = vendor.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: aws.String("other")})
	f.requireError(err, http.StatusForbidden, "AccessDenied")
}

// makeShortExpiry leaves the controllers time to receive the update, which they refuse after the expiry.
func makeShortExpiry() client.KeyUpdate {
	return client.KeyUpdate{ExpiresAt: new(time.Now().Add(time.Second))}
}

func testExpiredKey(f *fixture) {
	vendor := requireAccessEnds(f, func(admin *client.Client) error {
		_, err := admin.UpdateKey(f.ctx, *f.bucket, makeShortExpiry())
		return err
	})
	_, _, err := vendor.get("plates/master", s3.GetObjectInput{})
	f.requireError(err, http.StatusForbidden, "InvalidAccessKeyId")
	require.ErrorContains(f, err, "expired at")
	f.cluster.MustRun("key", "grant", *f.bucket, "--expires=never")
	vendor.waitForReadError("NoSuchKey")
}

func (f *fixture) waitForReadError(expected string) {
	require.Eventually(f, func() bool {
		_, _, err := f.get("plates/absent", s3.GetObjectInput{})
		return strings.Contains(fmt.Sprint(err), expected)
	}, time.Minute, 10*time.Millisecond)
}

// requireAccessEnds creates a role and a key with the bucket's name. endAccess must end their running requests, and deny every call.
func requireAccessEnds(f *fixture, endAccess func(*client.Client) error) (vendor *fixture) {
	admin := f.cluster.NewClient()
	_, err := admin.CreateRole(f.ctx, client.KeyOptions{Name: *f.bucket, Grants: f.makeVendorGrants()})
	require.NoError(f, err)
	vendor = f.withKeyOptions(client.KeyOptions{Roles: []string{*f.bucket}})
	f.mustPut("plates/master", makeData(largeSize))
	download, err := vendor.s3.GetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: aws.String("plates/master")})
	require.NoError(f, err)
	defer download.Body.Close()
	remainder, body, result := beginUpload(vendor, "deliveries/file")

	require.Eventually(f, func() bool { return endAccess(admin) == nil }, time.Minute, 10*time.Millisecond)
	vendor.waitForReadError("StatusCode: 403")
	_, _ = body.Write(remainder)
	body.Close()
	require.Error(f, <-result)
	f.requireAbsent("deliveries/file")
	_, err = io.Copy(io.Discard, download.Body)
	require.ErrorIs(f, err, io.ErrUnexpectedEOF)
	if buckets, err := vendor.s3.ListBuckets(f.ctx, &s3.ListBucketsInput{}); err == nil {
		require.Empty(f, buckets.Buckets)
	} else {
		f.requireError(err, http.StatusForbidden, "InvalidAccessKeyId")
	}
	vendor.requireAccessTable(false)
	return vendor
}
