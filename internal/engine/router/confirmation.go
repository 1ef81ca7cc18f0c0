package router

import (
	"context"
	"time"
)

// confirmationTimeout leaves a write without a quorum time to return within refusalTimeout.
const confirmationTimeout = 4 * time.Second

// confirmContent precedes each attempt, because a holder of the write's content may have been lost since the last one.
// The time of a successful confirmation does not count towards the write's deadline: a quorum answered, and a rebuild may take long.
func (w *routedWrite) confirmContent(ctx context.Context) error {
	if w.Confirm == nil {
		return nil
	}
	limit, startedAt := &w.limit, w.router.getElapsed()
	if err := w.Confirm(ctx, &w.Submission, max(minRetryTimeout, limit.startedAt+confirmationTimeout-startedAt)); err != nil {
		// Another coordinator would need the same confirmation.
		limit.isExpired = true
		return err
	}
	limit.postponeDeadline(w.router.getElapsed() - startedAt)
	return nil
}

func (l *refusalLimit) postponeDeadline(delay time.Duration) {
	l.startedAt += delay
	if l.deadline != 0 {
		l.deadline += delay
	}
}
