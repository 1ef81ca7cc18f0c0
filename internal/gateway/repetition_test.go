package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go/middleware"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// asAttempt sends each request as that attempt of one invocation. Repetitions go to the second gateway.
func (f *fixture) asAttempt(attempt int) *fixture {
	if attempt > 1 {
		f = f.withSecondGateway()
	}
	setHeaders := middleware.FinalizeMiddlewareFunc("attempt", func(
		ctx context.Context, input middleware.FinalizeInput, next middleware.FinalizeHandler,
	) (middleware.FinalizeOutput, middleware.Metadata, error) {
		header := input.Request.(*smithyhttp.Request).Header
		header.Set("Amz-Sdk-Invocation-Id", "invocation")
		header.Set("Amz-Sdk-Request", fmt.Sprintf("attempt=%d; max=3", attempt))
		return next.HandleFinalize(ctx, input)
	})
	return f.withOptions(s3.WithAPIOptions(func(stack *middleware.Stack) error {
		return stack.Finalize.Insert(setHeaders, "Signing", middleware.Before)
	}))
}

func testRepeatedPutsAndDeletions(f *fixture) {
	for _, size := range []int{10, 1 << 20} {
		key, input := fmt.Sprint(size), s3.PutObjectInput{IfNoneMatch: aws.String("*")}
		first, err := f.asAttempt(1).put(key, makeData(size), input)
		require.NoError(f, err)
		f.mustPut(key, makeData(1))
		repeated, err := f.asAttempt(2).put(key, makeData(size), input)
		require.NoError(f, err)
		require.Equal(f, []*string{first.ETag, first.ChecksumCRC32}, []*string{repeated.ETag, repeated.ChecksumCRC32})
		// A proxy repeats a request without counting it.
		f.asAttempt(1).mustPut(key, makeData(size))
		_, err = f.asAttempt(2).put(key, makeData(size+1), s3.PutObjectInput{})
		f.requireError(err, http.StatusBadRequest, "IdempotentParameterMismatch")
		f.requireContent(key, makeData(1))
	}
	deletions := &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("a")}, {Key: aws.String("b")}}}
	for attemptIndex, expected := range []string{"10 1048576", "10 1048576 a b c"} {
		for _, key := range []string{"a", "b", "c"} {
			f.mustPut(key, nil)
		}
		require.NoError(f, f.asAttempt(attemptIndex+1).deleteKey("c"))
		output, err := f.asAttempt(attemptIndex+1).s3.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: deletions})
		require.NoError(f, err)
		require.Len(f, output.Deleted, 2)
		require.Equal(f, []string{expected}, f.listPages(s3.ListObjectsV2Input{}))
	}
}

func testRepeatedCopies(f *fixture) {
	copyTo := func(attempt int, key string) (*s3.CopyObjectOutput, error) {
		input := &s3.CopyObjectInput{Bucket: f.bucket, Key: &key, CopySource: aws.String(*f.bucket + "/source")}
		return f.asAttempt(attempt).s3.CopyObject(f.ctx, input)
	}
	etag := f.mustPut("source", makeData(1))
	for attemptIndex := range 3 {
		output, err := copyTo(attemptIndex+1, "copy")
		require.NoError(f, err)
		require.Equal(f, etag, output.CopyObjectResult.ETag)
		f.requireContent("copy", makeData(1))
		if f.mustPut("source", makeData(2)); attemptIndex > 0 {
			require.NoError(f, f.deleteKey("source"))
		}
	}

	// The refusal of a repetition holds for a first attempt that arrives later, but not for a further repetition.
	_, err := copyTo(2, "refused")
	f.requireError(err, http.StatusNotFound, "NoSuchKey")
	f.mustPut("source", makeData(3))
	_, err = copyTo(1, "refused")
	require.Error(f, err)
	f.requireAbsent("refused")
	_, err = copyTo(3, "refused")
	require.NoError(f, err)
	f.requireContent("refused", makeData(3))
}

