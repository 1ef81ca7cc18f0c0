package gateway_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

// TestS3 runs every case on one cluster, each in its own bucket.
func TestS3(t *testing.T) {
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
	cluster := clustertest.Start(t, clustertest.Options{Nodes: 10, Gateways: 2, Controllers: 1})
	for _, test := range []struct {
		name string
		run  func(*fixture)
	}{
		// These two repeat an unknown first attempt, which needs a cluster without a recent crash of a gateway.
		{"overtaken-attempt", testOvertakenAttemptOfCppIsNotApplied}, {"copied-repetition", testProxysCopyOfARepetitionHasNoConflict},
		{"forked-failed-start", testForkedJobInheritsNoFailedStart},
		{"buckets", testBuckets}, {"sizes", testSizes}, {"keys", testKeys}, {"metadata", testMetadata},
		{"ranges", testRanges}, {"read-conditions", testReadConditions}, {"write-conditions", testWriteConditions},
		{"checksums", testChecksums}, {"listing", testListing}, {"refusals", testRefusals},
		{"authentication", testAuthentication}, {"grants", testGrants}, {"two-gateways", testTwoGateways},
		{"overlapping-writes", testOverlappingWrites}, {"interrupted-upload", testInterruptedUpload},
		{"multipart", testMultipart}, {"multipart-checksums", testMultipartChecksums}, {"multipart-listings", testMultipartListings},
		{"copy", testCopy}, {"part-copy", testPartCopy}, {"delete-objects", testDeleteObjects}, {"listing-version-1", testListingVersion1},
		{"bucket-pages", testBucketPages}, {"presigned-urls", testPresignedURLs}, {"virtual-hosts", testVirtualHosts},
		{"line-breaks", testLineBreaksStayInTheirHeader},
		{"headers-without-effect", testHeadersWithoutEffect}, {"xml-characters", testKeysThatXMLCannotExpress},
		{"signature-variants", testSignatureVariants}, {"optional-parts", testOptionalRequestParts}, {
			"presigned-checksums", testPresignedChecksums,
		},
		{"overlapping-uploads", testOverlappingUploads}, {"modified-since-the-future", testModifiedSinceTheFuture},
		{"revocation", testRevocationEndsRunningRequests}, {"key-without-grant", testKeyWithoutGrantIsRefusedBeforeItsBody},
		{"prefix-calls", testEveryCallWithAPrefixKey}, {"prefix-results", testPrefixKeyStaysInItsPrefixes}, {"expired-key", testExpiredKey},
		{"abandoned-writes", testAbandonedWrites}, {"misread-requests", testMisreadRequests}, {"ambiguous-hosts", testAmbiguousHosts},
		{"rclone-listing", testListingMakesRcloneEncodeKeys}, {"deleted-bucket", testHeadBucketSeesDeletion},
		{"equal-md5", testUploadsWithEqualMD5Conflict}, {"busy-metadata", testMetadataCopyKeepsLaterSaves},
		{"busy-source", testCopyOfBusySource}, {"copied-parts", testMetadataCopyKeepsParts},
		{"kept-attributes", testEditOmitsTheOldChecksum}, {"upload-order", testUploadsAreListedByCreationTime},
		{"absent-source", testStreamedCopyOfAnAbsentSource}, {"late-deletion", testWriteCountsFromItsArrival},
		{"abandoned-lookup", testWriteAbandonedDuringLookup}, {"dropped-key", testBodyIsReadWithoutACachedKey},
		{"defective-s3fs", testDefectiveS3fsMayOnlyRead}, {"stopping-gateway", testStoppingGatewayIsNotCounted},
		{"ffmpeg-puts", testFFmpegPutsConflictOnlyWithOtherWriters}, {"repeated-checksums", testRepetitionsReturnTheirChecksums},
		{"unanswered-expectation", testUnansweredExpectationCountsFromItsHeader},
		{"equal-uploads", testEqualUploadsDoNotConflict}, {"colliding-writes", testEqualMD5HidesNoConflict},
		{"fragmented-source", testPartCopiesLeaveExtentsForFurtherParts}, {"closed-connection", testWritesWithoutAWaitingClient},
		{"repeated-puts", testRepeatedPutsAndDeletions}, {"repeated-copies", testRepeatedCopies},
		{"repeated-multipart", testRepeatedMultipartCalls}, {"abandoned-last-writer", testAbandonedWritesWithLastWriterWins},
		{"abandoned-part", testAbandonedPartReplacesNoLaterPart},
		{"pooled-ffmpeg-puts", testFFmpegPutsOnPooledConnectionsAreStored}, {"proxied-ffmpeg-puts", testFFmpegPutsOfTwoMachinesConflict},
		{"interrupted-attempt", testRepetitionBeginsWithAnInterruptedAttempt}, {"refused-attempt", testRepetitionBeginsWithARefusedAttempt},
		{"gradual-arrival", testGradualArrivalInAPauseReplacesNoSave}, {"hidden-attributes", testMetadataCopyKeepsHiddenAttributes},
		{"reused-invocation", testReusedInvocationIDBeginsANewCall}, {"duplicated-refusal", testRefusalHoldsForAProxysCopy},
		{"running-attempt", testRepetitionBeginsWithARunningAttempt}, {"ambiguous-result", testRepetitionOfCppSucceedsOnlyIfItsEffectHolds},
		{"balanced-frames", testFFmpegFramesAreOrderedAcrossGateways}, {"balanced-conflict", testFFmpegFrameOfAnotherGatewayHidesNoConflict},
		{"copied-attempt", testProxysCopyOfCppDeletesNoLaterSave}, {"recreated-bucket", testRepetitionInARecreatedBucketReplacesNoSave},
		{"closing-proxy", testReusedInvocationIDOnClosingConnections}, {"prompt-copy", testPromptCopyOfCppReplacesNoSaveOfAnotherClient},
		{"lost-attempt", testRepetitionOfALostAttemptReplacesNoSave}, {"late-copy", testLateCopyOfCppDeletesNoLaterSave},
		{"crashed-gateway", testRepetitionAfterACrashReplacesNoChangeOfItsAccessKey},
		{"own-file-after-crash", testKnownBugRepetitionAfterACrashRefusesItsOwnFile},
		{"pruned-deletion-after-crash", testRepetitionAfterACrashUndoesNoPrunedDeletion},
		{"sequential-save-in-pause", testKnownBugPausedGatewayRefusesASequentialSave},
		{"paused-frame", testFrameAtAPausedGatewayBeginsWithItsConnection},
		{"audit-log", testBucketActionsAreLogged}, {"controller-outage", testBucketCallsWithoutControllers},
		{"outage", testOutage}, // last, because it kills nodes
	} {
		t.Run(test.name, func(t *testing.T) { test.run(newFixture(t, cluster, test.name)) })
	}
}

