package cluster

import (
	"cmp"
	"iter"
	"math/bits"
)

// The 6+4 code and its quorum.
const (
	// MemberCount (N) is the number of members of a group, and of fragments of a stripe.
	MemberCount = 10
	// DataCount (K) fragments decode a stripe, and as many voting replies answer a read.
	DataCount = 6
	// WriteQuorum (W) members must store a write.
	WriteQuorum = DataCount + 1
)

// Slot is the index of a member in its group, and of the fragment that it stores.
type Slot uint8

// SlotSet is a bit set of slots.
type SlotSet uint16

// AllSlots contains every slot of a group.
const AllSlots SlotSet = 1<<MemberCount - 1

// Has reports whether slot is in the set.
func (s SlotSet) Has(slot Slot) bool { return s>>slot&1 != 0 }

// Add inserts slot.
func (s *SlotSet) Add(slot Slot) { *s |= 1 << slot }

// Remove deletes slot.
func (s *SlotSet) Remove(slot Slot) { *s &^= 1 << slot }

// Count returns the number of slots in the set.
func (s SlotSet) Count() int { return bits.OnesCount16(uint16(s)) }

// All iterates over the slots in ascending order.
func (s SlotSet) All() iter.Seq[Slot] {
	return func(yield func(Slot) bool) {
		for rest := uint16(s & AllSlots); rest != 0; rest &= rest - 1 {
			if !yield(Slot(bits.TrailingZeros16(rest))) {
				return
			}
		}
	}
}

// Member is the occupant of one slot.
type Member struct {
	Node NodeID `json:"node"`
	// JoinEpoch is the epoch at which the slot last lost its state, or the group was formed. A handover keeps it.
	JoinEpoch Epoch `json:"join_epoch"`
	// HandoverEpoch, unless it is 0, is the epoch at which the node continued the state of a stopped member, possibly its own.
	HandoverEpoch Epoch `json:"handover_epoch,omitempty"`
}

// SlotHolder is a node that has fragments of a slot without being its member.
type SlotHolder struct {
	Node NodeID `json:"node"`
	Slot Slot   `json:"slot"`
}

// Group is one epoch of a placement group. A published Group is immutable.
// Only a change of Members, or a recovery of the controllers, raises Epoch.
type Group struct {
	ID      GroupID             `json:"id"`
	Epoch   Epoch               `json:"epoch"`
	Members [MemberCount]Member `json:"members"`
	// Lineage is drawn at random when the group is formed. It tells apart two groups that different histories of the controllers
	// gave one ID. It is 0 for a group from before format 3.
	Lineage uint64 `json:"lineage,omitempty"`
	// Former lists replaced members. They never vote, but serve their fragments until the group is repaired.
	Former []SlotHolder `json:"former,omitempty"`
	// Incoming, unless its Node is 0, copies a slot that it will take in a later epoch. It answers no client.
	// It is also in Former while a replaced member takes its slot back.
	Incoming SlotHolder `json:"incoming,omitzero"`
	// StopEpoch, unless it is 0, is the epoch in which the handover of Incoming.Slot began. It identifies that handover.
	StopEpoch Epoch `json:"stop_epoch,omitempty"`
	// Joining has the slots whose members have not yet reported that they vote on every allocation.
	Joining SlotSet `json:"joining,omitempty"`
	// Serial is the controllers' change serial at which they wrote this record.
	Serial uint64 `json:"serial,omitempty"`
	// Forced is zero unless a recovery under an earlier release has confirmed the group with fewer than DataCount members.
	Forced ForcedConfirmation `json:"forced,omitzero"`
	// ConflictingNodes names the nodes that hold a slot only by a record that this recovery did not know, or in another lineage.
	// While there are any, no node erases the group, and no slot is moved.
	ConflictingNodes []string `json:"conflicting_nodes,omitempty"`
}

// ForcedConfirmation identifies the records that a forced recovery did not know: those above Epoch and below Serial.
type ForcedConfirmation struct {
	Epoch  Epoch  `json:"epoch"`
	Serial uint64 `json:"serial"`
}

// IsNewerThan orders two records of one group.
func (g *Group) IsNewerThan(other *Group) bool {
	return cmp.Or(cmp.Compare(g.Epoch, other.Epoch), cmp.Compare(g.Serial, other.Serial)) > 0
}

// FindReplicaSlot returns the slot that node keeps up to date, as its member or as the incoming node.
func (g *Group) FindReplicaSlot(node NodeID) (Slot, bool) {
	if g.Incoming.Node == node && node != 0 {
		return g.Incoming.Slot, true
	}
	return g.FindSlot(node)
}

// FindSlot returns the slot of which node is the member.
func (g *Group) FindSlot(node NodeID) (Slot, bool) {
	for slot, member := range g.Members {
		if member.Node == node {
			return Slot(slot), true
		}
	}
	return 0, false
}

// GetSlotsJoinedBy returns the slots that have kept their state since epoch.
func (g *Group) GetSlotsJoinedBy(epoch Epoch) (slots SlotSet) {
	for slot, member := range g.Members {
		if member.JoinEpoch <= epoch {
			slots.Add(Slot(slot))
		}
	}
	return slots
}

// GetNodes returns the members of the group, followed by its former members and its incoming node.
func (g *Group) GetNodes() []NodeID {
	nodes := make([]NodeID, 0, MemberCount+len(g.Former))
	for _, member := range g.Members {
		nodes = append(nodes, member.Node)
	}
	for _, holder := range g.Former {
		nodes = append(nodes, holder.Node)
	}
	if g.Incoming.Node != 0 {
		nodes = append(nodes, g.Incoming.Node)
	}
	return nodes
}
