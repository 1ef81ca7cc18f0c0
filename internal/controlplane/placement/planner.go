// Package placement forms placement groups and assigns allocations to them. It
// performs no I/O, and its results depend only on its input and random source.
//
// Groups are formed on demand, at most one for each new allocation, so a cluster
// whose nodes register gradually never commits all its groups to the first ten.
// journal/placement.md and journal/placement-by-bytes.md have the alternatives and the measurements.
package placement

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

const (
	// targetGroupCount is the number of groups of a node with the mean capacity.
	targetGroupCount = 24
	// maxGroupCount bounds the groups of a very large node, or of one in a small failure domain.
	// Only the first group of a node that joins later, and the only writable group, may exceed it.
	maxGroupCount = 56
	// choiceCount is the number of random groups among which an allocation takes the least loaded.
	choiceCount = 4
)

// ErrTooFewNodes means that no group exists and none can be formed.
var ErrTooFewNodes = errors.New("a placement group needs 10 nodes")

type node struct {
	cluster.Node
	domainIndex int
	// weight is the capacity relative to the mean.
	weight        float64
	groups        []*group
	peers         map[*node]struct{}
	dataSlotCount int
	// size includes the incomingGroups, whose slots the node is copying or rebuilding.
	size
	incomingGroups []*group
	usableBytes    int64
	// isOverloaded dates from the last updateMeans. SetFailedNodes sets isFailed.
	isOverloaded, isFailed bool
	// RestrictTargets sets these.
	isExcluded, isLowOnSpace bool
	// AvoidNodes sets this.
	isAvoided bool
}

type members [cluster.MemberCount]*node

type group struct {
	id      cluster.GroupID
	members members
	size
	// maxDomainCount is the most members in one failure domain. Only PlanRebalancing sets it.
	maxDomainCount int
	// stored is nil for a group that this Planner formed.
	stored *cluster.Group
}

// Planner holds the load of one set of nodes. When a node is added or changes,
// make a new Planner. It is not safe for concurrent use.
type Planner struct {
	random *rand.Rand
	// nodes has the active nodes, and nodesByID also those that are draining or removed.
	nodes       []*node
	nodesByID   map[cluster.NodeID]*node
	domainCount int
	// seeds are the nodes for which a further group may still be formed.
	seeds       []*node
	groups      map[cluster.GroupID]*group
	lastGroupID cluster.GroupID
	// candidates are the groups with minDownCount members down, which no group has fewer of.
	candidates   []*group
	minDownCount int
	// avoided is the last argument of AvoidNodes.
	avoided map[cluster.NodeID]bool
	// usage is the last argument of SetUsage.
	usage *Usage
	means
}

// NewPlanner requires that nodes has every member of groups, and that capacities are positive.
// A slot that is being copied counts for its incoming node.
func NewPlanner(nodes []cluster.Node, groups []*cluster.Group, countAllocations func(cluster.GroupID) int, random *rand.Rand) *Planner {
	p := &Planner{random: random, groups: map[cluster.GroupID]*group{}, minDownCount: cluster.MemberCount}
	p.addNodes(nodes)
	for _, existing := range slices.SortedFunc(slices.Values(groups), func(a, b *cluster.Group) int { return cmp.Compare(a.ID, b.ID) }) {
		var groupMembers members
		for slot, member := range existing.Members {
			groupMembers[slot] = p.nodesByID[member.Node]
		}
		if incoming := existing.Incoming; incoming.Node != 0 {
			groupMembers[incoming.Slot] = p.nodesByID[incoming.Node]
		}
		added := p.addGroup(existing.ID, groupMembers)
		added.stored = existing
		added.addSize(size{allocationCount: countAllocations(existing.ID)})
		for slot, member := range groupMembers {
			if existing.Joining.Has(cluster.Slot(slot)) || member.ID == existing.Incoming.Node {
				member.incomingGroups = append(member.incomingGroups, added)
			}
		}
	}
	p.updateMeans()
	return p
}

func (p *Planner) addNodes(nodes []cluster.Node) {
	p.nodesByID = map[cluster.NodeID]*node{}
	domainIndexes := map[string]int{}
	var totalCapacity float64
	for _, entry := range slices.SortedFunc(slices.Values(nodes), func(a, b cluster.Node) int { return cmp.Compare(a.ID, b.ID) }) {
		if _, isKnown := domainIndexes[entry.FailureDomain]; !isKnown {
			domainIndexes[entry.FailureDomain] = len(domainIndexes)
		}
		added := &node{Node: entry, domainIndex: domainIndexes[entry.FailureDomain], peers: map[*node]struct{}{}, weight: 1}
		p.nodesByID[entry.ID], added.usableBytes = added, max(entry.CapacityBytes, 1)
		if entry.State == cluster.NodeActive {
			p.nodes = append(p.nodes, added)
			totalCapacity += float64(entry.CapacityBytes)
		}
	}
	for _, active := range p.nodes {
		active.weight = float64(active.CapacityBytes) * float64(len(p.nodes)) / totalCapacity
	}
	p.domainCount = len(domainIndexes)
	p.resetSeeds()
}

