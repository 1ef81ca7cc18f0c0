package gateway_test

import (
	"bufio"
	"bytes"
	"errors"
	"net"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/client"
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

// sendWithoutLastByte returns once the gateway reads the body of request. finish sends the last byte, and returns the status.
func (f *fixture) sendWithoutLastByte(request *http.Request) (finish func() int) {
	request.Header.Set("Expect", "100-continue")
	var text bytes.Buffer
	require.NoError(f, request.Write(&text))
	socket := f.dialHost(request)
	_, err := socket.Write(text.Next(text.Len() - 1))
	require.NoError(f, err)
	require.Equal(f, http.StatusContinue, f.readStatus(socket, request))
	return func() int {
		_, err := text.WriteTo(socket)
		require.NoError(f, err)
		return f.readStatus(socket, request)
	}
}

// sendAsFFmpeg sends a PUT of "frame", and closes its output. The result waits for the status.
func (f *fixture) sendAsFFmpeg(content []byte) (getStatus func() int) {
	request := f.newFFmpegRequest("frame", content)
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
	}{{2, false}, {1, false}, {0, false}, {2, true}, {0, true}, {1, false}} {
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
	require.Equal(f, http.StatusOK, f.sendAsFFmpeg(makeData(100))())
	f.requireContent("frame", makeData(100))
}

func testFFmpegPutsOfTwoMachinesConflict(f *fixture) {
	var finishes [2]func() int
	for index, address := range []string{"192.0.2.1", "192.0.2.2:4000, 192.0.2.1"} {
		request := f.newFFmpegRequest("frame", makeData(index+1))
		request.Header.Set("X-Forwarded-For", address)
		request.Close = true
		finishes[index] = f.sendWithoutLastByte(request)
	}
	require.Equal(f, http.StatusOK, finishes[0]())
	require.Equal(f, http.StatusConflict, finishes[1]())
}

func testFFmpegFramesAreOrderedAcrossGateways(f *fixture) {
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	for _, isLastWriterWins := range []bool{false, true} {
		require.NoError(f, allocation.UpdateSettings(f.ctx, client.SettingsUpdate{LastWriterWins: &isLastWriterWins}))
		for _, size := range []int{1, 1 << 20} {
			for _, isOvertaken := range []bool{false, true} {
				finishFirst := f.sendWithoutLastByte(f.newFFmpegRequest("frame", makeData(size)))
				finishLast := f.sendWithoutLastByte(f.withSecondGateway().newFFmpegRequest("frame", makeData(size+1)))
				if isOvertaken {
					require.Equal(f, http.StatusOK, finishLast())
					require.Equal(f, http.StatusConflict, finishFirst())
				} else {
					require.Equal(f, http.StatusOK, finishFirst())
					require.Equal(f, http.StatusOK, finishLast())
				}
				f.requireContent("frame", makeData(size+1))
			}
		}
	}
}

func testFFmpegFrameOfAnotherGatewayHidesNoConflict(f *fixture) {
	allocation := f.cluster.NewClient().Allocation(*f.bucket)
	for isLastWriterWins, expectedStatus := range map[bool]int{false: http.StatusConflict, true: http.StatusOK} {
		require.NoError(f, allocation.UpdateSettings(f.ctx, client.SettingsUpdate{LastWriterWins: &isLastWriterWins}))
		finishFirst := f.sendWithoutLastByte(f.newFFmpegRequest("frame", makeData(1)))
		finishLast := f.sendWithoutLastByte(f.withSecondGateway().newFFmpegRequest("frame", makeData(2)))
		require.Equal(f, http.StatusOK, finishFirst())
		time.Sleep(overlapMargin)
		f.mustPut("frame", makeData(3))
		require.Equal(f, expectedStatus, finishLast())
	}
}

// The last packet of the frame at the paused gateway follows the other frame, as that of a large one does.
func testFrameAtAPausedGatewayBeginsWithItsConnection(f *fixture) {
	for _, isPausedFrameLast := range []bool{false, true} {
		request, expectedStatus, expectedContent := f.newFFmpegRequest("frame", makeData(1)), http.StatusConflict, makeData(2)
		request.Close = true
		var text bytes.Buffer
		require.NoError(f, request.Write(&text))
		sendOtherFrame := func() {
			time.Sleep(overlapMargin)
			require.Equal(f, http.StatusOK, f.withSecondGateway().sendAsFFmpeg(makeData(2))())
			time.Sleep(overlapMargin)
		}
		f.pauseProcesses("gateway-0")
		if isPausedFrameLast {
			sendOtherFrame()
			expectedStatus, expectedContent = http.StatusOK, makeData(1)
		}
		socket := f.dialHost(request)
		_, headErr := socket.Write(text.Next(text.Len() - 1))
		if time.Sleep(overlapMargin); !isPausedFrameLast {
			sendOtherFrame()
		}
		_, tailErr := text.WriteTo(socket)
		f.cluster.Resume("gateway-0")
		require.NoError(f, errors.Join(headErr, tailErr))
		require.Equal(f, expectedStatus, f.readStatus(socket, request))
		f.requireContent("frame", expectedContent)
	}
}

// Each frame waits for the first, which lacks its last byte, until the next one supersedes it.
func testSupersededFramesLeaveTheirShare(f *fixture) {
	const frameCount = 10
	finishFirst := f.sendWithoutLastByte(f.newFFmpegRequest("frame", makeData(1)))
	getStatus := f.sendAsFFmpeg(makeData(2))
	for size := 3; size <= frameCount; size++ {
		getNextStatus := f.sendAsFFmpeg(makeData(size))
		require.Equal(f, http.StatusConflict, getStatus())
		getStatus = getNextStatus
	}
	require.Equal(f, http.StatusOK, finishFirst())
	require.Equal(f, http.StatusOK, getStatus())
	f.requireContent("frame", makeData(frameCount))
}

func testFFmpegPutsConflictOnlyWithOtherWriters(f *fixture) {
	const frameCount = 20
	for _, hasOtherSave := range []bool{false, true} {
		f.pauseProcesses("gateway-0")
		var frames []func() int
		for index := range frameCount {
			frames = append(frames, f.sendAsFFmpeg(makeData(index+1)))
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
