package gateway_test

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
)

const partSize = client.MinPartSize

// testUpload records the parts of a multipart upload as they are stored.
type testUpload struct {
	f         *fixture
	key, id   *string
	algorithm types.ChecksumAlgorithm
	parts     []types.CompletedPart
}

func (f *fixture) createUpload(key string, input s3.CreateMultipartUploadInput) *testUpload {
	f.Helper()
	input.Bucket, input.Key = f.bucket, &key
	output, err := f.s3.CreateMultipartUpload(f.ctx, &input)
	require.NoError(f, err)
	return &testUpload{f: f, key: &key, id: output.UploadId, algorithm: output.ChecksumAlgorithm}
}

func (u *testUpload) putPart(through *fixture, number int32, data []byte) (*s3.UploadPartOutput, error) {
	return through.s3.UploadPart(u.f.ctx, &s3.UploadPartInput{
		Bucket: u.f.bucket, Key: u.key, UploadId: u.id, PartNumber: &number, Body: bytes.NewReader(data), ChecksumAlgorithm: u.algorithm,
	})
}

func (u *testUpload) appendPart(through *fixture, data []byte) {
	u.f.Helper()
	number := int32(len(u.parts) + 1)
	output, err := u.putPart(through, number, data)
	require.NoError(u.f, err)
	u.parts = append(u.parts, types.CompletedPart{
		PartNumber: &number, ETag: output.ETag, ChecksumCRC32: output.ChecksumCRC32, ChecksumSHA256: output.ChecksumSHA256,
	})
}

func (u *testUpload) complete(
	input s3.CompleteMultipartUploadInput, parts ...types.CompletedPart,
) (*s3.CompleteMultipartUploadOutput, error) {
	input.Bucket, input.Key, input.UploadId, input.MultipartUpload = u.f.bucket, u.key, u.id, &types.CompletedMultipartUpload{Parts: parts}
	return u.f.s3.CompleteMultipartUpload(u.f.ctx, &input)
}

func (u *testUpload) abort() (*s3.AbortMultipartUploadOutput, error) {
	return u.f.s3.AbortMultipartUpload(u.f.ctx, &s3.AbortMultipartUploadInput{Bucket: u.f.bucket, Key: u.key, UploadId: u.id})
}

// expectError returns a function that takes the results of a call.
func (f *fixture) expectError(status int, code string) func(any, error) {
	return func(_ any, err error) {
		f.Helper()
		f.requireError(err, status, code)
	}
}

