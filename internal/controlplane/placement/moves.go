package placement

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// maxFillAfterMove leaves room for further saves, and for what the sizes of the slots omit: metadata and garbage.
const maxFillAfterMove = 0.95

// RestrictTargets keeps all slots from the excluded nodes. One that is low on space gets only a vacant slot that no other can take.
func (p *Planner) RestrictTargets(excluded, lowOnSpace map[cluster.NodeID]bool) {
	for id, n := range p.nodesByID {
		n.isExcluded, n.isLowOnSpace = excluded[id], lowOnSpace[id]
	}
}

// PlanDrain chooses a node for the slot of a member that still works, and counts the slot for it.
func (p *Planner) PlanDrain(id cluster.GroupID, slot cluster.Slot) (cluster.NodeID, bool) {
	return p.planMove(id, slot, cluster.MemberCount)
}

// PlanMoveForSpace is PlanDrain for a move that no operator requested, which must not worsen the spread over failure domains.
func (p *Planner) PlanMoveForSpace(id cluster.GroupID, slot cluster.Slot) (cluster.NodeID, bool) {
	g := p.groups[id]
	return p.planMove(id, slot, g.countInDomain(g.members[slot], slot))
}

// HasSpaceForSlot reports whether a move may give the node a slot of the group. Unlike a replacement, a move can wait for space.
func (p *Planner) HasSpaceForSlot(id cluster.NodeID, group cluster.GroupID) bool {
	g := p.groups[group]
	return g.byteCount == 0 || p.nodesByID[id].getFill(g.size) <= maxFillAfterMove
}

// planMove needs a node with space for the slot, whose failure domain has at most maxDomainCount other members.
func (p *Planner) planMove(id cluster.GroupID, slot cluster.Slot, maxDomainCount int) (cluster.NodeID, bool) {
	g := p.groups[id]
	isTarget := func(n *node) bool {
		return !n.isLowOnSpace && p.HasSpaceForSlot(n.ID, id) && g.countInDomain(n, slot) <= maxDomainCount
	}
	return p.selectTarget(g, slot, isTarget, func(n *node) float64 { return p.getExcessFill(n, g.size) })
}

// PlanReplacement chooses a node for the slot of a failed member, and counts the slot for it.
// It prefers the node with the least to receive, because the busiest one decides when redundancy is restored.
// A slot that fits nowhere waits while the group lacks no other member, because a node that it fills refuses the saves of all its groups.
func (p *Planner) PlanReplacement(id cluster.GroupID, slot cluster.Slot) (cluster.NodeID, bool) {
	g := p.groups[id]
	mayWait := g.byteCount > 0 && g.hasOnlyVacancy(slot)
	return p.selectTarget(g, slot, func(n *node) bool { return !mayWait || n.getFill(g.size) < 1 }, func(n *node) float64 {
		return p.countLoadUnits(n.getIncomingSize())
	})
}

// selectTarget prefers a node on which the slot fits, then the least used failure domain, then a node that keeps its headroom,
// then the lowest cost, then a node below its fair load, then the fewest new peers.
func (p *Planner) selectTarget(g *group, slot cluster.Slot, isTarget func(*node) bool, getCost func(*node) float64) (cluster.NodeID, bool) {
	candidates := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !g.canAdd(n) || !isTarget(n) })
	if len(candidates) == 0 {
		return 0, false
	}
	others := slices.Delete(slices.Clone(g.members[:]), int(slot), int(slot)+1)
	target := slices.MinFunc(candidates, func(a, b *node) int {
		return cmp.Or(
			compareFalseFirst(a.isLowOnSpace, b.isLowOnSpace),
			compareFalseFirst(a.getFill(g.size) >= 1, b.getFill(g.size) >= 1),
			cmp.Compare(g.countInDomain(a, slot), g.countInDomain(b, slot)),
			cmp.Compare(p.getHeadroomDeficit(a, g.size), p.getHeadroomDeficit(b, g.size)),
			cmp.Compare(getCost(a), getCost(b)),
			compareFalseFirst(p.getLoad(a, size{}) > p.fairLoad, p.getLoad(b, size{}) > p.fairLoad),
			cmp.Compare(a.countExcessPeers(others), b.countExcessPeers(others)),
			cmp.Compare(p.getLoad(a, g.size), p.getLoad(b, g.size)))
	})
	g.moveSlot(slot, target)
	return target.ID, true
}

// hasOnlyVacancy reports whether all members but that of vacant are available, and none has yet to receive its slot.
func (g *group) hasOnlyVacancy(vacant cluster.Slot) bool {
	for slot, member := range g.members {
		if cluster.Slot(slot) != vacant && (!member.isAvailable() || slices.Contains(member.incomingGroups, g)) {
			return false
		}
	}
	return true
}

func (g *group) isSettled() bool {
	stored := g.stored
	return stored != nil && stored.Incoming.Node == 0 && len(stored.Former) == 0 && stored.Joining == 0 && g.members.countDown() == 0
}

// canAdd excludes a former member and a conflicting node, because a new slot would erase the fragments that it still keeps.
func (g *group) canAdd(n *node) bool {
	if !n.isAvailable() || n.isExcluded || slices.Contains(g.members[:], n) {
		return false
	}
	stored := g.stored
	return stored == nil || (stored.Members[stored.Incoming.Slot].Node != n.ID && !slices.Contains(stored.ConflictingNodes, n.Name) &&
		!slices.ContainsFunc(stored.Former, func(holder cluster.SlotHolder) bool { return holder.Node == n.ID }))
}

// countInDomain counts the members in the failure domain of n, apart from that of excluded, which may be no slot.
func (g *group) countInDomain(n *node, excluded cluster.Slot) (count int) {
	for slot, member := range g.members {
		if cluster.Slot(slot) != excluded && member.domainIndex == n.domainIndex {
			count++
		}
	}
	return count
}

// moveSlot updates only what further moves depend on. The Planner must not place allocations afterwards.
func (g *group) moveSlot(slot cluster.Slot, target *node) {
	source := g.members[slot]
	source.size, target.size = source.add(g.negate()), target.add(g.size)
	target.incomingGroups = append(target.incomingGroups, g)
	g.members[slot] = target
	for _, member := range g.members {
		if member != target {
			member.peers[target], target.peers[member] = struct{}{}, struct{}{}
		}
	}
}
