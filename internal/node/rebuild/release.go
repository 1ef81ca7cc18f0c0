package rebuild

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/codec"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/inventory"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A node erases the data of a slot that it has left only on evidence from the group's members.
// The controllers' state may be outdated, and the node may have run on an empty disk when its slot was moved.

// ErrHistoryUnknown means that the group's members lack a version that this node has committed, or have another.
var ErrHistoryUnknown = errors.New("the members lack a version that this node has committed")

// Release asks the members of Group whether they have what the node stores of Slot.
type Release struct {
	Transport  wire.Transport
	Group      *cluster.Group
	Allocation cluster.AllocationID
	Slot       cluster.Slot
	// Committed is the node's head. It is zero if that is unknown.
	Committed history.Head
	// HasTail means that the node has a further batch, which may be acknowledged. The members must have decided its version.
	HasTail bool
	// CertifiedVersion is the last version that the node's certificate covers.
	CertifiedVersion uint64
	// AcceptsUnprovenRollback replaces ErrRollbackUnproven by a release.
	AcceptsUnprovenRollback bool
	// Store has the fragments, of which the slot's member gets those that it lacks. If it is nil, that member must lack none.
	Store kv.Store
}

// Check calls done with nil if a write quorum has the history, and the slot's member has synced each fragment that is still needed.
func (l *Release) Check(done func(error)) {
	members := make([]cluster.SlotHolder, cluster.MemberCount)
	for slot, member := range l.Group.Members {
		members[slot] = cluster.SlotHolder{Node: member.Node, Slot: cluster.Slot(slot)}
	}
	host.CallPeers(l.Transport, members, &wire.Inspect{Allocation: l.Allocation}, func(replies []*wire.InspectReply) {
		if err := l.checkVersions(replies); err != nil {
			done(err)
			return
		}
		l.checkLineage(func(err error) {
			if err != nil {
				done(err)
			} else {
				l.checkFragments(done)
			}
		})
	})
}

func (l *Release) checkVersions(replies []*wire.InspectReply) error {
	var current, behind cluster.SlotSet
	for slot, reply := range replies {
		switch {
		case reply == nil || reply.Status != wire.StatusOK:
		case reply.Committed.Version == l.Committed.Version && l.HasTail:
		case reply.Committed.Version >= l.Committed.Version:
			current.Add(cluster.Slot(slot))
		case reply.Voting && reply.TentativeBatches == 0:
			behind.Add(cluster.Slot(slot))
		}
	}
	if behind.Count() >= cluster.DataCount {
		return fmt.Errorf("%w: version %d of allocation %v", ErrHistoryUnknown, l.Committed.Version, l.Allocation)
	}
	if current.Count() < cluster.WriteQuorum || !current.Has(l.Slot) {
		return fmt.Errorf("only the slots %010b confirm version %d of allocation %v", current, l.Committed.Version, l.Allocation)
	}
	return nil
}

func (l *Release) callSuccessor(request wire.Request, reply codec.Value, status *wire.Status, done func(error)) {
	l.Transport.Call(l.Group.Members[l.Slot].Node, wire.ClassRepair, request, reply, func(err error) {
		done(wire.GetReplyError(*status, err))
	})
}

// checkLineage detects members that have written other batches up to the node's version.
func (l *Release) checkLineage(done func(error)) {
	if l.Committed.Version == 0 {
		l.checkTail(done)
		return
	}
	request, reply := &wire.FetchHistory{Allocation: l.Allocation, After: l.Committed.Version - 1, MaxBatches: 1}, &wire.FetchHistoryReply{}
	l.callSuccessor(request, reply, &reply.Status, func(err error) {
		if err == nil && !l.hasCommittedBatch(reply) {
			err = fmt.Errorf("%w: version %d of allocation %v", ErrHistoryUnknown, l.Committed.Version, l.Allocation)
		}
		if err != nil {
			done(err)
		} else {
			l.checkTail(done)
		}
	})
}

// hasCommittedBatch reports whether the successor's history has the node's last committed batch, or is deleted.
func (l *Release) hasCommittedBatch(reply *wire.FetchHistoryReply) bool {
	if len(reply.Batches) > 0 {
		return sha256.Sum256(reply.Batches[0]) == l.Committed.Hash
	}
	record, isFound := history.LoadRecord(l.Store, l.Allocation, l.Committed.Version)
	return reply.IsDeleted || (reply.Pruned && isFound && record.GetBallot() == reply.PrunedBallot)
}

func (l *Release) checkFragments(done func(error)) {
	request, reply := &wire.CheckStripes{Allocation: l.Allocation, Epoch: l.Group.Epoch, Decided: l.Committed}, &wire.CheckStripesReply{}
	l.callSuccessor(request, reply, &reply.Status, func(err error) {
		switch {
		case err != nil || reply.IsHeld(0):
			done(err)
		case l.Store == nil:
			done(fmt.Errorf("the member of slot %d lacks fragments of allocation %v", l.Slot, l.Allocation))
		default:
			l.offerFragments(kv.MakeKey(kv.SpaceFragment, l.Allocation, 0), done)
		}
	})
}

