package membership

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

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
		s := statetest.NewStateWithRemovedMember(t, test.joiningCount)
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			for _, serial := range test.createdSerials {
				statetest.PutAllocation(pending, serial)
			}
			for _, serial := range test.deletedSerials {
				DeleteAllocation(pending, statetest.MakeAllocationID(serial))
			}
		})
		require.Equal(t, []cluster.GroupID{test.expectedGroup}, slices.Collect(maps.Keys(s.Groups)), name)
	}
}

// The conflicting nodes may have allocations that the controllers do not know, and a tombstone would erase them.
func TestLostGroupWithConflictingNodesIsNotReplaced(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 4)
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		group := *pending.Groups.Get(1)
		group.ConflictingNodes = []string{"spare"}
		pending.PutGroup(group)
		for id := range s.AllocationsByGroup[1] {
			pending.RemoveAllocation(id)
		}
		require.False(t, pending.HasAllocations(1))
		replaceGroupIfLost(pending, 1)
	})
	require.NotNil(t, s.Groups[1])
	require.Empty(t, s.DeletedGroups)
}
