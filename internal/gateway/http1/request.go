package http1

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxHeaderSize includes the request line. It applies to a trailer too.
	maxHeaderSize = 32 << 10
	maxFieldCount = 256
)

// Request is a parsed request. Its strings, but not Header, stay valid after the handler returns.
type Request struct {
	Method string
	// Path is percent-decoded, and not normalized.
	Path     string
	RawQuery string
	Host     string
	Header   Header
	Position Position
	// ContentLength is -1 for a chunked body.
	ContentLength int64
	// Body returns io.EOF only at the declared end. Its first read answers "Expect: 100-continue".
	Body  io.Reader
	IsTLS bool
	// Trailer is set at the end of a chunked body.
	Trailer Header
	// ArrivalTime is when the kernel received the start of the request. For a pipelined one, it may be the time of the last read.
	ArrivalTime time.Time
	// UncertainPeriod is the part of a pause of the process in which the request may have arrived instead.
	UncertainPeriod Period

	socket                            *socket
	isLast, isLegacy, expectsContinue bool
	isUnauthenticated                 bool
}

// MarkUnauthenticated ends the connection within about Config.StallTimeout of the response, whatever the peer sends.
func (r *Request) MarkUnauthenticated() { r.isLast, r.isUnauthenticated = true, true }

// HasPeerClosed reports whether the client has closed the connection, or its own output.
func (r *Request) HasPeerClosed() bool { return r.socket != nil && r.socket.HasPeerClosed() }

// AcceptsChunks reports whether the response may use Response.WriteChunkedHeader.
func (r *Request) AcceptsChunks() bool { return !r.isLegacy }

// GetPeerAddress returns the client's host:port.
func (r *Request) GetPeerAddress() string { return r.socket.RemoteAddr().String() }

// requestError is a request that the server refuses. The connection then closes, because the framing is in doubt.
type requestError struct {
	status  int
	message string
}

func (e *requestError) Error() string { return e.message }

func newSyntaxError(format string, arguments ...any) *requestError {
	return &requestError{http.StatusBadRequest, fmt.Sprintf(format, arguments...)}
}

var (
	errHeaderTooLarge = &requestError{
		http.StatusRequestHeaderFieldsTooLarge, fmt.Sprintf("the header exceeds %d bytes or %d fields", maxHeaderSize, maxFieldCount),
	}
	errBareLineFeed = newSyntaxError("a header line does not end with CRLF")
)

// requestParser holds the buffers that the requests of one connection share.
type requestParser struct {
	lines  []byte
	fields []Field
}

// readRequest reads up to the body. It returns a *requestError, or an error of reader.
func (p *requestParser) readRequest(reader *bufio.Reader, request *Request) error {
	lines, err := p.readLines(reader)
	if err == nil && len(lines) == 0 {
		// Some clients send an empty line after a body (RFC 9112, section 2.2).
		lines, err = p.readLines(reader)
	}
	if err != nil {
		return err
	}
	requestLine, fieldLines, _ := bytes.Cut(lines, []byte("\r\n"))
	*request = Request{}
	if request.Header, err = p.parseFields(fieldLines); err != nil {
		return err
	}
	// The line has its own string, so that a retained path does not retain the fields.
	method, remainder, _ := strings.Cut(string(requestLine), " ")
	target, version, _ := strings.Cut(remainder, " ")
	request.Method = method
	if !httpguts.ValidHeaderFieldName(method) || (version != "HTTP/1.1" && version != "HTTP/1.0") {
		return newSyntaxError("request line %.200q is not METHOD TARGET HTTP/1.1", requestLine)
	}
	isLegacy := version == "HTTP/1.0"
	if err := request.parseTarget(target, isLegacy); err != nil {
		return err
	}
	return request.parseFraming(isLegacy)
}

// readLines returns the lines before the next empty one, each with its CRLF.
func (p *requestParser) readLines(reader *bufio.Reader) ([]byte, error) {
	p.lines = p.lines[:0]
	for lineStart := 0; ; {
		part, err := reader.ReadSlice('\n')
		if len(p.lines)+len(part) > maxHeaderSize {
			return nil, errHeaderTooLarge
		}
		p.lines = append(p.lines, part...)
		switch line := p.lines[lineStart:]; {
		case err != nil:
			if !errors.Is(err, bufio.ErrBufferFull) {
				return nil, err
			}
		case len(line) < 2 || line[len(line)-2] != '\r':
			return nil, errBareLineFeed
		case len(line) == 2:
			return p.lines[:lineStart], nil
		default:
			lineStart = len(p.lines)
		}
	}
}

