package catchup

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/scheduler"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// announcementDelay collects hints into one message, and lets a member that is merely slow finish first.
	announcementDelay = 100 * time.Millisecond
	// announcerCount members tell one that missed a batch, so the loss of one of them delays nothing.
	announcerCount = 2
	// maxPendingHints bounds the allocations held for one peer. Further hints name only the group.
	maxPendingHints = 4096
)

// hints holds what each peer has yet to be told. A hint is never dropped, only
// reduced to its group, whose comparison derives it again from the histories.
type hints struct {
	mutex  sync.Mutex
	byPeer map[cluster.NodeID]*peerHints
}

type peerHints struct {
	allocations map[cluster.AllocationID]bool
	groups      map[cluster.GroupID]bool
}

// getPeer requires the mutex.
func (h *hints) getPeer(peer cluster.NodeID) *peerHints {
	if h.byPeer[peer] == nil {
		h.byPeer[peer] = &peerHints{map[cluster.AllocationID]bool{}, map[cluster.GroupID]bool{}}
	}
	return h.byPeer[peer]
}

// addAllocation reports whether the hint is the first that is pending for peer.
func (h *hints) addAllocation(peer cluster.NodeID, allocation cluster.AllocationID) (isFirst bool) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isFirst = h.byPeer[peer] == nil
	switch pending := h.getPeer(peer); {
	case pending.groups[allocation.Group]:
	case len(pending.allocations) < maxPendingHints:
		pending.allocations[allocation] = true
	default:
		pending.groups[allocation.Group] = true
	}
	return isFirst
}

// restoreAsGroups puts back the hints of an announcement that failed.
func (h *hints) restoreAsGroups(peer cluster.NodeID, announcement *wire.Announce) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	pending := h.getPeer(peer)
	for _, id := range announcement.Groups {
		pending.groups[id] = true
	}
	for _, version := range announcement.Versions {
		pending.groups[version.Allocation.Group] = true
	}
}

func (h *hints) takeHints(peer cluster.NodeID) *peerHints {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	pending := h.getPeer(peer)
	delete(h.byPeer, peer)
	return pending
}

// ReportMissed handles the hint of a Commit: each member in missed is told by
// the next announcerCount members that are not in it. slot is this node's.
func (r *Replicator) ReportMissed(allocation cluster.AllocationID, group *cluster.Group, slot cluster.Slot, missed cluster.SlotSet) {
	if missed.Has(slot) {
		return
	}
	var recipients cluster.SlotSet
	for distance, rank := cluster.Slot(1), 0; distance < cluster.MemberCount && rank < announcerCount; distance++ {
		if preceding := (slot + cluster.MemberCount - distance) % cluster.MemberCount; missed.Has(preceding) {
			recipients.Add(preceding)
		} else {
			rank++
		}
	}
	r.AnnounceVersion(allocation, group, recipients)
}

// AnnounceVersion tells the recipients the node's committed version of the allocation.
func (r *Replicator) AnnounceVersion(allocation cluster.AllocationID, group *cluster.Group, recipients cluster.SlotSet) {
	for slot := range recipients.All() {
		// Only the first hint schedules the task, so that later ones leave its backoff intact.
		if peer := group.Members[slot].Node; peer != r.Node && r.hints.addAllocation(peer, allocation) {
			r.announcements.Add(peer, announcementDelay)
		}
	}
}

// runAnnouncement is retried until the peer answers or shares no hinted group, so it also detects the end of a partition.
func (r *Replicator) runAnnouncement(peer cluster.NodeID, done func(scheduler.Outcome)) {
	request := r.buildAnnouncement(peer, r.hints.takeHints(peer))
	if len(request.Groups) == 0 && len(request.Versions) == 0 {
		done(scheduler.Finished)
		return
	}
	reply := &wire.StatusReply{}
	r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, func(err error) {
		if err != nil || reply.Status != wire.StatusOK {
			r.hints.restoreAsGroups(peer, request)
			done(scheduler.Failed)
		} else {
			done(scheduler.Finished)
		}
	})
}

func (r *Replicator) buildAnnouncement(peer cluster.NodeID, pending *peerHints) *wire.Announce {
	request := &wire.Announce{}
	for _, id := range slices.Sorted(maps.Keys(pending.groups)) {
		if group := r.Environment.Directory.GetGroup(id); group != nil {
			if _, isMember := group.FindSlot(peer); isMember {
				request.Groups = append(request.Groups, id)
			}
		}
	}
	for _, allocation := range slices.SortedFunc(maps.Keys(pending.allocations), cluster.AllocationID.Compare) {
		entry := r.Inventory.GetEntry(allocation)
		request.Versions = append(request.Versions, wire.AllocationVersion{
			Allocation: allocation, Version: entry.Version, StateDigest: entry.StateDigest,
		})
	}
	return request
}

// ServeAnnounce answers a peer.
func (r *Replicator) ServeAnnounce(request *wire.Announce) *wire.StatusReply {
	for _, id := range request.Groups {
		r.hintedComparisons.Add(id, 0)
	}
	r.catchUpTo(request.Versions)
	return &wire.StatusReply{}
}
