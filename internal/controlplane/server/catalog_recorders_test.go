package server

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/replication/wire"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// A testNode never asks for a verdict by itself.
func TestSurvivorsRecordTheDeletionOfALostGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	film := c.createAllocation("film")
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
	}
	lost, survivors := nodes[:5], nodes[5:]
	closeNodes(lost)
	for _, node := range lost {
		require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: node.name, Force: true}))
	}
	// The controller gives up a round that takes too long, as on an overloaded machine.
	waitUntil(t, func() bool {
		require.NoError(t, c.admin.DeleteAllocation(t.Context(), film))
		for _, node := range survivors {
			var topology api.Topology
			require.NoError(t, json.Unmarshal(node.disk.LoadRecoveryRecord("topology"), &topology))
			if !topology.DeletedGroups[film.ID.Group] {
				return false
			}
		}
		return true
	})
}

func TestMemberOfTheFormat3ReleaseRecordsNoCatalogEntry(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	s.Nodes[1].Build, s.Nodes[2].Build = cluster.Build{MinVersion: 3, MaxVersion: 3}, wire.GetBuild()
	require.Equal(t, []cluster.NodeID{2}, listEntryRecorders(s, 1))
}

func TestUserCannotTellAnAbsentNameFromAnothersInARecovery(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	s.Header.VerifiedTerm, s.Header.LastGroupID = s.StartTerm, 1
	user, name := caller{kind: users, key: &api.Key{}}, s.GetAllocationByID(statetest.MakeAllocationID(1)).Name
	for expected, progress := range map[api.ErrorCode]state.RecoveryProgress{
		api.ErrPermission: {}, api.ErrUnavailable: {IsActive: true, HasQuorum: true},
	} {
		s.Header.Recovery = progress
		require.ErrorIs(t, checkNameIsGranted(s, user, name), expected)
		require.ErrorIs(t, checkNameIsGranted(s, user, "absent"), expected)
	}
}
