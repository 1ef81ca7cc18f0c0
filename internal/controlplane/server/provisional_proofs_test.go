package server

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The image matches the old state, which stale nodes verify.
func TestOldDiskThatRegistersOnAnIncompleteStateDoesNotVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.DataCount + cluster.MemberCount)
	stale, members := nodes[:cluster.DataCount], nodes[cluster.DataCount:]
	old, peers := members[0], members[1:]
	for _, node := range stale {
		node.Close()
	}
	waitUntil(t, func() bool { return c.countNodesUp() == len(members) })
	image := old.disk.copyImage()
	rollBack := c.copyOnlyController()
	film := c.createAllocation("film")
	old.advancePosition()
	require.NoError(t, old.FlushPosition(t.Context()))
	rollBack(members...)
	old.disk = image
	c.restartNodes(append(slices.Clone(stale), old)...)()
	require.False(t, old.LostState)

	c.restartNodes(peers...)()
	for _, peer := range peers {
		waitUntil(t, func() bool { return peer.GetGroup(film.ID.Group) != nil })
	}
	require.Nil(t, old.GetGroup(film.ID.Group))
	old.Close()
	c.restartNodes(old)()
	require.True(t, old.LostState)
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
	for _, member := range members {
		member.catalog = []api.CatalogEntry{{Allocation: film}}
	}
	rollBack(members...)
	c.restartNodes(stale...)()
	return film, members
}

func TestIncompleteStateKeepsAnUnmountedDiskValid(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	_, members := c.loseFirstGroup()
	c.requireRegistrationWaits(&testNode{name: members[0].name, directory: t.TempDir()})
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
	require.False(t, c.allowsBackup())
}

func TestEmptyDisksOfOneOfThreeRacksRegisterAfterAPowerCut(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(21)
	members, others := splitMembers(nodes, c.fetchGroup(c.createAllocation("film").ID.Group))
	emptied, intact := slices.Concat(members[:4], others[:3]), slices.Concat(members[4:], others[3:])
	c.restartControllersWithout(nodes)
	c.restartNodes(intact...)()
	waitUntil(t, c.isCurrent)
	for _, node := range emptied {
		node.disk, node.directory = memoryDisk{}, t.TempDir()
	}
	c.restartNodes(emptied...)()
	waitUntil(t, c.allowsBackup)
}
