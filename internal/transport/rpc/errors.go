package rpc

import (
	"errors"
	"fmt"
	"slices"

	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The error of a call also wraps wire.ErrNotSent if the request certainly was never
// written, and wire.ErrPermission if the server refused the caller's credentials.
var (
	// ErrTimeout means that no reply arrived in time.
	ErrTimeout = errors.New("timeout")
	// ErrOverloaded means that a queue of the connection is full.
	ErrOverloaded = fmt.Errorf("%w for the connection", wire.ErrOverloaded)
	// ErrTooLarge means that the request or the reply exceeds MaxPayloadSize.
	ErrTooLarge = errors.New("message too large")
	// ErrRemote means that the server answered with an error.
	ErrRemote = errors.New("remote error")
	// ErrClosed means that the pool, the server or the connection was closed locally.
	ErrClosed = errors.New("transport closed")
)

// wireErrors lists, by code, the errors that errors.Is recognizes across a connection. Codes never change.
// Code 0 stands for any other error, and for one that the server received from a third process.
var wireErrors = []error{ErrRemote, wire.ErrPermission, codec.ErrMalformed, ErrOverloaded, ErrTooLarge}

const maxErrorMessageLength = 1024

// errorMessage is the payload of a frameError.
type errorMessage struct{ text string }

func (m *errorMessage) Code(c *codec.Codec) { c.String(&m.text) }

func encodeError(callID uint64, err error) (header, *errorMessage) {
	code := max(0, slices.IndexFunc(wireErrors, func(target error) bool { return errors.Is(err, target) }))
	text := err.Error()
	return header{frameType: frameError, code: uint8(code), callID: callID}, &errorMessage{text[:min(len(text), maxErrorMessageLength)]}
}

type remoteError struct {
	text  string
	cause error
}

// Error quotes the text, which comes from another process.
func (e *remoteError) Error() string { return fmt.Sprintf("%v: %q", ErrRemote, e.text) }

func (e *remoteError) Unwrap() []error { return []error{ErrRemote, e.cause} }

func decodeError(h header, payload []byte) error {
	var message errorMessage
	if err := codec.Decode(payload, &message); err != nil {
		return fmt.Errorf("decode error frame: %w", err)
	}
	cause := ErrRemote
	if int(h.code) < len(wireErrors) {
		cause = wireErrors[h.code]
	}
	return &remoteError{text: message.text, cause: cause}
}

func markNotSent(err error) error { return fmt.Errorf("%w: %w", wire.ErrNotSent, err) }