func newFixture(t *testing.T, cluster *clustertest.Cluster, bucket string) *fixture {
	f := &fixture{T: t, ctx: t.Context(), cluster: cluster, bucket: &bucket}
	manifest := cluster.GetManifest()
	f.s3 = newS3Client(manifest.S3Endpoints[0], manifest.AccessKey, manifest.SecretKey)
	_, err := f.s3.CreateBucket(f.ctx, &s3.CreateBucketInput{Bucket: f.bucket})
	require.NoError(t, err)
	return f
}

type fixture struct {
	*testing.T
	ctx     context.Context
	cluster *clustertest.Cluster
	s3      *s3.Client
	bucket  *string
}

// newS3Client has the SDK's default checksum settings, and no retries.
func newS3Client(endpoint, accessKey, secretKey string) *s3.Client {
	return s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "eu-south-2", Retryer: aws.NopRetryer{},
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: accessKey, SecretAccessKey: secretKey}, nil
		}),
	})
}

func (f *fixture) withKey(accessKey, secretKey string) *fixture {
	other := *f
	other.s3 = newS3Client(*f.s3.Options().BaseEndpoint, accessKey, secretKey)
	return &other
}

// withNewKey uses another access key that may write the bucket.
func (f *fixture) withNewKey() *fixture {
	key, err := f.cluster.NewClient().CreateKey(f.ctx, client.KeyOptions{Grants: map[string]client.Access{*f.bucket: client.AccessWrite}})
	require.NoError(f, err)
	return f.withKey(key.ID, key.Secret.Reveal())
}

