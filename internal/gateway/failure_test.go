package gateway_test

import (
	"bytes"
	"io"
	"net/http"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/erasure"
)

func testTwoGateways(f *fixture) {
	gateways := []*fixture{f, f.withSecondGateway()}
	for index := range 20 {
		gateways[index%2].mustPut("file", makeData(index))
		gateways[(index+1)%2].requireContent("file", makeData(index))
	}
}

// largeSize exceeds what sockets and the gateway's read-ahead can buffer.
const largeSize = 64 << 20

// beginUpload sends half of a large body. The caller writes the rest, or closes the pipe early.
func beginUpload(f *fixture, key string) (remainder []byte, body *io.PipeWriter, result <-chan error) {
	data, outcome := makeData(largeSize), make(chan error, 1)
	reader, writer := io.Pipe()
	go func() {
		_, err := f.withChangedRequests(func(r *http.Request) { r.Body = reader }).put(key, data, s3.PutObjectInput{})
		outcome <- err
	}()
	_, err := writer.Write(data[:largeSize/2])
	require.NoError(f, err)
	return data[largeSize/2:], writer, outcome
}

func testOverlappingWrites(f *fixture) {
	remainder, body, result := beginUpload(f, "file")
	f.withSecondGateway().mustPut("file", makeData(1))
	_, _ = body.Write(remainder)
	body.Close()
	err := <-result
	f.requireError(err, http.StatusConflict, "OperationAborted")
	require.ErrorContains(f, err, "last-writer-wins")
	f.requireContent("file", makeData(1))
}

func testInterruptedUpload(f *fixture) {
	f.mustPut("file", makeData(1))
	_, body, result := beginUpload(f, "file")
	body.Close()
	require.Error(f, <-result)
	f.requireContent("file", makeData(1))
}

func testOutage(f *fixture) {
	data := makeData(largeSize)
	f.mustPut("file", data)
	download, err := f.s3.GetObject(f.ctx, &s3.GetObjectInput{Bucket: f.bucket, Key: aws.String("file")})
	require.NoError(f, err)
	defer download.Body.Close()
	requireHeadBucketWithFourPausedNodes(f)
	f.cluster.Kill("node-0", "node-1", "node-2", "node-3", "node-4")

	received, err := io.ReadAll(download.Body)
	require.ErrorIs(f, err, io.ErrUnexpectedEOF)
	require.True(f, bytes.HasPrefix(data, received))
	_, err = f.put("other", makeData(2*erasure.StripeSize), s3.PutObjectInput{})
	f.requireError(err, http.StatusServiceUnavailable, "ServiceUnavailable")
	_, err = f.asAttempt(2).put("other", makeData(1), s3.PutObjectInput{})
	f.requireError(err, http.StatusInternalServerError, "InternalError")
	_, _, err = f.asAttempt(2).get("file", s3.GetObjectInput{})
	f.requireError(err, http.StatusServiceUnavailable, "ServiceUnavailable")
}
