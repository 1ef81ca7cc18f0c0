package server

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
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

func TestKnownBugTwoForcesCanSkipToTheSameID(t *testing.T) {
	isDrawn := map[cluster.GroupID]bool{}
	for range maxForcedIDLeap + 1 {
		var forced header
		forced.skipRandomIDs()
		if isDrawn[forced.LastGroupID] {
			t.Skip("known bug: only chance separates the IDs of two forced recoveries from one backup")
		}
		isDrawn[forced.LastGroupID] = true
	}
	t.Fatal("the bug no longer shows")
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
	c.createWitnessedKeys(1)
	c.stopAllControllers()
	directory := datadir.ToWALDir(getEtcdDirectory(&c.configs[0]))
	intactIndex, _ := readLastRaftIndex(directory)
	rewriteFile(t, c.getEtcdPath(0, "wal/*.wal"), func(content []byte) []byte { return damageRecordOfKey(content, "editor-0") })
	damagedIndex, isKnown := readLastRaftIndex(directory)
	require.True(t, isKnown)
	require.Less(t, damagedIndex, intactIndex)
	// After a crash, the stored index can be that of a quarter second earlier.
	require.NoError(t, checkRaftLog(&c.configs[0], damagedIndex), "the bug no longer shows")
	t.Skip("known bug: damage in the last entries of a controller's log before a crash is not detected")
}

func TestKnownBugStoredConflictFreezesItsGroup(t *testing.T) {
	s := newStateWithRemovedMember(t, 0)
	conflicting, repaired := *s.groups[1], *s.groups[1]
	conflicting.ConflictingNodes = []string{"spare"}
	applyTransaction(t, s, func(pending *transaction) { pending.putGroup(conflicting) })
	repaired.AdmitMember(cluster.SlotHolder{Node: 1, Slot: 0})
	s.header.VerifiedTerm = s.startTerm
	step := membershipStep{view: s.copyTopology(), updated: map[cluster.GroupID]*cluster.Group{1: &repaired}}
	require.NoError(t, step.storeConfirmed(newTransaction(s, nil)))
	require.Empty(t, step.updated, "the bug no longer shows")
	t.Skip("known bug: no member of a group changes while it has a conflict that the format 2 release stored")
}

func TestKnownBugNodeInACrashLoopIsNeverReplaced(t *testing.T) {
	s := newStatusScenario(t, 1, cluster.MemberCount, 1)
	r, now := &reconciler{controller: &controller{replaceAfter: time.Hour}, periods: map[cluster.NodeID]livenessPeriod{}}, time.Now()
	for range 10 {
		s.view.nodes[1].Up = true
		r.updatePeriods(s.view, now)
		s.view.nodes[1].Up = false
		r.updatePeriods(s.view, now.Add(time.Second))
		now = now.Add(r.replaceAfter / 2)
		require.Less(t, now.Sub(r.periods[1].start), r.replaceAfter, "the bug no longer shows")
	}
	t.Skip("known bug: each start of a node ends its downtime, however soon it exits again")
}

func TestKnownBugNoNodeProbesANodeWithoutASlot(t *testing.T) {
	step, _ := newStep()
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id := range step.view.nodes {
		requests[id] = &api.ReportRequest{}
	}
	assignProbes(step.view, requests)
	for _, request := range requests {
		require.False(t, slices.Contains(request.ProbeTargets, cluster.MemberCount+1), "the bug no longer shows")
	}
	t.Skip("known bug: without a gateway, an unreachable node is found only after it has got a slot")
}
