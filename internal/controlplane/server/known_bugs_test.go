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
