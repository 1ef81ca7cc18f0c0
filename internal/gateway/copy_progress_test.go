package gateway

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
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

func TestOldSDKForCppGetsItsErrorInTheStatus(t *testing.T) {
	endpoint := *newSlowCopyClient(t).Options().BaseEndpoint
	expectedStatuses := map[string]int{"1.8.186": http.StatusConflict, "1.9.379": http.StatusConflict, "1.10.57": http.StatusOK}
	for version, expected := range expectedStatuses {
		for _, query := range []string{"", "?uploadId=0a"} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, endpoint+"/film/conflicting"+query, http.NoBody)
			require.NoError(t, err)
			request.Header.Set("User-Agent", "aws-sdk-cpp/"+version+" Linux/6.1 x86_64 GCC/10.3.0")
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, expected, response.StatusCode, "version=%s query=%s", version, query)
		}
	}
}

// startSteppedCopy sends a copy that ends with a conflict once steps is closed. Each value in steps ages it by prefixByteInterval.
func startSteppedCopy(t *testing.T, userAgent string) (connection net.Conn, steps chan struct{}) {
	steps = make(chan struct{})
	sdk := newClientOfHandler(t, func(ctx context.Context, httpRequest *http1.Request, response *http1.Response) {
		r := &request{Request: httpRequest, ctx: ctx, response: response, startTime: time.Now()}
		assert.NoError(t, r.parseTarget(nil))
		k := &keepAlive{request: r, lastInterimTime: r.startTime, timer: time.NewTimer(time.Hour)}
		var age time.Duration
		for range steps {
			age += prefixByteInterval
			k.lastInterimTime = time.Now().Add(-age - time.Millisecond)
			if k.sendIfDue(); k.prefixByteCount == 0 {
				age = 0
			}
		}
		r.sendError(convertError(client.ErrConcurrentWrite))
	})
	connection, err := net.Dial("tcp", strings.TrimPrefix(*sdk.Options().BaseEndpoint, "http://"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = fmt.Fprintf(connection, "PUT /film/copy HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nUser-Agent: %s\r\n\r\n", userAgent)
	require.NoError(t, err)
	return connection, steps
}

func requireReceivedText(t *testing.T, connection net.Conn, expected string) {
	received := make([]byte, len(expected))
	_, err := io.ReadFull(connection, received)
	require.NoError(t, err)
	require.Equal(t, expected, string(received))
}

func TestSlowCopyRestartsAShortReadTimeoutAndKeepsItsStatus(t *testing.T) {
	prefix := strings.Split("HTTP/1.1 ", "")
	for userAgent, expectedTexts := range map[string][]string{"other": prefix, "Botocore/1": append(prefix, "100 Continue\r\n\r\n", "H")} {
		connection, steps := startSteppedCopy(t, userAgent)
		func() {
			defer close(steps)
			for _, expected := range expectedTexts {
				steps <- struct{}{}
				requireReceivedText(t, connection, expected)
			}
		}()
		requireReceivedText(t, connection, "HTTP/1.1 409 Conflict\r\n"[len(expectedTexts)%(len(prefix)+1):])
	}
}

func TestKnownBugLongCopyByAnUnknownClientBecomesSilent(t *testing.T) {
	connection, steps := startSteppedCopy(t, "other")
	for range 10 * time.Minute / prefixByteInterval {
		steps <- struct{}{}
	}
	close(steps)
	// No interim response has arrived in 10 minutes. If one has, the bug is fixed: update the README.
	requireReceivedText(t, connection, "HTTP/1.1 409 Conflict\r\n")
	t.Skip("known bug: after 41 s, a CopyObject sends nothing that would restart the read timeout of an unknown client")
}
