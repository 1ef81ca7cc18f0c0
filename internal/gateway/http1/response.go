package http1

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/net/http/httpguts"
)

const (
	statusLinePrefix = "HTTP/1.1 "
	continueResponse = statusLinePrefix + "100 Continue\r\n\r\n"
)

var errBodyTooLong = errors.New("the response body exceeds its declared length")

// Response sends its header with the first data, or when the handler returns. Without WriteHeader it is an empty
// 200. If the handler writes less than the declared length, the connection closes, which tells the peer.
type Response struct {
	connection *connection
	// fields has the lines that the handler added, and header is the buffer of the complete header.
	fields, header []byte
	status         int
	// remaining counts down the declared length.
	remaining    int64
	isHeaderSent bool
	isChunked    bool
	// sentPrefixLength counts the bytes of the next status line that SendPrefixByte has sent.
	sentPrefixLength int
	// isLast is decided when the header is sent.
	isLast bool
	err    error

	// dateField is the formatted Date of dateSecond.
	dateField  []byte
	dateSecond int64
}

func (r *Response) reset() {
	r.fields, r.status, r.remaining, r.isHeaderSent, r.err = r.fields[:0], http.StatusOK, 0, false, nil
	r.isChunked, r.sentPrefixLength = false, 0
}

// AddHeader adds a field, in the given case. It drops an invalid name, and replaces control characters in value with spaces.
func (r *Response) AddHeader(name, value string) { appendField(r, name, value) }

// AddHeaderBytes is AddHeader for a value in a buffer, which it does not retain.
func (r *Response) AddHeaderBytes(name string, value []byte) { appendField(r, name, value) }

func appendField[Text string | []byte](r *Response, name string, value Text) {
	if !httpguts.ValidHeaderFieldName(name) {
		return
	}
	r.fields = append(append(append(r.fields, name...), ": "...), value...)
	added := r.fields[len(r.fields)-len(value):]
	for index, c := range added {
		if (c < ' ' && c != '\t') || c == 0x7f {
			added[index] = ' '
		}
	}
	r.fields = append(r.fields, "\r\n"...)
}

// WriteHeader sets the status and the length of the body. For HEAD, that is the length that GET would send.
func (r *Response) WriteHeader(status int, contentLength int64) {
	r.status, r.remaining = status, contentLength
}

// WriteChunkedHeader is WriteHeader for a body of unknown length, which ends when the handler returns.
func (r *Response) WriteChunkedHeader(status int) { r.status, r.isChunked = status, true }

// SendInterim sends "100 Continue" at once. It must precede the first Write, and requires Request.AcceptsChunks.
func (r *Response) SendInterim() {
	if r.err == nil {
		r.err = r.sendHeader([]byte(continueResponse), nil)
	}
}

// SendPrefixByte sends the next byte, if any remains, of the text with which every status line begins.
// That restarts the peer's read timeout, and changes neither the bytes of the response nor its possible statuses.
func (r *Response) SendPrefixByte() {
	if r.err == nil && !r.isHeaderSent && r.sentPrefixLength < len(statusLinePrefix) {
		r.err = r.connection.sendMessage(nil, []byte{statusLinePrefix[r.sentPrefixLength]})
		r.sentPrefixLength++
	}
}

// sendHeader sends the rest of an interim or final header, and data.
func (r *Response) sendHeader(header, data []byte) error {
	header, r.sentPrefixLength = header[r.sentPrefixLength:], 0
	return r.connection.sendMessage(header, data)
}

// IsChunked reports whether WriteChunkedHeader was called.
func (r *Response) IsChunked() bool { return r.isChunked }

// Write sends data at once. It discards the body of a response to HEAD.
func (r *Response) Write(data []byte) (int, error) {
	switch {
	case r.err != nil:
	case r.connection.request.Method == http.MethodHead:
	case r.isChunked && len(data) > 0:
		r.err = r.sendData(fmt.Appendf(nil, "%x\r\n%s\r\n", len(data), data))
	case int64(len(data)) > r.remaining:
		r.err = errBodyTooLong
	default:
		r.err = r.sendData(data)
		r.remaining -= int64(len(data))
	}
	if r.err != nil {
		return 0, r.err
	}
	return len(data), nil
}

// finishMessage reports whether the whole response is sent.
func (r *Response) finishMessage() bool {
	if r.err == nil && r.isChunked {
		r.err = r.sendData([]byte("0\r\n\r\n"))
	}
	if r.err == nil && !r.isHeaderSent {
		r.err = r.sendData(nil)
	}
	return r.err == nil && (r.remaining == 0 || r.connection.request.Method == http.MethodHead)
}

func (r *Response) sendData(data []byte) error {
	c := r.connection
	if r.isHeaderSent {
		return c.sendMessage(nil, data)
	}
	r.isHeaderSent = true
	r.isLast = c.request.isLast || !c.body.isDiscardable() || c.server.isDraining.Load()
	r.header = r.appendHeader(r.header[:0])
	return r.sendHeader(r.header, data)
}

func (r *Response) appendHeader(output []byte) []byte {
	if now := time.Now(); now.Unix() != r.dateSecond {
		r.dateField, r.dateSecond = AppendDate(append(r.dateField[:0], "\r\nDate: "...), now), now.Unix()
	}
	output = strconv.AppendInt(append(output, statusLinePrefix...), int64(r.status), 10)
	output = append(append(append(output, ' '), http.StatusText(r.status)...), r.dateField...)
	if r.isChunked {
		output = append(output, "\r\nTransfer-Encoding: chunked"...)
	} else if r.status != http.StatusNoContent && r.status != http.StatusNotModified {
		output = strconv.AppendInt(append(output, "\r\nContent-Length: "...), r.remaining, 10)
	}
	if r.isLast {
		output = append(output, "\r\nConnection: close"...)
	}
	return append(append(append(output, "\r\n"...), r.fields...), "\r\n"...)
}

// AppendDate appends instant in http.TimeFormat, without the cost of interpreting a layout. Its year must have four digits.
func AppendDate(output []byte, instant time.Time) []byte {
	instant = instant.UTC()
	year, month, day := instant.Date()
	hour, minute, second := instant.Clock()
	output = appendTwoDigits(append(append(output, instant.Weekday().String()[:3]...), ", "...), day)
	output = append(append(append(output, ' '), month.String()[:3]...), ' ')
	output = appendTwoDigits(appendTwoDigits(output, year/100), year%100)
	output = appendTwoDigits(append(output, ' '), hour)
	output = appendTwoDigits(append(output, ':'), minute)
	return append(appendTwoDigits(append(output, ':'), second), " GMT"...)
}

func appendTwoDigits(output []byte, number int) []byte {
	return append(output, '0'+byte(number/10), '0'+byte(number%10))
}
