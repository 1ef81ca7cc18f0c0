package coordinator

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// Any member may have restarted on an earlier image of its disk, and so have lost batches and promises. A process loses neither
// while it runs. So each batch names one run of each member, its witnesses, and its ballot counts no reply of another run.
// A witness that lacks the batch then proves that its slot has not helped that ballot to decide it. Any other member proves nothing.
// test/model checks these rules, and journal/old-disks.md has the alternatives.

// isWitness counts every run for a batch of an earlier release, which names none and keeps its rules.
func isWitness(witnesses *cluster.RunIDs, slot cluster.Slot, id cluster.RunID) bool {
	return witnesses.Has(slot, id) || *witnesses == cluster.RunIDs{}
}

// runTracker estimates the present run of each member, from the later of a reply and a change of the map.
type runTracker struct{ mapped, current cluster.RunIDs }

func (r *runTracker) readMap(directory wire.Directory, group *cluster.Group) {
	for slot := range group.Members {
		if id := directory.GetRunID(group.Members[slot].Node); id != r.mapped[slot] {
			r.mapped[slot], r.current[slot] = id, id
		}
	}
}

// hasMemberRestarted reports whether the active term would not count the reply of a member.
func (c *Coordinator) hasMemberRestarted(t *term) bool {
	c.runs.readMap(c.env.Directory, t.group)
	for slot, id := range c.runs.current {
		if t.witnesses.HasOther(cluster.Slot(slot), id) {
			return true
		}
	}
	return false
}
