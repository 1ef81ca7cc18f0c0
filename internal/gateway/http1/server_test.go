package http1

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// serveEcho returns the body in two writes. The query selects a misbehavior.
func serveEcho(_ context.Context, request *Request, response *Response) {
	switch request.RawQuery {
	case "ignore":
		return
	case "unauthenticated":
		request.MarkUnauthenticated()
		return
	case "panic":
		panic("test")
	}
	data, isTaken := request.TakeBufferedBody()
	var err error
	if !isTaken {
		data, err = io.ReadAll(request.Body)
	}
	if err != nil {
		response.WriteHeader(http.StatusBadRequest, 0)
		return
	}
	lengthChange, _ := strconv.Atoi(request.RawQuery)
	response.WriteHeader(http.StatusOK, int64(len(data)+lengthChange))
	_, _ = response.Write(data[:len(data)/2])
	_, _ = response.Write(data[len(data)/2:])
}

type testServer struct {
	*testing.T
	address  string
	shutDown func()
}

func startServer(t *testing.T, changeConfig func(*Config)) testServer {
	config := Config{
		Handler: serveEcho, MaxConnections: 100, StallTimeout: time.Minute, IdleTimeout: time.Minute,
		ShutdownTimeout: time.Minute, Logger: slog.New(slog.DiscardHandler),
	}
	if changeConfig != nil {
		changeConfig(&config)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- Serve(ctx, listener, config) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return testServer{t, listener.Addr().String(), cancel}
}

type testConnection struct {
	*testing.T
	socket *net.TCPConn
	reader *bufio.Reader
}

func (s testServer) sendOnNewConnection(text string) testConnection {
	socket, err := net.Dial("tcp", s.address)
	require.NoError(s, err)
	s.Cleanup(func() { socket.Close() })
	require.NoError(s, socket.SetDeadline(time.Now().Add(30*time.Second)))
	c := testConnection{s.T, socket.(*net.TCPConn), bufio.NewReader(socket)}
	c.sendText(text)
	return c
}

func (c testConnection) sendText(text string) {
	_, err := io.WriteString(c.socket, text)
	require.NoError(c, err)
}

func (c testConnection) requireStatus(expected int) (isLast bool) {
	response, err := http.ReadResponse(c.reader, nil)
	require.NoError(c, err)
	require.NoError(c, response.Body.Close())
	require.Equal(c, expected, response.StatusCode)
	return response.Close
}

var dateField = regexp.MustCompile("Date: [^\r]*\r\n")

// readUntilClosed omits the Date fields.
func (c testConnection) readUntilClosed() string {
	output, err := io.ReadAll(c.reader)
	require.NoError(c, err)
	return dateField.ReplaceAllString(string(output), "")
}

func formatPut(query, fields, body string) string {
	return "PUT /?" + query + " HTTP/1.1\r\nHost: h\r\n" + fields + "\r\n\r\n" + body
}

func formatSuccess(body string) string {
	return "HTTP/1.1 200 OK\r\nContent-Length: " + strconv.Itoa(len(body)) + "\r\n\r\n" + body
}

const (
	chunkedField  = "Transfer-Encoding: chunked"
	continueField = "Expect: 100-continue\r\nContent-Length: 2"
	emptyGet      = "GET / HTTP/1.1\r\nHost: h\r\n\r\n"
)

func TestPipelinedRequestFollowsOnlyAKnownEnd(t *testing.T) {
	const (
		lastSuccess = "HTTP/1.1 200 OK\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
		lastFailure = "HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"
	)
	next, embeddedLength := formatSuccess(""), "Content-Length: "+strconv.Itoa(len(emptyGet))
	server := startServer(t, nil)
	for name, test := range map[string]struct{ request, expected string }{
		"declared length":       {formatPut("", "Content-Length: 2", "ab"), formatSuccess("ab") + next},
		"chunks":                {formatPut("", chunkedField, "1;x=y\r\na\r\n2\r\nbc\r\n0\r\nA: b\r\n\r\n"), formatSuccess("abc") + next},
		"HEAD":                  {"HEAD /?7 HTTP/1.1\r\nHost: h\r\n\r\n", "HTTP/1.1 200 OK\r\nContent-Length: 7\r\n\r\n" + next},
		"unread body":           {formatPut("ignore", embeddedLength, emptyGet), next + next},
		"unread long body":      {formatPut("ignore", "Content-Length: 1000000", ""), lastSuccess},
		"unread chunks":         {formatPut("ignore", chunkedField, "0\r\n\r\n"), lastSuccess},
		"unanswered Expect":     {formatPut("ignore", continueField, ""), lastSuccess},
		"Expect without a body": {formatPut("", "Expect: 100-continue", ""), "HTTP/1.1 100 Continue\r\n\r\n" + next + next},
		"Connection: close":     {formatPut("", "Connection: close", ""), lastSuccess},
		"truncated body":        {formatPut("", "Content-Length: 100", ""), lastFailure},
		"malformed chunk":       {formatPut("", chunkedField, "1\r\nab\r\n0\r\n\r\n"), lastFailure},
		"unterminated trailer":  {formatPut("", chunkedField, "0\r\n"), lastFailure},
		"short response":        {formatPut("1", "Content-Length: 2", "ab"), "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab"},
		"long response":         {formatPut("-1", "Content-Length: 4", "abcd"), "HTTP/1.1 200 OK\r\nContent-Length: 3\r\n\r\nab"},
		"panic":                 {formatPut("panic", "A: b", ""), ""},
	} {
		c := server.sendOnNewConnection(test.request + emptyGet)
		_ = c.socket.CloseWrite() // the server may have closed already
		require.Equal(t, test.expected, c.readUntilClosed(), name)
	}
}

func TestContinueIsSentBeforeTheBodyIsRead(t *testing.T) {
	c := startServer(t, nil).sendOnNewConnection(formatPut("", continueField, ""))
	c.requireStatus(http.StatusContinue)
	c.sendText("ab")
	require.False(t, c.requireStatus(http.StatusOK))
}

func TestRefusalNamesItsCause(t *testing.T) {
	c := startServer(t, nil).sendOnNewConnection(formatPut("", "Content-Length: x", emptyGet))
	require.Regexp(t, `^HTTP/1.1 400 (?s:.*)content-length "x" is not one decimal number$`, c.readUntilClosed())
}

func TestBodiesOfAnySizeArriveUnchanged(t *testing.T) {
	reference := httptest.NewTLSServer(nil)
	defer reference.Close()
	secured := startServer(t, func(config *Config) { config.TLS = reference.TLS })
	require.Contains(t, secured.sendOnNewConnection(emptyGet).readUntilClosed(), "this port expects HTTPS")
	data := make([]byte, 8<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	for _, url := range []string{"http://" + startServer(t, nil).address, "https://" + secured.address} {
		for _, size := range []int{0, 1, readBufferSize, 2 * maxGatheredSize, 2*maxGatheredSize + 2, len(data)} {
			// The client sends chunks if it cannot see the length.
			for _, body := range []io.Reader{bytes.NewReader(data[:size]), io.MultiReader(bytes.NewReader(data[:size]))} {
				response, err := reference.Client().Post(url, "", body)
				require.NoError(t, err)
				actual, err := io.ReadAll(response.Body)
				require.NoError(t, err)
				require.NoError(t, response.Body.Close())
				require.True(t, bytes.Equal(data[:size], actual), "%s with %d bytes", url, size)
			}
		}
	}
}

func TestSilentConnectionsAreClosed(t *testing.T) {
	server := startServer(t, func(config *Config) {
		config.StallTimeout, config.IdleTimeout = 20*time.Millisecond, 60*time.Millisecond
	})
	for _, text := range []string{"", requestStart, formatPut("", "Content-Length: 2", "a"), formatPut("ignore", "Content-Length: 2", "a")} {
		server.sendOnNewConnection(text).readUntilClosed()
	}
}

func TestIdleConnectionOutlastsStallTimeout(t *testing.T) {
	const stallTimeout = 300 * time.Millisecond
	c := startServer(t, func(config *Config) { config.StallTimeout = stallTimeout }).sendOnNewConnection("")
	time.Sleep(3 * stallTimeout / 2)
	c.sendText(emptyGet)
	c.requireStatus(http.StatusOK)
}

func TestConnectionBeyondTheLimitIsClosed(t *testing.T) {
	server := startServer(t, func(config *Config) { config.MaxConnections = 1 })
	first := server.sendOnNewConnection(emptyGet)
	first.requireStatus(http.StatusOK)
	require.Empty(t, server.sendOnNewConnection("").readUntilClosed())
	require.NoError(t, first.socket.Close())
	require.Eventually(t, func() bool {
		_, err := server.sendOnNewConnection(emptyGet).reader.ReadByte()
		return err == nil
	}, 30*time.Second, time.Millisecond)
}

func TestShutdownClosesIdleConnectionsAndCompletesRequests(t *testing.T) {
	server := startServer(t, nil)
	idle, busy := server.sendOnNewConnection(emptyGet), server.sendOnNewConnection(formatPut("", continueField, ""))
	idle.requireStatus(http.StatusOK)
	busy.requireStatus(http.StatusContinue)
	server.shutDown()
	require.Empty(t, idle.readUntilClosed())
	busy.sendText("ab")
	require.True(t, busy.requireStatus(http.StatusOK))
}

func TestShutdownTimeoutAbortsRequests(t *testing.T) {
	server := startServer(t, func(config *Config) { config.ShutdownTimeout = time.Millisecond })
	c := server.sendOnNewConnection(formatPut("", continueField, ""))
	c.requireStatus(http.StatusContinue)
	server.shutDown()
	require.Empty(t, c.readUntilClosed())
}

func TestFieldCannotAddALine(t *testing.T) {
	var response Response
	response.AddHeader("A", "b\r\nC: d\x00")
	response.AddHeader("E\r\nF", "g")
	require.Equal(t, "A: b  C: d \r\n", string(response.fields))
}

func TestDateMatchesStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 1000 {
		instant := time.Unix(0, random.Int64()).In(time.FixedZone("", 3600))
		require.Equal(t, instant.UTC().Format(http.TimeFormat), string(AppendDate(nil, instant)))
	}
}

// BenchmarkParseRequest uses the header of the AWS SDK for Go.
func BenchmarkParseRequest(b *testing.B) {
	text := "GET /bucket/directory/file?x-id=GetObject HTTP/1.1\r\nHost: 127.0.0.1:9000\r\nUser-Agent: " + strings.Repeat("a", 100) +
		"\r\nAccept-Encoding: identity\r\nAmz-Sdk-Invocation-Id: " + strings.Repeat("a", 36) +
		"\r\nAmz-Sdk-Request: attempt=1; max=3\r\nAuthorization: " +
		strings.Repeat("a", 280) + "\r\nX-Amz-Content-Sha256: " + strings.Repeat("a", 64) + "\r\nX-Amz-Date: 20270101T000000Z\r\n\r\n"
	var source strings.Reader
	var parser requestParser
	var request Request
	b.ReportAllocs()
	for reader := bufio.NewReader(&source); b.Loop(); {
		source.Reset(text)
		if err := parser.readRequest(reader, &request); err != nil {
			b.Fatal(err)
		}
	}
}
