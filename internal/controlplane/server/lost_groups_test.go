package server

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func applyTransaction(t *testing.T, s *state, change func(*transaction)) {
	pending, revision := newTransaction(s, nil), s.revision+1
	change(pending)
	for key, value := range pending.writes {
		require.NoError(t, s.applyRecord(key, []byte(value), revision))
	}
}

func putAllocation(pending *transaction, serial uint64) {
	name := fmt.Sprint("project-", serial)
	pending.allocations.put(name, allocationRecord{Allocation: api.Allocation{Name: name, ID: makeAllocationID(serial)}})
}

func makeAllocationID(serial uint64) cluster.AllocationID {
	return cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: serial}
}

// newStateWithRemovedMember has group 1 on nodes 1 to 10, of which the last is removed, and allocations with the serials 1 and 2.
func newStateWithRemovedMember(t *testing.T, joiningCount int) *state {
	s := newState()
	applyTransaction(t, s, func(pending *transaction) {
		group := cluster.Group{ID: 1, Epoch: 5, Joining: 1<<joiningCount - 1}
		for slot := range group.Members {
			group.Members[slot] = cluster.Member{Node: cluster.NodeID(slot + 1), JoinEpoch: 5}
			pending.putNode(cluster.Node{ID: cluster.NodeID(slot + 1), CapacityBytes: 1, Up: true})
		}
		pending.putNode(cluster.Node{ID: cluster.MemberCount, CapacityBytes: 1, State: cluster.NodeRemoved})
		pending.groups.put(group.ID, group)
		putAllocation(pending, 1)
		putAllocation(pending, 2)
	})
	return s
}

func TestOnlyALostGroupWithoutAllocationsIsReplaced(t *testing.T) {
	for name, test := range map[string]struct {
		joiningCount   int
		createdSerials []uint64
		deletedSerials []uint64
		expectedGroup  cluster.GroupID
	}{
		"six members vote":         {joiningCount: 3, deletedSerials: []uint64{1, 2}, expectedGroup: 1},
		"an allocation remains":    {joiningCount: 4, deletedSerials: []uint64{1}, expectedGroup: 1},
		"a creation is pending":    {joiningCount: 4, createdSerials: []uint64{3}, deletedSerials: []uint64{1, 2}, expectedGroup: 1},
		"the deletion is repeated": {joiningCount: 4, deletedSerials: []uint64{1, 2, 2}, expectedGroup: 2},
	} {
		s := newStateWithRemovedMember(t, test.joiningCount)
		applyTransaction(t, s, func(pending *transaction) {
			for _, serial := range test.createdSerials {
				putAllocation(pending, serial)
			}
			for _, serial := range test.deletedSerials {
				pending.deleteAllocation(makeAllocationID(serial))
			}
		})
		require.Equal(t, []cluster.GroupID{test.expectedGroup}, slices.Collect(maps.Keys(s.groups)), name)
	}
}

func TestReplacedGroupLeavesEveryMap(t *testing.T) {
	s := newStateWithRemovedMember(t, 4)
	applyTransaction(t, s, func(pending *transaction) {
		pending.deleteAllocation(makeAllocationID(1))
		pending.deleteAllocation(makeAllocationID(2))
	})
	node := caller{kind: nodes}
	node.ID = 1
	for _, from := range []caller{node, {kind: gateways}} {
		// Revision 0 also covers the group's earlier change.
		for revision := range s.revision {
			delta := s.buildDelta(from, &api.MapRequest{Revision: revision})
			require.True(t, delta.IsFull)
			require.Equal(t, []*cluster.Group{s.groups[2]}, delta.Groups)
		}
	}
}

// The conflicting nodes may have allocations that the controllers do not know, and a tombstone would erase them.
func TestLostGroupWithConflictingNodesIsNotReplaced(t *testing.T) {
	s := newStateWithRemovedMember(t, 4)
	applyTransaction(t, s, func(pending *transaction) {
		group := *pending.groups.get(1)
		group.ConflictingNodes = []string{"spare"}
		pending.putGroup(group)
		for id := range s.allocationsByGroup[1] {
			pending.removeAllocation(id)
		}
		require.False(t, pending.hasAllocations(1))
		pending.replaceGroupIfLost(1)
	})
	require.NotNil(t, s.groups[1])
	require.Empty(t, s.deletedGroups)
}
