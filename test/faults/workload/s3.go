package workload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/test/faults/record"
)

// s3Outcomes maps S3's error codes. A response to HEAD has no body, so the SDK derives its code from the status.
var s3Outcomes = map[string]record.Outcome{
	"NoSuchKey": record.OutcomeNotFound, "NotFound": record.OutcomeNotFound,
	"NoSuchBucket":       record.OutcomeNoAllocation,
	"PreconditionFailed": record.OutcomeConditionFailed,
	"OperationAborted":   record.OutcomeConflict,
	"InvalidRange":       record.OutcomeInvalidRange,
	"ServiceUnavailable": record.OutcomeUnavailable, "SlowDown": record.OutcomeUnavailable,
	"InternalError": record.OutcomeUnknown, "InternalServerError": record.OutcomeUnknown,
}

// s3Frontend is the AWS SDK, on one gateway.
type s3Frontend struct{ client *s3.Client }

func newS3Frontend(endpoint string, config client.Config) s3Frontend {
	return s3Frontend{s3.New(s3.Options{
		BaseEndpoint: &endpoint, Region: "us-east-1", UsePathStyle: true,
		// A retry is a second operation, which could be applied too.
		Retryer:    aws.NopRetryer{},
		HTTPClient: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: workerCount}},
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: config.AccessKey, SecretAccessKey: config.SecretKey.Reveal()}, nil
		}),
	})}
}

func (s3Frontend) classifyError(err error) record.Outcome {
	if response, found := errors.AsType[smithy.APIError](err); found {
		if outcome, found := s3Outcomes[response.ErrorCode()]; found {
			return outcome
		}
		return record.OutcomeUnexpected
	}
	if failure, found := errors.AsType[*net.OpError](err); found && failure.Op == "dial" {
		return record.OutcomeUnavailable
	}
	return record.OutcomeUnknown
}

func (f s3Frontend) executeRequest(ctx context.Context, request *record.Request) (record.Response, error) {
	switch request.Kind {
	case record.KindPut, record.KindDelete, record.KindCopy, record.KindMultipart:
		return f.executeWrite(ctx, request)
	case record.KindList:
		return f.listObjects(ctx, request)
	case record.KindStat:
		output, err := f.client.HeadObject(ctx, &s3.HeadObjectInput{
			Bucket: &request.Allocation, Key: new(formatPath(request.Directory, request.Path)),
		})
		if err != nil {
			return record.Response{}, err
		}
		file := makeFile(request.Path, aws.ToString(output.ETag), aws.ToInt64(output.ContentLength), 0)
		return addAttributes(record.Response{Outcome: record.OutcomeOK, Files: []record.File{file}}, "", output.Metadata), nil
	default:
		return f.getObject(ctx, request)
	}
}

func (f s3Frontend) executeWrite(ctx context.Context, request *record.Request) (record.Response, error) {
	change := request.Changes[0]
	key := new(formatPath(request.Directory, change.Path))
	var ifMatch, ifNoneMatch *string
	switch condition := findCondition(request, change.Path); {
	case condition.IfAbsent:
		ifNoneMatch = new("*")
	case condition.IfExists:
		ifMatch = new("*")
	case condition.IfETag != "":
		ifMatch = &condition.IfETag
	}
	switch request.Kind {
	case record.KindDelete:
		_, err := f.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &request.Allocation, Key: key, IfMatch: ifMatch})
		return record.Response{Outcome: record.OutcomeOK}, err
	case record.KindCopy:
		source := request.Allocation + "/" + formatPath(request.Directory, change.Source)
		_, err := f.client.CopyObject(ctx, &s3.CopyObjectInput{
			Bucket: &request.Allocation, Key: key, CopySource: &source, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch,
		})
		return record.Response{Outcome: record.OutcomeOK}, err
	case record.KindMultipart:
		return f.uploadParts(ctx, change.Value, &s3.CompleteMultipartUploadInput{
			Bucket: &request.Allocation, Key: key, IfMatch: ifMatch, IfNoneMatch: ifNoneMatch,
		})
	}
	output, err := f.client.PutObject(ctx, &s3.PutObjectInput{
		Bucket: &request.Allocation, Key: key, Body: newContentReader(change.Value), IfMatch: ifMatch, IfNoneMatch: ifNoneMatch,
		Metadata: makeAttributes("", change.Value),
	}, getStallGate(ctx).wrapHTTPClient)
	if err != nil {
		return record.Response{}, err
	}
	return makePutResponse(change.Value, aws.ToString(output.ETag), 0), nil
}

