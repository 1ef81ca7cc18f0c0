package controller

import (
	"maps"

	"github.com/picoleta/ostraka/internal/cluster"
)

// topology is a copy of the nodes and groups of a state.
type topology struct {
	nodes            map[cluster.NodeID]*cluster.Node
	groups           map[cluster.GroupID]*cluster.Group
	allocationCounts map[cluster.GroupID]int
}

func (s *state) copyTopology() *topology {
	result := &topology{nodes: maps.Clone(s.nodes), groups: maps.Clone(s.groups), allocationCounts: make(map[cluster.GroupID]int, len(s.groups))}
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

// countDownMembers counts the nodes that are down, not removed, and still have a slot.
func (t *topology) countDownMembers() int {
	isDown := map[cluster.NodeID]bool{}
	for _, group := range t.groups {
		for _, member := range group.Members {
			if node := t.nodes[member.Node]; !node.Up && node.State != cluster.NodeRemoved {
				isDown[node.ID] = true
			}
		}
	}
	return len(isDown)
}

func (t *topology) isMassOutage(downCount int) bool {
	nodeCount := 0
	for _, node := range t.nodes {
		if node.State != cluster.NodeRemoved {
			nodeCount++
		}
	}
	return downCount > maxReplacedCount && float64(downCount) > maxReplacedFraction*float64(nodeCount)
}
