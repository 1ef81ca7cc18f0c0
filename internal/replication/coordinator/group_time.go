package coordinator

import (
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/quorum"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// timeRead samples the members' clocks. Only the tasks of events use it.
type timeRead struct {
	*Coordinator
	// requiredCount members must answer.
	requiredCount int
	startedAt     time.Duration
	events        taskqueue.Serial
	clock         groupClock
	pending       cluster.SlotSet
	errors        SlotErrors
	// done is nil once the read has ended.
	done func(int64, error)
}

// ReadGroupTime calls done once, with the latest wall time that the members' clocks may have shown at the call.
// A batch with a later time was created after the call, whatever the wall clock of this process says.
func (c *Coordinator) ReadGroupTime(done func(unixNanoseconds int64, err error)) {
	c.readTime(cluster.DataCount, done)
}

// ReadTimeOfWriteQuorum is ReadGroupTime, but fails unless a write quorum answers.
func (c *Coordinator) ReadTimeOfWriteQuorum(done func(unixNanoseconds int64, err error)) {
	c.readTime(cluster.WriteQuorum, done)
}

func (c *Coordinator) readTime(requiredCount int, done func(int64, error)) {
	r := &timeRead{Coordinator: c, requiredCount: requiredCount, startedAt: c.env.Clock.GetElapsed(), done: done}
	r.events.Run(r.askMembers)
}

func (r *timeRead) askMembers() {
	group := r.env.Directory.GetGroup(r.allocation.Group)
	switch {
	case r.done == nil:
	case r.clock.sampled.Count() >= r.requiredCount:
		r.endWithSamples()
	case group == nil:
		r.endRead(0, makeStaleMapError(r.allocation))
	case r.env.Clock.GetElapsed()-max(r.startedAt, r.findProgress(group)) >= stallTimeout:
		r.endRead(0, r.errors.MakeQuorumError(group, "a read", r.requiredCount, r.clock.sampled))
	default:
		for slot := range (cluster.AllSlots &^ (r.pending | r.clock.sampled)).All() {
			r.askMember(slot, group.Members[slot].Node)
		}
		r.env.Clock.AfterFunc(checkRetryInterval, func() { r.events.Run(r.askMembers) })
	}
}

func (r *timeRead) findProgress(group *cluster.Group) time.Duration {
	return findTransferProgress(r.env.Transport, group, r.requiredCount, r.clock.sampled, r.startedAt)
}

func (r *timeRead) askMember(slot cluster.Slot, node cluster.NodeID) {
	r.pending.Add(slot)
	sentAt, reply := r.env.Clock.GetElapsed(), new(wire.FetchTimeReply)
	r.env.Transport.Call(node, wire.ClassForeground, &wire.FetchTime{Allocation: r.allocation}, reply, func(err error) {
		r.events.Run(func() {
			r.pending.Remove(slot)
			r.errors[slot] = wire.GetReplyError(reply.Status, err)
			if r.errors[slot] == nil {
				r.clock.addSample(slot, reply.WallTime, sentAt, r.env.Clock.GetElapsed())
			}
			if r.clock.sampled.Count() >= cluster.WriteQuorum && (r.pending == 0 || !r.hasFasterClock()) {
				r.endWithSamples()
			} else if r.errors.getDenied().Count() > cluster.MemberCount-cluster.DataCount {
				r.endRead(0, wire.ErrPermission)
			}
		})
	})
}

// hasFasterClock reports whether a sampled clock is certainly ahead of the fourth-lowest, so that further samples can raise the result.
func (r *timeRead) hasFasterClock() bool {
	return slices.Max(r.clock.sortOffsets(&r.clock.minOffsets)) > r.clock.sortOffsets(&r.clock.maxOffsets)[quorum.ToleratedCount]
}

// endWithSamples takes the fourth-lowest clock, or the fourth-highest if that is later. Three wrong clocks cannot lower it, nor raise it
// among seven. Among ten, it is at least the median of any write quorum, which dates a batch.
func (r *timeRead) endWithSamples() {
	offsets := r.clock.sortOffsets(&r.clock.maxOffsets)
	r.endRead(offsets[max(quorum.ToleratedCount, len(offsets)-1-quorum.ToleratedCount)]+int64(r.startedAt), nil)
}

func (r *timeRead) endRead(unixNanoseconds int64, err error) {
	if done := r.done; done != nil {
		r.done = nil
		done(unixNanoseconds, err)
	}
}
