package engine

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// watchedMemberCount members are asked at once, so two that hang or lag delay no change.
	watchedMemberCount = 3
	watchTimeout       = wire.WatchDuration + time.Second
)

// ChangeWaiter lets a watcher wait for the members instead of polling them. It is not safe for concurrent use.
type ChangeWaiter struct {
	engine  *Engine
	request wire.Watch
	// firstSlot changes only after a failure, so that the waits reuse their connections.
	firstSlot uint64
}

// NewChangeWaiter returns one for the paths with prefix in the allocation id.
func (h *Handle) NewChangeWaiter(id cluster.AllocationID, prefix string) *ChangeWaiter {
	return &ChangeWaiter{engine: h.engine, request: wire.Watch{Allocation: id, Prefix: prefix}, firstSlot: h.engine.env.Random()}
}

// WaitForChange returns when a batch above version may have written the prefix, or after some seconds, or at once if no member can tell.
// The batches above version and up to unchangedVersion are committed, and have not written it.
func (w *ChangeWaiter) WaitForChange(ctx context.Context, version uint64) (unchangedVersion uint64) {
	env := w.engine.env
	group := env.Directory.GetGroup(w.request.Allocation.Group)
	if group == nil || w.engine.control.GetMap().ClusterVersion < 5 {
		return version
	}
	w.request.After = version
	replies, pendingCount := make(chan *wire.WatchReply, watchedMemberCount), 0
	for offset := uint64(0); offset < cluster.MemberCount && pendingCount < watchedMemberCount; offset++ {
		node, reply := group.Members[(w.firstSlot+offset)%cluster.MemberCount].Node, new(wire.WatchReply)
		if env.Transport.GetHealth(node) >= wire.HealthSilent {
			continue
		}
		pendingCount++
		env.Transport.Call(node, wire.ClassProbe, &w.request, reply, func(err error) {
			if err != nil {
				reply.Status = wire.StatusNotReady
			}
			replies <- reply
		})
	}
	ctx, cancel := context.WithTimeout(ctx, watchTimeout)
	defer cancel()
	for isFirst := true; pendingCount > 0; pendingCount-- {
		select {
		case reply := <-replies:
			if reply.Status == wire.StatusOK {
				return max(reply.UnchangedVersion, version)
			}
			// One member alone may be the one that hangs or lags.
			if w.firstSlot++; !isFirst {
				return version
			}
			isFirst = false
		case <-ctx.Done():
			w.firstSlot += watchedMemberCount
			return version
		}
	}
	return version
}
