package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// A node takes slots while it has less than minShare of its fair load. New
	// allocations keep the nodes within a few percent, so they move nothing.
	minShare = 0.9
	// maxSpreadShare bounds the load that a node takes to improve the spread over failure domains.
	maxSpreadShare = 1.25
)

// Move gives one slot of a group to the node in Target.
type Move struct {
	Group  cluster.GroupID
	Target cluster.SlotHolder
}

// RestrictTargets keeps all slots from the excluded nodes. One that is low on space gets only a vacant slot that no other can take.
func (p *Planner) RestrictTargets(excluded, lowOnSpace map[cluster.NodeID]bool) {
	for id, n := range p.nodesByID {
		n.isExcluded, n.isLowOnSpace = excluded[id], lowOnSpace[id]
	}
}

// PlanDrain is PlanReplacement for a member that still works.
func (p *Planner) PlanDrain(id cluster.GroupID, slot cluster.Slot) (cluster.NodeID, bool) {
	return p.planMove(id, slot, cluster.MemberCount)
}

// PlanMoveForSpace is PlanDrain for a move that no operator requested, which must not worsen the spread over failure domains.
func (p *Planner) PlanMoveForSpace(id cluster.GroupID, slot cluster.Slot) (cluster.NodeID, bool) {
	g := p.groups[id]
	return p.planMove(id, slot, g.countInDomain(g.members[slot], slot))
}

// planMove needs a node with free space, whose failure domain has at most maxDomainCount other members.
func (p *Planner) planMove(id cluster.GroupID, slot cluster.Slot, maxDomainCount int) (cluster.NodeID, bool) {
	g := p.groups[id]
	isTarget := func(n *node) bool {
		return !n.isLowOnSpace && g.canAdd(n) && g.countInDomain(n, slot) <= maxDomainCount
	}
	if !slices.ContainsFunc(p.nodes, isTarget) {
		return 0, false
	}
	return p.PlanReplacement(id, slot)
}

// PlanReplacement chooses a node for a slot whose member must leave, and counts the slot for it.
// It prefers a node with free space, then the least used failure domain, then a node below its fair load, then the fewest new peers.
func (p *Planner) PlanReplacement(id cluster.GroupID, slot cluster.Slot) (cluster.NodeID, bool) {
	g, fairLoad := p.groups[id], p.getFairLoad()
	candidates := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !g.canAdd(n) })
	if len(candidates) == 0 {
		return 0, false
	}
	others := slices.Delete(slices.Clone(g.members[:]), int(slot), int(slot)+1)
	target := slices.MinFunc(candidates, func(a, b *node) int {
		return cmp.Or(
			compareFalseFirst(a.isLowOnSpace, b.isLowOnSpace),
			cmp.Compare(g.countInDomain(a, slot), g.countInDomain(b, slot)),
			compareFalseFirst(a.getLoad(0) > fairLoad, b.getLoad(0) > fairLoad),
			cmp.Compare(a.countExcessPeers(others), b.countExcessPeers(others)),
			cmp.Compare(a.getLoad(g.allocationCount), b.getLoad(g.allocationCount)))
	})
	g.moveSlot(slot, target)
	return target.ID, true
}

// PlanRebalancing returns at most one move for each settled group, to nodes that isEligible accepts.
// A move either evens the load without worsening the spread over failure domains,
// or improves that spread, so repeated plans come to an end.
func (p *Planner) PlanRebalancing(isEligible func(cluster.NodeID) bool) (moves []Move) {
	var groups []*group
	for _, id := range slices.Sorted(maps.Keys(p.groups)) {
		if g := p.groups[id]; g.isSettled() && g.allocationCount > 0 {
			for _, member := range g.members {
				g.maxDomainCount = max(g.maxDomainCount, g.countInDomain(member, cluster.MemberCount))
			}
			groups = append(groups, g)
		}
	}
	targets := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !n.Up || n.isLowOnSpace || !isEligible(n.ID) })
	fairLoad := p.getFairLoad()
	for len(targets) > 0 {
		target := slices.MinFunc(targets, func(a, b *node) int { return cmp.Compare(a.getLoad(0), b.getLoad(0)) })
		best := findBestMove(target, groups, fairLoad)
		if best == nil {
			targets = slices.DeleteFunc(targets, func(n *node) bool { return n == target })
			continue
		}
		best.group.moveSlot(best.slot, target)
		moves = append(moves, Move{best.group.id, cluster.SlotHolder{Node: target.ID, Slot: best.slot}})
		groups = slices.DeleteFunc(groups, func(g *group) bool { return g == best.group })
	}
	return moves
}

