package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

const cppUserAgent = "aws-sdk-cpp/1.11.747"

// asForkedCpp is asAttempt for the SDK for C++, whose forked processes draw equal invocation IDs.
func (f *fixture) asForkedCpp(attempt int) *fixture {
	return f.asAttempt(attempt).withChangedRequests(func(r *http.Request) { r.Header.Set("User-Agent", cppUserAgent) })
}

func testReusedInvocationIDBeginsANewCall(f *fixture) {
	job := f.asForkedCpp(1)
	input := &s3.CopyObjectInput{Bucket: f.bucket, Key: aws.String("report"), CopySource: aws.String(*f.bucket + "/draft")}
	for _, size := range []int{1, 1, 2, 1 << 20} {
		job.mustPut("draft", makeData(size))
		_, err := job.s3.CopyObject(f.ctx, input)
		require.NoError(f, err)
		require.NoError(f, job.deleteKey("draft"))
		f.requireContent("report", makeData(size))
		f.requireAbsent("draft")
	}
}

// The jobs' first attempts fail at different gateways. Only a save after the later one overlaps the repetition.
func testForkedJobInheritsNoFailedStart(f *fixture) {
	refuseAttempt := func(gateway *fixture, key string) {
		_, err := gateway.asForkedCpp(1).put(key, makeData(2), s3.PutObjectInput{ContentMD5: aws.String("1B2M2Y8AsgTpgAmY7PhCfg==")})
		f.requireError(err, http.StatusBadRequest, "BadDigest")
		time.Sleep(overlapMargin)
	}
	for key, gateways := range map[string][2]*fixture{"forward": {f, f.withSecondGateway()}, "reverse": {f.withSecondGateway(), f}} {
		refuseAttempt(gateways[0], key)
		f.mustPut(key, makeData(3))
		time.Sleep(overlapMargin)
		refuseAttempt(gateways[1], key)
		f.asForkedCpp(2).mustPut(key, makeData(2))
		f.requireContent(key, makeData(2))

		overlappedKey := key + "-overlapped"
		refuseAttempt(gateways[0], overlappedKey)
		refuseAttempt(gateways[1], overlappedKey)
		f.mustPut(overlappedKey, makeData(3))
		_, err := f.asForkedCpp(2).put(overlappedKey, makeData(2), s3.PutObjectInput{})
		f.requireError(err, http.StatusConflict, "OperationAborted")
		f.requireContent(overlappedKey, makeData(3))
	}
}

func testOvertakenAttemptOfCppIsNotApplied(f *fixture) {
	f.mustPut("file", makeData(1))
	delayed := f.asAttempt(1).withChangedRequests(func(r *http.Request) {
		r.Header.Set("User-Agent", cppUserAgent)
		time.Sleep(3 * time.Second) // The SDK's timeout.
		require.NoError(f, f.asForkedCpp(2).deleteKey("file"))
		f.mustPut("file", makeData(2))
	})
	f.requireError(delayed.deleteKey("file"), http.StatusInternalServerError, "InternalError")
	f.requireContent("file", makeData(2))
}

// Each repetition may be that of another process's call, whose first attempt has reached no gateway.
func testRepetitionOfCppSucceedsOnlyIfItsEffectHolds(f *fixture) {
	copyInput := &s3.CopyObjectInput{Bucket: f.bucket, Key: aws.String("copy"), CopySource: aws.String(*f.bucket + "/source")}
	deletions := &types.Delete{Objects: []types.ObjectIdentifier{{Key: aws.String("listed")}}}
	f.mustPut("source", makeData(1))
	for changedKey, sendWrite := range map[string]func(job *fixture) error{
		"deleted": func(job *fixture) error { return job.deleteKey("deleted") },
		"listed": func(job *fixture) error {
			_, err := job.s3.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: f.bucket, Delete: deletions})
			return err
		},
		"put": func(job *fixture) error {
			_, err := job.put("put", makeData(1), s3.PutObjectInput{Metadata: map[string]string{"shot": "7"}})
			return err
		},
		"source": func(job *fixture) error {
			_, err := job.s3.CopyObject(f.ctx, copyInput)
			return err
		},
	} {
		require.NoError(f, sendWrite(f.asForkedCpp(1)), changedKey)
		require.NoError(f, sendWrite(f.asForkedCpp(2)), changedKey)
		f.mustPut(changedKey, makeData(2))
		f.requireError(sendWrite(f.asForkedCpp(2)), http.StatusInternalServerError, "InternalError")
		f.requireContent(changedKey, makeData(2))
	}

	// The first attempt of the second call is applied without its ID, and its response is lost.
	f.asForkedCpp(1).mustPut("file", makeData(1))
	etag := f.asForkedCpp(1).mustPut("file", makeData(2))
	require.Equal(f, etag, f.asForkedCpp(2).mustPut("file", makeData(2)))
	_, err := f.asForkedCpp(2).put("file", makeData(2), s3.PutObjectInput{Metadata: map[string]string{"shot": "8"}})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
}

