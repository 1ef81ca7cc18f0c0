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
	"github.com/picoleta/ostraka/internal/controlplane/membership"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// The only member that is heard was down when a spare node replaced another member, so its record is outdated.
func TestRecoveryLeavesAGroupToItsLaterMembers(t *testing.T) {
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
	c.connectAdmin()
	waitForOutdated := c.restartNodes(outdated)
	waitUntil(t, func() bool {
		return slices.ContainsFunc(c.getStatus().Findings, func(finding api.Finding) bool {
			return finding.Kind == recovery.FindingUnconfirmedGroup && !strings.Contains(finding.Description, outdated.name)
		})
	})
	c.requireRecoveryWaits(1)
	waitForSpare := c.restartNodes(spare)
	waitUntil(t, func() bool { return c.fetchGroup(id).Members == expected })
	require.Error(t, getError(outdated.LookUpGroup(newShortContext(t), id)), "an unconfirmed record permits no erasure")
	require.True(t, c.hasFinding(recovery.FindingUnconfirmedGroup))
	c.restartNodes(nodes[2:]...)()
	waitForOutdated()
	waitForSpare()
	waitUntil(t, func() bool { return getError(c.admin.ResolveAllocation(newShortContext(t), "film")) == nil })
	require.Equal(t, expected, c.fetchGroup(id).Members)
}

// newShortContext is for a request that is repeated for as long as it is refused.
func newShortContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	t.Cleanup(cancel)
	return ctx
}

func TestConflictingNodeGetsNoOtherSlot(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	later, forced := *s.Groups[1], *s.Groups[1]
	forced.Forced = cluster.ForcedConfirmation{Epoch: forced.Epoch, Serial: recovery.RestoredSerialGap}
	forced.Epoch, forced.Serial = forced.Epoch+recovery.RestoredEpochGap, recovery.RestoredSerialGap
	moved := cluster.Node{ID: forced.Members[9].Node, Name: "moved"}
	later.Epoch, later.Members[8], later.Members[9] = later.Epoch+1, later.Members[9], later.Members[8]
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) {
		pending.PutNode(moved)
		pending.Groups.PutUnchanged(1, forced)
		recovery.MergeGroups(pending, 1, &api.Topology{Groups: map[cluster.GroupID]*cluster.Group{1: &later}})
	})
	from := caller{kind: nodes, Peer: security.Peer{ID: uint32(moved.ID), Name: moved.Name}}
	delta := &api.MapDelta{Groups: []*cluster.Group{s.Groups[1]}}
	addNodeDelta(s, delta, from)
	require.Empty(t, delta.Groups)

	s.Header.VerifiedTerm = s.StartTerm
	step := membership.Step{View: s.CopyTopology(), Updated: map[cluster.GroupID]*cluster.Group{1: &later}}
	require.NoError(t, step.StoreConfirmed(state.NewTransaction(s, nil)))
	require.Empty(t, step.Updated)
}

// The recovered state has the node in no group, although it may have joined one in the lost history.
func TestNodeThatIsUnreportedSinceARecoveryIsReportedAndNotRemoved(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1)
	nodes := c.startNodes(11)
	rollBack := c.copyOnlyController()
	c.createKey(api.KeyOptions{})
	rollBack(nodes...)
	unreported := nodes[10]
	c.restartNodes(nodes[:10]...)()
	waitUntil(t, c.isCurrent)
	removal := api.RemovalRequest{Name: unreported.name}
	require.ErrorContains(t, c.admin.RemoveNode(t.Context(), removal), "--force")
	waitUntil(t, func() bool { return c.hasFinding(recovery.FindingUnreportedNode) })

	c.restartNodes(unreported)()
	unreported.Close()
	require.False(t, c.hasFinding(recovery.FindingUnreportedNode))
	require.NoError(t, c.admin.RemoveNode(t.Context(), removal))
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
	require.NoError(t, json.Unmarshal(nodes[0].disk.LoadRecoveryRecord("topology"), &topology))
	topology.Groups[id].ConflictingNodes = []string{spare.name}
	topology.Groups[id].Serial++
	nodes[0].disk.WriteRecoveryRecords(map[string][]byte{"topology": []byte(state.EncodeRecord(topology))})
	c.restartNodes(nodes...)()

	require.True(t, c.hasFinding(recovery.FindingConflictingGroup))
	require.ErrorContains(t, c.admin.RemoveNode(t.Context(), api.RemovalRequest{Name: spare.name}), "conflicts with")
	require.NoError(t, c.discardGroup(id, spare))
	require.False(t, c.hasFinding(recovery.FindingConflictingGroup))
}
