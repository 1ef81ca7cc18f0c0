package gateway_test

import (
	"crypto/md5"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

func testSizes(f *fixture) {
	for _, sender := range []*fixture{f, f.withHTTPS()} {
		for _, size := range []int{0, 1, 4 << 10, erasure.InlineLimit, erasure.InlineLimit + 1, 3*erasure.StripeSize + 7} {
			data := makeData(size)
			etag := sender.mustPut("file", data)
			require.Equal(f, fmt.Sprintf(`"%x"`, md5.Sum(data)), *etag)
			f.requireContent("file", data)
			head, err := f.s3.HeadObject(f.ctx, &s3.HeadObjectInput{Bucket: f.bucket, Key: aws.String("file")})
			require.NoError(f, err)
			require.Equal(f, etag, head.ETag)
			require.EqualValues(f, size, *head.ContentLength)
			require.Nil(f, head.ContentEncoding)
		}
	}
	for range 2 {
		_, err := f.s3.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: aws.String("file")})
		require.NoError(f, err)
		f.requireAbsent("file")
	}
}

func testKeys(f *fixture) {
	keys := []string{
		"a", "a/", "a//b", "a/b", "/a", "a/../b", "./a", "..", "a b", "a+b", "a%2Fb", "%", "a?b=c#d", `a&<>"'\`, " a ",
		"caf\u00e9", "cafe\u0301", "a\r\n\tb", "a\x01", strings.Repeat("é", 512),
	}
	for _, key := range keys {
		f.mustPut(key, []byte(key))
	}
	for _, key := range keys {
		f.requireContent(key, []byte(key))
	}
	slices.Sort(keys)
	decoded, err := url.QueryUnescape(f.listPages(s3.ListObjectsV2Input{EncodingType: types.EncodingTypeUrl})[0])
	require.NoError(f, err)
	require.Equal(f, strings.Join(keys, " "), decoded)
	for _, key := range []string{`a&<>"'\`, "a\r\n\tb", "a+b", "a b"} {
		require.Equal(f, []string{key}, f.listPages(s3.ListObjectsV2Input{Prefix: &key}))
	}
	_, err = f.put(strings.Repeat("k", 1025), nil, s3.PutObjectInput{})
	f.requireError(err, http.StatusBadRequest, "KeyTooLongError")
	_, err = f.put("\xff", nil, s3.PutObjectInput{})
	f.requireError(err, http.StatusBadRequest, "InvalidURI")
}

func testMetadata(f *fixture) {
	metadata := map[string]string{"mtime": "1.5", "with-spaces": "a  b", "empty": ""}
	_, err := f.withHTTPS().put("file", makeData(10), s3.PutObjectInput{
		Metadata: metadata, ContentType: aws.String("image/x-exr"), CacheControl: aws.String("no-cache"), ContentEncoding: aws.String("br"),
		StorageClass: types.StorageClassStandard, ACL: types.ObjectCannedACLPrivate,
	})
	require.NoError(f, err)
	_, output, err := f.get("file", s3.GetObjectInput{ResponseCacheControl: aws.String("max-age=1")})
	require.NoError(f, err)
	require.Equal(f, metadata, output.Metadata)
	require.Equal(f, []string{"image/x-exr", "max-age=1", "br"}, []string{*output.ContentType, *output.CacheControl, *output.ContentEncoding})
	_, err = f.put("file", nil, s3.PutObjectInput{Metadata: map[string]string{"a": strings.Repeat("x", 2048)}})
	f.requireError(err, http.StatusBadRequest, "MetadataTooLarge")
}

