package membership

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
	"github.com/picoleta/ostraka/internal/testing/statetest"
)

// newConflictingStep is newStep with a conflict of each spare node but node 15.
func newConflictingStep() (*Step, *cluster.Group) {
	step, evidence := newStep()
	for id, node := range step.View.Nodes {
		node.Name = fmt.Sprint("node-", id)
	}
	evidence.Group.ConflictingNodes = []string{"node-11", "node-12", "node-13", "node-14"}
	return step, evidence.Group
}

func (s *Step) removeMember(slot cluster.Slot) {
	s.stopMember(slot, true)
	s.View.Nodes[s.View.Groups[1].Members[slot].Node].State = cluster.NodeRemoved
	s.View.Groups[1].Joining.Add(slot)
}

func TestConflictingGroupReplacesOnlyRemovedMembers(t *testing.T) {
	step, group := newConflictingStep()
	step.removeMember(0)
	step.removeMember(1)
	step.stopMember(2, true)
	step.Plan()
	updated := step.Updated[1]
	require.NotNil(t, updated)
	require.EqualValues(t, 15, updated.Members[0].Node)
	require.Equal(t, group.Members[1:], updated.Members[1:])
	require.Equal(t, group.ConflictingNodes, updated.ConflictingNodes)
	require.Empty(t, updated.Former)

	group.ConflictingNodes = append(group.ConflictingNodes, "node-9", "node-10")
	step.Plan()
	require.Empty(t, step.Updated, "five members vote")

	step, _ = newConflictingStep()
	step.settled, step.ShouldRebalance = map[cluster.NodeID]bool{15: true}, true
	step.View.Nodes[15].FailureDomain = "other"
	step.Plan()
	require.Empty(t, step.Updated, "no slot moves for balance")
	step.View.Groups[1].ConflictingNodes = nil
	step.Plan()
	require.NotEmpty(t, step.Updated)
}

func TestReplacementInAConflictingGroupIsStored(t *testing.T) {
	s := statetest.NewStateWithRemovedMember(t, 0)
	conflicting := *s.Groups[1]
	conflicting.ConflictingNodes = []string{"spare"}
	statetest.ApplyTransaction(t, s, func(pending *state.Transaction) { pending.PutGroup(conflicting) })
	repaired := *s.Groups[1]
	repaired.AdmitMember(cluster.SlotHolder{Node: 1, Slot: 0})
	s.Header.VerifiedTerm = s.StartTerm
	step := Step{View: s.CopyTopology(), Updated: map[cluster.GroupID]*cluster.Group{1: &repaired}}
	pending := state.NewTransaction(s, nil)
	require.NoError(t, step.StoreConfirmed(pending))
	require.Equal(t, repaired.Epoch, pending.Groups.Get(1).Epoch)
}
