package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/picoleta/ostraka/internal/transport/netio"
)

// endpoint is a parsed S3 URL.
type endpoint struct {
	host    string
	address string
	usesTLS bool
}

func parseEndpoint(text string) (endpoint, error) {
	parsed, err := url.Parse(text)
	if err != nil || (parsed.Scheme != "http" && parsed.Scheme != "https") || parsed.Hostname() == "" || strings.Trim(parsed.Path, "/") != "" {
		return endpoint{}, fmt.Errorf("endpoint %q is not http://HOST[:PORT] or https://HOST[:PORT]", text)
	}
	address := net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), parsed.Scheme))
	return endpoint{parsed.Host, address, parsed.Scheme == "https"}, nil
}

// httpConnection is a persistent HTTP/1.1 client connection. It needs one write and one read for a small request,
// on the caller's goroutine, where http.Transport passes each request through two other goroutines.
type httpConnection struct {
	net.Conn
	reader *bufio.Reader
	// stopWatching releases the callback that closes the connection when the run is cancelled.
	stopWatching func() bool
}

// dialTimeout leaves time to try other endpoints when a machine is down.
const dialTimeout = time.Second

func dialEndpoint(ctx context.Context, target endpoint, deadline time.Time) (*httpConnection, error) {
	dialer := &net.Dialer{Timeout: dialTimeout, Deadline: deadline}
	socket, err := dialer.DialContext(ctx, "tcp", target.address)
	if err != nil {
		return nil, err
	}
	var connection net.Conn = netio.Wrap(socket)
	if target.usesTLS {
		if connection, err = startTLS(ctx, connection, target, deadline); err != nil {
			return nil, errors.Join(err, socket.Close())
		}
	}
	stop := context.AfterFunc(ctx, func() { connection.Close() })
	return &httpConnection{connection, bufio.NewReaderSize(connection, 72<<10), stop}, nil
}

func startTLS(ctx context.Context, socket net.Conn, target endpoint, deadline time.Time) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, min(dialTimeout, time.Until(deadline)))
	defer cancel()
	serverName, _, _ := net.SplitHostPort(target.address)
	// Without small initial records, a small request takes one system call from the start.
	secured := tls.Client(socket, &tls.Config{ServerName: serverName, DynamicRecordSizingDisabled: true})
	return secured, secured.HandshakeContext(ctx)
}

func (c *httpConnection) close() {
	c.stopWatching()
	c.Close()
}

// responseHeader holds the fields that the benchmark uses.
type responseHeader struct {
	status int
	// contentLength is -1 if the header is absent.
	contentLength int64
	etag          string
	isChunked     bool
	isLast        bool
	isFromOstraka bool
}

func (c *httpConnection) readHeader() (header responseHeader, err error) {
	line, err := c.reader.ReadSlice('\n')
	if err != nil {
		return header, err
	}
	if len(line) < len("HTTP/1.1 200") || !bytes.HasPrefix(line, []byte("HTTP/1.")) {
		return header, fmt.Errorf("malformed status line %q", line)
	}
	header.contentLength = -1
	if header.status, err = strconv.Atoi(string(line[9:12])); err != nil {
		return header, err
	}
	return header, c.readFields(&header)
}

// readFields reads a header or a trailer, up to its empty line.
func (c *httpConnection) readFields(header *responseHeader) error {
	for {
		line, err := c.reader.ReadSlice('\n')
		name, value, found := bytes.Cut(line, []byte(":"))
		if err != nil || !found {
			return err
		}
		value = bytes.TrimSpace(value)
		switch {
		case equalsFold(name, "Content-Length"):
			if header.contentLength, err = strconv.ParseInt(string(value), 10, 64); err != nil {
				return err
			}
		case equalsFold(name, "ETag"):
			header.etag = string(bytes.Trim(value, `"`))
		case equalsFold(name, "Transfer-Encoding"):
			header.isChunked = equalsFold(value, "chunked")
		case equalsFold(name, "Connection"):
			header.isLast = equalsFold(value, "close")
		case equalsFold(name, "Server"):
			header.isFromOstraka = equalsFold(value, "Ostraka")
		}
	}
}

func equalsFold(text []byte, expected string) bool {
	return len(text) == len(expected) && strings.EqualFold(string(text), expected)
}

func (c *httpConnection) readBody(header *responseHeader, output io.Writer) error {
	switch {
	case header.status == http.StatusNoContent:
		return nil
	case header.isChunked:
		if _, err := io.Copy(output, httputil.NewChunkedReader(c.reader)); err != nil {
			return err
		}
		return c.readFields(&responseHeader{})
	case header.contentLength < 0:
		header.isLast = true
		_, err := c.reader.WriteTo(output)
		return err
	}
	for remaining := header.contentLength; remaining > 0; {
		data, err := c.reader.Peek(int(min(remaining, int64(max(c.reader.Buffered(), 1)))))
		if err != nil {
			return err
		}
		if _, err := output.Write(data); err != nil {
			return err
		}
		count, _ := c.reader.Discard(len(data)) // buffered, so it cannot fail
		remaining -= int64(count)
	}
	return nil
}