// lowercaseTokenBytes maps each byte of a field name to its lowercase form, and any other to 0.
var lowercaseTokenBytes = func() (table [256]byte) {
	for c := range rune(128) {
		if httpguts.IsTokenRune(c) {
			table[c] = strings.ToLower(string(c))[0]
		}
	}
	return table
}()

// parseFields modifies lines. It refuses folded lines and whitespace before the colon, which proxies interpret differently.
func (p *requestParser) parseFields(lines []byte) (Header, error) {
	for line := range bytes.Lines(lines) {
		// A line ends with CRLF, which is not a token.
		index := 0
		for ; lowercaseTokenBytes[line[index]] != 0; index++ {
			line[index] = lowercaseTokenBytes[line[index]]
		}
		if index == 0 || line[index] != ':' {
			return nil, newSyntaxError("header line %.80q is not NAME: VALUE", line)
		}
	}
	p.fields = p.fields[:0]
	for line := range strings.Lines(string(lines)) {
		colon := strings.IndexByte(line, ':')
		field := Field{line[:colon], trimWhitespace(line[colon+1 : len(line)-2])}
		if !httpguts.ValidHeaderFieldValue(field.Value) {
			return nil, newSyntaxError("header %.80q has a control character", field.Name)
		}
		if len(p.fields) == maxFieldCount {
			return nil, errHeaderTooLarge
		}
		p.fields = append(p.fields, field)
	}
	return mergeRepeatedFields(p.fields), nil
}

// trimWhitespace removes spaces and tabs, but keeps a CR for the caller to refuse.
func trimWhitespace(text string) string {
	for text != "" && (text[0] == ' ' || text[0] == '\t') {
		text = text[1:]
	}
	for text != "" && (text[len(text)-1] == ' ' || text[len(text)-1] == '\t') {
		text = text[:len(text)-1]
	}
	return text
}

func (r *Request) parseTarget(target string, isLegacy bool) (err error) {
	host, hasHost := r.Header.Find("host")
	r.Host = host
	if (!hasHost && !isLegacy) || !httpguts.ValidHostHeader(host) || strings.Contains(host, ",") {
		return newSyntaxError("header host %.200q is missing, repeated or malformed", host)
	}
	if strings.HasPrefix(target, "/") && !strings.Contains(target, "\t") && httpguts.ValidHeaderFieldValue(target) {
		r.Path, r.RawQuery, _ = strings.Cut(target, "?")
		if !strings.Contains(r.Path, "%") {
			return nil
		}
		if r.Path, err = url.PathUnescape(r.Path); err == nil {
			return nil
		}
	} else if absolute, err := url.ParseRequestURI(target); err == nil && absolute.Host != "" {
		r.Host, r.Path, r.RawQuery = absolute.Host, absolute.Path, absolute.RawQuery
		return nil
	}
	return newSyntaxError("request target %.200q is not a percent-encoded path or URL", target)
}

// parseFraming refuses a request whose end a proxy could find elsewhere.
func (r *Request) parseFraming(isLegacy bool) error {
	lengthText, hasLength := r.Header.Find("content-length")
	switch coding, hasCoding := r.Header.Find("transfer-encoding"); {
	case hasCoding && (hasLength || isLegacy):
		return newSyntaxError("transfer-encoding is not allowed with content-length or in HTTP/1.0")
	case hasCoding && !equalsToken(coding, "chunked"):
		return &requestError{http.StatusNotImplemented, fmt.Sprintf("transfer-encoding %.80q is not chunked", coding)}
	case hasCoding:
		r.ContentLength = -1
	case hasLength:
		length, err := strconv.ParseUint(lengthText, 10, 63)
		r.ContentLength = int64(length)
		if err != nil {
			return newSyntaxError("content-length %.80q is not one decimal number", lengthText)
		}
	}
	expectation := r.Header.Get("expect")
	if expectation != "" && !equalsToken(expectation, "100-continue") {
		return &requestError{http.StatusExpectationFailed, fmt.Sprintf("expect %.80q is not 100-continue", expectation)}
	}
	r.isLegacy = isLegacy
	r.expectsContinue = expectation != "" && !isLegacy
	r.isLast = isLegacy || httpguts.HeaderValuesContainsToken([]string{r.Header.Get("connection")}, "close")
	return nil
}

// equalsToken ignores the case of ASCII letters. The lengths exclude other characters that Unicode folds to them.
func equalsToken(text, token string) bool {
	return len(text) == len(token) && strings.EqualFold(text, token)
}
