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
	// maxIncomingCount bounds the slots that a node receives at a time from overloaded nodes, so that later choices use newer sizes.
	maxIncomingCount = 4
	// A slot above largeSlotShare of the mean node's bytes fits nowhere once the cluster is nearly full. So large slots are
	// separated early, wherever they alone exceed maxLargeShare of the mean fill.
	largeSlotShare = 0.125
	maxLargeShare  = 0.9
	// excessPeerCost is the share of its benefit that a move loses for each peer beyond peerLimit.
	excessPeerCost = 0.1
)

// Move gives one slot of a group to the node in Target.
type Move struct {
	Group  cluster.GroupID
	Target cluster.SlotHolder
}

// rebalancing is one call of PlanRebalancing.
type rebalancing struct {
	*Planner
	// movable has the settled groups without a planned move.
	movable []*group
	targets []*node
	moves   []Move
	// largeBytes sums each node's slots of at least minLargeBytes.
	largeBytes    map[*node]int64
	minLargeBytes int64
}

// PlanRebalancing returns at most one move for each settled group, to nodes that isEligible accepts. A move improves the spread over
// failure domains, separates large slots, lowers an overload, or evens the load. None worsens an earlier goal, so repeated plans end.
func (p *Planner) PlanRebalancing(isEligible func(cluster.NodeID) bool) []Move {
	r := &rebalancing{Planner: p}
	for _, id := range slices.Sorted(maps.Keys(p.groups)) {
		if g := p.groups[id]; g.isSettled() && g.allocationCount > 0 {
			for _, member := range g.members {
				g.maxDomainCount = max(g.maxDomainCount, g.countInDomain(member, cluster.MemberCount))
			}
			r.movable = append(r.movable, g)
		}
	}
	r.targets = slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !n.Up || n.isLowOnSpace || !isEligible(n.ID) })
	r.countLargeSlots()
	r.relieveOverloadedNodes()
	r.fillUnderloadedNodes()
	return r.moves
}

func (r *rebalancing) countLargeSlots() {
	var totalBytes float64
	for _, n := range r.nodes {
		totalBytes += float64(n.byteCount)
	}
	r.largeBytes, r.minLargeBytes = map[*node]int64{}, int64(largeSlotShare*totalBytes/float64(max(len(r.nodes), 1)))
	for _, g := range r.groups {
		for _, member := range g.members {
			r.largeBytes[member] += r.getLargeBytes(g)
		}
	}
}

// getLargeBytes returns the size of a slot of g if that is large, and otherwise 0.
func (r *rebalancing) getLargeBytes(g *group) int64 {
	if g.byteCount < r.minLargeBytes {
		return 0
	}
	return g.byteCount
}

// getLargeExcess is the fill by which the large slots of n would exceed their limit with addedBytes.
func (r *rebalancing) getLargeExcess(n *node, addedBytes int64) float64 {
	return max(float64(r.largeBytes[n]+addedBytes)/float64(n.usableBytes)-maxLargeShare*r.meanFill-minToleratedFill, 0)
}

// concentratesLargeSlots reports whether a move would leave target with about as large an excess as source has, or a larger one.
func (r *rebalancing) concentratesLargeSlots(g *group, source, target *node) bool {
	if r.getLargeBytes(g) == 0 {
		return false
	}
	excess := r.getLargeExcess(target, g.byteCount)
	return excess > 0 && excess+minToleratedFill > r.getLargeExcess(source, 0)
}

func (r *rebalancing) separatesLargeSlots(g *group, source, target *node) bool {
	return r.getLargeBytes(g) > 0 && r.getHeadroomDeficit(target, g.size) == 0 &&
		r.getLargeExcess(source, 0) > 0 && r.getLargeExcess(target, g.byteCount+r.minLargeBytes) == 0
}

func (r *rebalancing) addMove(g *group, slot cluster.Slot, target *node) {
	r.largeBytes[g.members[slot]] -= r.getLargeBytes(g)
	r.largeBytes[target] += r.getLargeBytes(g)
	g.moveSlot(slot, target)
	r.moves = append(r.moves, Move{g.id, cluster.SlotHolder{Node: target.ID, Slot: slot}})
	r.movable = slices.DeleteFunc(r.movable, func(other *group) bool { return other == g })
}

func (r *rebalancing) relieveOverloadedNodes() {
	isWithinLimits := func(n *node) bool { return r.getExcessFill(n, size{}) == 0 && r.getLargeExcess(n, 0) == 0 }
	sources := slices.DeleteFunc(slices.Clone(r.nodes), isWithinLimits)
	for len(sources) > 0 {
		source := slices.MaxFunc(sources, func(a, b *node) int { return cmp.Compare(a.getFill(size{}), b.getFill(size{})) })
		if isWithinLimits(source) || (!r.relieveNode(source, r.separatesLargeSlots) && !r.relieveNode(source, r.lowersOverload)) {
			sources = slices.DeleteFunc(sources, func(n *node) bool { return n == source })
		}
	}
}

