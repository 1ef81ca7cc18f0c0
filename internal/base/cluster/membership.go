package cluster

import "slices"

// The methods in this file are all the ways in which the members of a group change. Call them on a copy of a published Group.

// GetStartEpoch returns the first epoch in which the member may answer. It accepts no ballot of an earlier one.
func (m Member) GetStartEpoch() Epoch { return max(m.JoinEpoch, m.HandoverEpoch) }

// IsHandingOver reports whether a handover has begun, so that the member of Incoming.Slot may have stopped.
func (g *Group) IsHandingOver() bool { return g.StopEpoch != 0 }

// AdmitMember raises the epoch, and makes holder a joining member. The slot's previous node becomes a former member.
func (g *Group) AdmitMember(holder SlotHolder) {
	var former []SlotHolder
	if previous := g.Members[holder.Slot].Node; previous != holder.Node {
		former = append(former, SlotHolder{Node: previous, Slot: holder.Slot})
	}
	for _, other := range g.Former {
		if other.Node != holder.Node {
			former = append(former, other)
		}
	}
	g.Former = former
	// The stopped state no longer counts, so its copy must not take over the slot.
	if g.Incoming.Slot == holder.Slot {
		g.StopEpoch = 0
	}
	if g.Incoming == holder {
		g.Incoming = SlotHolder{}
	}
	g.Epoch++
	g.Members[holder.Slot] = Member{Node: holder.Node, JoinEpoch: g.Epoch}
	g.Joining.Add(holder.Slot)
}

// BeginHandover lets the incoming node stop the member of its slot. Every end of a handover raises the epoch,
// so no two handovers of a group have the same StopEpoch.
func (g *Group) BeginHandover() { g.StopEpoch = g.Epoch }

// CompleteHandover gives the slot to the incoming node, which must have synced the stopped state of this handover.
// The predecessor does not become a former member, because it has nothing that its successor lacks.
func (g *Group) CompleteHandover() {
	g.handOverSlot(g.Incoming)
	if index := slices.Index(g.Former, g.Incoming); index >= 0 {
		g.Former = slices.Delete(slices.Clone(g.Former), index, index+1)
	}
	g.Incoming = SlotHolder{}
}

// CancelHandover gives the slot back to its member, if a handover has begun. The incoming node keeps its copy.
func (g *Group) CancelHandover() {
	if g.IsHandingOver() {
		g.handOverSlot(SlotHolder{Node: g.Members[g.Incoming.Slot].Node, Slot: g.Incoming.Slot})
	}
}

// FenceProcess ends the part of node's earlier process in the group, because that may still run on a copy of the disk.
// A member keeps its vote.
func (g *Group) FenceProcess(node NodeID) {
	slot, hasReplicas := g.FindReplicaSlot(node)
	switch {
	case !hasReplicas:
	case g.IsHandingOver() && g.Incoming.Slot == slot:
		g.CancelHandover()
	case g.Members[slot].Node == node:
		g.Epoch++
		g.Members[slot].HandoverEpoch = g.Epoch
	}
}

// CancelCopy cancels any handover, and drops the incoming node.
func (g *Group) CancelCopy() {
	g.CancelHandover()
	g.Incoming = SlotHolder{}
}

// handOverSlot keeps the slot's JoinEpoch, so that successor votes on the same allocations as the stopped member.
func (g *Group) handOverSlot(successor SlotHolder) {
	g.Epoch++
	g.StopEpoch = 0
	g.Members[successor.Slot] = Member{Node: successor.Node, JoinEpoch: g.Members[successor.Slot].JoinEpoch, HandoverEpoch: g.Epoch}
}
