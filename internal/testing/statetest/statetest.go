// Package statetest builds states of the controllers without etcd.
package statetest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// ApplyTransaction commits change to s.
func ApplyTransaction(t *testing.T, s *state.State, change func(*state.Transaction)) {
	pending, revision := state.NewTransaction(s, nil), s.Revision+1
	change(pending)
	for key, value := range pending.Writes {
		require.NoError(t, s.ApplyRecord(key, []byte(value), revision))
	}
}

// PutAllocation adds the allocation project-SERIAL to group 1.
func PutAllocation(pending *state.Transaction, serial uint64) {
	name := fmt.Sprint("project-", serial)
	pending.Allocations.Put(name, state.AllocationRecord{Allocation: api.Allocation{Name: name, ID: MakeAllocationID(serial)}})
}

// MakeAllocationID returns an ID in group 1.
func MakeAllocationID(serial uint64) cluster.AllocationID {
	return cluster.AllocationID{Group: 1, CreationEpoch: 1, Serial: serial}
}

// NewStateWithRemovedMember has group 1 on nodes 1 to 10, of which the last is removed, and allocations with the serials 1 and 2.
func NewStateWithRemovedMember(t *testing.T, joiningCount int) *state.State {
	s := state.NewState()
	ApplyTransaction(t, s, func(pending *state.Transaction) {
		group := cluster.Group{ID: 1, Epoch: 5, Joining: 1<<joiningCount - 1}
		for slot := range group.Members {
			group.Members[slot] = cluster.Member{Node: cluster.NodeID(slot + 1), JoinEpoch: 5}
			pending.PutNode(cluster.Node{ID: cluster.NodeID(slot + 1), CapacityBytes: 1, Up: true})
		}
		pending.PutNode(cluster.Node{ID: cluster.MemberCount, CapacityBytes: 1, State: cluster.NodeRemoved})
		pending.Groups.Put(group.ID, group)
		PutAllocation(pending, 1)
		PutAllocation(pending, 2)
	})
	return s
}
