package placement

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// dataGroupCount is the number of groups that take an allocation's new blobs. Each adds to the nodes on which its files depend.
	dataGroupCount = 4
	// maxDataWeight is small, so that a weight changes rarely. Each change is a batch of the owner.
	maxDataWeight = 10
	// One node rebuilds a whole slot, and needs space for it. So new blobs avoid a slot above the mean one of a full node.
	// journal/small-slots.md has the measurements.
	targetSlotFill = 1.0 / targetGroupCount
	// A smaller slot is rebuilt within minutes, which is not worth further data groups.
	minLargeSlotBytes = 32 << 30
)

// DataGroup is a group for an allocation's new blobs.
type DataGroup struct {
	ID cluster.GroupID
	// Formed is the group to store, if it is new.
	Formed *cluster.Group
	// Weight is positive, and proportional to the free space of the fullest member.
	Weight uint8
}

// SelectDataGroups prefers groups without an overloaded member or a large slot, then those for which isUsed is true, then those with
// other nodes. It counts a new allocation in each selected group that is not used yet.
func (p *Planner) SelectDataGroups(primary cluster.GroupID, isUsed map[cluster.GroupID]bool) (selected []DataGroup) {
	candidates := slices.DeleteFunc(slices.Collect(maps.Values(p.groups)), func(g *group) bool {
		return g.id == primary || g.members.countDown() > maxDownCount
	})
	selection := dataSelection{Planner: p, isUsed: isUsed, nodeUses: map[*node]int{}}
	for range dataGroupCount {
		var best *group
		if len(candidates) > 0 {
			best = slices.MinFunc(candidates, selection.compareCandidates)
		}
		var formed *cluster.Group
		if groupMembers, isFormed := selection.formBetterGroup(best); isFormed {
			best, formed = p.addFormedGroup(groupMembers)
		} else if best == nil {
			break
		} else if !isUsed[best.id] {
			best.addSize(size{allocationCount: 1})
		}
		candidates = slices.DeleteFunc(candidates, func(g *group) bool { return g == best })
		for _, member := range best.members {
			selection.nodeUses[member]++
		}
		weight := max(math.Ceil(maxDataWeight*(1-best.members.getMaxFill())), 1)
		selected = append(selected, DataGroup{ID: best.id, Formed: formed, Weight: uint8(weight)})
	}
	return selected
}

// HasSpareNodes reports whether any group can have other nodes than another.
func (p *Planner) HasSpareNodes() bool { return len(p.nodes) > cluster.MemberCount }

type dataSelection struct {
	*Planner
	isUsed map[cluster.GroupID]bool
	// nodeUses counts the selected groups of each node.
	nodeUses map[*node]int
}

// formBetterGroup forms a group unless best, which may be nil, is as good and has a data allocation already.
func (s *dataSelection) formBetterGroup(best *group) (members, bool) {
	if best != nil && s.getCost(best) < 0 {
		return members{}, false
	}
	formed, isFormed := s.formGroup()
	return formed, isFormed && formed.countDown() <= maxDownCount && (best == nil || s.getMaxExcessFill(&formed) <= s.getCost(best))
}

// getCost favours a used group by a margin, so that small differences add no data allocation.
func (s *dataSelection) getCost(g *group) float64 {
	cost := s.getMaxExcessFill(&g.members) + g.getExcessSlotFill()
	if s.isUsed[g.id] {
		return cost - minToleratedFill
	}
	return cost
}

// getExcessSlotFill is positive for a large slot. It is a share of the mean member's usable bytes.
func (g *group) getExcessSlotFill() float64 {
	var meanBytes float64
	for _, member := range g.members {
		meanBytes += float64(member.usableBytes) / cluster.MemberCount
	}
	return max(float64(g.byteCount)-max(targetSlotFill*meanBytes, minLargeSlotBytes), 0) / meanBytes
}

func (s *dataSelection) getMaxExcessFill(m *members) float64 {
	return max(m.getMaxFill()-s.meanFill-s.toleratedFill, 0)
}

func (s *dataSelection) compareCandidates(a, b *group) int {
	countUses := func(g *group) (count int) {
		for _, member := range g.members {
			count += s.nodeUses[member]
		}
		return count
	}
	return cmp.Or(cmp.Compare(s.getCost(a), s.getCost(b)), cmp.Compare(countUses(a), countUses(b)), cmp.Compare(a.id, b.id))
}

func (m *members) getMaxFill() (fill float64) {
	for _, member := range m {
		fill = max(fill, member.getFill(size{}))
	}
	return fill
}
