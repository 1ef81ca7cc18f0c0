package membership

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// readmitNode makes the node a joining member, or cancels the handover to it, whose copy may be gone.
func readmitNode(group *cluster.Group, id cluster.NodeID) {
	if slot, isMember := group.FindSlot(id); isMember {
		group.AdmitMember(cluster.SlotHolder{Node: id, Slot: slot})
	} else if group.Incoming.Node == id {
		group.CancelHandover()
	}
}

// raiseEpochs calls raiseEpoch for each group of the node.
func raiseEpochs(t *state.Transaction, id cluster.NodeID, change func(*cluster.Group, cluster.NodeID)) {
	for _, group := range slices.Collect(t.Groups.Scan(t.Base.GroupsByNode[id])) {
		raiseEpoch(t, group, id, change)
	}
}

// raiseEpoch stores the group if change raises its epoch. It defers that while the next epoch may have been issued before.
func raiseEpoch(t *state.Transaction, group *cluster.Group, id cluster.NodeID, change func(*cluster.Group, cluster.NodeID)) {
	raised, fence := *group, state.DeferredFence{Node: id, Group: group.ID}
	change(&raised, id)
	switch {
	case raised.Epoch == group.Epoch:
	case recovery.CheckEpochMayRise(t, group) == nil:
		t.PutGroup(raised)
	case !slices.Contains(t.Header.DeferredFences, fence):
		t.Header.DeferredFences = append(slices.Clip(t.Header.DeferredFences), fence)
	}
}

// ApplyDeferredFences raises the epochs that may rise by now. It writes nothing if there is none.
func ApplyDeferredFences(t *state.Transaction) {
	fences := t.Header.DeferredFences
	t.Header.DeferredFences = nil
	for _, fence := range fences {
		switch group := t.Groups.Get(fence.Group); {
		case group == nil:
		case recovery.CheckEpochMayRise(t, group) != nil || t.ByteCount >= state.MaxBatchBytes:
			t.Header.DeferredFences = append(t.Header.DeferredFences, fence)
		case t.IsRemoved(fence.Node):
			raiseEpoch(t, group, fence.Node, readmitNode)
		default:
			raiseEpoch(t, group, fence.Node, (*cluster.Group).FenceProcess)
		}
	}
	if len(t.Header.DeferredFences) < len(fences) {
		t.PutHeader()
	}
}
