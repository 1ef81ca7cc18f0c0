package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

func TestKnownBugForceDeniesAnAllocationOfDownNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.configs[0].RestoreFrom = c.writeBackup()
	c.createAllocation("film")
	c.wipeControllersWithout(nodes)
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	_, err := c.admin.ResolveAllocation(t.Context(), "film")
	require.ErrorIs(t, err, api.ErrNotFound, "the bug no longer shows")
	t.Skip("known bug: after a forced recovery, an allocation that only down nodes know is not found")
}

func TestKnownBugRevokedKeyInTheSecretsFileForcesARecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(1)
	successor := c.connectKey(c.createKey(api.KeyOptions{Admin: true}), c.addresses...)
	c.configs[0].RestoreFrom = c.writeBackup()
	require.NoError(t, successor.RevokeKey(t.Context(), c.secrets.AdminKey.ID))
	c.wipeControllersWithout(nodes)
	require.NoError(t, c.admin.ForceRecovery(t.Context()), "the bug no longer shows")
	t.Skip("known bug: a revoked key that stays in the controllers' secrets file can force a recovery")
}

// The node may hold a write of a group that the state lacks, and no other member of that group is known to run.
func TestKnownBugIncompleteStateInvalidatesAnUnmountedDisk(t *testing.T) {
	s, node := newState(), cluster.Node{ID: 1, Build: wire.GetBuild()}
	s.header.FormatVersion, s.header.ClusterVersion, s.header.IsIncomplete = formatVersion, wire.MinVersion, true
	s.applyNode(new(node))
	s.disks[node.ID] = &api.DiskPosition{Incarnation: 1}
	intactProof := api.StartupProof{Previous: 1, DiskPosition: api.DiskPosition{Incarnation: 5}}
	require.False(t, hasLostState(s.disks[node.ID], intactProof))

	emptyProof := api.StartupProof{DiskPosition: api.DiskPosition{Incarnation: 3}}
	applyTransaction(t, s, func(pending *transaction) {
		require.NoError(t, getError(pending.startIncarnation(node, emptyProof, nil)), "the bug no longer shows")
	})
	require.True(t, hasLostState(s.disks[node.ID], intactProof), "the bug no longer shows")
	t.Skip("known bug: on an incomplete state, a failed mount makes the intact disk old without 6 running voters")
}
