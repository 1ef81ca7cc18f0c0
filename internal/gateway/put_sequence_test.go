package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/testing/clustertest"
)

func (f *fixture) newFFmpegRequest(key string, content []byte) *http.Request {
	signed, err := s3.NewPresignClient(f.s3).PresignPutObject(f.ctx, &s3.PutObjectInput{Bucket: f.bucket, Key: &key})
	require.NoError(f, err)
	request, err := http.NewRequestWithContext(f.ctx, http.MethodPut, signed.URL, bytes.NewReader(content))
	require.NoError(f, err)
	request.Header.Set("User-Agent", "Lavf/59.27.100")
	return request
}

func (f *fixture) dialHost(request *http.Request) net.Conn {
	socket, err := net.Dial("tcp", request.URL.Host)
	require.NoError(f, err)
	f.Cleanup(func() { socket.Close() })
	return socket
}

func (f *fixture) readStatus(socket net.Conn, request *http.Request) (status int) {
	response, err := http.ReadResponse(bufio.NewReader(socket), request)
	require.NoError(f, err)
	defer response.Body.Close()
	return response.StatusCode
}

// sendAsFFmpeg sends a PUT, and closes its output. The result waits for the status.
func (f *fixture) sendAsFFmpeg(key string, content []byte) (getStatus func() int) {
	request := f.newFFmpegRequest(key, content)
	request.Close = true
	socket := f.dialHost(request)
	require.NoError(f, request.Write(socket))
	require.NoError(f, socket.(*net.TCPConn).CloseWrite())
	return func() int { return f.readStatus(socket, request) }
}

// A reverse proxy forwards each PUT on any connection of its pool, including one that it has opened earlier and not used yet.
func testFFmpegPutsOnPooledConnectionsAreStored(f *fixture) {
	var pool [3]net.Conn
	for index := range pool {
		pool[index] = f.dialHost(f.newFFmpegRequest("frame", nil))
	}
	for index, step := range []struct {
		connectionIndex int
		isLastRequest   bool
	}{{2, false}, {1, false}, {0, false}, {2, false}, {0, true}, {1, false}} {
		content, socket := makeData(index+1), pool[step.connectionIndex]
		request := f.newFFmpegRequest("frame", content)
		request.Close = step.isLastRequest
		require.NoError(f, request.Write(socket))
		require.Equal(f, http.StatusOK, f.readStatus(socket, request), "step %d", index)
		f.requireContent("frame", content)
		if index == 0 {
			time.Sleep(overlapMargin) // The gateway has accepted the other connections, which now become idle.
		}
	}
	require.Equal(f, http.StatusOK, f.sendAsFFmpeg("frame", makeData(100))())
	f.requireContent("frame", makeData(100))
}

func testFFmpegPutsConflictOnlyWithOtherWriters(f *fixture) {
	const frameCount = 20
	for _, hasOtherSave := range []bool{false, true} {
		f.cluster.Pause("gateway-0")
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

func TestKnownBugSupersededFramesFillTheShareOfTheirBucket(t *testing.T) {
	t.Parallel()
	const bucketShare = 4
	options := clustertest.Options{Controllers: 1, Environment: []string{fmt.Sprint("OSTRAKA_MAX_REQUESTS=", 2*bucketShare)}}
	f := newFixture(t, clustertest.Start(t, options), "film")
	// The first frame is in progress from its interim response, and stays so without its body.
	first := f.newFFmpegRequest("frame", makeData(1))
	first.Header.Set("Expect", "100-continue")
	var encoded bytes.Buffer
	require.NoError(t, first.Write(&encoded))
	socket := f.dialHost(first)
	_, err := socket.Write(encoded.Bytes()[:encoded.Len()-1])
	require.NoError(t, err)
	require.Equal(t, http.StatusContinue, f.readStatus(socket, first))

	statusLines := make(chan string, bucketShare)
	for index := range bucketShare {
		request := f.newFFmpegRequest("frame", makeData(index+2))
		socket := f.dialHost(request)
		require.NoError(t, request.Write(socket))
		go func() {
			line, _ := bufio.NewReader(socket).ReadString('\n')
			statusLines <- line
		}()
	}
	require.Contains(t, <-statusLines, " 503 ")
	t.Skip("known bug: a superseded frame keeps its share until the PUT in progress ends, so a later frame is refused")
}
