package server

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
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

func TestKnownBugForceInvalidatesAnUnmountedDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, members := c.forceBeforeFirstGroup()
	require.True(t, c.admitEmptyNodeByForce(members[0].name).LostState, "the bug no longer shows")
	t.Skip("known bug: a force gives up the disk of each node that waits with an empty one, also if that disk is merely unmounted")
}

func TestKnownBugNewNodeWaitsWhileMostNodesAreDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.startNodes(1)[0].Close()
	ctx, cancel := context.WithTimeout(t.Context(), 2*health.MaxRoundTimeout)
	defer cancel()
	require.Error(t, c.startNode(ctx, &testNode{name: "later", directory: t.TempDir()}), "the bug no longer shows")
	t.Skip("known bug: a new node cannot join while the down nodes could verify a state without it")
}

func TestKnownBugNewClientsNeedControllersAndSixNodes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.createAllocation("film")
	c.restartControllersWithout(nodes[cluster.DataCount-1:])
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(t.Context(), "film")), api.ErrUnavailable, "the bug no longer shows")

	c.stopAllControllers()
	config := c.newKeyConfig(c.secrets.AdminKey, c.addresses...)
	require.Error(t, getError(api.Connect(newShortContext(t), config)), "the bug no longer shows")
	t.Skip("known bug: a new client or a first lookup fails without the controllers, and until 6 nodes have called them")
}

func TestKnownBugOldStateLosesLaterKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	rollBack := c.copyOnlyController()
	key := c.createKey(api.KeyOptions{})
	rollBack(nodes...)
	c.restartNodes(nodes...)()
	require.ErrorIs(t, getError(c.admin.GetKey(t.Context(), key.ID)), api.ErrNotFound, "the bug no longer shows")
	t.Skip("known bug: a majority of controllers with old disks loses the later keys, of which nodes have no copy")
}

func TestKnownBugModifiedNodeRevokesAKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(cluster.DataCount), c.createKey(api.KeyOptions{})
	c.configs[0].RestoreFrom = c.writeBackup()
	c.wipeControllersWithout(nodes)
	revocations := api.Revocations{Keys: map[string]bool{key.ID: true}}
	nodes[0].disk.WriteRecoveryRecords(map[string][]byte{"revocations": []byte(state.EncodeRecord(revocations))})
	c.restartNodes(nodes...)()
	require.ErrorIs(t, getError(c.admin.GetKey(t.Context(), key.ID)), api.ErrNotFound, "the bug no longer shows")
	t.Skip("known bug: a recovery accepts one node's unsigned record of a revocation")
}