// uploadParts adds the upload's ID and parts to completion, and sends it.
func (f s3Frontend) uploadParts(
	ctx context.Context, value record.Value, completion *s3.CompleteMultipartUploadInput,
) (record.Response, error) {
	bucket, key := completion.Bucket, completion.Key
	upload, err := f.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{
		Bucket: bucket, Key: key, Metadata: makeAttributes("", value),
	})
	if err != nil {
		return record.Response{}, err
	}
	completion.UploadId, completion.MultipartUpload = upload.UploadId, new(types.CompletedMultipartUpload)
	for index, content := range splitParts(value) {
		number := new(int32(index + 1))
		part, err := f.client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: bucket, Key: key, UploadId: upload.UploadId, PartNumber: number, Body: bytes.NewReader(content),
		})
		if err != nil {
			return record.Response{}, err
		}
		completion.MultipartUpload.Parts = append(completion.MultipartUpload.Parts, types.CompletedPart{PartNumber: number, ETag: part.ETag})
	}
	getStallGate(ctx).waitForResumption()
	output, err := f.client.CompleteMultipartUpload(ctx, completion)
	if err == nil {
		return makePutResponse(value, aws.ToString(output.ETag), 0), nil
	}
	if f.classifyError(err).IsAnswer() {
		recordAbortTime(ctx)
		_, _ = f.client.AbortMultipartUpload(
			ctx, &s3.AbortMultipartUploadInput{Bucket: bucket, Key: key, UploadId: upload.UploadId},
		) // It only frees space.
	}
	return record.Response{}, err
}

func (f s3Frontend) getObject(ctx context.Context, request *record.Request) (record.Response, error) {
	input := &s3.GetObjectInput{Bucket: &request.Allocation, Key: new(formatPath(request.Directory, request.Path))}
	if request.Kind == record.KindGetRange {
		input.Range = new(fmt.Sprintf("bytes=%d-%d", request.Offset, request.Offset+request.Length-1))
	}
	output, err := f.client.GetObject(ctx, input)
	if err != nil {
		return record.Response{}, err
	}
	defer output.Body.Close()
	size := aws.ToInt64(output.ContentLength)
	if _, total, found := strings.Cut(aws.ToString(output.ContentRange), "/"); found {
		size, _ = strconv.ParseInt(total, 10, 64) // A malformed size is 0, which contradicts the body.
	}
	data, err := io.ReadAll(output.Body)
	// A streaming reader has already used the bytes before a failure, so wrong ones are reported as a response.
	if err != nil && isRangeOfOneValue(data, request.Offset) {
		return record.Response{}, err
	}
	response := makeDataResponse(request, makeFile(request.Path, aws.ToString(output.ETag), size, 0), data)
	return addAttributes(response, "", output.Metadata), nil
}

func (f s3Frontend) listObjects(ctx context.Context, request *record.Request) (record.Response, error) {
	output, err := f.client.ListObjectsV2(ctx, &s3.ListObjectsV2Input{Bucket: &request.Allocation, Prefix: new(request.Name + "/")})
	if err != nil {
		return record.Response{}, err
	}
	response := record.Response{Outcome: record.OutcomeOK}
	for _, object := range output.Contents {
		addListedFile(&response, request.Directory, aws.ToString(object.Key), makeFile(0, aws.ToString(object.ETag), aws.ToInt64(object.Size), 0))
	}
	return response, nil
}