// A proxy without a pool closes its connection as soon as it has the answer, possibly before the handler returns.
func testReusedInvocationIDOnClosingConnections(f *fixture) {
	job := f.asAttempt(1).withChangedRequests(func(r *http.Request) {
		r.Header.Set("User-Agent", cppUserAgent)
		r.Close = true
	})
	for index := range 100 {
		target := fmt.Sprint("report-", index)
		input := &s3.CopyObjectInput{Bucket: f.bucket, Key: &target, CopySource: aws.String(*f.bucket + "/draft")}
		for size := range 2 {
			f.mustPut("draft", makeData(size))
			_, err := job.s3.CopyObject(f.ctx, input)
			require.NoError(f, err)
		}
	}
}

// asRecordedCpp is asForkedCpp(1), and stores each request in last.
func (f *fixture) asRecordedCpp(last **http.Request) *fixture {
	return f.asAttempt(1).withChangedRequests(func(r *http.Request) {
		r.Header.Set("User-Agent", cppUserAgent)
		*last = r
	})
}

// sendCopy sends the signed request to the second gateway, as a proxy does after a lost response.
func (f *fixture) sendCopy(request *http.Request) (status int) {
	copied := request.Clone(f.ctx)
	copied.Host, copied.URL.Host = request.URL.Host, strings.TrimPrefix(f.cluster.GetManifest().S3Endpoints[1], "http://")
	response, err := http.DefaultClient.Do(copied)
	require.NoError(f, err)
	require.NoError(f, response.Body.Close())
	return response.StatusCode
}

func testProxysCopyOfCppDeletesNoLaterSave(f *fixture) {
	var request *http.Request
	job := f.asRecordedCpp(&request)
	requireRefusedCopy := func(key string, loseResponse func()) {
		f.mustPut(key, makeData(1))
		require.NoError(f, job.deleteKey(key))
		f.withSecondGateway().mustPut(key, makeData(2))
		loseResponse()
		require.Equal(f, http.StatusInternalServerError, f.sendCopy(request), key)
		f.requireContent(key, makeData(2))
	}
	requireRefusedCopy("killed", func() { f.cluster.Kill("gateway-0"); f.cluster.Start("gateway-0") })
	requireRefusedCopy("delayed", func() { time.Sleep(2 * time.Second) })
	// No gateway remembers the first call, but this one is signed after its result.
	require.NoError(f, job.deleteKey("killed"))
	f.requireAbsent("killed")
}

// No gateway remembers an answer to the first attempt, whose copy comes last.
func testLateCopyOfCppDeletesNoLaterSave(f *fixture) {
	signedAt := time.Now().Add(3 * time.Second)
	requests := map[string]**http.Request{"fast-clock": new(*http.Request), "repeated": new(*http.Request)}
	require.NoError(f, f.asRecordedCpp(requests["fast-clock"]).withSigningTime(signedAt).deleteKey("fast-clock"))
	require.NoError(f, f.asRecordedCpp(requests["repeated"]).deleteKey("repeated"))
	require.NoError(f, f.asForkedCpp(2).deleteKey("repeated"))
	f.cluster.Kill("gateway-0")
	f.cluster.Start("gateway-0")
	time.Sleep(time.Until(signedAt))
	for key, request := range requests {
		f.withSecondGateway().mustPut(key, makeData(2))
		require.Equal(f, http.StatusInternalServerError, f.sendCopy(*request), key)
		f.withSecondGateway().requireContent(key, makeData(2))
	}
}

// A proxy has sent one attempt to two gateways, of which the first handles it last.
func testRefusalHoldsForAProxysCopy(f *fixture) {
	allocation, sender := f.cluster.NewClient().Allocation(*f.bucket), f.asAttempt(1)
	for key, settings := range map[string]client.SettingsUpdate{"quota": {QuotaBytes: new(int64(1))}, "read-only": {ReadOnly: new(true)}} {
		require.NoError(f, allocation.UpdateSettings(f.ctx, settings))
		_, err := sender.put(key, makeData(2), s3.PutObjectInput{})
		require.ErrorContains(f, err, "StatusCode: 403")
		require.NoError(f, allocation.UpdateSettings(f.ctx, client.SettingsUpdate{QuotaBytes: new(int64(0)), ReadOnly: new(false)}))
		_, err = sender.put(key, makeData(2), s3.PutObjectInput{})
		require.Error(f, err)
		f.requireAbsent(key)
	}

	f.mustPut("claim", nil)
	claim := s3.PutObjectInput{IfNoneMatch: aws.String("*")}
	_, err := sender.put("claim", makeData(1), claim)
	f.requireError(err, http.StatusPreconditionFailed, "PreconditionFailed")
	require.NoError(f, f.deleteKey("claim"))
	_, err = sender.put("claim", makeData(1), claim)
	require.Error(f, err)
	f.requireAbsent("claim")
}

