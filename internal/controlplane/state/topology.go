package state

import (
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// MaxReplacedCount and maxReplacedFraction bound the replacements.
// More failures than both allow are a mass outage, such as a lost switch. A rebuild would
// load the remaining nodes with data that will probably return, and make its holders non-voting.
const MaxReplacedCount = cluster.MemberCount - cluster.DataCount

const maxReplacedFraction = 0.05

// Topology is a copy of the nodes and groups of a state.
type Topology struct {
	Nodes  map[cluster.NodeID]*cluster.Node
	Groups map[cluster.GroupID]*cluster.Group
	// AllocationCounts includes DataAllocationCounts, which users see only as parts of their owners.
	AllocationCounts, DataAllocationCounts map[cluster.GroupID]int
	// ClusterVersion and MaintenanceEnds are those of the header.
	ClusterVersion  wire.Version
	MaintenanceEnds map[cluster.NodeID]time.Time
	// LostStateSerials has the api.DiskPosition.LostStateSerial of each former member.
	LostStateSerials map[cluster.NodeID]uint64
}

// IsInMaintenance is false for a removed node.
func (t *Topology) IsInMaintenance(node *cluster.Node, now time.Time) bool {
	return node.State != cluster.NodeRemoved && now.Before(t.MaintenanceEnds[node.ID])
}

// CountNamedAllocations counts the allocations of a group that users can name.
func (t *Topology) CountNamedAllocations(id cluster.GroupID) int {
	return t.AllocationCounts[id] - t.DataAllocationCounts[id]
}

// CopyTopology shares only immutable records with the state.
func (s *State) CopyTopology() *Topology {
	result := &Topology{
		Nodes: maps.Clone(s.Nodes), Groups: maps.Clone(s.Groups), AllocationCounts: make(map[cluster.GroupID]int, len(s.Groups)),
		DataAllocationCounts: s.countDataAllocations(), LostStateSerials: map[cluster.NodeID]uint64{},
		ClusterVersion: s.Header.ClusterVersion, MaintenanceEnds: s.Header.MaintenanceEnds,
	}
	for id, group := range s.Groups {
		for _, former := range group.Former {
			if disk := s.Disks[former.Node]; disk != nil {
				result.LostStateSerials[former.Node] = disk.LostStateSerial
			}
		}
		result.AllocationCounts[id] = s.countAllocations(id)
	}
	return result
}

// SelectSlots returns the slots of group whose members match.
func (t *Topology) SelectSlots(group *cluster.Group, matches func(*cluster.Node) bool) (slots cluster.SlotSet) {
	for slot, member := range group.Members {
		if matches(t.Nodes[member.Node]) {
			slots.Add(cluster.Slot(slot))
		}
	}
	return slots
}

// PartitionByDomain returns the slots of group by failure domain.
func (t *Topology) PartitionByDomain(group *cluster.Group) map[string]cluster.SlotSet {
	partition := map[string]cluster.SlotSet{}
	for slot, member := range group.Members {
		partition[t.Nodes[member.Node].FailureDomain] |= 1 << slot
	}
	return partition
}

// CountNodesByDomain counts the nodes that match, and omits a failure domain without one.
func (t *Topology) CountNodesByDomain(matches func(*cluster.Node) bool) map[string]int {
	counts := map[string]int{}
	for _, node := range t.Nodes {
		if matches(node) {
			counts[node.FailureDomain]++
		}
	}
	return counts
}

// CountDownMembersByDomain counts the nodes that are down, not removed, and still have a slot.
func (t *Topology) CountDownMembersByDomain() map[string]int {
	isDown := map[cluster.NodeID]bool{}
	for _, group := range t.Groups {
		for _, member := range group.Members {
			if node := t.Nodes[member.Node]; !node.Up && node.State != cluster.NodeRemoved {
				isDown[node.ID] = true
			}
		}
	}
	return t.CountNodesByDomain(func(node *cluster.Node) bool { return isDown[node.ID] })
}

// IsMassOutage counts the failure domain with the most members down as one failure, because groups are placed to
// survive its loss. That does not hold for the only domain of a cluster, whose members count one by one.
func (t *Topology) IsMassOutage() bool {
	nodeCounts := t.CountNodesByDomain(func(node *cluster.Node) bool { return node.State != cluster.NodeRemoved })
	downCounts := t.CountDownMembersByDomain()
	failureCount := SumCounts(downCounts)
	if len(nodeCounts) > 1 && failureCount > 0 {
		failureCount -= slices.Max(slices.Collect(maps.Values(downCounts))) - 1
	}
	return failureCount > MaxReplacedCount && float64(failureCount) > maxReplacedFraction*float64(SumCounts(nodeCounts))
}

// SumCounts adds the values of counts.
func SumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// IsAvailable reports whether node is up and active.
func IsAvailable(node *cluster.Node) bool { return node.Up && node.State == cluster.NodeActive }
