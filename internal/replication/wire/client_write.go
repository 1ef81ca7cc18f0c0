package wire

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
)

// FetchClientWrite asks another gateway about an earlier request of the same S3 client. Its sender tolerates a refusal.
type FetchClientWrite struct {
	// ID is a hash that names a call of an SDK, or a sequence of PUTs.
	ID cluster.UniqueID
}

// GetKind implements Request.
func (*FetchClientWrite) GetKind() Kind { return KindFetchClientWrite }

// Code implements codec.Value.
func (m *FetchClientWrite) Code(c *codec.Codec) { m.ID.Code(c) }

// FetchClientWriteReply answers FetchClientWrite.
type FetchClientWriteReply struct {
	// StartTime is when the write began, in Unix nanoseconds, or 0 if the gateway knows none. Age is the time since.
	StartTime int64
	Age       time.Duration
	// Allocation and Version are zero unless the write was applied.
	Allocation cluster.AllocationID
	Version    uint64
	// IsCommitting means that the members may have applied a later write of the sequence.
	IsCommitting bool
	// IsFirstAttempt means that StartTime is that of the call's first attempt.
	IsFirstAttempt bool
	// Uptime is how far the gateway's memory reaches back.
	Uptime time.Duration
	// IsStopping means that the gateway serves no more S3 requests, and has begun to send HandOverAttempts.
	IsStopping bool
	// HasSeenCrash means that a gateway has recently ended without HandOverAttempts.
	HasSeenCrash bool
}

// Code implements codec.Value.
func (r *FetchClientWriteReply) Code(c *codec.Codec) {
	codec.Int(c, &r.StartTime)
	codec.Int(c, &r.Age)
	r.Allocation.Code(c)
	codec.Uint(c, &r.Version)
	c.Bool(&r.IsCommitting)
	c.Bool(&r.IsFirstAttempt)
	codec.Int(c, &r.Uptime)
	c.Bool(&r.IsStopping)
	c.Bool(&r.HasSeenCrash)
}

// HandOverAttempts is the last request of a gateway that stops in order. Its sender tolerates a refusal.
type HandOverAttempts struct {
	Attempts []FailedAttempt
	// CrashAge is the time since the last crash of a gateway that the sender knows.
	CrashAge time.Duration
}

// FailedAttempt is the earliest known attempt of a call that its SDK may still repeat.
type FailedAttempt struct {
	ID cluster.UniqueID
	// Age is the time since the start of the attempt, and FailureAge that since the call's last failure.
	Age, FailureAge time.Duration
}

// GetKind implements Request.
func (*HandOverAttempts) GetKind() Kind { return KindHandOverAttempts }

// Code implements codec.Value.
func (m *HandOverAttempts) Code(c *codec.Codec) {
	codec.Slice(c, &m.Attempts, func(attempt *FailedAttempt, c *codec.Codec) {
		attempt.ID.Code(c)
		codec.Int(c, &attempt.Age)
		codec.Int(c, &attempt.FailureAge)
	})
	codec.Int(c, &m.CrashAge)
}
