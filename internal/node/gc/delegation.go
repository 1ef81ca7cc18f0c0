package gc

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A full member may stop following the history, and then cannot prune. So it delegates that to the member
// of the next slot, which measures ages from then on. Two members that prune at once only repeat each other's work.

// delegationTimeout is for how long a delegation lasts. It exceeds a restart of the full member.
const delegationTimeout = 10 * time.Minute

// isResponsible reports whether this node, as the member of slot, prunes the group. It requires the mutex.
func (c *Collector) isResponsible(group cluster.GroupID, slot cluster.Slot) bool {
	return slot == getResponsibleSlot(group) || c.getUptime() < c.delegations[group]
}

// delegatePruning sends wire.ReportLowSpace, which is a delegation for any member but the responsible one.
func (c *Collector) delegatePruning() {
	for _, group := range c.catalog.GetGroups() {
		slot, isMember := group.FindSlot(c.node)
		c.mutex.Lock()
		isResponsible := isMember && c.isResponsible(group.ID, slot)
		c.mutex.Unlock()
		if isResponsible {
			c.env.Transport.Send(group.Members[(slot+1)%cluster.MemberCount].Node, wire.ClassRepair, &wire.ReportLowSpace{Group: group.ID})
		}
	}
}

func (c *Collector) serveReportLowSpace(id cluster.GroupID) {
	group, slot := c.findMembership(id)
	if group == nil {
		return
	}
	c.mutex.Lock()
	isNew := !c.isResponsible(id, slot)
	c.delegations[id] = c.getUptime() + max(delegationTimeout, pressureIntervalCount*c.getReportInterval())
	c.hasDelegations.Store(true)
	c.mutex.Unlock()
	if isNew {
		snapshot := c.store.NewSnapshot()
		for allocation := range replica.ScanReplicas(snapshot, id) {
			c.replicas.WithReplica(allocation, func(locked *replica.Replica) { c.ObserveReplica(allocation, locked.GetHeader()) })
		}
		snapshot.Close()
	}
	c.recordPressure(id)
}
