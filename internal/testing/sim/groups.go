package sim

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/memstore"
)

// placementGroup is the controller's and the checks' state of one group. A machine may have a slot in several.
type placementGroup struct {
	*simulation
	id cluster.GroupID
	// epochs[e] is the group at epoch e. The last element is the controller's present record.
	epochs []*cluster.Group
	models []*allocationModel
	// slots has the last slot that the controller has given each machine.
	slots map[*machine]cluster.Slot
	// stopEpochs has that of the last handover for which each machine has sent its stopped state.
	stopEpochs map[*machine]cluster.Epoch

	// amnesiacs has up to two slots that may lose synced writes undetected.
	amnesiacs cluster.SlotSet
	// previousSlots is the last result of drawSlots.
	previousSlots cluster.SlotSet
	// lossSlots have lost durable data to a fault. corruptSlots are those of them that had a fragment corrupted.
	lossSlots, corruptSlots cluster.SlotSet
}

// groupSlots selects the machines whose last slot in group is one of slots. The zero value selects none.
type groupSlots struct {
	group *placementGroup
	slots cluster.SlotSet
}

func (s groupSlots) hasMachine(m *machine) bool {
	return s.group != nil && s.group.hasHadSlot(m) && s.slots.Has(s.group.slots[m])
}

func (g *placementGroup) hasHadSlot(m *machine) bool {
	_, isFound := g.slots[m]
	return isFound
}

// addGroup forms a group of sharedCount existing machines and of new ones. It must precede the start of any process.
func (s *simulation) addGroup(sharedCount int) {
	group := &cluster.Group{ID: cluster.GroupID(len(s.groups) + 1), Epoch: 1}
	g := &placementGroup{
		simulation: s, id: group.ID, epochs: []*cluster.Group{nil, group},
		slots: map[*machine]cluster.Slot{}, stopEpochs: map[*machine]cluster.Epoch{},
	}
	var members [cluster.MemberCount]*machine
	if sharedCount > 0 {
		slots := s.random.Perm(cluster.MemberCount)
		for index, machineIndex := range s.random.Perm(len(s.machines) - 1)[:sharedCount] {
			members[slots[index]] = s.machines[1+machineIndex]
		}
	}
	for slot, m := range members {
		if m == nil {
			m = s.addMachine()
		}
		g.slots[m], group.Members[slot] = cluster.Slot(slot), cluster.Member{Node: m.id, JoinEpoch: 1}
	}
	s.groups = append(s.groups, g)
	g.createAllocation()
}

// drawGroup uses no random number if there is one group.
func (s *simulation) drawGroup() *placementGroup {
	if len(s.groups) == 1 {
		return s.groups[0]
	}
	return drawElement(s, s.groups...)
}

// findRequestGroup returns the group that request concerns. For one that names none, it prefers a group of both p and target.
func (p *process) findRequestGroup(request wire.Request, target *machine) *placementGroup {
	groups := p.sim.groups
	switch request := request.(type) {
	case wire.AllocationRequest:
		return groups[request.GetAllocation().Group-1]
	case *wire.ListReplicas:
		return groups[request.Start.Group-1]
	}
	index := slices.IndexFunc(groups, func(g *placementGroup) bool { return g.hasHadSlot(target) && g.hasHadSlot(p.machine) })
	return groups[max(index, 0)]
}

// isDiskLossTolerated reports whether each group of which m is a member survives the loss of its disk.
func (s *simulation) isDiskLossTolerated(m *machine) bool {
	return !slices.ContainsFunc(s.groups, func(g *placementGroup) bool { return g.isMember(m) && !g.isLossTolerated(g.slots[m]) })
}

// restartWithLostState is the start of a node whose disk the controller finds to be empty or old.
func (s *simulation) restartWithLostState(m *machine, store *memstore.Store) {
	var joined []*placementGroup
	for _, g := range s.groups {
		if g.isMember(m) {
			g.admitMember(m)
			joined = append(joined, g)
		} else if g.getSuccessor() == m && g.getGroup().IsHandingOver() {
			g.changeGroup((*cluster.Group).CancelHandover)
		}
	}
	s.markIf(len(joined) > 1, markDiskOfSeveralGroupsLost)
	s.startNode(m, store)
	for _, g := range joined {
		g.recordStoredFragments(m, g.getGroup().Epoch)
	}
}

// claimAmnesiac makes m an amnesiac of each group in which it has had a slot. It reports false if one of them does not tolerate that.
func (s *simulation) claimAmnesiac(m *machine) bool {
	for _, g := range s.groups {
		isTolerated := g.isMember(m) && (g.amnesiacs.Has(g.slots[m]) || (g.amnesiacs == 0 && g.isLossTolerated(g.slots[m])))
		if g.hasHadSlot(m) && !isTolerated {
			return false
		}
	}
	for _, g := range s.groups {
		if g.isMember(m) {
			g.amnesiacs.Add(g.slots[m])
		}
	}
	return true
}
