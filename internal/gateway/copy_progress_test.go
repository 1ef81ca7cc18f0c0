package gateway

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
	"github.com/picoleta/ostraka/internal/gateway/http1"
)

// newSlowCopyClient returns a client of a server whose copies have outlasted earlyHeaderDelay.
func newSlowCopyClient(t *testing.T) *s3.Client {
	serveCopy := func(ctx context.Context, httpRequest *http1.Request, response *http1.Response) {
		r := &request{Request: httpRequest, ctx: ctx, response: response, startTime: time.Now().Add(-2 * earlyHeaderDelay)}
		assert.NoError(t, r.parseTarget(nil))
		k := &keepAlive{request: r, lastInterimTime: r.startTime, timer: time.NewTimer(time.Hour)}
		k.sendIfDue()
		switch r.key {
		case "refused":
			r.sendError(errPreconditionFailed)
		case "conflicting":
			r.sendError(convertError(client.ErrConcurrentWrite))
		default:
			r.sendDocument(http.StatusOK, newCopyDocument("CopyObjectResult", "0a", time.Now()))
		}
	}
	return newClientOfHandler(t, serveCopy)
}

func newClientOfHandler(t *testing.T, serve func(context.Context, *http1.Request, *http1.Response)) *s3.Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	config := http1.Config{
		Handler: serve, MaxConnections: 10, StallTimeout: time.Minute, IdleTimeout: time.Minute, ShutdownTimeout: time.Minute,
		Logger: slog.New(slog.DiscardHandler),
	}
	result := make(chan error, 1)
	go func() { result <- http1.Serve(t.Context(), listener, config) }()
	t.Cleanup(func() { require.NoError(t, <-result) })

	return s3.New(s3.Options{
		BaseEndpoint: aws.String("http://" + listener.Addr().String()), UsePathStyle: true, Region: "ostraka", Retryer: aws.NopRetryer{},
		Credentials: aws.AnonymousCredentials{},
	})
}

func TestSlowCopyReportsItsConflictInTheStatus(t *testing.T) {
	input := &s3.CopyObjectInput{Bucket: aws.String("film"), Key: aws.String("conflicting"), CopySource: aws.String("other/source")}
	_, err := newSlowCopyClient(t).CopyObject(t.Context(), input)
	var response *smithyhttp.ResponseError
	require.ErrorAs(t, err, &response)
	require.Equal(t, http.StatusConflict, response.HTTPStatusCode())
}

func TestSlowPartCopySendsAnEarlyHeader(t *testing.T) {
	output, err := newSlowCopyClient(t).UploadPartCopy(t.Context(), &s3.UploadPartCopyInput{
		Bucket: aws.String("film"), Key: aws.String("copy"), CopySource: aws.String("other/source"),
		UploadId: aws.String("0a"), PartNumber: aws.Int32(1),
	})
	require.NoError(t, err)
	require.Equal(t, []string{"chunked"}, middleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).TransferEncoding)
}

func TestSlowCopySendsItsOutcomeAfterAnEarlyHeader(t *testing.T) {
	sdk := s3.New(newSlowCopyClient(t).Options(), s3.WithAPIOptions(middleware.AddUserAgentKey("aws-sdk-cpp")))
	input := &s3.CopyObjectInput{Bucket: aws.String("film"), Key: aws.String("copy"), CopySource: aws.String("other/source")}
	output, err := sdk.CopyObject(t.Context(), input)
	require.NoError(t, err)
	require.Equal(t, `"0a"`, *output.CopyObjectResult.ETag)
	require.Equal(t, []string{"chunked"}, middleware.GetRawResponse(output.ResultMetadata).(*smithyhttp.Response).TransferEncoding)
	input.Key = aws.String("refused")
	_, err = sdk.CopyObject(t.Context(), input)
	require.ErrorContains(t, err, "PreconditionFailed")
}

func TestSlowCopyRestartsTheReadTimeoutOfBotocoreAndKeepsItsStatus(t *testing.T) {
	for userAgent, expected := range map[string][]int{"Botocore": {http.StatusContinue}, "aws-cli": {http.StatusContinue}, "other": nil} {
		var interimStatuses []int
		ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got1xxResponse: func(status int, _ textproto.MIMEHeader) error {
			interimStatuses = append(interimStatuses, status)
			return nil
		}})
		input := &s3.CopyObjectInput{Bucket: aws.String("film"), Key: aws.String("conflicting"), CopySource: aws.String("other/source")}
		_, err := newSlowCopyClient(t).CopyObject(ctx, input, s3.WithAPIOptions(middleware.AddUserAgentKeyValue(userAgent, "1")))
		var response *smithyhttp.ResponseError
		require.ErrorAs(t, err, &response)
		require.Equal(t, http.StatusConflict, response.HTTPStatusCode())
		require.Equal(t, expected, interimStatuses, userAgent)
	}
}

func TestSlowCompletionSendsAnEarlyHeaderWithoutMovingData(t *testing.T) {
	headerReceived := make(chan struct{})
	sdk := newClientOfHandler(t, func(ctx context.Context, httpRequest *http1.Request, response *http1.Response) {
		r := &request{Request: httpRequest, ctx: ctx, response: response, startTime: time.Now().Add(-earlyHeaderDelay)}
		assert.NoError(t, r.parseTarget(nil))
		r.sendError(convertError(r.runWithKeepAlive(func() error {
			select {
			case <-headerReceived:
				return client.ErrConcurrentWrite
			case <-time.After(20 * time.Second):
				return context.DeadlineExceeded
			}
		})))
	})
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{GotFirstResponseByte: func() { close(headerReceived) }})
	_, err := sdk.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: aws.String("film"), Key: aws.String("scene"), UploadId: aws.String("0a"),
	})
	require.ErrorContains(t, err, "OperationAborted")
}

func TestSlowCompletionByAnUnknownClientReportsItsErrorInTheStatus(t *testing.T) {
	target := *newSlowCopyClient(t).Options().BaseEndpoint + "/film/conflicting?uploadId=0a"
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, target, http.NoBody)
	require.NoError(t, err)
	request.Header.Set("User-Agent", "s3fs/1.97 (commit hash unknown; OpenSSL)")
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusConflict, response.StatusCode)
}
