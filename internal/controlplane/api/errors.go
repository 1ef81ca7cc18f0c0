package api

import (
	"errors"
	"fmt"
)

// ErrorCode classifies an error on the wire. Each code is an error for errors.Is.
type ErrorCode string

func (c ErrorCode) Error() string { return string(c) }

// The errors of the control plane.
const (
	ErrNotFound        ErrorCode = "not found"
	ErrAlreadyExists   ErrorCode = "already exists"
	ErrPermission      ErrorCode = "permission denied"
	ErrInvalidArgument ErrorCode = "invalid argument"
	// ErrUnavailable means that no controller could serve the request, which was not applied.
	ErrUnavailable ErrorCode = "controllers unavailable"
	// ErrOutcomeUnknown means that a change was sent, and may or may not be applied.
	ErrOutcomeUnknown ErrorCode = "outcome unknown"
	// ErrTooFewNodes means that an allocation was not created, or a node not drained, because fewer than 10 nodes could hold the data.
	ErrTooFewNodes ErrorCode = "too few nodes"
	// ErrSuperseded means that the node or gateway was removed, or that another process has registered as this node.
	ErrSuperseded ErrorCode = "superseded"
	// ErrRecordsRequired means that the controllers may lack changes that this node has seen, and that it must submit its
	// RecoveryRecord first.
	ErrRecordsRequired ErrorCode = "records required"
	// ErrCertificateReplaced means that the caller's name has since obtained another certificate.
	ErrCertificateReplaced ErrorCode = "certificate replaced"
)

// ErrForeignDisk means that a store belongs to another node or cluster.
var ErrForeignDisk = errors.New("store belongs to another node or cluster")

// Error is the body of a failed response.
type Error struct {
	Code    ErrorCode `json:"code"`
	Message string    `json:"message"`
	// Leader is the address at which to retry a request that only the leader serves.
	Leader string `json:"leader,omitempty"`
}

// NewError returns an Error with a formatted message.
func NewError(code ErrorCode, format string, arguments ...any) *Error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

func (e *Error) Unwrap() error { return e.Code }