func testRepeatedMultipartCalls(f *fixture) {
	key := aws.String("file")
	var uploadIDs [2]*string
	for index := range uploadIDs {
		upload, err := f.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key})
		require.NoError(f, err)
		uploadIDs[index] = upload.UploadId
	}
	for attemptIndex, expected := range [][]byte{makeData(1), makeData(2)} {
		sender := f.asAttempt(attemptIndex + 1).s3
		part, err := sender.UploadPart(f.ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: key, UploadId: uploadIDs[0], PartNumber: aws.Int32(1), Body: bytes.NewReader(makeData(1)),
		})
		require.NoError(f, err)
		_, err = sender.CompleteMultipartUpload(f.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: key, UploadId: uploadIDs[0],
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: aws.Int32(1), ETag: part.ETag}}},
		})
		require.NoError(f, err)
		_, err = sender.AbortMultipartUpload(f.ctx, &s3.AbortMultipartUploadInput{Bucket: f.bucket, Key: key, UploadId: uploadIDs[1]})
		require.NoError(f, err)
		f.requireContent(*key, expected)
		f.mustPut(*key, makeData(2))
	}
}

func testAbandonedWritesWithLastWriterWins(f *fixture) {
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	require.NoError(f, allocation.UpdateSettings(f.ctx, client.SettingsUpdate{LastWriterWins: new(true)}))
	f.mustPut("file", makeData(1))
	requireLaterSaveSurvives(f, (*net.TCPConn).CloseWrite)
}

func testAbandonedPartReplacesNoLaterPart(f *fixture) {
	key := aws.String("file")
	upload, err := f.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: f.bucket, Key: key})
	require.NoError(f, err)
	uploadPart := func(sender *fixture, size int) error {
		_, err := sender.s3.UploadPart(f.ctx, &s3.UploadPartInput{
			Bucket: f.bucket, Key: key, UploadId: upload.UploadId, PartNumber: aws.Int32(1), Body: bytes.NewReader(makeData(size)),
		})
		return err
	}
	abandoning := f.withPausedGateway(func(socket *net.TCPConn) error {
		time.Sleep(overlapMargin)
		return errors.Join(socket.CloseWrite(), uploadPart(f.withSecondGateway(), 2))
	})
	f.requireError(uploadPart(abandoning, 1), http.StatusConflict, "OperationAborted")
}

func testRepetitionsReturnTheirChecksums(f *fixture) {
	source, err := f.put("source", makeData(10), s3.PutObjectInput{ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme})
	require.NoError(f, err)
	require.NotNil(f, source.ChecksumCRC64NVME)
	key, copySource := aws.String("file"), aws.String(*f.bucket+"/source")
	upload, err := f.s3.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{
		Bucket: f.bucket, Key: key, ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
	})
	require.NoError(f, err)
	part := types.CompletedPart{PartNumber: aws.Int32(2)}
	for attempt := 1; attempt <= 2; attempt++ {
		output, err := f.asAttempt(attempt).s3.UploadPartCopy(f.ctx, &s3.UploadPartCopyInput{
			Bucket: f.bucket, Key: key, UploadId: upload.UploadId, PartNumber: part.PartNumber, CopySource: copySource,
		})
		require.NoError(f, err)
		require.Equal(f, source.ChecksumCRC64NVME, output.CopyPartResult.ChecksumCRC64NVME)
		part.ETag, part.ChecksumCRC64NVME = output.CopyPartResult.ETag, source.ChecksumCRC64NVME
	}
	// The later attempts find their files replaced.
	for attempt := 1; attempt <= 2; attempt++ {
		completed, err := f.asAttempt(attempt).s3.CompleteMultipartUpload(f.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: f.bucket, Key: key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{part}},
		})
		require.NoError(f, err)
		require.Equal(f, source.ChecksumCRC64NVME, completed.ChecksumCRC64NVME)
		copied, err := f.asAttempt(attempt).s3.CopyObject(f.ctx, &s3.CopyObjectInput{
			Bucket: f.bucket, Key: key, CopySource: copySource, ChecksumAlgorithm: types.ChecksumAlgorithmCrc64nvme,
		})
		require.NoError(f, err)
		require.Equal(f, source.ChecksumCRC64NVME, copied.CopyObjectResult.ChecksumCRC64NVME)
		f.mustPut(*key, makeData(2))
	}
}

// A user who saves the first content again sends the same bytes.
func TestKnownBugRepetitionWithoutInvocationIDReplacesALaterSave(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	unidentified := f.withOptions(s3.WithAPIOptions(func(stack *middleware.Stack) error {
		_, err := stack.Build.Remove("ClientRequestID")
		return err
	}))
	unidentified.mustPut("file", makeData(1))
	f.mustPut("file", makeData(2))
	unidentified.mustPut("file", makeData(1))
	f.requireContent("file", makeData(1))
	t.Skip("known bug: a repetition without an invocation ID is a new write")
}
