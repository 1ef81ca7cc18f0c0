package server

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// restoreBeforeFirstGroup restores a backup that lacks the only group, while all members are down.
func (c *testCluster) restoreBeforeFirstGroup() (film api.Allocation, members []*testNode) {
	members = c.startNodes(cluster.MemberCount)
	c.configs[0].RestoreFrom, c.configs[0].TrustedKeyID = c.writeBackup(), c.secrets.AdminKey.ID
	film = c.createAllocation("film")
	for _, member := range members {
		member.catalog = []api.CatalogEntry{{Allocation: film}}
	}
	c.wipeControllersWithout(members)
	return film, members
}

func (c *testCluster) declareLost(nodes ...*testNode) {
	for _, node := range nodes {
		require.NoError(c.t, c.admin.RemoveNode(c.t.Context(), api.RemovalRequest{Name: node.name, Force: true}))
	}
}

// requireRegistrationWaits starts node, and stops it once the status says that it waits to register.
func (c *testCluster) requireRegistrationWaits(node *testNode) {
	ctx, cancel := context.WithCancel(c.t.Context())
	started := make(chan error, 1)
	go func() { started <- c.startNode(ctx, node) }()
	isRefusal := func(finding api.Finding) bool {
		return finding.Subject == "node "+node.name && strings.Contains(finding.Description, "waits to register")
	}
	waitUntil(c.t, func() bool { return len(started) > 0 || slices.ContainsFunc(c.getStatus().Findings, isRefusal) })
	cancel()
	require.Error(c.t, <-started, "%s must wait", node.name)
}

// The last six holders could still serve the allocation.
func TestNameIsDeniedOnlyOnceItsHoldersAreDeclaredLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, members := c.loseFirstGroup()
	for _, member := range members[:state.MaxReplacedCount] {
		c.declareLost(member)
		require.ErrorIs(t, getError(c.admin.ResolveAllocation(newShortContext(t), "film")), api.ErrUnavailable)
	}
	require.ErrorIs(t, getError(c.admin.CreateAllocation(t.Context(), "film")), api.ErrUnavailable)
	c.declareLost(members[state.MaxReplacedCount])
	waitUntil(t, c.isCurrent)
}

// The key of the secrets file may be revoked like any other.
func TestOnlyTheTrustedKeyRemovesNodesBeforeTheRevocationsAreHeard(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes, successor := c.startNodes(1), c.createKey(api.KeyOptions{Admin: true})
	c.configs[0].RestoreFrom = c.writeBackup()
	require.NoError(t, c.connectKey(successor, c.addresses...).RevokeKey(t.Context(), c.secrets.AdminKey.ID))
	removal := api.RemovalRequest{Name: nodes[0].name, Force: true}
	c.wipeControllersWithout(nodes)
	require.ErrorContains(t, c.admin.RemoveNode(t.Context(), removal), "--trusted-key")

	c.configs[0].TrustedKeyID = successor.ID
	c.restartControllersWithout(nil)
	require.ErrorIs(t, c.admin.RemoveNode(t.Context(), removal), api.ErrUnavailable)
	trusted := c.connectKey(successor, c.addresses...)
	require.ErrorIs(t, getError(trusted.FetchBackup(newShortContext(t))), api.ErrUnavailable)
	require.NoError(t, trusted.RemoveNode(t.Context(), removal))
	waitUntil(t, c.allowsBackup)
}

func TestDeclaredLossInvalidatesNoOtherNodesUnmountedDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	film, members := c.loseFirstGroup()
	lost, intact := members[:state.MaxReplacedCount], members[state.MaxReplacedCount:]
	for index, member := range lost {
		c.declareLost(member)
		c.requireRegistrationWaits(&testNode{name: intact[index].name, directory: t.TempDir()})
	}
	c.restartNodes(intact...)()
	for _, member := range intact {
		require.False(t, member.LostState, member.name)
		group := c.fetchGroup(film.ID.Group)
		slot, _ := group.FindSlot(member.getID())
		require.Equal(t, cluster.Member{Node: member.getID(), JoinEpoch: film.ID.CreationEpoch}, group.Members[slot])
	}
}