func testMultipart(f *fixture) {
	first, last := makeData(partSize), makeData(100)
	upload := f.createUpload("a +/file", s3.CreateMultipartUploadInput{
		ContentType: aws.String("video/mp4"), Metadata: map[string]string{"shot": "7"},
	})
	_, err := upload.putPart(f, 1, last) // replaced below
	require.NoError(f, err)
	upload.appendPart(f.withSecondGateway(), first)
	upload.appendPart(f, last)
	upload.appendPart(f, nil)
	parts, none := upload.parts, s3.CompleteMultipartUploadInput{}

	f.expectError(http.StatusBadRequest, "InvalidArgument")(upload.putPart(f, client.MaxPartNumber+1, nil))
	f.expectError(http.StatusBadRequest, "MalformedXML")(upload.complete(none))
	f.expectError(http.StatusBadRequest, "EntityTooSmall")(upload.complete(none, parts...))
	f.expectError(http.StatusBadRequest, "InvalidPartOrder")(upload.complete(none, parts[1], parts[0]))
	for _, part := range []types.CompletedPart{
		{PartNumber: aws.Int32(1), ETag: parts[1].ETag}, {PartNumber: aws.Int32(9), ETag: parts[0].ETag},
		{PartNumber: aws.Int32(1), ETag: parts[0].ETag, ChecksumCRC32: parts[1].ChecksumCRC32},
	} {
		f.expectError(http.StatusBadRequest, "InvalidPart")(upload.complete(none, part))
	}
	f.expectError(http.StatusBadRequest, "InvalidRequest")(
		upload.complete(s3.CompleteMultipartUploadInput{MpuObjectSize: aws.Int64(1)}, parts[0]),
	)
	f.expectError(http.StatusPreconditionFailed,
		"PreconditionFailed")(upload.complete(s3.CompleteMultipartUploadInput{IfMatch: parts[0].ETag}, parts[0]))
	f.requireAbsent(*upload.key)

	firstSum, lastSum := md5.Sum(first), md5.Sum(last)
	for range 2 { // The second call is the retry of a client that lost the response.
		output, err := upload.complete(s3.CompleteMultipartUploadInput{IfNoneMatch: aws.String("*"), MpuObjectSize: aws.Int64(partSize + 100)},
			parts[:2]...)
		require.NoError(f, err)
		require.Equal(f, fmt.Sprintf(`"%x-2"`, md5.Sum(append(firstSum[:], lastSum[:]...))), *output.ETag)
	}
	f.requireContent(*upload.key, slices.Concat(first, last))
	data, output, err := f.get(*upload.key, s3.GetObjectInput{PartNumber: aws.Int32(2)})
	require.NoError(f, err)
	require.Equal(f, []any{last, int32(2), "video/mp4", map[string]string{"shot": "7"}}, []any{
		data, *output.PartsCount, *output.ContentType, output.Metadata,
	})
	_, _, err = f.get(*upload.key, s3.GetObjectInput{PartNumber: aws.Int32(3)})
	f.requireError(err, http.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber")

	// s3fs sends this header when it renames a large file.
	aborted := f.withOptions(s3.WithAPIOptions(smithyhttp.SetHeaderValue("x-amz-metadata-directive", "REPLACE"))).createUpload(*upload.key,
		s3.CreateMultipartUploadInput{})
	_, err = aborted.abort()
	require.NoError(f, err)
	requireEnded := f.expectError(http.StatusNotFound, "NoSuchUpload")
	requireEnded(upload.complete(none, parts[0]))
	requireEnded(aborted.complete(none, parts[:2]...))
	requireEnded(aborted.putPart(f, 1, last))
	requireEnded(aborted.abort())
}

func testMultipartChecksums(f *fixture) {
	first, last := makeData(partSize), makeData(100)
	encode := base64.StdEncoding.EncodeToString
	whole := encode(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(slices.Concat(first, last))))
	firstSum, lastSum := sha256.Sum256(first), sha256.Sum256(last)
	composite := sha256.Sum256(append(firstSum[:], lastSum[:]...))
	withoutChecksums := f.withOptions(func(options *s3.Options) {
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
	})

	upload := f.createUpload("full", s3.CreateMultipartUploadInput{
		ChecksumAlgorithm: types.ChecksumAlgorithmCrc32, ChecksumType: types.ChecksumTypeFullObject,
	})
	upload.algorithm = types.ChecksumAlgorithmSha1
	f.expectError(http.StatusBadRequest, "InvalidRequest")(upload.putPart(f, 1, last))
	upload.algorithm = ""
	upload.appendPart(f, first)
	upload.appendPart(withoutChecksums, last)
	for _, input := range []s3.CompleteMultipartUploadInput{
		{ChecksumCRC32: aws.String("AAAAAA==")}, {ChecksumType: types.ChecksumTypeComposite},
	} {
		f.expectError(http.StatusBadRequest, "BadDigest")(upload.complete(input, upload.parts...))
	}
	output, err := upload.complete(s3.CompleteMultipartUploadInput{ChecksumCRC32: &whole, ChecksumType: types.ChecksumTypeFullObject},
		upload.parts...)
	require.NoError(f, err)
	require.Equal(f, whole, *output.ChecksumCRC32)

	upload = f.createUpload("composite", s3.CreateMultipartUploadInput{ChecksumAlgorithm: types.ChecksumAlgorithmSha256})
	upload.appendPart(f, first)
	upload.appendPart(f, last)
	_, err = upload.complete(s3.CompleteMultipartUploadInput{}, upload.parts...)
	require.NoError(f, err)
	_, object, err := f.get("composite", s3.GetObjectInput{})
	require.NoError(f, err)
	require.Equal(f, []any{encode(composite[:]) + "-2", types.ChecksumTypeComposite}, []any{*object.ChecksumSHA256, object.ChecksumType})

	f.expectError(http.StatusBadRequest, "InvalidRequest")(f.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: upload.key, ChecksumAlgorithm: types.ChecksumAlgorithmSha256, ChecksumType: types.ChecksumTypeFullObject,
	}))
}