func (f *fixture) withOptions(change func(*s3.Options)) *fixture {
	other := *f
	other.s3 = s3.New(f.s3.Options(), change)
	return &other
}

func (f *fixture) withSecondGateway() *fixture {
	return f.withOptions(func(options *s3.Options) { options.BaseEndpoint = &f.cluster.GetManifest().S3Endpoints[1] })
}

// withChangedRequests edits each request after it is signed.
func (f *fixture) withChangedRequests(change func(*http.Request)) *fixture {
	return f.withOptions(func(options *s3.Options) {
		options.HTTPClient = smithyhttp.ClientDoFunc(func(request *http.Request) (*http.Response, error) {
			change(request)
			return http.DefaultClient.Do(request)
		})
	})
}

func (f *fixture) put(key string, data []byte, input s3.PutObjectInput) (*s3.PutObjectOutput, error) {
	input.Bucket, input.Key, input.Body = f.bucket, &key, bytes.NewReader(data)
	return f.s3.PutObject(f.ctx, &input)
}

func (f *fixture) mustPut(key string, data []byte) (etag *string) {
	f.Helper()
	output, err := f.put(key, data, s3.PutObjectInput{})
	require.NoError(f, err)
	return output.ETag
}

func (f *fixture) get(key string, input s3.GetObjectInput) ([]byte, *s3.GetObjectOutput, error) {
	input.Bucket, input.Key = f.bucket, &key
	output, err := f.s3.GetObject(f.ctx, &input)
	if err != nil {
		return nil, nil, err
	}
	defer output.Body.Close()
	data, err := io.ReadAll(output.Body)
	return data, output, err
}

func (f *fixture) requireContent(key string, expected []byte) {
	f.Helper()
	actual, _, err := f.get(key, s3.GetObjectInput{})
	require.NoError(f, err)
	require.True(f, bytes.Equal(expected, actual), "key %q has %d bytes that differ from the expected %d", key, len(actual), len(expected))
}

func (f *fixture) requireAbsent(key string) {
	f.Helper()
	_, _, err := f.get(key, s3.GetObjectInput{})
	f.requireError(err, http.StatusNotFound, "NoSuchKey")
}

func (f *fixture) requireError(err error, expectedStatus int, expectedCode string) {
	f.Helper()
	var response *smithyhttp.ResponseError
	var failure smithy.APIError
	require.ErrorAs(f, err, &response)
	require.ErrorAs(f, err, &failure)
	require.Equal(f, expectedStatus, response.HTTPStatusCode(), err)
	require.Equal(f, expectedCode, failure.ErrorCode(), err)
}

// listPages returns the keys and then the common prefixes of each page, joined with spaces.
func (f *fixture) listPages(input s3.ListObjectsV2Input) (pages []string) {
	f.Helper()
	input.Bucket = f.bucket
	for paginator := s3.NewListObjectsV2Paginator(f.s3, &input); paginator.HasMorePages(); {
		page, err := paginator.NextPage(f.ctx)
		require.NoError(f, err)
		var names []string
		for _, object := range page.Contents {
			names = append(names, *object.Key)
		}
		for _, prefix := range page.CommonPrefixes {
			names = append(names, *prefix.Prefix)
		}
		require.Len(f, names, int(*page.KeyCount))
		pages = append(pages, strings.Join(names, " "))
	}
	return pages
}

func makeData(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}
