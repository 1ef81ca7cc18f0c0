package server

import (
	"context"
	"encoding/json"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

func (c *testCluster) tryKey(key security.AccessKey) error {
	client, err := api.Connect(c.t.Context(), c.newKeyConfig(key, c.addresses...))
	if err == nil {
		client.Close()
	}
	return err
}

// requireWriteIsUnavailable repeats a write whose context ends during an attempt, because the outcome of that one is unknown.
func requireWriteIsUnavailable(t *testing.T, write func(context.Context) error) {
	var err error
	waitUntil(t, func() bool {
		err = write(newShortContext(t))
		return !errors.Is(err, api.ErrOutcomeUnknown)
	})
	require.ErrorIs(t, err, api.ErrUnavailable)
}

func TestRevokedFirstAdminKeyChangesNothingThroughEmptyControllers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, second := c.startNodes(cluster.MemberCount), c.createKey(api.KeyOptions{Admin: true})
	require.NoError(t, c.admin.RevokeKey(t.Context(), c.secrets.AdminKey.ID))
	closeNodes(nodes)
	c.wipeControllersWithout(nil)
	created := c.createKey(api.KeyOptions{Admin: true})
	requireWriteIsUnavailable(t, func(ctx context.Context) error { return c.admin.SetRepairPaused(ctx, true) })

	c.restartNodes(nodes...)()
	c.admin = c.connectKey(second, c.addresses...)
	waitUntil(t, c.isCurrent)
	require.ErrorIs(t, c.tryKey(c.secrets.AdminKey), api.ErrPermission)
	require.ErrorIs(t, c.tryKey(created), api.ErrPermission)
}

// The nodes learn of both revocations from the recovered state, and submit them to the next recovery.
func TestKeysThatAValidFirstAdminKeyCreatesOnEmptyControllersLast(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.wipeControllersWithout(nodes)
	kept, revoked := c.createKey(api.KeyOptions{Admin: true}), c.createKey(api.KeyOptions{})
	require.NoError(t, c.admin.RevokeKey(t.Context(), revoked.ID))
	c.restartNodes(nodes...)()
	waitUntil(t, c.isCurrent)
	require.NoError(t, c.tryKey(c.secrets.AdminKey))

	rollBack := c.copyOnlyController()
	require.NoError(t, c.admin.RevokeKey(t.Context(), c.secrets.AdminKey.ID))
	rollBack(nodes...)
	c.restartNodes(nodes...)()
	require.NoError(t, c.tryKey(kept))
	c.admin = c.connectKey(kept, c.addresses...)
	waitUntil(t, c.isCurrent)
	require.ErrorIs(t, c.tryKey(revoked), api.ErrPermission)
	require.ErrorIs(t, c.tryKey(c.secrets.AdminKey), api.ErrPermission)
}

func TestBackupFromBeforeTheFirstNodeCreatesNoKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.configs[0].RestoreFrom = c.writeBackup()
	c.wipeControllersWithout(nil)
	requireWriteIsUnavailable(t, func(ctx context.Context) error {
		return getError(c.admin.CreateKey(ctx, api.KeyOptions{Admin: true}, nil))
	})
	c.startNodes(1)
	c.createKey(api.KeyOptions{Admin: true})
}

func TestLaterKeyIsNotDeniedBeforeTheNodesAreHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	rollBack := c.copyOnlyController()
	key := c.createKey(api.KeyOptions{})
	for _, loseKey := range []func(){func() { rollBack(nodes...) }, func() { c.wipeControllersWithout(nil) }} {
		loseKey()
		require.ErrorIs(t, getError(api.Connect(newShortContext(t), c.newKeyConfig(key, c.addresses...))), api.ErrUnavailable)
		require.ErrorIs(t, getError(c.admin.GetKeyName(newShortContext(t), key.ID)), api.ErrUnavailable)
		requireWriteIsUnavailable(t, func(ctx context.Context) error { return c.admin.RevokeKey(ctx, key.ID) })
	}
	c.restartNodes(nodes...)()
	waitUntil(t, c.isCurrent)
	require.NoError(t, c.tryKey(key))
	require.ErrorIs(t, c.tryKey(security.GenerateAccessKey()), api.ErrPermission)
}

func TestCatalogOfAnInterruptedSubmissionStopsNoRecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	entries := []api.CatalogEntry{{Allocation: c.createAllocation("film")}}
	c.wipeControllersWithout(nodes)
	// Close ends the heartbeats, but the client can still send a request.
	require.NoError(t, nodes[0].SubmitCatalog(t.Context(), entries))
	empty := &testNode{name: "empty", directory: t.TempDir()}
	require.NoError(t, c.startNode(t.Context(), empty))
	empty.Close()
	var progress api.Progress
	require.NoError(t, json.Unmarshal(empty.disk.LoadRecoveryRecord("progress"), &progress))
	require.Zero(t, progress.Counters.Group, "a state with a group ID refuses the nodes of another origin")
	c.restartNodes(nodes...)()
	waitUntil(t, c.isCurrent)
}
