package http1

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A slow peer transfers slowStepSize bytes in each slowStepInterval, so that a body of slowBodySize takes several StallTimeouts.
const (
	slowStepSize     = 32 << 10
	slowStepInterval = 4 * time.Second
	slowBodySize     = 64 * slowStepSize
)

// servePipe returns the client's end of a connection without buffers. Its handler reads and writes each body in one call.
func servePipe(t *testing.T) net.Conn {
	handler := func(_ context.Context, request *Request, response *Response) {
		data := make([]byte, slowBodySize)
		if request.Method == http.MethodGet {
			response.WriteHeader(http.StatusOK, slowBodySize)
			_, _ = response.Write(data)
		} else if _, err := io.ReadFull(request.Body, data); err != nil {
			response.WriteHeader(http.StatusBadRequest, 0)
		}
	}
	s := &server{Config: Config{Handler: handler, StallTimeout: time.Minute, IdleTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler)}}
	clientEnd, serverEnd := net.Pipe()
	go newConnection(s, serverEnd).serveRequests(t.Context())
	t.Cleanup(func() { clientEnd.Close() })
	return clientEnd
}

func TestSlowSenderIsNotAStall(t *testing.T) {
	for _, header := range []string{
		formatPut("", "Content-Length: "+strconv.Itoa(slowBodySize), ""),
		formatPut("", chunkedField, fmt.Sprintf("%x\r\n", slowBodySize)),
	} {
		synctest.Test(t, func(t *testing.T) {
			pipe := servePipe(t)
			go func() {
				_, _ = io.WriteString(pipe, header)
				for range slowBodySize / slowStepSize {
					time.Sleep(slowStepInterval)
					if _, err := pipe.Write(make([]byte, slowStepSize)); err != nil {
						return
					}
				}
			}()
			response, err := http.ReadResponse(bufio.NewReader(pipe), nil)
			pipe.Close()
			time.Sleep(slowStepInterval)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusOK, response.StatusCode, header)
		})
	}
}

func TestSlowReceiverIsNotAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pipe := servePipe(t)
		_, err := io.WriteString(pipe, emptyGet)
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(pipe), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		for range slowBodySize / slowStepSize {
			time.Sleep(slowStepInterval)
			_, err := io.CopyN(io.Discard, response.Body, slowStepSize)
			require.NoError(t, err)
		}
	})
}

func TestRefusedRequestEndsIfItsBodyStalls(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *Config) { config.StallTimeout = lingerTimeout })
	c := server.sendOnNewConnection(formatPut("ignore", "Content-Length: 900000000", ""))
	require.True(t, c.requireStatus(http.StatusOK))
	require.NoError(t, c.socket.SetDeadline(time.Time{}))
	require.Eventually(t, func() bool {
		_, err := io.WriteString(c.socket, "x")
		return err != nil
	}, 30*time.Second, 10*time.Millisecond)
}

func TestUnauthenticatedCallerCannotKeepItsConnection(t *testing.T) {
	t.Parallel()
	server := startServer(t, func(config *Config) { config.StallTimeout = lingerTimeout })
	require.True(t, server.sendOnNewConnection(formatPut("unauthenticated", "Content-Length: 0", "")).requireStatus(http.StatusOK))
	c := server.sendOnNewConnection(formatPut("unauthenticated", "Content-Length: 900000000", ""))
	require.True(t, c.requireStatus(http.StatusOK))
	require.NoError(t, c.socket.SetDeadline(time.Time{}))
	require.Eventually(t, func() bool {
		_, err := c.socket.Write(make([]byte, maxStepSize))
		return err != nil
	}, 30*time.Second, 10*time.Millisecond)
}
