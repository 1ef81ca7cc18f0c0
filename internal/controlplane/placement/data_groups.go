package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// An allocation's new blobs go to minDataGroupCount groups, and to more once it is busy or has the content of several nodes.
	// Each adds to the nodes on which its files depend, and to the ranges that its writers reserve.
	minDataGroupCount, maxDataGroupCount = 4, 16
	// maxDataWeight is small, so that a weight changes rarely. Each change is a batch of the owner.
	maxDataWeight = 10
	// maxDataSlotFill keeps the slots of data groups small enough for rebalancing.
	maxDataSlotFill = 0.125
	// A slot of an allocation's own group may take the mean fill, and at least minSlotFillLimit. Small files are quicker there.
	minSlotFillLimit = 0.25
	// roomMargin is the share of the mean free space by which small files spread before existing content moves.
	roomMargin = 0.1
	// minFullCount full members make an allocation of any size spread. Rebalancing relieves a single one before saves fail.
	minFullCount = 2
)

// DataGroup is a group for an allocation's new blobs.
type DataGroup struct {
	ID cluster.GroupID
	// Formed is the group to store, if it is new.
	Formed *cluster.Group
	// Weight is positive, and proportional to the free space of the fullest member.
	Weight uint8
}

// PlanSpreading returns the groups for the owner's new blobs, and its plan without the locations. isUsed has the groups of its data
// allocations, and isFull the nodes that refuse saves. It counts a new allocation in each selected group that is not used yet.
func (p *Planner) PlanSpreading(
	request *history.PlanRequest, isUsed map[cluster.GroupID]bool, isFull map[cluster.NodeID]bool,
) (selected []DataGroup, plan history.Plan) {
	primary := p.groups[request.Owner.Group]
	if primary == nil {
		return nil, plan
	}
	s := &dataSelection{Planner: p, primary: primary, isUsed: isUsed, isFull: isFull, nodeUses: map[*node]int{}}
	smallest := slices.MinFunc(primary.members[:], func(a, b *node) int { return cmp.Compare(a.CapacityBytes, b.CapacityBytes) })
	contentCapacity := float64(cluster.DataCount * primary.members.getMinUsableBytes())
	excessFill, margin := s.getFill(&primary.members)-(1+p.meanFill)/2, roomMargin*max(1-p.meanFill, 0)
	if !request.Placement.MaySpread() {
		plan.ReturningBytes = min(request.RemoteBytes, int64(max(-excessFill-margin, 0)*contentCapacity))
		return nil, plan
	}
	isNeeded := request.IsBusy || request.IsLarge(smallest.CapacityBytes) || s.countFull(&primary.members) >= minFullCount
	if request.Placement != history.PlacementSpread && (!isNeeded || len(p.nodes) <= cluster.MemberCount) {
		return nil, plan
	}
	groupCount := minDataGroupCount + int(request.RemoteBytes/2/smallest.CapacityBytes)
	if request.IsBusy {
		groupCount += minDataGroupCount
	}
	selected, minFill := s.selectGroups(min(groupCount, maxDataGroupCount))
	if len(selected) > 0 {
		plan.RoomBytes = int64((1 - minFill) / 2 * float64(cluster.DataCount*p.groups[selected[0].ID].members.getMinUsableBytes()))
	}
	if minFill >= s.getFill(&primary.members) {
		return selected, plan
	}
	// No move of a slot can balance one that exceeds the mean.
	localFill := float64(request.LocalBytes) / contentCapacity
	excessFill = max(excessFill, localFill-max(p.meanFill, minSlotFillLimit))
	plan.IsShortOfRoom = excessFill > -margin
	local := history.PlanRequest{LocalBytes: request.LocalBytes}
	if excessFill > 0 && local.IsLarge(smallest.CapacityBytes) {
		plan.OutgoingBytes = int64(min(excessFill, s.getFill(&primary.members)-minFill) * contentCapacity)
	}
	return selected, plan
}

type dataSelection struct {
	*Planner
	primary *group
	isUsed  map[cluster.GroupID]bool
	isFull  map[cluster.NodeID]bool
	// nodeUses counts the selected groups of each node.
	nodeUses map[*node]int
}

// dataCandidate is better with a lower cost, and then with fewer uses of its members.
type dataCandidate struct {
	*group
	cost     float64
	useCount int
}

func (c dataCandidate) compare(other dataCandidate) int {
	return cmp.Or(cmp.Compare(c.cost, other.cost), cmp.Compare(c.useCount, other.useCount))
}

