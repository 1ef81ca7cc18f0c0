package server

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
)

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