func testMultipartListings(f *fixture) {
	var expected []string
	var upload *testUpload
	for _, key := range []string{"a", "a", "a", "b/1", "b/2", "c"} {
		upload = f.createUpload(key, s3.CreateMultipartUploadInput{})
		expected = append(expected, key+" "+*upload.id)
	}
	var actual []string
	input := &s3.ListMultipartUploadsInput{Bucket: f.bucket, Delimiter: aws.String("/"), MaxUploads: aws.Int32(2)}
	for paginator := s3.NewListMultipartUploadsPaginator(f.s3, input); paginator.HasMorePages(); {
		page, err := paginator.NextPage(f.ctx)
		require.NoError(f, err)
		for _, listed := range page.Uploads {
			actual = append(actual, *listed.Key+" "+*listed.UploadId)
		}
		for _, prefix := range page.CommonPrefixes {
			actual = append(actual, *prefix.Prefix)
		}
	}
	require.Equal(f, slices.Replace(expected, 3, 5, "b/"), actual)

	for size := range 5 {
		upload.appendPart(f, makeData(size))
	}
	var parts []types.CompletedPart
	paginator := s3.NewListPartsPaginator(f.s3, &s3.ListPartsInput{
		Bucket: f.bucket, Key: upload.key, UploadId: upload.id, MaxParts: aws.Int32(2),
	})
	for range 3 {
		page, err := paginator.NextPage(f.ctx)
		require.NoError(f, err)
		for _, part := range page.Parts {
			parts = append(parts, types.CompletedPart{PartNumber: part.PartNumber, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32})
		}
	}
	require.False(f, paginator.HasMorePages())
	require.Equal(f, upload.parts, parts)
}

// collidingContents are a published MD5 collision.
var collidingContents = []string{
	"TEXTCOLLBYfGiJUETHQ4hAcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak",
	"TEXTCOLLBYfGiJUETHQ4hEcKSMd5zYpgqf1YRDhkmxHkhPWptrkoyz28wnI9V0aHeAuaKnak",
}

func testUploadsWithEqualMD5Conflict(f *fixture) {
	contents := collidingContents
	var uploads []*testUpload
	for _, content := range contents {
		upload := f.createUpload("file", s3.CreateMultipartUploadInput{})
		upload.appendPart(f, []byte(content))
		uploads = append(uploads, upload)
	}
	require.Equal(f, uploads[0].parts[0].ETag, uploads[1].parts[0].ETag)
	// A repeated completion has the result of the first.
	for range 2 {
		_, err := uploads[0].complete(s3.CompleteMultipartUploadInput{}, uploads[0].parts...)
		require.NoError(f, err)
		_, err = uploads[1].complete(s3.CompleteMultipartUploadInput{}, uploads[1].parts...)
		f.requireError(err, http.StatusConflict, "OperationAborted")
	}
	f.requireContent("file", []byte(contents[0]))
}

func testMetadataCopyKeepsParts(f *fixture) {
	upload := f.createUpload(sourceKey, s3.CreateMultipartUploadInput{})
	upload.appendPart(f, makeData(partSize))
	upload.appendPart(f, makeData(3))
	_, err := upload.complete(s3.CompleteMultipartUploadInput{}, upload.parts...)
	require.NoError(f, err)
	_, err = f.copyFrom(f, sourceKey, s3.CopyObjectInput{MetadataDirective: types.MetadataDirectiveReplace})
	require.NoError(f, err)
	data, _, err := f.get(sourceKey, s3.GetObjectInput{PartNumber: aws.Int32(2)})
	require.NoError(f, err)
	require.Equal(f, makeData(3), data)
}

func testUploadsAreListedByCreationTime(f *fixture) {
	var expected, actual []string
	for _, gateway := range []*fixture{f, f.withSecondGateway(), f} {
		expected = append(expected, *gateway.createUpload("file", s3.CreateMultipartUploadInput{}).id)
	}
	page, err := f.s3.ListMultipartUploads(f.ctx, &s3.ListMultipartUploadsInput{Bucket: f.bucket})
	require.NoError(f, err)
	for _, upload := range page.Uploads {
		actual = append(actual, *upload.UploadId)
	}
	require.Equal(f, expected, actual)
}
