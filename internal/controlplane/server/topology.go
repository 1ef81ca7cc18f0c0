package server

import (
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// topology is a copy of the nodes and groups of a state.
type topology struct {
	nodes            map[cluster.NodeID]*cluster.Node
	groups           map[cluster.GroupID]*cluster.Group
	allocationCounts map[cluster.GroupID]int
}

func (s *state) copyTopology() *topology {
	result := &topology{
		nodes: maps.Clone(s.nodes), groups: maps.Clone(s.groups), allocationCounts: make(map[cluster.GroupID]int, len(s.groups)),
	}
	for id := range s.groups {
		result.allocationCounts[id] = s.countAllocations(id)
	}
	return result
}

// selectSlots returns the slots of group whose members match.
func (t *topology) selectSlots(group *cluster.Group, matches func(*cluster.Node) bool) (slots cluster.SlotSet) {
	for slot, member := range group.Members {
		if matches(t.nodes[member.Node]) {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

func (t *topology) partitionByDomain(group *cluster.Group) map[string]cluster.SlotSet {
	partition := map[string]cluster.SlotSet{}
	for slot, member := range group.Members {
		partition[t.nodes[member.Node].FailureDomain] |= 1 << slot
	}
	return partition
}

// countNodesByDomain counts the nodes that match, and omits a failure domain without one.
func (t *topology) countNodesByDomain(matches func(*cluster.Node) bool) map[string]int {
	counts := map[string]int{}
	for _, node := range t.nodes {
		if matches(node) {
			counts[node.FailureDomain]++
		}
	}
	return counts
}

// countDownMembersByDomain counts the nodes that are down, not removed, and still have a slot.
func (t *topology) countDownMembersByDomain() map[string]int {
	isDown := map[cluster.NodeID]bool{}
	for _, group := range t.groups {
		for _, member := range group.Members {
			if node := t.nodes[member.Node]; !node.Up && node.State != cluster.NodeRemoved {
				isDown[node.ID] = true
			}
		}
	}
	return t.countNodesByDomain(func(node *cluster.Node) bool { return isDown[node.ID] })
}

// isMassOutage counts the failure domain with the most members down as one failure, because groups are placed to
// survive its loss. That does not hold for the only domain of a cluster, whose members count one by one.
func (t *topology) isMassOutage() bool {
	nodeCounts := t.countNodesByDomain(func(node *cluster.Node) bool { return node.State != cluster.NodeRemoved })
	downCounts := t.countDownMembersByDomain()
	failureCount := sumCounts(downCounts)
	if len(nodeCounts) > 1 && failureCount > 0 {
		failureCount -= slices.Max(slices.Collect(maps.Values(downCounts))) - 1
	}
	return failureCount > maxReplacedCount && float64(failureCount) > maxReplacedFraction*float64(sumCounts(nodeCounts))
}

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