// The certificates are replaced by starts on unmounted directories, and the other nodes tell the recovery so.
func TestRecoveryHearsIntactDisksWithReplacedCertificates(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.createAllocation("film")
	unmounted, others := nodes[:5], nodes[5:]
	for _, node := range unmounted {
		require.NoError(t, node.Refresh(t.Context()))
		node.Close()
		require.NoError(t, getError(c.joinCluster(security.RoleNode, node.name, t.TempDir())))
	}
	c.wipeControllersWithout(others)
	waitForOthers := c.restartNodes(others...)
	c.requireRecoveryWaits(len(others))
	c.restartNodes(unmounted...)()
	waitForOthers()
	for _, node := range nodes {
		require.False(t, node.LostState, node.name)
	}
}

func TestOldDiskDoesNotVoteInAGroupThatTheRestoredStateLacked(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	old, image := nodes[0], nodes[0].disk.copyImage()
	c.configs[0].RestoreFrom, c.configs[0].TrustedKeyID = c.writeBackup(), c.secrets.AdminKey.ID
	film := c.createAllocation("film")
	old.Close()
	c.restartNodes(old)()
	c.wipeControllersWithout(nodes)
	c.declareLost(nodes[9])
	old.disk = image
	c.requireRegistrationWaits(old)
	c.restartNodes(nodes[:9]...)()
	group := c.fetchGroup(film.ID.Group)
	slot, _ := group.FindSlot(old.getID())
	require.Greater(t, group.Members[slot].JoinEpoch, film.ID.CreationEpoch)
}

func TestConfirmedGroupServesWhileOtherNamesWait(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + cluster.WriteQuorum)
	film := c.createAllocation("film")
	members, spares := splitMembers(nodes, c.fetchGroup(film.ID.Group))
	members[0].catalog = []api.CatalogEntry{{Allocation: film}}
	gatewayConfig, err := c.joinCluster(security.RoleGateway, "gateway-0", t.TempDir())
	require.NoError(t, err)
	registerGateway := func() {
		gateway, err := api.ConnectGateway(t.Context(), gatewayConfig, "gateway-0.invalid:1")
		require.NoError(t, err)
		gateway.Close()
	}
	registerGateway()
	c.wipeControllersWithout(nodes)
	c.restartNodes(members...)()
	registerGateway()
	require.NoError(t, getError(c.admin.ResolveAllocation(t.Context(), "film")))
	require.False(t, c.isCurrent())

	// No member has a record of the spare nodes.
	removal := api.RemovalRequest{Name: spares[0].name, Force: true}
	require.ErrorIs(t, c.admin.RemoveNode(t.Context(), removal), api.ErrNotFound)
	removal.IsUnlisted = true
	for range 2 {
		require.NoError(t, c.admin.RemoveNode(t.Context(), removal))
	}
	require.Never(t, c.isCurrent, 5*recoveryInterval, recoveryInterval)
	removal.Name = spares[1].name
	require.NoError(t, c.admin.RemoveNode(t.Context(), removal))
	waitUntil(t, c.isCurrent)
}

// Neither recovery hears a node, so neither can know what the other has issued.
func TestTwoRecoveriesThatDeclareAllNodesLostFormDifferentGroups(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, lost := c.restoreBeforeFirstGroup()
	formGroup := func() *cluster.Group {
		c.declareLost(lost...)
		nodes := c.startNodes(cluster.MemberCount)
		defer c.wipeControllersWithout(nodes)
		return c.fetchGroup(c.createAllocation("film").ID.Group)
	}
	first, second := formGroup(), formGroup()
	require.NotEqual(t, first.ID, second.ID)
	require.NotEqual(t, first.Lineage, second.Lineage)
}
