package http1

import (
	"cmp"
	"errors"
	"io"
	"net/http/httputil"
)

// maxDiscardedSize is the longest unread body that is cheaper to discard than a new connection is to open.
const maxDiscardedSize = 256 << 10

// body reads the body of the connection's current request.
type body struct {
	connection *connection
	// remaining counts down a declared length. For a chunked body it is -1.
	remaining int64
	chunks    io.Reader
	// err ends the body. It is io.EOF once all of it is read.
	err error
}

func newBody(c *connection) body {
	b := body{connection: c, remaining: c.request.ContentLength}
	if b.remaining < 0 {
		b.chunks = httputil.NewChunkedReader(c.reader)
	} else if b.remaining == 0 {
		// Without this interim response, botocore misreads the connection's next one and waits for its timeout.
		b.err = cmp.Or(b.sendContinue(), io.EOF)
	}
	return b
}

// sendContinue answers "Expect: 100-continue", once.
func (b *body) sendContinue() error {
	c := b.connection
	if !c.request.expectsContinue || c.response.isHeaderSent {
		return nil
	}
	c.request.expectsContinue = false
	return c.response.sendHeader([]byte(continueResponse), nil)
}

func (b *body) Read(output []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	b.connection.extendDeadline()
	b.err = b.sendContinue()
	if b.err != nil {
		return 0, b.err
	}
	if b.chunks != nil {
		count, b.err = b.readChunks(output)
	} else {
		count, b.err = b.readDeclared(output)
	}
	return count, b.err
}

func (b *body) readDeclared(output []byte) (int, error) {
	count, err := b.connection.reader.Read(output[:min(int64(len(output)), b.remaining)])
	b.remaining -= int64(count)
	if b.remaining == 0 {
		return count, io.EOF
	}
	return count, markTruncation(err)
}

// readChunks also reads the trailer.
func (b *body) readChunks(output []byte) (int, error) {
	// Within a chunk, this call returns only when its buffer is full.
	count, err := b.chunks.Read(output[:min(len(output), maxStepSize)])
	if !errors.Is(err, io.EOF) {
		return count, err
	}
	var trailer requestParser
	lines, err := trailer.readLines(b.connection.reader)
	if err == nil {
		b.connection.request.Trailer, err = trailer.parseFields(lines)
	}
	if err == nil {
		return count, io.EOF
	}
	return count, markTruncation(err)
}

func markTruncation(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

func (b *body) isComplete() bool { return errors.Is(b.err, io.EOF) }

// isDiscardable reports whether the next request can follow, however much of the body the handler has read.
func (b *body) isDiscardable() bool {
	return b.isComplete() || (b.err == nil && b.chunks == nil && b.remaining <= maxDiscardedSize && !b.connection.request.expectsContinue)
}

// discardRemainder requires isDiscardable, and takes at most one StallTimeout.
func (b *body) discardRemainder() bool {
	if b.err != nil {
		return b.isComplete()
	}
	_, err := b.connection.reader.Discard(int(b.remaining))
	return err == nil
}

// TakeBufferedBody consumes the body, without a copy, if all of it arrived with the header. The data is valid until the handler returns.
func (r *Request) TakeBufferedBody() (data []byte, isTaken bool) {
	b, found := r.Body.(*body)
	if !found || b.remaining != r.ContentLength || b.chunks != nil || b.remaining > int64(b.connection.reader.Buffered()) {
		return nil, false
	}
	// Neither call can fail, because the bytes are buffered.
	data, _ = b.connection.reader.Peek(int(b.remaining))
	_, _ = b.connection.reader.Discard(len(data))
	b.remaining, b.err = 0, io.EOF
	return data[:len(data):len(data)], true
}
