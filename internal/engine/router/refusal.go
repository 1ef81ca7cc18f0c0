package router

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// refusalTimeout ends a write that has seen no quorum, over all of its attempts.
	// Each coordinator has its own timeout, and their sum would exceed the promised 5 s.
	refusalTimeout = 4600 * time.Millisecond
	// promptAttemptPeriod is the time within which an attempt may start and rely on its coordinator's timeout.
	promptAttemptPeriod = 200 * time.Millisecond
	// minRetryTimeout applies if an earlier attempt was longer, because it made progress or this process was paused.
	minRetryTimeout = 500 * time.Millisecond
	// homeSearchTimeout after its first bypass, a write tries the local coordinator. Many hung homes would otherwise use up refusalTimeout.
	homeSearchTimeout = time.Second
)

var errNoCoordinator = fmt.Errorf("%w: no coordinator reached a quorum within %v", wire.ErrUnavailable, refusalTimeout)

// refusalLimit is the one deadline of a write's attempts.
type refusalLimit struct {
	startedAt time.Duration
	// deadline is 0 until an attempt starts after promptAttemptPeriod.
	deadline  time.Duration
	isExpired bool
	// cause is the last coordinator's refusal, which names the nodes.
	cause error
	// searchDeadline is 0 until the write bypasses a home.
	searchDeadline time.Duration
}

// hasTimeForRetry reports whether an attempt that starts now would end within refusalTimeout.
func (l *refusalLimit) hasTimeForRetry(now time.Duration) bool {
	return now+minRetryTimeout < l.startedAt+refusalTimeout
}

// recordBypass reports whether the write has time to try the next home.
func (l *refusalLimit) recordBypass(now time.Duration) bool {
	l.searchDeadline = cmp.Or(l.searchDeadline, now+homeSearchTimeout)
	return now < l.searchDeadline
}

// runWithinLimit ends a late attempt at the write's deadline, which only the local coordinator's progress postpones.
func (w *routedWrite) runWithinLimit(ctx context.Context, run func(context.Context) attempt) (ended attempt) {
	limit, now, limited := &w.limit, w.router.getElapsed(), ctx
	if now-limit.startedAt >= promptAttemptPeriod && !w.router.config.IsBackground {
		if limit.deadline == 0 {
			limit.deadline = max(limit.startedAt+refusalTimeout, now+minRetryTimeout)
		}
		limit.deadline = max(limit.deadline, w.entry.GetProgressTime()+refusalTimeout)
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, limit.deadline-now)
		defer cancel()
	}
	if ended.err = limited.Err(); ended.err == nil {
		ended = run(limited)
	}
	if ctx.Err() == nil && errors.Is(ended.err, context.DeadlineExceeded) {
		limit.isExpired, ended.err = true, cmp.Or(limit.cause, errNoCoordinator)
	} else if isUnreachable(ended.err) {
		limit.cause = ended.err
	}
	return ended
}
