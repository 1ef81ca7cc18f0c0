package gateway_test

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const sourceKey = "a b+c/%41?é"

func (f *fixture) withNewBucket(suffix string) *fixture {
	other := *f
	other.bucket = aws.String(*f.bucket + suffix)
	_, err := f.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: other.bucket})
	require.NoError(f, err)
	return &other
}

func (f *fixture) formatCopySource() *string {
	return aws.String(*f.bucket + "/" + url.QueryEscape(sourceKey))
}

func (f *fixture) copyFrom(source *fixture, key string, input s3.CopyObjectInput) (*s3.CopyObjectOutput, error) {
	input.Bucket, input.Key, input.CopySource = f.bucket, &key, source.formatCopySource()
	return f.s3.CopyObject(f.ctx, &input)
}

func testCopy(f *fixture) {
	data, past, future := makeData(2<<20), time.Now().Add(-time.Hour), time.Now().Add(time.Hour)
	f.expectError(http.StatusNotFound, "NoSuchKey")(f.copyFrom(f, "copy", s3.CopyObjectInput{}))
	source, err := f.put(sourceKey, data, s3.PutObjectInput{Metadata: map[string]string{"old": "1"}})
	require.NoError(f, err)
	requireCopy := func(target *fixture, key string, input s3.CopyObjectInput, expectedMetadata map[string]string) *s3.GetObjectOutput {
		f.Helper()
		output, err := target.copyFrom(f, key, input)
		require.NoError(f, err)
		actual, object, err := target.get(key, s3.GetObjectInput{})
		require.NoError(f, err)
		require.True(f, slices.Equal(data, actual))
		require.Equal(f, []any{source.ETag, source.ETag, expectedMetadata}, []any{output.CopyObjectResult.ETag, object.ETag, object.Metadata})
		return object
	}
	oldMetadata, newMetadata := map[string]string{"old": "1"}, map[string]string{"new": "2"}
	replace := s3.CopyObjectInput{MetadataDirective: types.MetadataDirectiveReplace, Metadata: newMetadata}
	for _, target := range []*fixture{f, f.withNewBucket("-second")} {
		require.Equal(f, source.ChecksumCRC32, requireCopy(target, "copy", s3.CopyObjectInput{}, oldMetadata).ChecksumCRC32)
		require.Equal(f, source.ChecksumCRC32, requireCopy(target, "copy", replace, newMetadata).ChecksumCRC32)
		requireCopy(target, "copy", s3.CopyObjectInput{CopySourceIfMatch: source.ETag, CopySourceIfUnmodifiedSince: &past}, oldMetadata)
		object := requireCopy(target, "copy", s3.CopyObjectInput{ChecksumAlgorithm: types.ChecksumAlgorithmSha256}, oldMetadata)
		require.True(f, object.ChecksumSHA256 != nil && object.ChecksumCRC32 == nil)
		for _, input := range []s3.CopyObjectInput{
			{CopySourceIfMatch: aws.String(`"0"`)}, {CopySourceIfNoneMatch: source.ETag}, {CopySourceIfModifiedSince: &future},
			{CopySourceIfUnmodifiedSince: &past}, {IfNoneMatch: aws.String("*")}, {CopySourceIfMatch: source.ETag, IfMatch: aws.String(`"0"`)},
		} {
			f.expectError(http.StatusPreconditionFailed, "PreconditionFailed")(target.copyFrom(f, "copy", input))
		}
	}
	f.expectError(http.StatusBadRequest, "InvalidRequest")(f.copyFrom(f, sourceKey, s3.CopyObjectInput{}))
	requireCopy(f, sourceKey, replace, newMetadata)

	own := f.withNewBucket("-own")
	key, err := f.cluster.NewClient().CreateKey(f.ctx, api.KeyOptions{Grants: map[string]api.Access{*own.bucket: api.AccessWrite}})
	require.NoError(f, err)
	f.expectError(http.StatusForbidden, "AccessDenied")(own.withKey(key.ID, key.Secret.Reveal()).copyFrom(f, "copy", s3.CopyObjectInput{}))
}

