package server

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// The only member that is heard was down when a spare node replaced another member, so its record is outdated.
func TestForcedRecoveryLeavesAGroupToItsLaterMembers(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	id := c.createAllocation("film").ID.Group
	outdated, replaced := nodes[0], nodes[1]
	spare := &testNode{name: "spare", directory: t.TempDir()}
	require.NoError(t, c.startNode(t.Context(), spare))
	backupPath := c.writeBackup()
	require.NoError(t, outdated.Refresh(t.Context()))
	outdated.Close()
	replaced.Close()
	require.NoError(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: replaced.name, Force: true}))
	waitUntil(t, func() bool { return spare.GetGroup(id) != nil })
	expected := spare.GetGroup(id).Members
	for _, node := range append(nodes[2:], spare) {
		require.NoError(t, node.Refresh(t.Context()))
		node.Close()
	}
	c.wipeAllControllers()
	c.configs[0].RestoreFrom = backupPath
	c.startAllControllers()
	c.admin = c.connectKey(c.secrets.AdminKey, c.addresses...)
	waitForOutdated := c.restartNodes(outdated)
	waitUntil(t, func() bool {
		return slices.ContainsFunc(c.getStatus().Findings, func(finding api.Finding) bool {
			return finding.Kind == findingUnconfirmedGroup && !strings.Contains(finding.Description, outdated.name)
		})
	})
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	waitForOutdated()

	require.True(t, c.isCurrent())
	require.ErrorIs(t, getError(c.admin.ResolveAllocation(newShortContext(t), "film")), api.ErrUnavailable)
	require.NotEqual(t, id, c.createAllocation("later").ID.Group)

	// The spare node shows further lost changes, which begins another recovery.
	waitForSpare := c.restartNodes(spare)
	waitUntil(t, func() bool { return c.fetchGroup(id).Members == expected })
	require.NoError(t, c.admin.ForceRecovery(t.Context()))
	waitForSpare()
	require.ErrorIs(t, getError(spare.LookUpGroup(newShortContext(t), id)), api.ErrUnavailable, "an unconfirmed record permits no erasure")
	require.True(t, c.hasFinding(findingUnconfirmedGroup))

	c.restartNodes(nodes[2:]...)()
	waitUntil(t, func() bool { return getError(c.admin.ResolveAllocation(newShortContext(t), "film")) == nil })
	require.Equal(t, expected, c.fetchGroup(id).Members)
}

// newShortContext is for a request that is repeated for as long as it is refused.
func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestConflictWithAForcedRecordIsDetectedInEitherOrder(t *testing.T) {
	for _, isForcedFirst := range []bool{true, false} {
		s := newStateWithRemovedMember(t, 0)
		later, forced := *s.groups[1], *s.groups[1]
		forced.Forced = cluster.ForcedConfirmation{Epoch: forced.Epoch, Serial: restoredSerialGap}
		forced.Epoch, forced.Serial = forced.Epoch+restoredEpochGap, restoredSerialGap
		later.AdmitMember(cluster.SlotHolder{Node: 77})
		records := []*cluster.Group{&later, &forced}
		if isForcedFirst {
			slices.Reverse(records)
		}
		for _, record := range records {
			applyTransaction(t, s, func(pending *transaction) {
				pending.putNode(cluster.Node{ID: 77, Name: "spare"})
				pending.mergeGroups(&api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: record}})
			})
		}
		require.Equal(t, []string{"spare"}, s.groups[1].ConflictingNodes, "isForcedFirst %t", isForcedFirst)
	}
}

func TestConflictingNodeGetsNoOtherSlot(t *testing.T) {
	s := newStateWithRemovedMember(t, 0)
	later, forced := *s.groups[1], *s.groups[1]
	forced.Forced = cluster.ForcedConfirmation{Epoch: forced.Epoch, Serial: restoredSerialGap}
	forced.Epoch, forced.Serial = forced.Epoch+restoredEpochGap, restoredSerialGap
	moved := cluster.Node{ID: forced.Members[9].Node, Name: "moved"}
	later.Epoch, later.Members[8], later.Members[9] = later.Epoch+1, later.Members[9], later.Members[8]
	applyTransaction(t, s, func(pending *transaction) {
		pending.putNode(moved)
		pending.groups.putUnchanged(1, forced)
		pending.mergeGroups(&api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: &later}})
	})
	from := caller{kind: nodes, Peer: security.Peer{ID: uint32(moved.ID), Name: moved.Name}}
	delta := &api.MapDelta{Groups: []*cluster.Group{s.groups[1]}}
	s.addNodeDelta(delta, from)
	require.Empty(t, delta.Groups)

	s.header.VerifiedTerm = s.startTerm
	step := membershipStep{view: s.copyTopology(), updated: map[cluster.GroupID]*cluster.Group{1: &later}}
	require.NoError(t, step.storeConfirmed(newTransaction(s, nil)))
	require.Empty(t, step.updated)
}

