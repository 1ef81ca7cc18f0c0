package membership

import (
	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// replaceGroupIfLost deletes a group that has lost its quorum and has no allocation left. Such a group could
// not commit its allocations' final batches, so its nodes free their data only by leaving it.
func replaceGroupIfLost(t *state.Transaction, id cluster.GroupID) {
	lost := t.Groups.Get(id)
	if t.GetNonVotingSlots(lost).Count() <= state.MaxReplacedCount || t.HasAllocations(id) {
		return
	}
	// Those nodes may have allocations that the controllers do not know.
	if len(lost.ConflictingNodes) > 0 {
		return
	}
	recreateGroup(t, lost)
}

// recreateGroup deletes lost, and gives its members a new group with the highest ID. So no ID is issued twice, and a
// node that was down does not mistake a later group for the one whose replicas it has.
func recreateGroup(t *state.Transaction, lost *cluster.Group) {
	successor := cluster.Group{ID: t.Header.LastGroupID + 1, Epoch: 1, Lineage: t.DrawLineage()}
	for group := range t.Groups.Scan(t.Base.Groups) {
		successor.ID = max(successor.ID, group.ID+1)
	}
	for slot, member := range lost.Members {
		successor.Members[slot] = cluster.Member{Node: member.Node, JoinEpoch: successor.Epoch}
	}
	t.DeleteGroup(lost.ID, lost.Lineage)
	t.PutGroup(successor)
}