func testPartCopy(f *fixture) {
	data := makeData(partSize + 10)
	etag := f.mustPut(sourceKey, data)
	for _, target := range []*fixture{f, f.withNewBucket("-second")} {
		for _, algorithm := range []types.ChecksumAlgorithm{"", types.ChecksumAlgorithmCrc64nvme} {
			upload := target.createUpload("copy", s3.CreateMultipartUploadInput{ChecksumAlgorithm: algorithm})
			copyPart := func(number int32, selected, condition *string) (*s3.UploadPartCopyOutput, error) {
				return f.s3.UploadPartCopy(f.ctx, &s3.UploadPartCopyInput{
					Bucket: target.bucket, Key: upload.key, UploadId: upload.id, PartNumber: &number,
					CopySource: f.formatCopySource(), CopySourceRange: selected, CopySourceIfMatch: condition,
				})
			}
			f.expectError(http.StatusPreconditionFailed, "PreconditionFailed")(copyPart(1, nil, aws.String(`"0"`)))
			for _, invalid := range []string{"bytes=1-", "bytes=0-5242890"} {
				f.expectError(http.StatusBadRequest, "InvalidArgument")(copyPart(1, &invalid, nil))
			}
			for index, selected := range []*string{nil, aws.String("bytes=3-9")} {
				output, err := copyPart(int32(index+1), selected, etag)
				require.NoError(f, err)
				upload.parts = append(upload.parts, types.CompletedPart{PartNumber: aws.Int32(int32(index + 1)), ETag: output.CopyPartResult.ETag})
			}
			output, err := upload.complete(s3.CompleteMultipartUploadInput{}, upload.parts...)
			require.NoError(f, err)
			require.Equal(f, algorithm != "", output.ChecksumCRC64NVME != nil)
			target.requireContent("copy", slices.Concat(data, data[3:10])) // The SDK verifies the checksum.
		}
	}
}

func testCopyOfBusySource(f *fixture) {
	f.mustPut(sourceKey, makeData(1))
	ctx, cancel := context.WithCancel(f.ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer cancel()
	writer.Go(func() {
		for size := 2; ctx.Err() == nil; size++ {
			_, _ = f.put(sourceKey, makeData(size), s3.PutObjectInput{})
		}
	})
	for range 20 {
		_, err := f.copyFrom(f, "copy", s3.CopyObjectInput{MetadataDirective: types.MetadataDirectiveReplace})
		require.NoError(f, err)
		data, _, err := f.get("copy", s3.GetObjectInput{})
		require.NoError(f, err)
		require.Equal(f, makeData(len(data)), data)
	}
}

func testStreamedCopyOfAnAbsentSource(f *fixture) {
	store := f.cluster.NewClient()
	source, target := store.Allocation(*f.withNewBucket("-source").bucket), store.Allocation(*f.bucket)
	for condition, expected := range map[client.Condition]error{
		{}: client.ErrNotFound, {IfExists: true}: client.ErrConditionFailed, {IfVersion: 1}: client.ErrConditionFailed,
	} {
		_, err := target.CopyFrom(f.ctx, source, "absent", "copy", client.CopyOptions{Source: condition})
		require.ErrorIs(f, err, expected)
	}
}

func testEditOmitsTheOldChecksum(f *fixture) {
	_, err := f.put("file", makeData(1), s3.PutObjectInput{ContentType: aws.String("text/plain")})
	require.NoError(f, err)
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	info, err := allocation.Stat(f.ctx, "file")
	require.NoError(f, err)
	require.Contains(f, info.Attributes, "x-amz-checksum-crc32")
	_, err = allocation.PutBytes(f.ctx, "file", makeData(2), client.PutOptions{Attributes: info.Attributes})
	require.NoError(f, err)
	_, output, err := f.get("file", s3.GetObjectInput{})
	require.NoError(f, err)
	require.Equal(f, "text/plain", *output.ContentType)
	require.Nil(f, output.ChecksumCRC32)
}

func testMetadataCopyKeepsLaterSaves(f *fixture) {
	f.cluster.MustRun("allocation", "set", *f.bucket, "--conflict-mode", "last-writer-wins")
	f.mustPut(sourceKey, makeData(1))
	ctx, cancel := context.WithCancel(f.ctx)
	var copier sync.WaitGroup
	defer copier.Wait()
	defer cancel()
	copier.Go(func() {
		for ctx.Err() == nil {
			if _, err := f.copyFrom(f, sourceKey, s3.CopyObjectInput{MetadataDirective: types.MetadataDirectiveReplace}); err != nil {
				assert.ErrorContains(f, err, "SlowDown")
			}
		}
	})
	for size := 2; size < 300; size++ {
		f.mustPut(sourceKey, makeData(size))
	}
	cancel()
	copier.Wait()
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	info, err := allocation.Stat(f.ctx, sourceKey)
	require.NoError(f, err)
	for info.Size > 1 {
		previous, err := allocation.AtVersion(info.Version-1).Stat(f.ctx, sourceKey)
		require.NoError(f, err)
		require.LessOrEqual(f, previous.Size, info.Size, "version %d reverts a save", info.Version)
		require.GreaterOrEqual(f, previous.Size, info.Size-1, "version %d reverts a save of its own batch", previous.Version)
		info = previous
	}
}
