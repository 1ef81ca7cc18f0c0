package gateway_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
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
	// A repetition still gets the recorded result.
	job.mustPut("file", makeData(1))
	f.mustPut("file", makeData(2))
	f.asForkedCpp(2).mustPut("file", makeData(1))
	f.requireContent("file", makeData(2))
}

func testOvertakenAttemptOfCppIsNotApplied(f *fixture) {
	f.mustPut("file", makeData(1))
	delayed := f.asAttempt(1).withChangedRequests(func(r *http.Request) {
		r.Header.Set("User-Agent", cppUserAgent)
		time.Sleep(3 * time.Second) // The SDK's timeout.
		require.NoError(f, f.asForkedCpp(2).deleteKey("file"))
		f.mustPut("file", makeData(2))
	})
	f.requireError(delayed.deleteKey("file"), http.StatusConflict, "OperationAborted")
	f.requireContent("file", makeData(2))
}

func TestKnownBugRepetitionWithAReusedInvocationIDIsNotApplied(t *testing.T) {
	t.Parallel()
	f := newFixture(t, clustertest.Start(t, clustertest.Options{Gateways: 2, Controllers: 1}), "film")
	require.NoError(t, f.asForkedCpp(1).deleteKey("file"))
	f.mustPut("file", makeData(1))
	// The first attempt of another process's call has reached no member.
	require.NoError(t, f.asForkedCpp(2).deleteKey("file"))
	f.requireContent("file", makeData(1))
	t.Skip("known bug: a repetition gets the result of an earlier call with its invocation ID")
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
