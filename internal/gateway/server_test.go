package gateway

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// startServer returns the server's URL, and a function that shuts it down.
func startServer(t *testing.T, handler http.HandlerFunc) (string, func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- serveHTTP(ctx, listener, handler, slog.New(slog.DiscardHandler)) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return "http://" + listener.Addr().String(), cancel
}

func fetchBody(t *testing.T, url string) []byte {
	response, err := http.Get(url)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return body
}

func TestCoalescedWritesKeepTheirOrder(t *testing.T) {
	data := bytes.Repeat([]byte(checkInput), 4000)
	url, _ := startServer(t, func(response http.ResponseWriter, httpRequest *http.Request) {
		size, _ := strconv.Atoi(httpRequest.URL.RawQuery)
		r := &request{Request: httpRequest, response: response}
		response.Header().Set("Content-Length", strconv.Itoa(2*size+1))
		for _, part := range [][]byte{data[:size], data[size : size+1], data[size+1 : 2*size+1]} {
			_, _ = r.writeBody(part)
		}
	})
	for size := 0; 2*size < len(data); size += 127 {
		require.Equal(t, data[:2*size+1], fetchBody(t, url+"?"+strconv.Itoa(size)))
	}
}

func TestShutdownCompletesRequestInProgress(t *testing.T) {
	shutDown := make(chan func(), 1)
	url, cancel := startServer(t, func(response http.ResponseWriter, httpRequest *http.Request) {
		(<-shutDown)()
		for {
			connection, err := net.Dial("tcp", httpRequest.Host)
			if err != nil {
				break
			}
			connection.Close()
		}
		if httpRequest.Context().Err() == nil {
			_, _ = io.WriteString(response, "complete")
		}
	})
	shutDown <- cancel
	require.Equal(t, "complete", string(fetchBody(t, url)))
}
