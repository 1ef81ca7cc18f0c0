// Package quorumwait charges a call's stalled reads to the timeout of its write. A read needs one member
// fewer than a write, so a call without a write quorum could otherwise wait for both timeouts in turn.
package quorumwait

import (
	"context"
	"sync"
	"time"
)

const (
	// minStall is the shortest read that counts. A shorter one and a write's 4 s stay within the promised 5 s.
	minStall = 600 * time.Millisecond
	// expiry after its end, a stall no longer counts: the call has waited for something else, such as its body.
	expiry = 500 * time.Millisecond
)

type contextKey struct{}

// stall is the last period in which a call waited for reads.
type stall struct {
	mutex      sync.Mutex
	start, end time.Time
}

// NewContext marks the start of a call that may read before it writes. A nested call shares the outer one's record.
// With any other context, the functions of this package have no effect.
func NewContext(ctx context.Context) context.Context {
	if ctx.Value(contextKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, contextKey{}, new(stall))
}

func accessStall(ctx context.Context, access func(*stall)) {
	if s, isFound := ctx.Value(contextKey{}).(*stall); isFound {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		access(s)
	}
}

// RecordRead follows a wait for a read that began at start. Waits may overlap.
func RecordRead(ctx context.Context, start time.Time) {
	if time.Since(start) < minStall {
		return
	}
	accessStall(ctx, func(s *stall) {
		if start.Before(s.start) || start.Sub(s.end) > expiry {
			s.start = start
		}
		s.end = time.Now()
	})
}

// RecordWriteQuorum restores the whole timeout for the call's further steps.
func RecordWriteQuorum(ctx context.Context) {
	accessStall(ctx, func(s *stall) { s.end = time.Time{} })
}

// GetDuration returns the part of its timeout that a write which begins now has already used.
func GetDuration(ctx context.Context) (duration time.Duration) {
	accessStall(ctx, func(s *stall) {
		if time.Since(s.end) <= expiry {
			duration = time.Since(s.start)
		}
	})
	return duration
}
