package server

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// hideChange acknowledges change on the nodes after the first outdatedCount. It then starts an earlier image of the controller
// beside the outdated nodes and earlier images of two recorders. The result starts the other recorders.
func (c *testCluster) hideChange(nodes []*testNode, outdatedCount int, change func() error) (startRecorders func()) {
	recorders := nodes[outdatedCount:]
	closeNodes(nodes[:outdatedCount])
	waitUntil(c.t, func() bool { return c.countNodesUp() == len(recorders) })
	firstImage, secondImage := recorders[0].disk.copyImage(), recorders[1].disk.copyImage()
	rollBack := c.copyOnlyController()
	// The change is acknowledged only once the recorders have reconnected.
	waitUntil(c.t, func() bool { return change() == nil })
	rollBack(recorders...)
	recorders[0].disk, recorders[1].disk = firstImage, secondImage
	waitForOutdated := c.restartNodes(nodes[:outdatedCount+2]...)
	return func() {
		c.restartNodes(recorders[2:]...)()
		waitForOutdated()
		waitUntil(c.t, c.isCurrent)
	}
}

func TestTwoOldDisksHideNoNewGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, name, attemptCount := c.startNodes(12), "", 0
	var created api.Allocation
	startRecorders := c.hideChange(nodes, 4, func() (err error) {
		// A failed creation may keep its name.
		name, attemptCount = fmt.Sprint("film-", attemptCount), attemptCount+1
		created, err = c.admin.CreateAllocation(t.Context(), name)
		return err
	})
	for _, holder := range nodes[cluster.DataCount:] {
		holder.catalog = []api.CatalogEntry{{Allocation: created}}
	}
	require.ErrorIs(t, getError(c.admin.ReloadAllocation(t.Context(), name)), api.ErrUnavailable)
	startRecorders()
	require.NoError(t, getError(c.admin.ReloadAllocation(t.Context(), name)))
}

// Three members have missed the creation, and two have old disks, so only the five that are down have the name.
func TestTwoOldDisksAndFiveUnreportedMembersHideNoName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(12)
	created := c.createAllocation("earlier")
	members, others := splitMembers(nodes, c.fetchGroup(created.ID.Group))
	c.restartControllersWithout(nodes)
	created.Name, created.ID.Serial = "film", created.ID.Serial+1
	holders := members[5:]
	for _, holder := range holders {
		holder.catalog = []api.CatalogEntry{{Allocation: created}}
	}
	c.restartNodes(slices.Concat(members[:5], others)...)()
	require.ErrorIs(t, getError(c.admin.ReloadAllocation(t.Context(), created.Name)), api.ErrUnavailable)
	c.restartNodes(holders[0])()
	waitUntil(t, c.isCurrent)
	require.NoError(t, getError(c.admin.ReloadAllocation(t.Context(), created.Name)))
}

func TestOutdatedNodesAndTwoOldDisksVerifyNoRevokedKey(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, key := c.startNodes(15), c.createKey(api.KeyOptions{})
	startRecorders := c.hideChange(nodes, cluster.DataCount, func() error { return c.admin.RevokeKey(t.Context(), key.ID) })
	config := c.newKeyConfig(key, c.addresses...)
	require.ErrorIs(t, getError(api.Connect(t.Context(), config)), api.ErrUnavailable)
	require.ErrorIs(t, getError(c.admin.GetKey(newShortContext(t), key.ID)), api.ErrUnavailable)
	startRecorders()
	require.ErrorIs(t, getError(api.Connect(t.Context(), config)), api.ErrPermission)
	waitUntil(t, func() bool { return errors.Is(getError(c.admin.GetKey(t.Context(), key.ID)), api.ErrNotFound) })
}

func TestPauseIsAcknowledgedOnlyIfEveryRecoveryHearsOfIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount + 5)
	rollBack := c.copyOnlyController()
	waitUntil(t, c.isCurrent)
	closeNodes(nodes[:cluster.DataCount])
	require.ErrorIs(t, c.admin.SetRepairPaused(t.Context(), true), api.ErrOutcomeUnknown)
	require.True(t, nodes[cluster.DataCount].GetMap().Maintenance.IsRepairPaused, "the pause applies without an acknowledgment")

	c.restartNodes(nodes[4:cluster.DataCount]...)()
	require.NoError(t, c.admin.SetRepairPaused(t.Context(), true))
	rollBack(nodes[4:]...)
	c.restartNodes(nodes[:7]...)()
	waitUntil(t, c.isCurrent)
	require.NoError(t, nodes[0].Refresh(t.Context()))
	require.True(t, nodes[0].GetMap().Maintenance.IsRepairPaused)
}

func TestLaterKeyIsNotRefusedBeforeTheNodesAreHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	rollBack := c.copyOnlyController()
	key := c.createKey(api.KeyOptions{})
	for _, loseKey := range []func(){func() { rollBack(nodes...) }, func() { c.wipeControllersWithout(nil) }} {
		loseKey()
		require.ErrorIs(t, getError(api.Connect(newShortContext(t), c.newKeyConfig(key, c.addresses...))), api.ErrUnavailable)
	}
	c.restartNodes(nodes...)()
	c.connectKey(key, c.addresses...)
	require.ErrorIs(t, getError(api.Connect(t.Context(), c.newKeyConfig(security.GenerateAccessKey(), c.addresses...))), api.ErrPermission)
}
