package server

import (
	"context"
	"encoding/json"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// The old state has no group, so by that state the node stores nothing.
func TestNodeIsNotRemovedOnAStateThatMayLackItsGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	rollBack := c.copyOnlyController()
	c.createAllocation("film")
	rollBack(nodes...)
	require.ErrorIs(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: nodes[0].name}), api.ErrUnavailable)
	c.restartNodes(nodes...)()
}

func TestNodeIsNotRemovedOnAStateThatOnlyStaleNodesVerified(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount + largeClusterRecorderCount)
	stale, current := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	for _, node := range stale {
		node.Close()
	}
	rollBack := c.copyOnlyController()
	c.createAllocation("film")
	rollBack(current...)
	removal := api.RemovalRequest{Name: current[0].name}
	c.restartNodes(stale...)()
	require.ErrorIs(t, c.admin.RemoveNode(t.Context(), removal), api.ErrUnavailable)
}

// Empty controllers never learn the public key of a node that is down, so its next certificate does not list that one as replaced.
func TestDiskWithAnUnlistedEarlierCertificateObtainsANewOne(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
	}
	mounted := nodes[0]
	mounted.Close()
	c.wipeAllControllers()
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	unmounted := &testNode{name: mounted.name, directory: t.TempDir()}
	require.NoError(t, c.startNode(t.Context(), unmounted))
	unmounted.Close()

	require.NoError(t, c.startNode(t.Context(), mounted))
	require.True(t, mounted.LostState)
}

// Empty controllers give new IDs to a gateway and a spare node that have lost their disks. The backup has their earlier ones.
func TestBackupRevivesNoEarlierHolderOfAName(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	startSpareAndGateway := func() (*testNode, *api.Client) {
		spare := &testNode{name: "spare", directory: t.TempDir()}
		require.NoError(t, c.startNode(t.Context(), spare))
		return spare, c.startGateway()
	}
	spare, gateway := startSpareAndGateway()
	backupPath := c.writeBackup()
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
	}
	spare.Close()
	gateway.Close()
	c.wipeAllControllers()
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	startSpareAndGateway()

	c.wipeAllControllers()
	c.configs[0].RestoreFrom = backupPath
	c.startAllControllers()
	waitUntil(t, c.isCurrent)
	waitUntil(t, func() bool {
		status := c.getStatus()
		return status.NodesUp == 11 && status.GatewaysUp == 1
	})
	status := c.getStatus()
	require.Equal(t, [2]int{11, 1}, [2]int{status.NodesTotal, status.GatewaysTotal})
}

// Six nodes have lost their records of the group, as if they had left it and then got new disks.
func TestMembersWithoutARecordOfAGroupDoNotConfirmIt(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film := c.createAllocation("film")
	rollBack := c.copyOnlyController()
	c.createKey(api.KeyOptions{})
	rollBack(nodes...)
	forgetful := nodes[:cluster.DataCount]
	for _, node := range forgetful {
		var progress api.Progress
		require.NoError(t, json.Unmarshal(node.disk.LoadRecoveryRecord("progress"), &progress))
		replaced := progress.Disks[node.getID()]
		replaced.IsFirstDisk = false
		progress.Disks[node.getID()] = replaced
		node.disk.WriteRecoveryRecords(map[string][]byte{"topology": []byte("{}"), "progress": []byte(state.EncodeRecord(progress))})
	}
	waitForForgetful := c.restartNodes(forgetful...)
	// The lookup is repeated for longer than the recovery's quiet period.
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(t.Context(), "film")), api.ErrUnavailable)
	for _, node := range forgetful {
		var topology api.Topology
		require.NoError(t, json.Unmarshal(node.disk.LoadRecoveryRecord("topology"), &topology))
		require.Nil(t, topology.Groups[film.ID.Group], node.name)
	}

	waitForForgetful()
	require.Nil(t, forgetful[0].GetGroup(film.ID.Group), "the node must not vote on a record that may be outdated")
}

// A verified state would raise the epochs of these nodes' groups, and its outdated records would then prevail in the recovery.
func TestEmptyDisksAloneDoNotVerifyAState(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	rollBack := c.copyOnlyController()
	c.createKey(api.KeyOptions{})
	rollBack(nodes...)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var joining sync.WaitGroup
	for _, node := range nodes[:cluster.DataCount] {
		config := api.JoinConfig{
			Controllers: c.addresses, DataDirectory: t.TempDir(), Role: security.RoleNode, Name: node.name,
			JoinToken: c.secrets.JoinToken.Encode(), Logger: discardLogger,
		}
		joining.Go(func() { assert.Error(t, getError(api.LoadOrJoin(ctx, config)), node.name) })
	}
	joining.Wait()
	require.False(t, c.isCurrent())
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(newShortContext(t), "film")), api.ErrUnavailable)
}

func TestRemovalWhileAllMembersAreDownYieldsToTheirRecord(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film, backupPath := c.createAllocation("film"), c.writeBackup()
	c.restartWithLostState(nodes[0])
	expected := c.fetchGroup(film.ID.Group).Members
	c.configs[0].TrustedKeyID = c.secrets.AdminKey.ID
	for _, node := range nodes {
		require.NoError(t, node.Refresh(t.Context()))
		node.Close()
	}
	c.wipeAllControllers()
	c.configs[0].RestoreFrom = backupPath
	c.startAllControllers()
	c.connectAdmin()
	c.declareLost(nodes[9])
	c.requireRecoveryWaits(0)

	c.restartNodes(nodes[1:9]...)()
	group := nodes[1].GetGroup(film.ID.Group)
	removedSlot, _ := group.FindSlot(nodes[9].getID())
	expected[removedSlot].JoinEpoch = group.Members[removedSlot].JoinEpoch
	require.Equal(t, expected, group.Members)
}

// The first recovery never learns the public key that the backup has, and so does not list it as replaced.
func TestLatestDiskKeepsItsNameAfterALaterRestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	c.createAllocation("film")
	backupPath := c.writeBackup()
	c.wipeControllersWithout(nodes)
	c.restartNodes(nodes[1:]...)()
	nodes[0] = &testNode{name: nodes[0].name, directory: t.TempDir()}
	c.restartNodes(nodes[0])()

	c.configs[0].RestoreFrom = backupPath
	c.wipeControllersWithout(nodes)
	c.restartNodes(nodes...)()
	require.False(t, nodes[0].LostState)
}

func TestRecoveryKnowsAGatewayThatIsDown(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount)
	c.startGateway().Close()
	c.wipeControllersWithout(nodes)
	c.restartNodes(nodes...)()
	require.Equal(t, 1, c.getStatus().GatewaysTotal)
	require.NoError(t, c.admin.RemoveGateway(t.Context(), "gateway-0"))
}

// The absent members may have a later record, over which a raised epoch would prevail.
func TestIncompleteStateRaisesNoEpochOfAnUnreportedGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + cluster.DataCount)
	group := c.fetchGroup(c.createAllocation("film").ID.Group)
	members, others := splitMembers(nodes, group)
	c.restartControllersWithout(nodes)
	c.restartNodes(slices.Concat(members[:4], others[:2])...)()
	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: members[9].name, Force: true}))
	require.Equal(t, group.Epoch, c.fetchGroup(group.ID).Epoch)

	c.restartNodes(members[4:cluster.DataCount]...)()
	require.False(t, c.isCurrent())
	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: members[8].name, Force: true}))
	require.Greater(t, c.fetchGroup(group.ID).Epoch, group.Epoch)
}
