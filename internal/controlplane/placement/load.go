package placement

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// A node's fill is the size of its slots, including those that it has yet to receive, over its usable bytes. Its load is that
// size over its capacity, with a nominal size added for each allocation, so that a nearly empty cluster is balanced by count.

const (
	// nominalFill is the share of the capacity that the nominal sizes of all allocations take together.
	nominalFill = 0.02
	// A node is overloaded if its fill exceeds the mean by toleratedMeanShare of the mean, or by toleratedFreeShare of
	// the mean free space. An excess below minToleratedFill never counts.
	toleratedMeanShare = 0.08
	toleratedFreeShare = 0.1
	minToleratedFill   = 0.015
)

// Usage has the sizes that the nodes have reported. It is immutable.
type Usage struct {
	// SlotBytes is what one member stores for each group. An absent group is empty.
	SlotBytes map[cluster.GroupID]int64
	// UsableBytes is what each node can store in total before it refuses saves. An absent node can use its capacity.
	UsableBytes map[cluster.NodeID]int64
}

// IsOutdatedBy reports whether a slot has grown by enough of the median node to matter for a plan. u may be nil.
func (u *Usage) IsOutdatedBy(later *Usage) bool {
	if u == nil || len(later.UsableBytes) == 0 {
		return u == nil
	}
	toleratedBytes := minToleratedFill / 2 * float64(slices.Sorted(maps.Values(later.UsableBytes))[len(later.UsableBytes)/2])
	for id, byteCount := range later.SlotBytes {
		if float64(byteCount-u.SlotBytes[id]) > toleratedBytes {
			return true
		}
	}
	return false
}

// size is that of one slot, or a sum of slots.
type size struct {
	byteCount       int64
	allocationCount int
}

func (s size) add(other size) size {
	return size{s.byteCount + other.byteCount, s.allocationCount + other.allocationCount}
}

func (s size) negate() size { return size{-s.byteCount, -s.allocationCount} }

// SetUsage replaces the reported sizes, unless usage is nil.
func (p *Planner) SetUsage(usage *Usage) {
	if usage == nil || usage == p.usage {
		return
	}
	p.usage = usage
	for id, g := range p.groups {
		g.addSize(size{byteCount: usage.SlotBytes[id] - g.byteCount})
	}
	for id, usableBytes := range usage.UsableBytes {
		if n := p.nodesByID[id]; n != nil {
			n.usableBytes = max(usableBytes, 1)
		}
	}
	p.updateMeans()
}

// SetFailedNodes leaves the capacity of the nodes that are being replaced out of the means. Their slots still count.
func (p *Planner) SetFailedNodes(failed map[cluster.NodeID]bool) {
	for id, n := range p.nodesByID {
		n.isFailed = failed[id]
	}
	p.updateMeans()
}

// means describes the cluster as it would be if it were balanced.
type means struct {
	// nominalBytes is what an allocation adds to the load of a member, beyond its stored bytes.
	nominalBytes       float64
	fairLoad, meanFill float64
	// toleratedFill is the most by which the fill of a node that is not overloaded exceeds meanFill.
	toleratedFill float64
}

func (p *Planner) updateMeans() {
	var total size
	for _, n := range p.nodesByID {
		total = total.add(n.size)
	}
	var weight, capacityBytes, usableBytes float64
	for _, n := range p.nodes {
		// A node that is down and has lost its slots takes no share.
		if !n.isFailed && (n.Up || n.allocationCount > 0) {
			weight, capacityBytes, usableBytes = weight+n.weight, capacityBytes+float64(n.CapacityBytes), usableBytes+float64(n.usableBytes)
		}
	}
	if weight == 0 {
		weight, capacityBytes, usableBytes = 1, 1, 1
	}
	p.nominalBytes = nominalFill * capacityBytes / max(float64(total.allocationCount), targetGroupCount*weight)
	p.fairLoad, p.meanFill = p.countLoadUnits(total)/weight, float64(total.byteCount)/usableBytes
	p.toleratedFill = max(minToleratedFill, min(toleratedMeanShare*p.meanFill, toleratedFreeShare*(1-p.meanFill)))
	isChanged := false
	for _, n := range p.nodes {
		isOverloaded := p.getExcessFill(n, size{}) > 0
		isChanged, n.isOverloaded = isChanged || isOverloaded != n.isOverloaded, isOverloaded
	}
	if isChanged {
		p.resetSeeds()
	}
}

// countLoadUnits expresses s as a number of empty allocations.
func (m *means) countLoadUnits(s size) float64 {
	return float64(s.allocationCount) + float64(s.byteCount)/m.nominalBytes
}

// getLoad returns the load that n would have with added.
func (m *means) getLoad(n *node, added size) float64 {
	return m.countLoadUnits(n.add(added)) / n.weight
}

// getExcessFill is positive if n would be overloaded with added.
func (m *means) getExcessFill(n *node, added size) float64 {
	return max(n.getFill(added)-m.meanFill-m.toleratedFill, 0)
}

// getHeadroomDeficit is positive if n would have less than half of the mean free space with added.
func (m *means) getHeadroomDeficit(n *node, added size) float64 {
	return max(n.getFill(added)-(1+m.meanFill)/2, 0)
}

func (n *node) getFill(added size) float64 {
	return float64(n.byteCount+added.byteCount) / float64(n.usableBytes)
}

// getIncomingSize sums the slots that the node is copying or rebuilding.
func (n *node) getIncomingSize() (total size) {
	for _, g := range n.incomingGroups {
		total = total.add(g.size)
	}
	return total
}

func (g *group) addSize(added size) {
	g.size = g.add(added)
	for _, member := range g.members {
		member.size = member.add(added)
	}
}
