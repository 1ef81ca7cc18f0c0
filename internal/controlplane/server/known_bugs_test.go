package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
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
