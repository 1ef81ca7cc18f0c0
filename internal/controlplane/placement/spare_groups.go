package placement

import "github.com/picoleta/ostraka/internal/base/cluster"

// A quarter of all nodes must sync a new group before it is used. A large cluster therefore forms its groups in batches that
// grow with it, so that the cost for each group stays the same. A spare is a group without an allocation.

const (
	// minNodeCountForSpares leaves small clusters, whose nodes may still be registering, with groups on demand.
	minNodeCountForSpares = 100
	nodesPerSpare         = 5
)

// FormSpareGroups follows a PlaceAllocation that has formed a group. It returns further groups to store.
func (p *Planner) FormSpareGroups() (records []*cluster.Group) {
	for len(p.nodes) >= minNodeCountForSpares && len(records) < len(p.nodes)/nodesPerSpare {
		groupMembers, isFormed := p.formGroup()
		if !isFormed {
			break
		}
		spare, record := p.addFormedGroup(groupMembers)
		p.RemoveAllocation(spare.id)
		p.spares, records = append(p.spares, spare), append(records, record)
	}
	return records
}

// takeSpareGroup returns nil if no spare is as good as a new group.
func (p *Planner) takeSpareGroup() *group {
	for len(p.nodes) >= minNodeCountForSpares && len(p.spares) > 0 {
		spare := p.spares[0]
		p.spares = p.spares[1:]
		if spare.allocationCount == 0 && spare.members.countDown() <= min(p.minDownCount, maxDownCount) && spare.members.countOverloaded() == 0 {
			return spare
		}
	}
	return nil
}