// selectGroups also returns the lowest fill among them. One with a full member is selected only if there is no other.
func (s *dataSelection) selectGroups(groupCount int) (selected []DataGroup, minFill float64) {
	var candidates []dataCandidate
	for _, id := range slices.Sorted(maps.Keys(s.groups)) {
		if g := s.groups[id]; g != s.primary && g.members.countDown() <= maxDownCount {
			candidates = append(candidates, dataCandidate{group: g, cost: s.getCost(g)})
		}
	}
	slices.SortStableFunc(candidates, dataCandidate.compare)
	minFill = 1
	for len(selected) < groupCount {
		best, isFormed := s.findBestGroup(candidates)
		if best == nil || (len(selected) > 0 && s.getFill(&best.members) >= 1) {
			break
		}
		var formed *cluster.Group
		if isFormed {
			best, formed = s.addFormedGroup(best.members)
		} else if !s.isUsed[best.id] {
			best.addSize(size{allocationCount: 1})
		}
		candidates = slices.DeleteFunc(candidates, func(candidate dataCandidate) bool { return candidate.group == best })
		for _, member := range best.members {
			s.nodeUses[member]++
		}
		selected, minFill = append(selected, DataGroup{ID: best.id, Formed: formed}), min(minFill, s.getFill(&best.members))
	}
	for index := range selected {
		freeShare := (1 - s.getFill(&s.groups[selected[index].ID].members)) / max(1-minFill, minToleratedFill)
		selected[index].Weight = uint8(max(math.Round(maxDataWeight*freeShare), 1))
	}
	return selected, minFill
}

// findBestGroup requires candidates in order of cost. While its members need further groups, a new group wins over an equal one without
// a data allocation of the owner, because its slots can move without those of other allocations.
func (s *dataSelection) findBestGroup(candidates []dataCandidate) (_ *group, isFormed bool) {
	best := dataCandidate{cost: math.Inf(1)}
	for _, candidate := range candidates {
		if candidate.cost > best.cost {
			break
		}
		if candidate.useCount = s.countUses(&candidate.members); candidate.compare(best) < 0 {
			best = candidate
		}
	}
	if best.cost < 0 || len(s.nodes) < cluster.MemberCount {
		return best.group, false
	}
	formed := &group{members: s.selectWritableMembers(s.compareNodes)}
	order := best.compare(dataCandidate{formed, s.getCost(formed), s.countUses(&formed.members)})
	isWithinLimits := formed.members.countDown() <= maxDownCount && !slices.ContainsFunc(formed.members[:], (*node).isFull)
	if isWithinLimits && (s.getCost(formed)+minToleratedFill/2 < best.cost || (order >= 0 && formed.members.isBelowTarget())) {
		return formed, true
	}
	return best.group, false
}

// compareNodes orders the nodes for a new group.
func (s *dataSelection) compareNodes(a, b *node, selected []*node) int {
	evenFill := s.meanFill + minToleratedFill
	fillOrder := cmp.Compare(max(a.getFill(size{}), evenFill), max(b.getFill(size{}), evenFill))
	if order := cmp.Or(compareFalseFirst(a.isFull(), b.isFull()), fillOrder); order != 0 {
		return order
	}
	return cmp.Or(cmp.Compare(s.nodeUses[a], s.nodeUses[b]), cmp.Compare(a.countExcessPeers(selected), b.countExcessPeers(selected)),
		cmp.Compare(s.getLoad(a, size{}), s.getLoad(b, size{})))
}

// getCost is the excess of the fullest member or of the slot. It favours a used group, so that small differences add no data allocation.
func (s *dataSelection) getCost(g *group) float64 {
	const downCost = minToleratedFill / 2
	slotFill := float64(g.byteCount) / float64(g.members.getMinUsableBytes())
	cost := max(s.getFill(&g.members)-s.meanFill-s.toleratedFill, 0) + downCost*float64(g.members.countDown())
	if slotFill > maxDataSlotFill {
		return cost + minToleratedFill
	}
	if s.isUsed[g.id] {
		return cost - minToleratedFill
	}
	return cost
}

// getFill returns that of the fullest member. It is at least 1 for one that refuses saves.
func (s *dataSelection) getFill(m *members) (fill float64) {
	for _, member := range m {
		fill = max(fill, member.getFill(size{}))
	}
	return max(fill, float64(min(s.countFull(m), 1)))
}

func (s *dataSelection) countFull(m *members) (count int) {
	for _, member := range m {
		if s.isFull[member.ID] {
			count++
		}
	}
	return count
}

func (s *dataSelection) countUses(m *members) (count int) {
	for _, member := range m {
		count += s.nodeUses[member]
	}
	return count
}

func (m *members) getMinUsableBytes() int64 {
	return slices.MinFunc(m[:], func(a, b *node) int { return cmp.Compare(a.usableBytes, b.usableBytes) }).usableBytes
}