// asUnsignedCpp is asForkedCpp(1) with a fixed signing time and no signed content, so that equal calls have one signature.
// It uses the gateways in turn.
func (f *fixture) asUnsignedCpp(machine string) *fixture {
	// A time in the future keeps a slow test from resembling an overtaken attempt.
	signedAt, endpoints, requestCount := time.Now().Add(time.Minute), f.cluster.GetManifest().S3Endpoints, 0
	return f.asAttempt(1).withChangedRequests(func(r *http.Request) {
		r.Header.Set("User-Agent", cppUserAgent)
		r.Header.Set("X-Forwarded-For", machine)
		requestCount++
		r.Host, r.URL.Host = r.URL.Host, strings.TrimPrefix(endpoints[requestCount%len(endpoints)], "http://")
	}).withSigningTime(signedAt).withOptions(func(options *s3.Options) {
		options.RequestChecksumCalculation = aws.RequestChecksumCalculationWhenRequired
		options.APIOptions = append(options.APIOptions, v4.SwapComputePayloadSHA256ForUnsignedPayloadMiddleware)
	})
}

func (f *fixture) withSigningTime(signedAt time.Time) *fixture {
	// The schemes have the former signer.
	return f.withOptions(func(options *s3.Options) { options.HTTPSignerV4, options.AuthSchemes = fixedTimeSigner{signedAt}, nil })
}

type fixedTimeSigner struct{ signedAt time.Time }

func (s fixedTimeSigner) SignHTTP(
	ctx context.Context, credentials aws.Credentials, r *http.Request, payloadHash, service, region string, _ time.Time,
	options ...func(*v4.SignerOptions),
) error {
	return v4.NewSigner().SignHTTP(ctx, credentials, r, payloadHash, service, region, s.signedAt, options...)
}

// The second deletion has the bytes of the first, as a proxy's copy has.
func testPromptCopyOfCppReplacesNoSaveOfAnotherClient(f *fixture) {
	for key, saver := range map[string]*fixture{
		"other-sdk": f, "other-machine": f.asUnsignedCpp("192.0.2.2"), "other-key": f.withNewKey().asUnsignedCpp("192.0.2.1"),
	} {
		job := f.asUnsignedCpp("192.0.2.1")
		job.mustPut(key, makeData(1))
		require.NoError(f, job.deleteKey(key))
		saver.mustPut(key, makeData(3))
		f.requireError(job.deleteKey(key), http.StatusInternalServerError, "InternalError")
		f.requireContent(key, makeData(3))
	}

	// A proxy's copy has the same content, so a request with other content is a new call.
	job := f.asUnsignedCpp("192.0.2.1")
	job.mustPut("unsigned", []byte("first"))
	f.mustPut("unsigned", makeData(1))
	job.mustPut("unsigned", []byte("other"))
	f.requireContent("unsigned", []byte("other"))
}

// Two forked jobs that each store and delete one key send the same requests, and the second deletion must be applied.
func TestKnownBugPromptCopyOfACppAttemptReplacesASaveOfItsOwnMachine(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Controllers: 1}), "film")
	job := f.asUnsignedCpp("192.0.2.1")
	require.NoError(t, job.deleteKey("file"))
	job.mustPut("file", makeData(1))
	if job.deleteKey("file") != nil {
		t.Skip("the copy has arrived too late to show the bug")
	}
	f.requireAbsent("file")
	t.Skip("known bug: a proxy's copy within 2 s is taken for the call of a forked process, if that may have made the save")
}

// The call of a forked process whose first attempt has reached no gateway sends the same requests, and must not succeed without an effect.
func TestKnownBugRepetitionOfCppLacksItsResultAfterAChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	f.asForkedCpp(1).mustPut("file", makeData(1))
	f.mustPut("file", makeData(2))
	_, err := f.asForkedCpp(2).put("file", makeData(1), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	t.Skip("known bug: a repetition by the SDK for C++ gets 500 instead of the recorded result if its key has changed")
}
