package placement

import (
	"cmp"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// peerLimit is six disjoint sets of peers. It leaves room below 60 for nodes that join later.
const peerLimit = 6 * (cluster.MemberCount - 1)

// maxDownCount members of a writable group may be down.
const maxDownCount = cluster.MemberCount - cluster.WriteQuorum

// formGroup returns the members of a new group for the least loaded node that can still have one.
func (p *Planner) formGroup() (members, bool) {
	if len(p.groups) == 0 {
		return p.selectWritableMembers(compareGroupLoads), true
	}
	for len(p.seeds) > 0 {
		shuffle(p.random, p.seeds)
		seed := slices.MinFunc(p.seeds, func(a, b *node) int { return compareGroupLoads(a, b, nil) })
		if groupMembers, isFormed := p.formGroupWith(seed); isFormed {
			return groupMembers, true
		}
		p.seeds = slices.DeleteFunc(p.seeds, func(n *node) bool { return n == seed })
	}
	return p.formWritableGroup()
}

// formWritableGroup exceeds the limits on groups and peers if no group has a write quorum, and a new one would.
func (p *Planner) formWritableGroup() (members, bool) {
	if p.minDownCount <= maxDownCount || len(p.nodes) < cluster.MemberCount {
		return members{}, false
	}
	selected := p.selectWritableMembers(comparePeerCounts)
	return selected, selected.countDown() <= maxDownCount
}

// selectWritableMembers gives up as much of the spread over failure domains as a write quorum needs. Rebalancing restores it later.
func (p *Planner) selectWritableMembers(compare func(a, b *node, selected []*node) int) members {
	spread := p.selectMembers(nil, p.nodes, compare)
	available := slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !n.isAvailable() })
	if spread.countDown() <= maxDownCount || len(available) < cluster.WriteQuorum {
		return spread
	}
	down := slices.DeleteFunc(spread[:], (*node).isAvailable)
	return p.selectMembers(nil, append(available, down[:maxDownCount]...), compare)
}

func (p *Planner) formGroupWith(seed *node) (members, bool) {
	if seed.getGroupLoad() >= 1 || seed.isOverloaded {
		return members{}, false
	}
	// The fallback may use every node, so it shows the best possible spread over failure domains.
	fallback := p.selectMembers(seed, p.nodes, comparePeerCounts)
	isUsable := func(m members) bool {
		return m.countDomainPairs() <= fallback.countDomainPairs() && m.countDown() <= p.minDownCount &&
			m.countOverloaded() <= fallback.countOverloaded()
	}
	if eligible := p.listNodesBelowPeerLimit(); len(eligible) >= cluster.MemberCount && slices.Contains(eligible, seed) {
		if fresh := p.selectMembers(seed, eligible, compareGroupLoads); isUsable(fresh) && fresh.isBelowTarget() {
			return fresh, true
		}
	}
	// The members of an existing group can form another without gaining a peer.
	var best *members
	for _, existing := range seed.groups {
		if m := &existing.members; isUsable(*m) && m.isBelowTarget() && m.isActive() && (best == nil || m.getGroupLoad() < best.getGroupLoad()) {
			best = m
		}
	}
	if best != nil {
		return *best, true
	}
	// A node that joins a saturated cluster gets one group regardless of the limits, or it would stay empty.
	return fallback, len(seed.groups) == 0 && isUsable(fallback)
}

// listNodesBelowPeerLimit returns the nodes that can join any group without exceeding peerLimit.
func (p *Planner) listNodesBelowPeerLimit() (eligible []*node) {
	for _, n := range p.nodes {
		if min(len(n.peers)+cluster.MemberCount-1, len(p.nodes)-1) <= peerLimit && !n.isFull() {
			eligible = append(eligible, n)
		}
	}
	return eligible
}

// selectMembers completes a group greedily from pool. It prefers the least used
// failure domain, then a node that is up, then the lowest by compare. seed may be nil.
func (p *Planner) selectMembers(seed *node, pool []*node, compare func(a, b *node, selected []*node) int) members {
	pool = slices.Clone(pool)
	shuffle(p.random, pool)
	selected, domainUses := make([]*node, 0, cluster.MemberCount), make([]int, p.domainCount)
	for next := seed; len(selected) < cluster.MemberCount; next = nil {
		if next == nil {
			next = slices.MinFunc(pool, func(a, b *node) int {
				domainOrder := cmp.Compare(domainUses[a.domainIndex], domainUses[b.domainIndex])
				if order := cmp.Or(domainOrder, compareFalseFirst(!a.isAvailable(), !b.isAvailable())); order != 0 {
					return order
				}
				return compare(a, b, selected)
			})
		}
		selected = append(selected, next)
		domainUses[next.domainIndex]++
		pool = slices.DeleteFunc(pool, func(n *node) bool { return n == next })
	}
	return members(selected)
}

func compareFalseFirst(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

func compareGroupLoads(a, b *node, _ []*node) int {
	return cmp.Or(compareFalseFirst(a.isOverloaded, b.isOverloaded), cmp.Compare(a.getGroupLoad(), b.getGroupLoad()))
}

func comparePeerCounts(a, b *node, selected []*node) int {
	return cmp.Or(compareFalseFirst(a.isOverloaded, b.isOverloaded), compareFalseFirst(a.isFull(), b.isFull()),
		cmp.Compare(a.countExcessPeers(selected), b.countExcessPeers(selected)), compareGroupLoads(a, b, nil))
}

// countExcessPeers returns by how much a group with selected would take the node past peerLimit.
func (n *node) countExcessPeers(selected []*node) int {
	if len(n.peers)+len(selected) <= peerLimit {
		return 0
	}
	return max(len(n.peers)+n.countNewPeers(selected)-peerLimit, 0)
}

func (n *node) countNewPeers(selected []*node) (count int) {
	for _, other := range selected {
		if _, isPeer := n.peers[other]; !isPeer {
			count++
		}
	}
	return count
}

func (m *members) countOverloaded() (count int) {
	for _, member := range m {
		if member.isOverloaded {
			count++
		}
	}
	return count
}

func (n *node) isFull() bool { return len(n.groups) >= maxGroupCount }

func (n *node) getGroupTarget() float64 { return min(targetGroupCount*n.weight, maxGroupCount) }

// getGroupLoad is 1 for a node that has its share of groups.
func (n *node) getGroupLoad() float64 { return float64(len(n.groups)) / n.getGroupTarget() }

func (m *members) getGroupLoad() (meanLoad float64) {
	for _, member := range m {
		meanLoad += member.getGroupLoad() / cluster.MemberCount
	}
	return meanLoad
}

func (m *members) isBelowTarget() bool {
	const roundingMargin = 1e-9
	return m.getGroupLoad() < 1-roundingMargin && !slices.ContainsFunc(m[:], (*node).isFull)
}

func (m *members) isActive() bool {
	return !slices.ContainsFunc(m[:], func(n *node) bool { return n.State != cluster.NodeActive })
}

// countDomainPairs counts the pairs of members that share a failure domain, which an even spread minimizes.
func (m *members) countDomainPairs() (count int) {
	for index, member := range m {
		for _, other := range m[:index] {
			if member.domainIndex == other.domainIndex {
				count++
			}
		}
	}
	return count
}