func testRanges(f *fixture) {
	for _, size := range []int{100, 2*erasure.StripeSize + 100} {
		data := makeData(size)
		f.mustPut("file", data)
		for text, bounds := range map[string][2]int{
			"0-0": {0, 1}, "10-": {10, size}, "-7": {size - 7, size}, "-99999999": {0, size}, "5-99999999": {5, size},
			fmt.Sprintf("%d-%d", size/3, size-60): {size / 3, size - 59},
		} {
			actual, output, err := f.get("file", s3.GetObjectInput{Range: aws.String("bytes=" + text)})
			require.NoError(f, err)
			require.True(f, slices.Equal(data[bounds[0]:bounds[1]], actual), text)
			require.Equal(f, fmt.Sprintf("bytes %d-%d/%d", bounds[0], bounds[1]-1, size), *output.ContentRange)
		}
		_, _, err := f.get("file", s3.GetObjectInput{Range: aws.String(fmt.Sprintf("bytes=%d-", size))})
		f.requireError(err, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
	}
}

func testReadConditions(f *fixture) {
	etag, otherETag := f.mustPut("file", makeData(10)), aws.String(`"0"`)
	_, output, err := f.get("file", s3.GetObjectInput{})
	require.NoError(f, err)
	modified, earlier := output.LastModified, aws.Time(output.LastModified.Add(-time.Second))
	for _, input := range []s3.GetObjectInput{
		{IfMatch: etag, IfUnmodifiedSince: earlier}, {IfNoneMatch: otherETag, IfModifiedSince: modified},
		{IfModifiedSince: earlier}, {IfUnmodifiedSince: modified},
	} {
		_, _, err = f.get("file", input)
		require.NoError(f, err)
	}
	for _, input := range []s3.GetObjectInput{{IfMatch: otherETag, Range: aws.String("bytes=0-1")}, {IfUnmodifiedSince: earlier}} {
		_, _, err = f.get("file", input)
		f.requireError(err, http.StatusPreconditionFailed, "PreconditionFailed")
	}
	for _, input := range []s3.GetObjectInput{{IfNoneMatch: etag}, {IfModifiedSince: modified}} {
		_, _, err = f.get("file", input)
		f.requireError(err, http.StatusNotModified, "NotModified")
	}
}

func testWriteConditions(f *fixture) {
	wildcard := aws.String("*")
	_, err := f.put("file", makeData(1), s3.PutObjectInput{IfMatch: wildcard})
	f.requireError(err, http.StatusPreconditionFailed, "PreconditionFailed")
	first, err := f.put("file", makeData(2), s3.PutObjectInput{IfNoneMatch: wildcard})
	require.NoError(f, err)
	second, err := f.put("file", makeData(3), s3.PutObjectInput{IfMatch: first.ETag})
	require.NoError(f, err)
	for _, input := range []s3.PutObjectInput{{IfNoneMatch: wildcard}, {IfMatch: first.ETag}, {IfMatch: aws.String(`""`)}} {
		_, err = f.put("file", makeData(4), input)
		f.requireError(err, http.StatusPreconditionFailed, "PreconditionFailed")
	}
	_, err = f.s3.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: aws.String("file"), IfMatch: first.ETag})
	f.requireError(err, http.StatusPreconditionFailed, "PreconditionFailed")
	f.requireContent("file", makeData(3))
	_, err = f.s3.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: aws.String("file"), IfMatch: second.ETag})
	require.NoError(f, err)
	f.requireAbsent("file")
}

func testChecksums(f *fixture) {
	for _, sender := range []*fixture{f, f.withHTTPS()} {
		for _, algorithm := range []types.ChecksumAlgorithm{"CRC32", "CRC32C", "CRC64NVME", "SHA1", "SHA256"} {
			_, err := sender.put("file", makeData(100_000), s3.PutObjectInput{ChecksumAlgorithm: algorithm})
			require.NoError(f, err)
			_, output, err := f.get("file", s3.GetObjectInput{ChecksumMode: types.ChecksumModeEnabled})
			require.NoError(f, err)
			validation, _ := s3.GetChecksumValidationMetadata(output.ResultMetadata)
			require.Equal(f, []string{string(algorithm)}, validation.AlgorithmsUsed)
		}
	}
	for _, size := range []int{0, 100, 2 * erasure.StripeSize} {
		for _, input := range []s3.PutObjectInput{{ChecksumCRC32: aws.String("AAAAAQ==")}, {ContentMD5: aws.String("JfnnlDI7RTiF9RgfG2JNCw==")}} {
			_, err := f.put("refused", makeData(size), input)
			f.requireError(err, http.StatusBadRequest, "BadDigest")
			f.requireAbsent("refused")
		}
	}
}

func testRefusals(f *fixture) {
	key := aws.String("file")
	f.mustPut(*key, makeData(10))
	check := f.expectError(http.StatusNotImplemented, "NotImplemented")
	check(f.s3.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: f.bucket, Key: key, VersionId: key}))
	check(f.s3.DeleteObjectTagging(f.ctx, &s3.DeleteObjectTaggingInput{Bucket: f.bucket, Key: key}))
	check(f.s3.DeleteBucketPolicy(f.ctx, &s3.DeleteBucketPolicyInput{Bucket: f.bucket}))
	check(f.s3.ListObjectVersions(f.ctx, &s3.ListObjectVersionsInput{Bucket: f.bucket}))
	check(f.s3.GetBucketAcl(f.ctx, &s3.GetBucketAclInput{Bucket: f.bucket}))
	check(f.s3.RenameObject(f.ctx, &s3.RenameObjectInput{Bucket: f.bucket, Key: key, RenameSource: key}))
	check(f.s3.CopyObject(f.ctx, &s3.CopyObjectInput{Bucket: f.bucket, Key: key, CopySource: aws.String("a/b?versionId=1")}))
	check(f.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key, Tagging: aws.String("a=b")}))
	for _, input := range []s3.PutObjectInput{
		{ServerSideEncryption: types.ServerSideEncryptionAes256}, {ACL: types.ObjectCannedACLPublicRead},
		{StorageClass: types.StorageClassGlacier}, {Tagging: aws.String("a=b")}, {IfNoneMatch: aws.String(`"0"`)},
	} {
		check(f.put(*key, nil, input))
	}
	f.requireContent(*key, makeData(10))
	tagging, err := f.s3.GetObjectTagging(f.ctx, &s3.GetObjectTaggingInput{Bucket: f.bucket, Key: key})
	require.NoError(f, err)
	require.Empty(f, tagging.TagSet)
}
