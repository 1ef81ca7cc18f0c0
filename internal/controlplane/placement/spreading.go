package placement

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
)

const (
	// A slot of an allocation's own group may take the mean fill, and at least minSlotFillLimit. Small files are quicker there.
	minSlotFillLimit = 0.25
	// shortageMargin is the share of the mean free space by which small files spread before existing content moves.
	shortageMargin = 0.1
	// minRelocatedFill is the least share of a member whose relocation helps its group.
	minRelocatedFill = 0.002
)

// PlanRelocation returns the owner's plan without its locations. selected is the result of SelectDataGroups.
// isFull has the nodes that refuse saves.
func (p *Planner) PlanRelocation(request *history.PlanRequest, selected []DataGroup, isFull map[cluster.NodeID]bool) (plan history.Plan) {
	primary := p.groups[request.Owner.Group]
	if primary == nil {
		return plan
	}
	getFill := func(g *group) float64 {
		if slices.ContainsFunc(g.members[:], func(member *node) bool { return isFull[member.ID] }) {
			return max(g.members.getMaxFill(), 1)
		}
		return g.members.getMaxFill()
	}
	// excessFill is positive once a member has less than half of the mean free space.
	excessFill, margin := getFill(primary)-(1+p.meanFill)/2, shortageMargin*max(1-p.meanFill, 0)
	contentCapacity := primary.members.getContentCapacity()
	if !request.Placement.MaySpread() {
		plan.ReturningBytes = min(request.RemoteBytes, int64(max(-excessFill-margin, 0)*contentCapacity))
		return plan
	}
	if len(selected) == 0 {
		return plan
	}
	emptiest := p.groups[slices.MinFunc(selected, func(a, b DataGroup) int {
		return cmp.Compare(getFill(p.groups[a.ID]), getFill(p.groups[b.ID]))
	}).ID]
	plan.TargetBytes = int64(max(1-getFill(emptiest), 0) / 2 * emptiest.members.getContentCapacity())
	// No move of a slot can balance one that exceeds the mean.
	localFill := float64(request.LocalBytes) / contentCapacity
	excessFill = max(excessFill, localFill-max(p.meanFill, minSlotFillLimit))
	plan.IsShortOfSpace = excessFill > -margin
	if gainedFill := getFill(primary) - getFill(emptiest); excessFill > 0 && gainedFill > minToleratedFill && localFill >= minRelocatedFill {
		plan.OutgoingBytes = int64(min(excessFill, gainedFill/2) * contentCapacity)
	}
	return plan
}

// getContentCapacity returns the bytes of content that the members could store without any other group.
func (m *members) getContentCapacity() float64 {
	smallest := slices.MinFunc(m[:], func(a, b *node) int { return cmp.Compare(a.usableBytes, b.usableBytes) })
	return cluster.DataCount * float64(smallest.usableBytes)
}
