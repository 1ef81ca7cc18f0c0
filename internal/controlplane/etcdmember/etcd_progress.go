package etcdmember

import (
	"context"
	"time"
)

// A member whose disk hangs keeps its last view of the leadership, even after the others have elected a successor.
// It would hold the heartbeats of gateways, which would then count as down, and miss every revocation.
const (
	progressCheckInterval = time.Second
	// stallTimeout exceeds an election, during which no read completes.
	stallTimeout = 3 * time.Second
)

// monitorProgress repeats a linearizable read until ctx ends. The read completes only if the member has applied every committed write.
func (m *Member) monitorProgress(ctx context.Context) error {
	for {
		m.waitingSince.CompareAndSwap(nil, new(time.Now()))
		attempt, cancel := context.WithTimeout(ctx, progressCheckInterval)
		err := m.Etcd.Server.LinearizableReadNotify(attempt)
		// A member without a leader refuses requests anyway, and must serve as soon as it has one.
		if err == nil || m.Etcd.Server.Lead() == 0 {
			m.waitingSince.Store(nil)
		}
		<-attempt.Done()
		cancel()
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

func (m *Member) isStalled() bool {
	start := m.waitingSince.Load()
	return start != nil && time.Since(*start) > stallTimeout
}
