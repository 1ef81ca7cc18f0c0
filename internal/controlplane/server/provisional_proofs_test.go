package server

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
)

func TestOldDiskThatRegistersInAForcedRecoveryDoesNotVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	film, old, peers := c.createAllocation("film"), nodes[0], nodes[1:]
	require.NoError(t, old.Refresh(t.Context()))
	image := old.disk.copyImage()
	c.configs[0].RestoreFrom = c.writeBackup()
	old.advancePosition()
	require.NoError(t, old.FlushPosition(t.Context()))
	c.wipeControllersWithout(nodes)
	require.NoError(t, c.admin.ForceRecovery(t.Context()))

	old.disk = image
	c.restartNodes(old)()
	require.Nil(t, old.GetGroup(film.ID.Group))

	c.restartNodes(peers...)()
	for _, peer := range peers {
		waitUntil(t, func() bool { return peer.GetGroup(film.ID.Group) != nil })
	}
	require.Nil(t, old.GetGroup(film.ID.Group))
	old.Close()
	c.restartNodes(old)()
	require.True(t, old.LostState)
}

// Otherwise the group would be replaced as empty, although its members may have later allocations.
func TestForceOnAVerifiedStateConfirmsNoGroupWithoutItsMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + cluster.DataCount)
	members, others := splitMembers(nodes, c.fetchGroup(c.createAllocation("film").ID.Group))
	c.restartControllersWithout(nodes)
	c.restartNodes(others...)()
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	require.True(t, c.hasFinding(recovery.FindingUnconfirmedGroup))

	c.restartNodes(members...)()
	waitUntil(t, func() bool { return getError(c.admin.ResolveAllocation(t.Context(), "film")) == nil })
}

// loseFirstGroup leaves an incomplete state that stale nodes have verified. It lacks the group of film, whose members are stopped.
func (c *testCluster) loseFirstGroup() (film api.Allocation, members []*testNode) {
	nodes := c.startNodes(cluster.DataCount + cluster.MemberCount)
	stale, members := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	for _, node := range stale {
		node.Close()
	}
	waitUntil(c.t, func() bool { return c.countNodesUp() == len(members) })
	rollBack := c.copyOnlyController()
	film = c.createAllocation("film")
	rollBack(members...)
	c.restartNodes(stale...)()
	return film, members
}

func TestIncompleteStateKeepsAnUnmountedDiskValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, members := c.loseFirstGroup()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- c.startNode(ctx, &testNode{name: members[0].name, directory: t.TempDir()}) }()
	isRefusal := func(finding api.Finding) bool {
		return strings.Contains(finding.Description+finding.NextStep, "only unheard nodes know")
	}
	waitUntil(t, func() bool { return len(result) > 0 || slices.ContainsFunc(c.getStatus().Findings, isRefusal) })
	cancel()
	require.Error(t, <-result)

	c.restartNodes(members...)()
	require.False(t, members[0].LostState)
}

// A heard node has recorded each group, so the rule of 6 voters covers them all.
func TestLargeClusterAdmitsAnEmptyDiskBesideAnUnreportedGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(smallestLargeClusterSize)
	members, others := splitMembers(nodes, c.fetchGroup(c.createAllocation("film").ID.Group))
	c.restartControllersWithout(nodes)
	c.restartNodes(slices.Concat(members[cluster.DataCount:], others[1:])...)()
	empty := &testNode{name: others[0].name, directory: t.TempDir()}
	c.restartNodes(empty)()
	require.True(t, empty.LostState)
	require.False(t, c.isCurrent())
}

// The old state has no group in which the registration could end the node's vote.
func TestEmptyDiskThatRegistersOnAnIncompleteStateDoesNotVoteInALostGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	film, members := c.loseFirstGroup()
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	empty := c.admitEmptyNodeByForce(members[0].name)

	c.restartNodes(members[1:]...)()
	empty.Close()
	c.restartNodes(empty)()
	group := c.fetchGroup(film.ID.Group)
	slot, _ := group.FindSlot(empty.getID())
	require.Greater(t, group.Members[slot].JoinEpoch, film.ID.CreationEpoch)
}
