package http1

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/transport/netio"
)

const (
	// readBufferSize holds the header and the body of most small requests.
	readBufferSize = 18 << 10
	// deadlineStepCount is how often in each StallTimeout a busy connection moves its deadline, which costs a timer update.
	deadlineStepCount = 64
	// maxStepSize is the most that must be transferred within one StallTimeout. It admits a shard, which so takes one system call.
	maxStepSize = 256 << 10
	// lingerTimeout is the time for a silent peer to read a response. Closing a socket with unread data resets the connection.
	lingerTimeout = 2 * time.Second
)

// connection is used by one goroutine at a time, except for closeIfIdle.
type connection struct {
	server *server
	// number rises in the order in which the server accepts connections.
	number     uint64
	acceptTime time.Time
	// isReused is set after the first request.
	isReused bool
	socket   socket
	// stream is socket, or TLS on it.
	stream net.Conn
	reader *bufio.Reader
	// isIdle is cleared by whichever comes first, a request or the shutdown.
	isIdle atomic.Bool
	// progressTime is when the deadline was last moved.
	progressTime time.Time

	parser   requestParser
	request  Request
	body     body
	response Response
}

func newConnection(s *server, accepted net.Conn) *connection {
	c := &connection{server: s, socket: socket{Conn: netio.Wrap(accepted), stallTimeout: s.StallTimeout}}
	c.stream = c.socket.Conn
	if s.TLS != nil {
		c.stream = tls.Server(&c.socket, s.TLS)
	}
	c.reader, c.response.connection = bufio.NewReaderSize(c.stream, readBufferSize), c
	return c
}

func (c *connection) serveRequests(lifetime context.Context) {
	ctx, cancel := context.WithCancel(lifetime)
	defer cancel()
	context.AfterFunc(ctx, func() { c.socket.Close() })
	defer func() {
		if cause := recover(); cause != nil {
			c.server.Logger.Error("request handler panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	for isOpen := c.completeHandshake(); isOpen; {
		isOpen = c.waitForRequest() && c.serveRequest(ctx)
	}
	c.stream.Close()
}

func (c *connection) completeHandshake() bool {
	secured, isTLS := c.stream.(*tls.Conn)
	if !isTLS {
		return true
	}
	c.extendDeadline()
	c.socket.isHandshaking = true
	defer func() { c.socket.isHandshaking = false }()
	var err error
	if !c.runIdle(func() { err = secured.Handshake() }) || errors.Is(err, io.EOF) {
		return false
	}
	if record, found := errors.AsType[tls.RecordHeaderError](err); found && record.Conn != nil {
		c.stream = c.socket.Conn
		c.refuseRequest(newSyntaxError("this port expects HTTPS"))
	} else if err != nil {
		c.server.logWarning("TLS handshake failed", "peer", c.socket.RemoteAddr(), "error", err)
	}
	return err == nil
}

// extendDeadline records progress.
func (c *connection) extendDeadline() {
	if timeout := c.server.StallTimeout; time.Since(c.progressTime) >= timeout/deadlineStepCount {
		c.progressTime = time.Now()
		c.server.hasProgress.Store(true)
		_ = c.socket.SetDeadline(c.progressTime.Add(timeout)) // the next read or write reports a closed socket
	}
}

// runIdle calls wait, during which a shutdown may close the connection. It reports whether the connection may still be used.
func (c *connection) runIdle(wait func()) bool {
	c.isIdle.Store(true)
	if c.server.isClosing.Load() {
		return false
	}
	wait()
	return c.isIdle.Swap(false)
}

func (c *connection) closeIfIdle() {
	if c.isIdle.Swap(false) {
		c.socket.Close()
	}
}

// waitForRequest reports whether the first byte of a request has arrived.
func (c *connection) waitForRequest() bool {
	err := os.ErrDeadlineExceeded
	c.socket.TimeNextRead()
	return c.runIdle(func() {
		for waited := time.Duration(0); err != nil && errors.Is(err, os.ErrDeadlineExceeded) &&
			waited < c.server.IdleTimeout; waited += c.server.StallTimeout {
			c.extendDeadline()
			_, err = c.reader.Peek(1)
		}
	}) && err == nil
}

// serveRequest reports whether the connection can carry another request.
func (c *connection) serveRequest(ctx context.Context) bool {
	c.extendDeadline()
	if first, _ := c.reader.Peek(1); first[0] == '\r' {
		// This empty line ends the previous request.
		c.socket.TimeNextRead()
	}
	if err := c.parser.readRequest(c.reader, &c.request); err != nil {
		if refusal, found := errors.AsType[*requestError](err); found {
			c.refuseRequest(refusal)
		}
		return false
	}
	c.request.ArrivalTime, c.request.UncertainPeriod = c.findHeaderArrival()
	c.request.Position = c.makePosition()
	c.response.reset()
	c.body = newBody(c)
	c.request.Body, c.request.IsTLS, c.request.socket = &c.body, c.server.TLS != nil, &c.socket
	c.server.Handler(ctx, &c.request, &c.response)
	if c.request.Method != http.MethodGet {
		// A later pause must not seem to have begun before this write was acknowledged.
		c.server.pauses.findLastPause()
	}
	switch {
	case !c.response.finishMessage():
		return false
	case !c.response.isLast:
		return c.body.discardRemainder()
	case !c.body.isComplete() || c.reader.Buffered() > 0:
		c.lingerBeforeClose()
	}
	return false
}

func (c *connection) refuseRequest(refusal *requestError) {
	c.request = Request{isLast: true, isUnauthenticated: true}
	c.response.reset()
	if c.server.AddRefusalHeaders != nil {
		c.server.AddRefusalHeaders(&c.response)
	}
	c.response.AddHeader("Content-Type", "text/plain; charset=utf-8")
	c.response.WriteHeader(refusal.status, int64(len(refusal.message)))
	if _, err := c.response.Write([]byte(refusal.message)); err == nil {
		c.lingerBeforeClose()
	}
}

// lingerBeforeClose ends the output, and discards the input until the peer closes, stalls, or is silent for lingerTimeout.
// Many clients read a response only after they have sent the whole body.
func (c *connection) lingerBeforeClose() {
	if secured, isTLS := c.stream.(*tls.Conn); isTLS {
		_ = secured.CloseWrite()
	}
	tcp, isTCP := c.socket.Conn.Conn.(*net.TCPConn)
	if !isTCP || tcp.CloseWrite() != nil {
		return
	}
	for stepStart, stepSize := time.Now(), int64(0); time.Since(stepStart) < c.server.StallTimeout; {
		_ = tcp.SetReadDeadline(time.Now().Add(lingerTimeout))
		count, err := io.Copy(io.Discard, tcp)
		if count == 0 || !errors.Is(err, os.ErrDeadlineExceeded) || c.server.isClosing.Load() {
			return
		}
		if stepSize += count; stepSize >= maxStepSize && !c.request.isUnauthenticated {
			stepStart, stepSize = time.Now(), 0
		}
	}
}

// sendMessage writes header, which may be empty, and data.
func (c *connection) sendMessage(header, data []byte) (err error) {
	secured, isTLS := c.stream.(*tls.Conn)
	for err == nil && len(header)+len(data) > 0 {
		c.extendDeadline()
		count := min(len(data), maxStepSize)
		if isTLS {
			count = min(count, maxGatheredSize)
			err = c.socket.sendEncrypted(secured, header, data[:count])
		} else {
			err = c.socket.sendStep(header, data[:count])
		}
		header, data = nil, data[count:]
	}
	return err
}