// offerFragments gives the slot's member the fragments that it lacks, from the key start on.
func (l *Release) offerFragments(start []byte, done func(error)) {
	var addresses []wire.FragmentAddress
	for key := range kv.ScanRange(l.Store, start, kv.GetPrefixEnd(kv.MakeKey(kv.SpaceFragment, l.Allocation, 0))) {
		if _, address := replica.ParseFragmentKey(key); address.Slot == l.Slot {
			addresses, start = append(addresses, address), append(bytes.Clone(key), 0)
		}
		if len(addresses) == wire.MaxCheckedRanges {
			break
		}
	}
	if len(addresses) == 0 {
		done(nil)
		return
	}
	readFragment := func(address wire.FragmentAddress) ([]byte, error) {
		return replica.ReadFragment(l.Store, l.Allocation, address)
	}
	l.sendLackingFragments(addresses, readFragment, func(err error) {
		if err != nil {
			done(err)
		} else {
			l.offerFragments(start, done)
		}
	})
}

// OfferSalvaged gives the slot's member those of fragments that its committed history needs. It is no evidence for an erasure.
// It fails while that member is joining, because its history may then need further ones.
func (l *Release) OfferSalvaged(fragments map[wire.FragmentAddress][]byte, done func(error)) {
	// Unlike CheckStripes, Inspect stores nothing for an allocation whose ID was read from a damaged key.
	reply := &wire.InspectReply{}
	l.callSuccessor(&wire.Inspect{Allocation: l.Allocation}, reply, &reply.Status, func(err error) {
		finishOffer := func(err error) {
			if err == nil && !reply.Voting {
				err = wire.GetReplyError(wire.StatusJoining, nil)
			}
			done(err)
		}
		if err != nil || reply.MissingFragments == 0 {
			finishOffer(err)
			return
		}
		readFragment := func(address wire.FragmentAddress) ([]byte, error) { return fragments[address], nil }
		l.sendLackingFragments(slices.Collect(maps.Keys(fragments)), readFragment, finishOffer)
	})
}

// fragmentReader returns the fragment at address, or an error of replica.ReadFragment.
type fragmentReader func(address wire.FragmentAddress) ([]byte, error)

// sendLackingFragments sends one fragment at a time, and stops at the first error.
func (l *Release) sendLackingFragments(addresses []wire.FragmentAddress, readFragment fragmentReader, done func(error)) {
	if len(addresses) == 0 {
		done(nil)
		return
	}
	request, reply := &wire.CheckStripes{Allocation: l.Allocation, Epoch: l.Group.Epoch}, &wire.CheckStripesReply{}
	for _, address := range addresses[:min(len(addresses), wire.MaxCheckedRanges)] {
		request.Ranges = append(request.Ranges, wire.StripeRange{Blob: history.Blob{ID: address.Blob}, First: address.Stripe, Count: 1})
	}
	var sendFrom func(index int, err error)
	sendFrom = func(index int, err error) {
		for index < len(request.Ranges) && reply.IsHeld(index) {
			index++
		}
		switch {
		case err != nil:
			done(err)
		case index == len(request.Ranges):
			l.sendLackingFragments(addresses[index:], readFragment, done)
		default:
			l.sendFragment(addresses[index], readFragment, func(err error) { sendFrom(index+1, err) })
		}
	}
	l.callSuccessor(request, reply, &reply.Status, func(err error) { sendFrom(0, err) })
}

func (l *Release) sendFragment(address wire.FragmentAddress, readFragment fragmentReader, done func(error)) {
	fragment, err := readFragment(address)
	if err != nil {
		if !kv.MayBeIntact(err) {
			err = nil
		}
		done(err)
		return
	}
	request := &wire.Stage{Allocation: l.Allocation, Epoch: l.Group.Epoch, Address: address, Fragment: fragment, Committed: true}
	reply := &wire.StatusReply{}
	l.callSuccessor(request, reply, &reply.Status, func(err error) {
		if reply.Status == wire.StatusBehind {
			// The history has released the blob, or has never named it.
			err = nil
		}
		done(err)
	})
}

// ObserveSlotChange schedules the erasure of the fragments that a replica has of its earlier slots.
func (r *Rebuilder) ObserveSlotChange(allocation cluster.AllocationID) { r.releases.Add(allocation, 0) }

// runRelease erases the fragments of one earlier slot.
func (r *Rebuilder) runRelease(allocation cluster.AllocationID, done func(scheduler.Outcome)) {
	group, _ := r.FindMembership(allocation.Group)
	slots := slices.Collect(replica.LoadEarlierSlots(r.Store, allocation).All())
	if len(slots) == 0 {
		done(scheduler.Finished)
		return
	}
	release := &Release{Transport: r.Environment.Transport, Group: group, Allocation: allocation, Slot: slots[0], Store: r.Store}
	r.Replicas.WithReplica(allocation, func(locked *replica.Replica) { release.Committed = inventory.Summarize(locked.GetHeader()).Committed })
	if group == nil || release.Committed.Version == 0 {
		done(scheduler.Failed)
		return
	}
	release.Check(func(err error) {
		if err != nil {
			done(scheduler.Failed)
		} else {
			r.eraseReleasedSlot(release, nil, done)
		}
	})
}

// eraseReleasedSlot takes one step at a time from start, so that the replica keeps answering. A new epoch needs a new check.
func (r *Rebuilder) eraseReleasedSlot(release *Release, start []byte, done func(scheduler.Outcome)) {
	group, _ := r.FindMembership(release.Allocation.Group)
	isErasing := group != nil && group.Epoch == release.Group.Epoch &&
		r.Replicas.WithReplica(release.Allocation, func(locked *replica.Replica) { start = locked.EraseEarlierSlot(release.Slot, start) })
	switch {
	case !isErasing:
		done(scheduler.Failed)
	case start == nil:
		done(scheduler.RepeatAfter(0))
	default:
		r.Environment.Clock.AfterFunc(scheduler.TimerResolution, func() { r.eraseReleasedSlot(release, start, done) })
	}
}
