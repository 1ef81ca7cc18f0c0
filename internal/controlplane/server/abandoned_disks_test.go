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
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// forceBeforeFirstGroup restores a backup that lacks the only group, and forces the recovery while all members are down.
func (c *testCluster) forceBeforeFirstGroup() (film api.Allocation, members []*testNode) {
	members = c.startNodes(cluster.MemberCount)
	c.configs[0].RestoreFrom = c.writeBackup()
	film = c.createAllocation("film")
	c.wipeControllersWithout(members)
	require.NoError(c.t, c.admin.ForceRecovery(c.t.Context()))
	return film, members
}

// startWaitingNode returns once the status says that the node waits for a force. result delivers the end of its start.
func (c *testCluster) startWaitingNode(ctx context.Context, node *testNode) (result <-chan error) {
	started := make(chan error, 1)
	go func() { started <- c.startNode(ctx, node) }()
	isRefusal := func(finding api.Finding) bool {
		return finding.Subject == "node "+node.name && strings.Contains(finding.Description, "only unheard nodes know")
	}
	waitUntil(c.t, func() bool { return len(started) > 0 || slices.ContainsFunc(c.getStatus().Findings, isRefusal) })
	require.Empty(c.t, started, "%s must wait", node.name)
	return started
}

// admitEmptyNodeByForce starts a node of that name on an empty disk, and gives up its previous one.
func (c *testCluster) admitEmptyNodeByForce(name string) *testNode {
	empty := &testNode{name: name, directory: c.t.TempDir()}
	result := c.startWaitingNode(c.t.Context(), empty)
	require.NoError(c.t, c.admin.ForceRecovery(c.t.Context()))
	require.NoError(c.t, <-result)
	return empty
}

func TestDiskThatIsUnmountedAfterAForceStaysValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	film, members := c.forceBeforeFirstGroup()
	for _, member := range members[:state.MaxReplacedCount+1] {
		ctx, cancel := context.WithCancel(t.Context())
		result := c.startWaitingNode(ctx, &testNode{name: member.name, directory: t.TempDir()})
		cancel()
		require.Error(t, <-result)
	}

	// The first registration begins a recovery, in which the five could not obtain new certificates without another force.
	for _, member := range members {
		require.NoError(t, getError(c.joinCluster(security.RoleNode, member.name, member.directory)))
	}
	c.restartNodes(members...)()
	for _, member := range members {
		require.False(t, member.LostState, member.name)
	}
	require.Zero(t, c.fetchGroup(film.ID.Group).Joining)
}

// The last six members of the unknown group are as indispensable after these steps as before them.
func TestAbandonedAndRemovedDisksAdmitNoFurtherEmptyDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, members := c.forceBeforeFirstGroup()
	for _, member := range members[:2] {
		require.True(t, c.admitEmptyNodeByForce(member.name).LostState)
	}
	for _, member := range members[2:state.MaxReplacedCount] {
		require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: member.name, Force: true}))
	}
	c.admitEmptyNodeByForce(members[state.MaxReplacedCount].name)
}

func TestEmptyDiskNeedsNoSecondForceWhileFewNodesAreUnreported(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.configs[0].RestoreFrom = c.writeBackup()
	c.wipeControllersWithout(nodes)
	waitForHeard := c.restartNodes(nodes[recovery.MaxUnreportedNodes:]...)
	// A node's records may begin another recovery.
	waitUntil(t, func() bool {
		return c.admin.ForceRecovery(t.Context()) == nil && c.countNodesUp() == len(nodes)-recovery.MaxUnreportedNodes
	})
	waitForHeard()
	empty := &testNode{name: nodes[0].name, directory: t.TempDir()}
	c.restartNodes(empty)()
	require.True(t, empty.LostState)
}
