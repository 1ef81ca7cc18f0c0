package membership

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// registerFirstNode registers node 1 of newStateWithRemovedMember, whose disk has incarnation 1.
func registerFirstNode(t *testing.T, s *state.State, address string, previous uint64, lastRunning cluster.NodeID) (_ *cluster.Group,
	err error) {
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		node := *pending.Nodes.Get(1)
		node.Address = address
		pending.Disks.Put(node.ID, api.DiskPosition{Incarnation: 1})
		proof := api.StartupProof{DiskPosition: api.DiskPosition{Incarnation: 2}, Previous: previous}
		_, err = StartIncarnation(pending, node, proof, func(id cluster.NodeID) bool { return id <= lastRunning })
	})
	return s.Groups[1], err
}

func TestEmptyDiskWaitsForSixRunningVoters(t *testing.T) {
	group, err := registerFirstNode(t, statetest.NewStateWithRemovedMember(t, 0), "", 0, 6)
	require.ErrorContains(t, err, "4 other members of group 1 do not vote")
	require.Zero(t, group.Joining)
	group, err = registerFirstNode(t, statetest.NewStateWithRemovedMember(t, 0), "", 0, 7)
	require.NoError(t, err)
	require.True(t, group.Joining.Has(0))
}

func TestRunningMembersThatAreJoiningDoNotAdmitAnEmptyDisk(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	s.Groups[1].Joining = 0b1110
	_, err := registerFirstNode(t, s, "", 0, cluster.MemberCount)
	require.ErrorContains(t, err, "4 other members of group 1 do not vote")
}

func TestRegistrationAtANewAddressFencesTheEarlierProcess(t *testing.T) {
	group, err := registerFirstNode(t, statetest.NewStateWithRemovedMember(t, 0), "moved.invalid:1", 1, 0)
	require.NoError(t, err)
	require.Equal(t, cluster.Member{Node: 1, JoinEpoch: 5, HandoverEpoch: 6}, group.Members[0])
}

func TestIncompleteStateEndsNoVoteInAGroupThatSeemsEmpty(t *testing.T) {
	s, group := state.NewState(), &cluster.Group{ID: 1}
	for slot := range group.Members {
		group.Members[slot].Node = cluster.NodeID(slot + 1)
	}
	s.ApplyGroup(group)
	checkVote := func() error {
		return checkVoteIsDispensable(state.NewTransaction(s, nil), cluster.Node{ID: 1}, false, func(cluster.NodeID) bool { return false })
	}
	require.NoError(t, checkVote())
	s.Header.IsIncomplete = true
	require.ErrorIs(t, checkVote(), api.ErrUnavailable)
}

func TestLostStateEndsTheFirstDiskAlsoInARepeatedRegistration(t *testing.T) {
	s, node := state.NewState(), cluster.Node{ID: 1, Name: "node", Build: wire.GetBuild()}
	s.Header.ClusterVersion = wire.MinVersion
	register := func(previous, incarnation uint64) (isFirstDisk bool) {
		proof := api.StartupProof{Previous: previous, DiskPosition: api.DiskPosition{Incarnation: incarnation}}
		statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
			require.NoError(t, getError(StartIncarnation(pending, node, proof, nil)))
		})
		return s.Disks[node.ID].IsFirstDisk
	}
	require.True(t, register(0, 1), "first start")
	require.True(t, register(1, 2), "restart")
	require.False(t, register(0, 3), "empty disk")
	require.False(t, register(0, 3), "repetition")
}

// The member may vote already, and its disk may merely be unmounted.
func TestAnotherDiskOfAJoiningMemberWaitsForSixVoters(t *testing.T) {
	for _, joiningCount := range []int{1, state.MaxReplacedCount} {
		pending := state.NewTransaction(statetest.NewStateWithRemovedMember(t, joiningCount), nil)
		err := checkVoteIsDispensable(pending, cluster.Node{ID: 1}, false, func(id cluster.NodeID) bool { return id > 4 })
		require.ErrorIs(t, err, api.ErrUnavailable, "joiningCount %d", joiningCount)
	}
}