type candidateMove struct {
	group *group
	slot  cluster.Slot
	// spreadGain is the number of pairs of members that no longer share a failure domain.
	spreadGain      int
	excessPeerCount int
	// sourceShare is the load of the slot's member, relative to the fair load.
	sourceShare float64
}

func findBestMove(target *node, groups []*group, fairLoad float64) (best *candidateMove) {
	isUnderloaded := target.getLoad(0) < minShare*fairLoad
	for _, g := range groups {
		targetLoad := target.getLoad(g.allocationCount)
		// With few groups, a single one can exceed every share.
		hasRoom := targetLoad <= maxSpreadShare*fairLoad || target.allocationCount == 0
		maySpread := hasRoom && g.maxDomainCount-g.countInDomain(target, cluster.MemberCount) >= 2
		if (!isUnderloaded && !maySpread) || !g.canAdd(target) {
			continue
		}
		excessPeerCount := target.countExcessPeers(g.members[:])
		for slot := range cluster.AllSlots.All() {
			source := g.members[slot]
			move := candidateMove{
				g, slot, g.countInDomain(source, slot) - g.countInDomain(target, slot), excessPeerCount, source.getLoad(0) / fairLoad,
			}
			sourceLoad := source.getLoad(-g.allocationCount)
			evensLoad := isUnderloaded && sourceLoad >= targetLoad && (sourceLoad >= minShare*fairLoad || move.sourceShare > 1)
			if ((move.spreadGain >= 0 && evensLoad) || (move.spreadGain > 0 && maySpread)) && (best == nil || move.isBetter(best)) {
				best = &move
			}
		}
	}
	return best
}

func (m *candidateMove) isBetter(other *candidateMove) bool {
	return cmp.Or(
		cmp.Compare(other.spreadGain, m.spreadGain),
		compareFalseFirst(m.sourceShare <= 1, other.sourceShare <= 1),
		cmp.Compare(m.excessPeerCount, other.excessPeerCount),
		cmp.Compare(other.sourceShare, m.sourceShare)) < 0
}

// getFairLoad returns the load of every active node in a balanced cluster.
func (p *Planner) getFairLoad() float64 {
	slotCount := 0
	for _, n := range p.nodesByID {
		slotCount += n.allocationCount
	}
	// A node that is down and has lost its slots takes no share.
	totalWeight := 0.0
	for _, n := range p.nodes {
		if n.Up || n.allocationCount > 0 {
			totalWeight += n.weight
		}
	}
	return float64(slotCount) / totalWeight
}

// getLoad returns the allocations per unit of weight that the node would have with addedCount more.
func (n *node) getLoad(addedCount int) float64 {
	return float64(n.allocationCount+addedCount) / n.weight
}

func (g *group) isSettled() bool {
	stored := g.stored
	return stored != nil && stored.Incoming.Node == 0 && len(stored.Former) == 0 && stored.Joining == 0 && g.members.countDown() == 0
}

// canAdd excludes a former member, because a new slot would erase the fragments that it still keeps.
func (g *group) canAdd(n *node) bool {
	if !n.isAvailable() || n.isExcluded || slices.Contains(g.members[:], n) {
		return false
	}
	stored := g.stored
	return stored == nil || (stored.Members[stored.Incoming.Slot].Node != n.ID &&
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
	g.members[slot].allocationCount -= g.allocationCount
	target.allocationCount += g.allocationCount
	g.members[slot] = target
	for _, member := range g.members {
		if member != target {
			member.peers[target], target.peers[member] = struct{}{}, struct{}{}
		}
	}
}