// relieveNode plans the useful move from source with the most benefit, and reports whether there is one.
func (r *rebalancing) relieveNode(source *node, isUseful func(g *group, source, target *node) bool) bool {
	var bestGroup *group
	var bestSlot cluster.Slot
	var bestTarget *node
	var bestBenefit float64
	for _, g := range r.movable {
		index := slices.Index(g.members[:], source)
		if index < 0 || g.byteCount == 0 {
			continue
		}
		slot := cluster.Slot(index)
		for _, target := range r.targets {
			if !isUseful(g, source, target) || !g.canAdd(target) || g.countInDomain(target, slot) > g.countInDomain(source, slot) {
				continue
			}
			if benefit := r.estimateBenefit(g, source, target); bestGroup == nil || benefit > bestBenefit {
				bestGroup, bestSlot, bestTarget, bestBenefit = g, slot, target, benefit
			}
		}
	}
	// A worse target would have to pass the slot on later.
	if bestGroup == nil || len(bestTarget.incomingGroups) >= maxIncomingCount {
		return false
	}
	r.addMove(bestGroup, bestSlot, bestTarget)
	return true
}

// lowersOverload lets a large slot overload a target that stays clearly below source. That target then gives up smaller slots.
func (r *rebalancing) lowersOverload(g *group, source, target *node) bool {
	fill := target.getFill(g.size)
	return fill < 1 && r.getExcessFill(source, size{}) > 0 && !r.concentratesLargeSlots(g, source, target) &&
		(r.getExcessFill(target, g.size) == 0 || fill+r.toleratedFill <= source.getFill(size{}))
}

// estimateBenefit returns the bytes by which a move takes both nodes toward the mean, less those by which it takes them past it.
func (r *rebalancing) estimateBenefit(g *group, source, target *node) float64 {
	surplusBytes := (source.getFill(size{}) - r.meanFill) * float64(source.usableBytes)
	deficitBytes := (r.meanFill - target.getFill(size{})) * float64(target.usableBytes)
	slotBytes := float64(g.byteCount)
	usefulBytes := min(slotBytes, surplusBytes, deficitBytes)
	newPeerCount := min(target.countExcessPeers(g.members[:]), target.countNewPeers(g.members[:]))
	return usefulBytes - (slotBytes - usefulBytes) - excessPeerCost*float64(newPeerCount)*slotBytes
}

func (r *rebalancing) fillUnderloadedNodes() {
	for len(r.targets) > 0 {
		target := slices.MinFunc(r.targets, func(a, b *node) int { return cmp.Compare(r.getLoad(a, size{}), r.getLoad(b, size{})) })
		if best := r.findBestMove(target); best != nil {
			r.addMove(best.group, best.slot, target)
		} else {
			r.targets = slices.DeleteFunc(r.targets, func(n *node) bool { return n == target })
		}
	}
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

func (r *rebalancing) findBestMove(target *node) (best *candidateMove) {
	isUnderloaded := r.getLoad(target, size{}) < minShare*r.fairLoad
	for _, g := range r.movable {
		targetLoad := r.getLoad(target, g.size)
		// With few groups, a single one can exceed every share.
		hasRoom := (targetLoad <= maxSpreadShare*r.fairLoad || target.allocationCount == 0) && r.getHeadroomDeficit(target, g.size) == 0
		maySpread := hasRoom && g.maxDomainCount-g.countInDomain(target, cluster.MemberCount) >= 2
		mayEvenLoad := isUnderloaded && r.getExcessFill(target, g.size) == 0 && target.getFill(g.size) < 1
		if (!mayEvenLoad && !maySpread) || !g.canAdd(target) {
			continue
		}
		excessPeerCount := target.countExcessPeers(g.members[:])
		for slot := range cluster.AllSlots.All() {
			source := g.members[slot]
			move := candidateMove{
				g, slot, g.countInDomain(source, slot) - g.countInDomain(target, slot), excessPeerCount, r.getLoad(source, size{}) / r.fairLoad,
			}
			sourceLoad := r.getLoad(source, g.negate())
			evensLoad := mayEvenLoad && sourceLoad >= targetLoad-r.getTieMargin(g, source, target) &&
				(sourceLoad >= minShare*r.fairLoad || move.sourceShare > 1) && !r.concentratesLargeSlots(g, source, target)
			if ((move.spreadGain >= 0 && evensLoad) || (move.spreadGain > 0 && maySpread)) && (best == nil || move.isBetter(best)) {
				best = &move
			}
		}
	}
	return best
}

// getTieMargin is the load by which a target may end above its source, so that a few bytes do not decide between slots of equal size.
func (r *rebalancing) getTieMargin(g *group, source, target *node) float64 {
	return (1 - minShare) * r.countLoadUnits(g.size) / max(source.weight, target.weight)
}

func (m *candidateMove) isBetter(other *candidateMove) bool {
	return cmp.Or(
		cmp.Compare(other.spreadGain, m.spreadGain),
		compareFalseFirst(m.sourceShare <= 1, other.sourceShare <= 1),
		cmp.Compare(m.excessPeerCount, other.excessPeerCount),
		cmp.Compare(other.sourceShare, m.sourceShare)) < 0
}