func (p *Planner) resetSeeds() {
	if len(p.nodes) >= cluster.MemberCount {
		p.seeds = slices.DeleteFunc(slices.Clone(p.nodes), func(n *node) bool { return !n.isAvailable() })
	}
}

// AvoidNodes makes PlaceAllocation treat exactly the avoided nodes as if they were down.
func (p *Planner) AvoidNodes(avoided map[cluster.NodeID]bool) {
	if maps.Equal(avoided, p.avoided) {
		return
	}
	for id, n := range p.nodesByID {
		n.isAvoided = avoided[id]
	}
	p.avoided, p.minDownCount, p.candidates = avoided, cluster.MemberCount, nil
	p.resetSeeds()
	for _, id := range slices.Sorted(maps.Keys(p.groups)) {
		p.addCandidate(p.groups[id])
	}
}

// PlaceAllocation returns the group of a new allocation. If it formed that group, it also returns the group to store.
func (p *Planner) PlaceAllocation() (cluster.GroupID, *cluster.Group, error) {
	if len(p.nodes) < cluster.MemberCount && len(p.groups) == 0 {
		return 0, nil, ErrTooFewNodes
	}
	if groupMembers, isFormed := p.formGroup(); isFormed {
		formed, stored := p.addFormedGroup(groupMembers)
		return formed.id, stored, nil
	}
	var best *group
	for range choiceCount {
		candidate := p.candidates[p.random.IntN(len(p.candidates))]
		if best == nil || p.compareGroups(candidate, best) < 0 {
			best = candidate
		}
	}
	best.addSize(size{allocationCount: 1})
	return best.id, nil, nil
}

// addFormedGroup adds a group with one allocation, and also returns its record.
func (p *Planner) addFormedGroup(groupMembers members) (*group, *cluster.Group) {
	formed := p.addGroup(p.lastGroupID+1, p.assignSlots(groupMembers))
	formed.addSize(size{allocationCount: 1})
	stored := &cluster.Group{ID: formed.id, Epoch: 1}
	for slot, member := range formed.members {
		stored.Members[slot] = cluster.Member{Node: member.ID, JoinEpoch: 1}
	}
	return formed, stored
}

// RemoveAllocation records that an allocation of the group was deleted.
func (p *Planner) RemoveAllocation(id cluster.GroupID) {
	p.groups[id].addSize(size{allocationCount: -1})
}

func (p *Planner) addGroup(id cluster.GroupID, groupMembers members) *group {
	added := &group{id: id, members: groupMembers}
	p.groups[id], p.lastGroupID = added, id
	for slot, member := range groupMembers {
		member.groups = append(member.groups, added)
		if slot < cluster.DataCount {
			member.dataSlotCount++
		}
		for _, peer := range groupMembers {
			if peer != member {
				member.peers[peer] = struct{}{}
			}
		}
	}
	p.addCandidate(added)
	return added
}

func (p *Planner) addCandidate(added *group) {
	downCount := added.members.countDown()
	if downCount < p.minDownCount {
		p.minDownCount, p.candidates = downCount, nil
	}
	if downCount == p.minDownCount {
		p.candidates = append(p.candidates, added)
	}
}

// assignSlots gives the data slots, which serve most reads, to the members with the smallest share of them.
func (p *Planner) assignSlots(groupMembers members) members {
	shuffle(p.random, groupMembers[:])
	getSurplus := func(n *node) int { return n.dataSlotCount*cluster.MemberCount - len(n.groups)*cluster.DataCount }
	slices.SortStableFunc(groupMembers[:], func(a, b *node) int { return cmp.Compare(getSurplus(a), getSurplus(b)) })
	shuffle(p.random, groupMembers[:cluster.DataCount])
	shuffle(p.random, groupMembers[cluster.DataCount:])
	return groupMembers
}

// compareGroups orders by the most overloaded member, which is the first to refuse saves, and then by the load of all members.
func (p *Planner) compareGroups(a, b *group) int {
	var excessFills, loads [2]float64
	for index, g := range []*group{a, b} {
		for _, member := range g.members {
			excessFills[index] = max(excessFills[index], p.getExcessFill(member, size{}))
			loads[index] += p.getLoad(member, size{})
		}
	}
	return cmp.Or(cmp.Compare(excessFills[0], excessFills[1]), cmp.Compare(loads[0], loads[1]))
}

func (n *node) isAvailable() bool { return n.Up && n.State == cluster.NodeActive && !n.isAvoided }

// countDown includes the members that are draining or avoided.
func (m *members) countDown() (count int) {
	for _, member := range m {
		if !member.isAvailable() {
			count++
		}
	}
	return count
}

func shuffle(random *rand.Rand, nodes []*node) {
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
}
