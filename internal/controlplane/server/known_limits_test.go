package server

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

func TestKnownBugOldDiskVotesInAGroupThatAForceDidNotKnow(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	old, image := nodes[0], nodes[0].disk.copyImage()
	c.configs[0].RestoreFrom = c.writeBackup()
	film := c.createAllocation("film")
	old.Close()
	c.restartNodes(old)()
	c.wipeControllersWithout(nodes)
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	old.disk = image
	c.restartNodes(old)()
	c.restartNodes(nodes[1:]...)()
	group := c.fetchGroup(film.ID.Group)
	slot, _ := group.FindSlot(old.getID())
	require.Equal(t, film.ID.CreationEpoch, group.Members[slot].JoinEpoch, "the bug no longer shows")
	t.Skip("known bug: an old disk that registers after a force is not judged again by the members of a group that the force did not know")
}

func TestKnownBugClocksOrderANameThatAForceGaveAgain(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	earlier, members := c.forceBeforeFirstGroup()
	c.createAllocation("film")
	earlier.CreatedAt = earlier.CreatedAt.Add(time.Hour)
	for _, member := range members {
		member.catalog = []api.CatalogEntry{{Allocation: earlier}}
	}
	c.restartNodes(members...)()
	waitUntil(t, c.isCurrent)
	resolved, err := c.admin.ResolveAllocation(t.Context(), "film")
	require.NoError(t, err)
	require.Equal(t, earlier.ID, resolved.ID, "the bug no longer shows")
	t.Skip("known bug: of two allocations with one name, the earlier keeps it if its leader's clock was ahead")
}

// These nodes store no name, as after a creation with an unknown outcome.
func TestKnownBugAllocationThatOnlyTheControllersKnowExistsAndIsLost(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount)
	c.createAllocation("film")
	require.ErrorIs(t, getError(c.admin.CreateAllocation(t.Context(), "film")), api.ErrAlreadyExists, "the bug no longer shows")
	c.wipeControllersWithout(nodes)
	c.restartNodes(nodes...)()
	waitUntil(t, c.isCurrent)
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(t.Context(), "film")), api.ErrNotFound, "the bug no longer shows")
	t.Skip("known bug: a repeated creation says that the allocation exists, although no node has its name")
}

func TestKnownBugDiscardIsAcceptedAfterAnyQueryOfTheGroup(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(cluster.MemberCount + 1)
	group := c.fetchGroup(c.createAllocation("film").ID.Group)
	_, others := splitMembers(nodes, group)
	// A node asks once when it has left a group.
	require.NoError(t, getError(others[0].LookUpGroup(t.Context(), group.ID)))
	require.NoError(t, c.admin.DiscardGroup(t.Context(), group.ID), "the bug no longer shows")
	t.Skip("known bug: discard-group accepts a healthy group for 10 minutes after one of its slots has moved")
}

func TestKnownBugDamageAfterTheStoredRaftIndexIsATornWrite(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	c.createObservedKeys(1)
	c.stopAllControllers()
	directory := datadir.ToWALDir(etcdmember.GetEtcdDirectory(&c.configs[0].Config))
	intactIndex, _ := etcdmember.ReadLastRaftIndex(directory)
	rewriteFile(t, c.getEtcdPath(0, "wal/*.wal"), func(content []byte) []byte { return damageRecordOfKey(content, "editor-0") })
	damagedIndex, isKnown := etcdmember.ReadLastRaftIndex(directory)
	require.True(t, isKnown)
	require.Less(t, damagedIndex, intactIndex)
	// After a crash, the stored index can be that of a quarter second earlier.
	require.NoError(t, etcdmember.CheckRaftLog(&c.configs[0].Config, damagedIndex), "the bug no longer shows")
	t.Skip("known bug: damage in the last entries of a controller's log before a crash is not detected")
}