// The recovered state has the node in no group, although it may have joined one in the lost history.
func TestNodeThatIsUnheardSinceARecoveryIsReportedAndNotRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(11)
	rollBack := c.copyOnlyController()
	c.createKey(api.KeyOptions{})
	rollBack(nodes...)
	unheard := nodes[10]
	c.restartNodes(nodes[:10]...)()
	waitUntil(t, c.isCurrent)
	removal := api.RemovalRequest{Name: unheard.name}
	require.ErrorContains(t, c.admin.RemoveNode(t.Context(), removal), "--force")
	waitUntil(t, func() bool { return c.hasFinding(findingUnheardNode) })

	c.restartNodes(unheard)()
	unheard.Close()
	require.False(t, c.hasFinding(findingUnheardNode))
	require.NoError(t, c.admin.RemoveNode(t.Context(), removal))
}

func TestConflictOutlastsTheMergeOfANewerRecord(t *testing.T) {
	s := newStateWithRemovedMember(t, 0)
	conflicting, newer := *s.groups[1], *s.groups[1]
	conflicting.ConflictingNodes = []string{"spare"}
	newer.Epoch, newer.Serial = newer.Epoch+1, newer.Serial+1
	applyTransaction(t, s, func(pending *transaction) {
		pending.groups.putUnchanged(1, conflicting)
		pending.mergeGroups(&api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: &newer}})
	})
	require.Equal(t, newer.Epoch, s.groups[1].Epoch)
	require.Equal(t, []string{"spare"}, s.groups[1].ConflictingNodes)
}

func TestDiscardedConflictDoesNotReturn(t *testing.T) {
	s := newStateWithRemovedMember(t, 0)
	later, forced := *s.groups[1], *s.groups[1]
	forced.Forced = cluster.ForcedConfirmation{Epoch: forced.Epoch, Serial: restoredSerialGap}
	forced.Epoch, forced.Serial = forced.Epoch+restoredEpochGap, restoredSerialGap
	later.AdmitMember(cluster.SlotHolder{Node: 77})
	mergeRecord := func(record *cluster.Group) {
		applyTransaction(t, s, func(pending *transaction) {
			pending.putNode(cluster.Node{ID: 77, Name: "spare"})
			pending.mergeGroups(&api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: record}})
		})
	}
	applyTransaction(t, s, func(pending *transaction) { pending.groups.putUnchanged(1, forced) })
	mergeRecord(&later)
	require.True(t, s.hasConflict("spare"))
	s.header.FormatVersion, s.header.LastGroupID = formatVersion, 1
	applyTransaction(t, s, func(pending *transaction) { require.NoError(t, pending.discardGroup(1, false)) })
	mergeRecord(&later)
	require.False(t, s.hasConflict("spare"))
}

// Only an earlier release stores a conflict.
func TestStoredConflictIsReportedAndBlocksARemoval(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(10)
	id := c.createAllocation("film").ID.Group
	spare := &testNode{name: "spare", directory: t.TempDir()}
	require.NoError(t, c.startNode(t.Context(), spare))
	nodes = append(nodes, spare)
	c.wipeControllersWithout(nodes)
	var topology api.Topology
	require.NoError(t, json.Unmarshal(nodes[0].disk.LoadWitnessRecord("topology"), &topology))
	topology.Groups[id].ConflictingNodes = []string{spare.name}
	topology.Groups[id].Serial++
	nodes[0].disk.WriteWitnessRecords(map[string][]byte{"topology": []byte(encodeRecord(topology))})
	c.restartNodes(nodes...)()

	require.True(t, c.hasFinding(findingConflictingGroup))
	require.ErrorContains(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: spare.name}), "forced recovery")
	require.NoError(t, c.admin.DiscardGroup(t.Context(), id))
	require.False(t, c.hasFinding(findingConflictingGroup))
}
