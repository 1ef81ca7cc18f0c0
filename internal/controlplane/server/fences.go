package server

import (
	"context"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
)

// deferredFence is a removal or a new address of Node that has yet to raise the epoch of Group.
type deferredFence struct {
	Node  cluster.NodeID  `json:"node"`
	Group cluster.GroupID `json:"group"`
}

// readmitNode makes the node a joining member, or cancels the handover to it, whose copy may be gone.
func readmitNode(group *cluster.Group, id cluster.NodeID) {
	if slot, isMember := group.FindSlot(id); isMember {
		group.AdmitMember(cluster.SlotHolder{Node: id, Slot: slot})
	} else if group.Incoming.Node == id {
		group.CancelHandover()
	}
}

// raiseEpochs calls raiseEpoch for each group of the node.
func (t *transaction) raiseEpochs(id cluster.NodeID, change func(*cluster.Group, cluster.NodeID)) {
	for _, group := range slices.Collect(t.groups.scan(t.base.groupsByNode[id])) {
		t.raiseEpoch(group, id, change)
	}
}

// raiseEpoch stores the group if change raises its epoch. It defers that while the next epoch may have been issued before.
func (t *transaction) raiseEpoch(group *cluster.Group, id cluster.NodeID, change func(*cluster.Group, cluster.NodeID)) {
	raised, fence := *group, deferredFence{id, group.ID}
	change(&raised, id)
	switch {
	case raised.Epoch == group.Epoch:
	case t.base.isVerified() && t.header.checkEpochMayRise(group) == nil:
		t.putGroup(raised)
	case !slices.Contains(t.header.DeferredFences, fence):
		t.header.DeferredFences = append(slices.Clip(t.header.DeferredFences), fence)
	}
}

func (s *state) isFenceDue(fence deferredFence) bool {
	group := s.groups[fence.Group]
	return s.isVerified() && (group == nil || s.header.checkEpochMayRise(group) == nil)
}

// applyDeferredFences runs on the leader.
func (c *controller) applyDeferredFences(ctx context.Context) error {
	if !readState(c.mirror, func(s *state) bool { return slices.ContainsFunc(s.header.DeferredFences, s.isFenceDue) }) {
		return nil
	}
	return c.writer.write(ctx, func(t *transaction) error {
		fences := t.header.DeferredFences
		t.header.DeferredFences = nil
		for _, fence := range fences {
			switch group := t.groups.get(fence.Group); {
			case group == nil:
			case !t.base.isFenceDue(fence) || t.byteCount >= maxBatchBytes:
				t.header.DeferredFences = append(t.header.DeferredFences, fence)
			case t.isRemoved(fence.Node):
				t.raiseEpoch(group, fence.Node, readmitNode)
			default:
				t.raiseEpoch(group, fence.Node, (*cluster.Group).FenceProcess)
			}
		}
		t.putHeader()
		return nil
	})
}
