//go:build linux

package pinned

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// leaseDuration bounds how long a view serves cached data after its key was revoked, or its version pruned.
const leaseDuration = time.Minute

// lease is the time for which a view needs no read. Only a request renews it, so an idle view costs nothing.
// The zero value has expired.
type lease struct {
	expiresAt atomic.Pointer[time.Time]
	renewals  singleflight.Group
}

func (l *lease) extendFrom(start time.Time) { l.expiresAt.Store(new(start.Add(leaseDuration))) }

// revokeAccess follows a refusal. Each request then needs a check that succeeds.
func (l *lease) revokeAccess() { l.expiresAt.Store(nil) }

// confirmAccess returns the remaining duration, and first calls check if there is none. An outage renews a lease
// that was not revoked, because the cached data is still right, and a running job may need no other.
func (l *lease) confirmAccess(ctx context.Context, check func() error) (time.Duration, error) {
	if expiresAt := l.expiresAt.Load(); expiresAt != nil && time.Until(*expiresAt) > 0 {
		return time.Until(*expiresAt), nil
	}
	return runShared(ctx, &l.renewals, "", func() (time.Duration, error) {
		err := check()
		if isAccessLost(err) || (err != nil && l.expiresAt.Load() == nil) {
			l.revokeAccess()
			return 0, err
		}
		l.extendFrom(time.Now())
		return leaseDuration, nil
	})
}

// runShared gives concurrent callers with one key the result of one call of action, which continues if ctx ends.
func runShared[T any](ctx context.Context, group *singleflight.Group, key string, action func() (T, error)) (value T, err error) {
	select {
	case result := <-group.DoChan(key, func() (any, error) { return action() }):
		return result.Val.(T), result.Err
	case <-ctx.Done():
		return value, ctx.Err()
	}
}
