package wire

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/overload"
	"github.com/picoleta/ostraka/internal/replication/history"
)

// Probe is answered with a HomeState.
type Probe struct{}

// GetKind implements Request.
func (*Probe) GetKind() Kind { return KindProbe }

// Code implements codec.Value.
func (*Probe) Code(*codec.Codec) {}

// ClockReading is a time by the monotonic clock of one run of a home.
type ClockReading struct {
	// ClockID is 0 if the time is unknown.
	ClockID int64
	Elapsed time.Duration
}

// Code implements codec.Value.
func (r *ClockReading) Code(c *codec.Codec) {
	codec.Int(c, &r.ClockID)
	codec.Int(c, &r.Elapsed)
}

// HomeState is part of every reply to a probe or a write.
type HomeState struct {
	// Delay is the mean lateness of the home's timers.
	Delay time.Duration
	Clock ClockReading
}

// Code implements codec.Value.
func (s *HomeState) Code(c *codec.Codec) {
	codec.Int(c, &s.Delay)
	s.Clock.Code(c)
}

// WriteRequest asks a home to coordinate one operation, whose ID and KnownVersion are final.
// The fields from Operation on are those of a coordinator.Submission.
type WriteRequest struct {
	Allocation cluster.AllocationID
	// MayRefuseVersion lets the home answer ErrVersionBehind.
	MayRefuseVersion bool
	// Age is the time since the write began.
	Age time.Duration
	// SentBefore is the latest time by the home's clock at which the origin may have measured Age.
	SentBefore ClockReading

	Operation          history.Operation
	Payloads           [][]byte
	ConfirmedEpoch     cluster.Epoch
	BaseVersionFixed   bool
	Timeout            time.Duration
	Displaced          Home
	FailsWithoutQuorum bool
	YieldsIfBusy       bool
}

// GetKind implements Request.
func (*WriteRequest) GetKind() Kind { return KindWrite }

// Code implements codec.Value.
func (m *WriteRequest) Code(c *codec.Codec) {
	m.Allocation.Code(c)
	c.Bool(&m.MayRefuseVersion)
	m.Displaced.Code(c)
	c.Bool(&m.FailsWithoutQuorum)
	codec.Int(c, &m.Timeout)
	codec.Int(c, &m.Age)
	m.SentBefore.Code(c)
	c.Bool(&m.BaseVersionFixed)
	m.Operation.Code(c)
	codec.LimitedSlice(c, &m.Payloads, uint64(len(m.Operation.Changes)), codeBytes)
	codec.Uint(c, &m.ConfirmedEpoch)
	if c.HasVersion(5) {
		c.Bool(&m.YieldsIfBusy)
	}
}

// WriteHeader decodes only the start of a WriteRequest.
type WriteHeader struct{ Allocation cluster.AllocationID }

// Code implements codec.Value.
func (h *WriteHeader) Code(c *codec.Codec) {
	h.Allocation.Code(c)
	c.SkipRemainder()
}

// validate establishes what the coordinator assumes of a submission.
func (m *WriteRequest) validate() error {
	if err := m.Operation.Validate(); err != nil {
		return err
	}
	if m.Age < 0 {
		return fmt.Errorf("age %v is negative", m.Age)
	}
	if m.Operation.ID.IsZero() {
		return errors.New("operation ID is zero")
	}
	blobs := m.Operation.AppendInlineBlobs(nil)
	if !slices.EqualFunc(blobs, m.Payloads, func(blob history.Blob, payload []byte) bool { return blob.Size == int64(len(payload)) }) {
		return fmt.Errorf("%d payloads do not match the count and sizes of %d inline blobs", len(m.Payloads), len(blobs))
	}
	if byteCount := CountBytes(m.Payloads); byteCount > MaxPayloadBytes {
		return fmt.Errorf("payloads have %d bytes, above the limit of %d", byteCount, MaxPayloadBytes)
	}
	return nil
}

// MaxPayloadBytes limits the inline content of one operation. Unlike staged content, it must
// reach a quorum within the coordinator's timeout as a whole, which at this size takes 7 Mbit/s.
const MaxPayloadBytes = 2 << 20

// CountBytes returns the total length of values.
func CountBytes(values [][]byte) (byteCount int) {
	for _, value := range values {
		byteCount += len(value)
	}
	return byteCount
}

// ErrVersionBehind refuses a write, before any member sees it, because its KnownVersion may be stale.
var ErrVersionBehind = errors.New("known version is far behind")

// writeErrors lists the errors of a WriteReply by code, starting at 1. Codes never change.
// The first match counts, and the last element stands for any other error.
var writeErrors = []error{
	ErrVersionBehind,
	ErrContended,
	ErrOutcomeUnknown,
	ErrUnconfirmed,
	ErrPermission,
	ErrNoSpace,
	ErrOverloaded,
	ErrUnavailable,
}

// remoteError is a gateway's error, with its text and class.
type remoteError struct {
	text  string
	class error
}

func (e *remoteError) Error() string { return e.text }
func (e *remoteError) Unwrap() error { return e.class }

// Attempt is the outcome of giving an operation to one coordinator.
type Attempt struct {
	Result history.Result
	Err    error
	// Holder is the home that the members named, with ErrContended. It is zero if they named none.
	Holder Home
	// HasUnresolvedCopy means that members may hold a copy of the operation that Result does not describe.
	HasUnresolvedCopy bool
}

// WriteReply answers WriteRequest.
type WriteReply struct {
	Attempt
	HomeState
	// KnownVersion is the highest version that the gateway knows to be decided.
	KnownVersion uint64
	// IsCongested means that the allocation's pending writes may fill the home's network link.
	IsCongested bool
	// IsBusy is what the members have last reported to the home, as in HomeReport.
	IsBusy bool
	// GroupLoad is that of the members, whose own replies an origin does not get. It is nil if the home has not asked them.
	GroupLoad *overload.Code
}

// Code implements codec.Value.
func (r *WriteReply) Code(c *codec.Codec) {
	r.HomeState.Code(c)
	codec.Uint(c, &r.KnownVersion)
	c.Bool(&r.IsCongested)
	if c.HasVersion(5) {
		c.Bool(&r.IsBusy)
		codec.Optional(c, &r.GroupLoad, func(code *overload.Code, c *codec.Codec) { codec.Uint(c, code) })
	}
	r.Holder.Code(c)
	c.Bool(&r.HasUnresolvedCopy)
	code := getErrorCode(r.Err)
	codec.Uint(c, &code)
	switch {
	case code == 0:
		r.Result.Code(c)
	case !c.IsDecoding():
		text := r.Err.Error()
		c.String(&text)
	case int(code) > len(writeErrors):
		c.Fail("unknown error code %d", code)
	default:
		decoded := &remoteError{class: writeErrors[code-1]}
		c.String(&decoded.text)
		r.Err = decoded
	}
}

func getErrorCode(err error) uint8 {
	if err == nil {
		return 0
	}
	if index := slices.IndexFunc(writeErrors, func(class error) bool { return errors.Is(err, class) }); index >= 0 {
		return uint8(index + 1)
	}
	return uint8(len(writeErrors))
}
