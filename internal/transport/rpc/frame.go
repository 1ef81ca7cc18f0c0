// Package rpc multiplexes requests over mutual TLS: one connection for each peer and traffic class, and up to four for busy bulk traffic.
//
// The ALPN name of a connection carries the wire version and the class. After the TLS
// handshake, the server sends frameReady or frameError, and only then does the client
// send requests. Each frame has a little-endian header:
//
//	payload length  4 bytes
//	frame type      1 byte
//	code            1 byte: the wire.Kind of a request, the overload.Code of a reply, or the code of an error
//	call ID         8 bytes: chosen by the client, and 0 if no reply is expected
package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"time"

	"github.com/picoleta/ostraka/internal/base/bufferpool"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// MaxPayloadSize is the limit on an encoded request or reply.
const MaxPayloadSize = 64 << 20

const (
	headerSize = 14
	// initialPayloadSize bounds what a header alone can allocate. It holds a message with one full fragment.
	initialPayloadSize = 288 << 10
	// initialRepairReplySize holds a batch of fragments without a second allocation and a copy. Only nodes send these replies.
	initialRepairReplySize = 1 << 20
	classCount             = int(wire.ClassProbe) + 1
)

type frameType uint8

const (
	// From the client.
	frameRequest frameType = 1 + iota
	framePing              // answered with an empty frameReply

	// From the server.
	frameReply
	frameError // the payload is a message; with call ID 0, it ends the connection
	frameReady // the accept hook admitted the client
	frameDrain // the client should start no further call here, and close after the last reply
)

type header struct {
	frameType frameType
	code      uint8
	callID    uint64
}

// appendFrame appends a frame whose payload is the encoding of value, or empty if value is nil.
func appendFrame(buffer []byte, h header, value codec.Value, version wire.Version) ([]byte, error) {
	start := len(buffer)
	extended := binary.LittleEndian.AppendUint64(append(buffer, 0, 0, 0, 0, byte(h.frameType), h.code), h.callID)
	if value != nil {
		extended = codec.AppendVersion(extended, value, version)
	}
	length := len(extended) - start - headerSize
	if length > MaxPayloadSize {
		return buffer, fmt.Errorf("%w: %d bytes exceed the limit of %d", ErrTooLarge, length, MaxPayloadSize)
	}
	binary.LittleEndian.PutUint32(extended[start:], uint32(length))
	return extended, nil
}

// frameReader decodes a stream of frames. It has no buffer, because a tls.Conn already holds a decrypted record.
type frameReader struct {
	source io.Reader
	header [headerSize]byte
	// initialSize replaces initialPayloadSize if it is larger.
	initialSize int
	// isPooled takes payloads from bufferpool, for a class whose receivers release them.
	isPooled bool
	// reportPartialFrame gets the call ID of a frame in each noticeInterval in which a part of its payload arrives.
	reportPartialFrame func(callID uint64)
	// isInPayload and nextReportAt describe the present frame. nextReportAt is 0 until its first system call.
	isInPayload  bool
	nextReportAt time.Duration
}

// readFrame returns the next frame. The caller owns the payload.
func (r *frameReader) readFrame() (header, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return header{}, nil, err
	}
	length := binary.LittleEndian.Uint32(r.header[:])
	h := header{frameType: frameType(r.header[4]), code: r.header[5], callID: r.getCallID()}
	if length > MaxPayloadSize {
		return h, nil, fmt.Errorf("%w: payload of %d bytes exceeds the limit of %d", codec.ErrMalformed, length, MaxPayloadSize)
	}
	r.isInPayload, r.nextReportAt = true, 0
	payload, err := r.readPayload(int(length))
	r.isInPayload = false
	return h, payload, err
}

// observePartialFrame precedes each system call of the reader, and so follows each arrival of bytes.
func (r *frameReader) observePartialFrame() {
	if !r.isInPayload {
		return
	}
	if now := getElapsed(); now >= r.nextReportAt {
		if r.nextReportAt != 0 {
			r.reportPartialFrame(r.getCallID())
		}
		r.nextReportAt = now + noticeInterval
	}
}

func (r *frameReader) getCallID() uint64 { return binary.LittleEndian.Uint64(r.header[6:]) }

// readPayload allocates in proportion to the bytes that arrive, since length is untrusted.
func (r *frameReader) readPayload(length int) ([]byte, error) {
	if r.isPooled && length <= initialPayloadSize {
		payload := bufferpool.Acquire(length)
		_, err := io.ReadFull(r.source, payload)
		return payload, err
	}
	var payload []byte
	for len(payload) < length {
		grown := make([]byte, min(length, max(initialPayloadSize, r.initialSize, 4*len(payload))))
		if _, err := io.ReadFull(r.source, grown[copy(grown, payload):]); err != nil {
			return nil, err
		}
		payload = grown
	}
	return payload, nil
}

func newUnexpectedFrameError(h header) error {
	return fmt.Errorf("%w: unexpected frame type %d", codec.ErrMalformed, h.frameType)
}
