package membership

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/recovery"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// ReadmitNode makes the node a joining member, or cancels the handover to it, whose copy may be gone.
func ReadmitNode(group *cluster.Group, id cluster.NodeID) {
	if slot, isMember := group.FindSlot(id); isMember {
		group.AdmitMember(cluster.SlotHolder{Node: id, Slot: slot})
	} else if group.Incoming.Node == id {
		group.CancelHandover()
	}
}

// RaiseEpochs calls RaiseEpoch for each group of the node.
func RaiseEpochs(t *state.Transaction, id cluster.NodeID, change func(*cluster.Group, cluster.NodeID)) {
	for _, group := range slices.Collect(t.Groups.Scan(t.Base.GroupsByNode[id])) {
		RaiseEpoch(t, group, id, change)
	}
}

// RaiseEpoch stores the group if change raises its epoch. It defers that while the next epoch may have been issued before.
func RaiseEpoch(t *state.Transaction, group *cluster.Group, id cluster.NodeID, change func(*cluster.Group, cluster.NodeID)) {
	raised, fence := *group, state.DeferredFence{Node: id, Group: group.ID}
	change(&raised, id)
	switch {
	case raised.Epoch == group.Epoch:
	case t.Base.IsVerified() && recovery.CheckEpochMayRise(&t.Header, group) == nil:
		t.PutGroup(raised)
	case !slices.Contains(t.Header.DeferredFences, fence):
		t.Header.DeferredFences = append(slices.Clip(t.Header.DeferredFences), fence)
	}
}

// IsFenceDue reports whether the epoch of the fence's group may rise now.
func IsFenceDue(s *state.State, fence state.DeferredFence) bool {
	group := s.Groups[fence.Group]
	return s.IsVerified() && (group == nil || recovery.CheckEpochMayRise(&s.Header, group) == nil)
}
