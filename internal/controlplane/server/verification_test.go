package server

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

func (c *testCluster) restartControllersWithout(stopped []*testNode) {
	for _, node := range stopped {
		node.Close()
	}
	c.stopAllControllers()
	c.startAllControllers()
	c.connectAdmin()
}

// wipeControllersWithout stops the nodes once they have recorded the present state.
func (c *testCluster) wipeControllersWithout(stopped []*testNode) {
	for _, node := range stopped {
		require.NoError(c.t, node.Refresh(c.t.Context()))
		node.Close()
	}
	c.wipeAllControllers()
	c.startAllControllers()
	c.connectAdmin()
}

// requireRecoveryWaits returns once heardCount nodes have been heard, and the quiet period has passed without an effect.
func (c *testCluster) requireRecoveryWaits(heardCount int) {
	waitUntil(c.t, func() bool {
		nodes, err := c.admin.ListNodes(c.t.Context())
		return err == nil && len(nodes) >= heardCount
	})
	// The lookup is repeated for longer than the quiet period.
	require.ErrorIs(c.t, getError(c.admin.ResolveAllocation(c.t.Context(), "film")), api.ErrUnavailable)
}

// The other nodes verify the state. No creation that they have all missed is acknowledged, but a write to a known group may be.
func TestStateIsIncompleteWhileAReadQuorumIsUnreported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(16)
	group := c.fetchGroup(c.createAllocation("film").ID.Group)
	lost := api.Allocation{Name: "lost", ID: cluster.AllocationID{Group: group.ID, CreationEpoch: group.Epoch, Serial: 1}}
	members, others := splitMembers(nodes, group)
	members, others = members[:cluster.DataCount], append(others, members[cluster.DataCount:]...)
	members[0].catalog = []api.CatalogEntry{{Allocation: lost}}
	c.restartControllersWithout(nodes)
	c.restartNodes(others[1:]...)()
	require.NoError(t, getError(c.admin.ResolveAllocation(t.Context(), "film")))
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(newShortContext(t), lost.Name)), api.ErrUnavailable)
	require.Error(t, getError(c.admin.CreateAllocation(newShortContext(t), "other")), "its group could get the ID of a lost one")

	c.restartNodes(others[0])()
	waitUntil(t, func() bool { return c.countNodesUp() == len(others) })
	require.NotEqual(t, group.ID, c.createAllocation("other").ID.Group)
	require.False(t, c.allowsBackup())
	require.True(t, c.hasFinding(recovery.FindingRecovering))

	c.restartNodes(members[0])()
	resolved, err := c.admin.ResolveAllocation(t.Context(), lost.Name)
	require.NoError(t, err)
	require.Equal(t, lost.ID, resolved.ID)
	waitUntil(t, c.allowsBackup)
	require.False(t, c.hasFinding(recovery.FindingRecovered))
}

func TestRecoveryConfirmsNothingWhileAReadQuorumIsUnreported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(12)
	id := c.createAllocation("film").ID.Group
	group := c.fetchGroup(id)
	members := slices.DeleteFunc(slices.Clone(nodes), func(node *testNode) bool { return !slices.Contains(group.GetNodes(), node.getID()) })
	c.wipeControllersWithout(nodes)

	waitForSix := c.restartNodes(members[:6]...)
	c.requireRecoveryWaits(6)
	require.Equal(t, group.Epoch, c.fetchGroup(id).Epoch)
	c.restartNodes(members[6])()
	waitForSix()
	require.Greater(t, c.fetchGroup(id).Epoch, group.Epoch)
}

func TestImageFromBeforeTheFirstGroupNeitherEndsARecoveryNorVotes(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	old := &testNode{name: "first", directory: t.TempDir()}
	require.NoError(t, c.startNode(t.Context(), old))
	old.Close()
	image := old.disk.copyImage()
	require.NoError(t, c.startNode(t.Context(), old))
	others := c.startNodes(9)
	c.createAllocation("film")
	c.wipeControllersWithout(append(others, old))

	old.disk = image
	waitForOld := c.restartNodes(old)
	c.requireRecoveryWaits(1)
	c.restartNodes(others...)()
	waitForOld()
	require.True(t, old.LostState)
}

func TestStoresWithReplacedCertificatesVerifyTheState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount)
	for _, node := range nodes {
		node.Close()
	}
	for _, node := range nodes {
		require.NoError(t, getError(c.joinCluster(security.RoleNode, node.name, t.TempDir())))
	}
	c.restartControllersWithout(nil)
	c.restartNodes(nodes...)()
	waitUntil(t, c.allowsBackup)
}

func TestAdminKeyChangesNothingBeforeTheRevocationsAreHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount)
	revoked := c.createKey(api.KeyOptions{Admin: true})
	c.configs[0].RestoreFrom = c.writeBackup()
	require.NoError(t, c.admin.RevokeKey(t.Context(), revoked.ID))
	c.wipeControllersWithout(nodes)
	_, err := c.connectKey(revoked, c.addresses...).CreateKey(t.Context(), api.KeyOptions{Admin: true}, nil)
	require.ErrorIs(t, err, api.ErrUnavailable)
}

// The stale nodes are members of a group that they have never seen. The old state gives them serials above the group's.
func TestRecoveryEndsAfterStaleNodesHaveRegisteredOnTheOldState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	stale, current := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	var images []memoryDisk
	for _, node := range stale {
		images = append(images, node.disk.copyImage())
	}
	rollBack := c.copyOnlyController()
	for index, node := range stale {
		node.Close()
		node.disk = images[index]
	}
	film := c.createAllocation("film")
	groupSerial := c.fetchGroup(film.ID.Group).Serial
	for _, node := range current {
		require.NoError(t, node.Refresh(t.Context()))
	}
	rollBack(current...)
	c.restartNodes(stale...)()
	waitUntil(t, func() bool {
		// Six nodes are too few for an acknowledgment, but the change applies.
		require.Error(t, getError(c.admin.CreateKey(newShortContext(t), api.KeyOptions{}, nil)))
		var progress api.Progress
		require.NoError(t, json.Unmarshal(stale[0].disk.LoadRecoveryRecord("progress"), &progress))
		return progress.Position.ChangeSerial > groupSerial
	})
	for _, node := range stale {
		require.NoError(t, node.Refresh(t.Context()))
	}
	c.restartNodes(current...)()
	waitUntil(t, c.isCurrent)
	require.Greater(t, c.fetchGroup(film.ID.Group).Epoch, film.ID.CreationEpoch)
}

// The first allocation is from a leader whose clock was ahead, and no node offers its tombstone.
func TestRecreatedAllocationKeepsItsNameAfterAClockStep(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	first := c.createAllocation("other")
	first.Name, first.ID.Serial, first.CreatedAt = "film", 1, first.CreatedAt.Add(time.Hour)
	require.NoError(t, nodes[0].SubmitCatalog(t.Context(), []api.CatalogEntry{{Allocation: first}}))
	c.configs[0].RestoreFrom = c.writeBackup()
	require.NoError(t, c.admin.DeleteAllocation(t.Context(), first))
	second := c.createAllocation("film")
	c.wipeControllersWithout(nodes)
	nodes[0].catalog = []api.CatalogEntry{{Allocation: second}}
	c.restartNodes(nodes...)()
	resolved, err := c.admin.ResolveAllocation(t.Context(), "film")
	require.NoError(t, err)
	require.Equal(t, second.ID, resolved.ID)
}
