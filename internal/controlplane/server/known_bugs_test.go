package server

import (
	"context"
	"errors"
	"fmt"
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

func TestKnownBugTwoOldDisksHideANewGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(12)
	outdated, recorders := nodes[:4], nodes[4:]
	for _, node := range outdated {
		node.Close()
	}
	waitUntil(t, func() bool { return c.countNodesUp() == len(recorders) })
	firstImage, secondImage := recorders[0].disk.copyImage(), recorders[1].disk.copyImage()
	rollBack := c.copyOnlyController()
	// A creation is acknowledged only once all 8 recorders have reconnected. A failed one may keep its name.
	name, attemptCount := "", 0
	waitUntil(t, func() bool {
		name, attemptCount = fmt.Sprint("film-", attemptCount), attemptCount+1
		return getError(c.admin.CreateAllocation(t.Context(), name)) == nil
	})
	rollBack(recorders...)
	recorders[0].disk, recorders[1].disk = firstImage, secondImage
	c.restartNodes(nodes[:cluster.DataCount]...)()
	waitUntil(t, c.isCurrent)
	require.ErrorIs(t, getError(c.admin.ReloadAllocation(t.Context(), name)), api.ErrNotFound, "the bug no longer shows")
	t.Skip("known bug: 4 outdated nodes and 2 old disks verify a state without a group that 8 nodes recorded")
}

func TestKnownBugSixOutdatedNodesVerifyARevokedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(cluster.DataCount+cluster.WriteQuorum), c.createKey(api.KeyOptions{})
	outdated, recorders := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	rollBack := c.copyOnlyController()
	closeNodes(outdated)
	waitUntil(t, func() bool { return c.admin.RevokeKey(t.Context(), key.ID) == nil })
	rollBack(recorders...)
	waitForOutdated := c.restartNodes(outdated...)
	var err error
	waitUntil(t, func() bool {
		err = getError(c.admin.GetKey(t.Context(), key.ID))
		return err == nil || errors.Is(err, api.ErrNotFound)
	})
	require.NoError(t, err, "the bug no longer shows")
	c.connectKey(key, c.addresses...)
	c.restartNodes(recorders...)()
	waitForOutdated()
	waitUntil(t, func() bool { return errors.Is(getError(c.admin.GetKey(t.Context(), key.ID)), api.ErrNotFound) })
	t.Skip("known bug: controllers with an old state accept a revoked key until a node with the revocation calls")
}

func TestKnownBugRecoveryUndoesAPauseThatFiveNodesRecorded(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount + 5)
	outdated, recorders := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	rollBack := c.copyOnlyController()
	closeNodes(outdated)
	require.NoError(t, c.admin.SetRepairPaused(t.Context(), true))
	rollBack(recorders...)
	c.restartNodes(outdated...)()
	waitUntil(t, c.isCurrent)
	require.NoError(t, outdated[0].Refresh(t.Context()))
	require.False(t, outdated[0].GetMap().Maintenance.IsRepairPaused, "the bug no longer shows")
	t.Skip("known bug: a pause of repair is acknowledged although a recovery can end without any node that recorded it")
}
