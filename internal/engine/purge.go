package engine

import (
	"context"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/wait"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// purgeTimeout bounds the wait for members that do not answer.
const purgeTimeout = 3 * time.Second

// AwaitPurge follows the deletion of a lost allocation from the catalog. Afterwards its reachable
// members answer "deleted" to clients that have its ID cached. The others purge after a later heartbeat.
func (e *Engine) AwaitPurge(ctx context.Context, id cluster.AllocationID) {
	group := e.control.GetGroup(id.Group)
	if group == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, purgeTimeout)
	defer cancel()
	replies := make(chan struct{}, cluster.MemberCount)
	for _, member := range group.Members {
		e.nodes.Call(member.Node, wire.ClassForeground, &wire.AwaitPurge{Allocation: id}, new(wire.StatusReply), func(error) {
			wait.SendSignal(replies)
		})
	}
	for range group.Members {
		wait.ReceiveSignal(ctx, replies)
	}
}
