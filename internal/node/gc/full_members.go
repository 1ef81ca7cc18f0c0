package gc

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/erasure"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// maxOmittedCount leaves a write quorum of members that confirm a prune.
const maxOmittedCount = cluster.MemberCount - cluster.WriteQuorum

// pruneReplies is indexed by slot. An element is nil for a member that is omitted.
type pruneReplies [cluster.MemberCount]*wire.CheckPruneReply

// omitFullMembers removes the replies of blocking, if all of those members are full and a write quorum remains.
// Such a member cannot store what it lacks before a prune has freed space.
func (c *Collector) omitFullMembers(
	allocation cluster.AllocationID, group *cluster.Group, replies *pruneReplies, blocking cluster.SlotSet, done func(),
) {
	if blocking == 0 || blocking.Count() > maxOmittedCount {
		done()
		return
	}
	c.probeSpace(allocation, group, slices.Collect(blocking.All()), func(areFull bool) {
		for slot := range blocking.All() {
			if areFull {
				replies[slot] = nil
			}
		}
		done()
	})
}

// probeSpace offers each of slots a rebuilt fragment of a blob that does not exist. No member stores
// it, and one that has no space for rebuilt fragments says so. Members of every release answer alike.
func (c *Collector) probeSpace(allocation cluster.AllocationID, group *cluster.Group, slots []cluster.Slot, done func(areFull bool)) {
	if len(slots) == 0 {
		done(true)
		return
	}
	address, reply := wire.FragmentAddress{Blob: c.env.IDs.NewID(), Slot: slots[0]}, new(wire.StatusReply)
	fragment := erasure.Encode(address.Blob, 0, []byte{0})[address.Slot]
	request := &wire.Stage{Allocation: allocation, Epoch: group.Epoch, Address: address, Fragment: fragment, Committed: true}
	c.env.Transport.Call(group.Members[address.Slot].Node, wire.ClassRepair, request, reply, func(err error) {
		if err == nil && reply.Status == wire.StatusNoSpace {
			c.probeSpace(allocation, group, slots[1:], done)
		} else {
			done(false)
		}
	})
}
