package router

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The requests that a home serves.
const (
	KindWrite = wire.KindForwardBase + iota
	KindProbe
)

// probe is answered with a homeState.
type probe struct{}

func (*probe) GetKind() wire.Kind { return KindProbe }
func (*probe) Code(*codec.Codec)  {}

// homeState is part of every reply to a probe or a write.
type homeState struct {
	// delay is the mean lateness of the home's timers.
	delay time.Duration
}

func (s *homeState) Code(c *codec.Codec) { codec.Int(c, &s.delay) }

// WriteRequest asks a gateway to coordinate one operation, whose ID and KnownVersion are final.
type WriteRequest struct {
	Allocation cluster.AllocationID
	Submission *coordinator.Submission
	// MayRefuseVersion lets the gateway answer errVersionBehind.
	MayRefuseVersion bool
}

// GetKind implements wire.Request.
func (*WriteRequest) GetKind() wire.Kind { return KindWrite }

// Code implements codec.Value.
func (m *WriteRequest) Code(c *codec.Codec) {
	if c.IsDecoding() {
		m.Submission = &coordinator.Submission{KnownVersionFixed: true}
	}
	m.Allocation.Code(c)
	c.Bool(&m.MayRefuseVersion)
	m.Submission.Displaced.Code(c)
	c.Bool(&m.Submission.ReturnsIfCutOff)
	codec.Int(c, &m.Submission.Timeout)
	c.Bool(&m.Submission.BaseVersionFixed)
	m.Submission.Operation.Code(c)
	c.ByteSlices(&m.Submission.Payloads)
	codec.Uint(c, &m.Submission.ConfirmedEpoch)
}

// DecodeWrite returns a valid request, or codec.ErrMalformed.
func DecodeWrite(payload []byte) (*WriteRequest, error) {
	request := new(WriteRequest)
	if err := codec.Decode(payload, request); err != nil {
		return nil, err
	}
	if err := request.validate(); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	}
	return request, nil
}

// validate establishes what the coordinator assumes of a submission.
func (m *WriteRequest) validate() error {
	operation := &m.Submission.Operation
	if err := operation.Validate(); err != nil {
		return err
	}
	if operation.ID.IsZero() {
		return errors.New("operation ID is zero")
	}
	blobs, payloads := operation.AppendInlineBlobs(nil), m.Submission.Payloads
	if !slices.EqualFunc(blobs, payloads, func(blob history.Blob, payload []byte) bool { return blob.Size == int64(len(payload)) }) {
		return fmt.Errorf("%d payloads do not match the count and sizes of %d inline blobs", len(payloads), len(blobs))
	}
	if byteCount := countPayloadBytes(m.Submission); byteCount > MaxPayloadBytes {
		return fmt.Errorf("payloads have %d bytes, above the limit of %d", byteCount, MaxPayloadBytes)
	}
	return nil
}

// MaxPayloadBytes limits the inline content of one operation. Unlike staged content, it must
// reach a quorum within the coordinator's timeout as a whole, which at this size takes 7 Mbit/s.
const MaxPayloadBytes = 2 << 20

func countPayloadBytes(submission *coordinator.Submission) (byteCount int) {
	for _, payload := range submission.Payloads {
		byteCount += len(payload)
	}
	return byteCount
}

// errVersionBehind refuses a write, before any member sees it, because its KnownVersion may be stale.
var errVersionBehind = errors.New("known version is far behind")

// wireErrors lists the errors of a writeReply by code, starting at 1. Codes never change.
// The first match counts, and the last element stands for any other error.
var wireErrors = []error{
	errVersionBehind,
	wire.ErrContended,
	wire.ErrOutcomeUnknown,
	wire.ErrUnconfirmed,
	wire.ErrPermission,
	wire.ErrNoSpace,
	wire.ErrOverloaded,
	wire.ErrUnavailable,
}

// remoteError is a gateway's error, with its text and class.
type remoteError struct {
	text  string
	class error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.class }

// attempt is the outcome of giving an operation to one coordinator.
type attempt struct {
	result history.Result
	err    error
	// holder is the home that the members named, with wire.ErrContended. It is zero if they named none.
	holder wire.Home
	// hasUnresolvedCopy means that members may hold a copy of the operation that result does not describe.
	hasUnresolvedCopy bool
	// baseVersion, if isBaseVersionFixed, includes every write that was acknowledged before the operation arrived.
	// Later attempts keep it, because their own would include concurrent writes, and overwrite those without a conflict.
	baseVersion        uint64
	isBaseVersionFixed bool
}

// makeAttempt describes a submission that has ended.
func makeAttempt(s *coordinator.Submission, result history.Result, err error) attempt {
	ended := attempt{result: result, err: err, holder: s.Holder, baseVersion: s.Operation.BaseVersion}
	if err != nil {
		ended.hasUnresolvedCopy, ended.isBaseVersionFixed = s.MayBeApplied(), s.BaseVersionFixed
		return ended
	}
	// A decision proves that the ballot which gave the base version still stood.
	ended.hasUnresolvedCopy, ended.isBaseVersionFixed = s.IsRepeated(), true
	return ended
}

// writeReply answers WriteRequest.
type writeReply struct {
	attempt
	homeState
	// knownVersion is the highest version that the gateway knows to be decided.
	knownVersion uint64
	// isCongested means that at least congestedBytes of the allocation's writes were still pending.
	isCongested bool
}

func (r *writeReply) Code(c *codec.Codec) {
	r.homeState.Code(c)
	codec.Uint(c, &r.knownVersion)
	c.Bool(&r.isCongested)
	r.holder.Code(c)
	c.Bool(&r.hasUnresolvedCopy)
	codec.Uint(c, &r.baseVersion)
	c.Bool(&r.isBaseVersionFixed)
	code := getErrorCode(r.err)
	codec.Uint(c, &code)
	switch {
	case code == 0:
		r.result.Code(c)
	case !c.IsDecoding():
		text := r.err.Error()
		c.String(&text)
	case int(code) > len(wireErrors):
		c.Fail("unknown error code %d", code)
	default:
		decoded := &remoteError{class: wireErrors[code-1]}
		c.String(&decoded.text)
		r.err = decoded
	}
}

func getErrorCode(err error) uint8 {
	if err == nil {
		return 0
	}
	if index := slices.IndexFunc(wireErrors, func(class error) bool { return errors.Is(err, class) }); index >= 0 {
		return uint8(index + 1)
	}
	return uint8(len(wireErrors))
}
