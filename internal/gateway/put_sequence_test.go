package gateway_test

import (
	"bufio"
	"bytes"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"
)

// sendAsFFmpeg sends a PUT, and closes its output. The result waits for the status.
func (f *fixture) sendAsFFmpeg(key string, content []byte) (getStatus func() int) {
	signed, err := s3.NewPresignClient(f.s3).PresignPutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f, err)
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPut, signed.URL, bytes.NewReader(content))
	require.NoError(f, err)
	request.Header.Set("User-Agent", "Lavf/59.27.100")
	socket, err := net.Dial("tcp", request.URL.Host)
	require.NoError(f, err)
	f.Cleanup(func() { socket.Close() })
	require.NoError(f, request.Write(socket))
	require.NoError(f, socket.(*net.TCPConn).CloseWrite())
	return func() int {
		response, err := http.ReadResponse(bufio.NewReader(socket), request)
		require.NoError(f, err)
		defer response.Body.Close()
		return response.StatusCode
	}
}

func testFFmpegPutsConflictOnlyWithOtherWriters(f *fixture) {
	const frameCount = 20
	for _, hasOtherSave := range []bool{false, true} {
		f.pauseProcesses("gateway-0")
		var frames []func() int
		for index := range frameCount {
			frames = append(frames, f.sendAsFFmpeg("frame", makeData(index+1)))
		}
		expectedContent, expectedStatus := makeData(frameCount), http.StatusOK
		if hasOtherSave {
			time.Sleep(overlapMargin)
			expectedContent, expectedStatus = makeData(100), http.StatusConflict
			f.withSecondGateway().mustPut("frame", expectedContent)
		}
		f.cluster.Resume("gateway-0")
		lastStatus := 0
		for _, getStatus := range frames {
			lastStatus = getStatus()
		}
		require.Equal(f, expectedStatus, lastStatus)
		f.requireContent("frame", expectedContent)
	}
}
