package recovery

import (
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/coordinator"
)

// awaitedTailTimeout replaces tailTimeout and takeoverTimeout while readers have left the recovery to the members.
const awaitedTailTimeout = 2 * coordinator.MinRecoveryDelay

// AwaitedTail is the state of ResolveAwaitedTail for one allocation. The zero value is ready.
type AwaitedTail struct {
	isResolving atomic.Bool
	// isolatedAt is the last elapsed time at which the member lacked contact with a write quorum.
	isolatedAt atomic.Int64
}

// ResolveAwaitedTail runs periodically while reads wait for a decision, and starts ResolveTail in this member's turn.
//
// A new ballot restarts the delay, because its coordinator decides the tail too, and lengthens it, so that a slow one can finish.
// The delay also restarts without a quorum. Otherwise all members would be due when that returns.
func (r *Recoverer) ResolveAwaitedTail(allocation cluster.AllocationID, state *AwaitedTail) {
	env, entry := r.Environment, r.Inventory.GetEntry(allocation)
	group, slot := r.FindMembership(allocation.Group)
	now := env.Clock.GetElapsed()
	if group == nil || !entry.HasTail || now-entry.ProgressTime < coordinator.MinRecoveryDelay {
		return
	}
	timeout := awaitedTailTimeout + env.GetGroupLoad(group).GetAllowance()
	if contactAt := coordinator.FindQuorumContact(env, group.ID); now-max(contactAt, entry.ProgressTime) >= timeout {
		state.isolatedAt.Store(int64(now))
	}
	startedAt := max(entry.ProgressTime, entry.TakeoverTime)
	timeout += (startedAt-entry.ProgressTime)/2 + getStagger(&entry, slot)
	deadline := max(startedAt, time.Duration(state.isolatedAt.Load())) + timeout
	if now >= deadline && now >= deadline+r.getTransferAllowance(&entry) && state.isResolving.CompareAndSwap(false, true) {
		r.ResolveTail(allocation, func(error) { state.isResolving.Store(false) })
	}
}
