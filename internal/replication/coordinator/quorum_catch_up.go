package coordinator

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/taskqueue"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// RecoverIfQuorumLags runs a recovery if a write quorum answers, but lacks version. Its batch starts a historyRelay where one is needed.
func (c *Coordinator) RecoverIfQuorumLags(version uint64) {
	group := c.env.Directory.GetGroup(c.allocation.Group)
	if group == nil {
		return
	}
	pending := cluster.AllSlots &^ getGroupHealth(c.env.Transport, group).getUnresponsive()
	if pending == cluster.AllSlots {
		// The members that have decided version are among them.
		return
	}
	var events taskqueue.Serial
	replyCount, currentCount := 0, 0
	for slot := range pending.All() {
		reply := new(wire.InspectReply)
		c.env.Transport.Call(group.Members[slot].Node, wire.ClassForeground, &wire.Inspect{Allocation: c.allocation}, reply, func(err error) {
			events.Run(func() {
				pending.Remove(slot)
				if err == nil && reply.Status == wire.StatusOK {
					replyCount++
					if reply.Committed.Version+reply.TentativeBatches >= version {
						currentCount++
					}
				}
				if pending == 0 && replyCount >= cluster.WriteQuorum && currentCount < cluster.WriteQuorum {
					c.Recover(func(error) {})
				}
			})
		})
	}
}
