package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// The priority of a rebuild is one of these, plus the number of members that have the allocation's fragments.
const (
	priorityCurrent = iota * cluster.MemberCount
	priorityRetained
	priorityRebalancing
)

const (
	// minRankedLength is the backlog below which all rebuilds start at once, so that their order does not matter.
	minRankedLength = 32
	rankingInterval = 5 * time.Second
	// maxListedCount bounds the incomplete allocations that a peer lists for one group.
	maxListedCount = 4096
)

// ranking counts the peers that cannot supply fragments: for a whole group, and further ones for single allocations.
type ranking struct {
	byGroup      map[cluster.GroupID]int
	byAllocation map[cluster.AllocationID]int
}

func (r *Repairer) isIncoming(id cluster.GroupID) bool {
	group := r.Environment.Directory.GetGroup(id)
	return group != nil && group.Incoming.Node == r.Node
}

func (r *Repairer) getCatchUpPriority(allocation cluster.AllocationID) int {
	if r.isIncoming(allocation.Group) {
		return priorityRebalancing
	}
	return priorityCurrent
}

// getRebuildPriority is called only between the runs of the allocation's task.
func (r *Repairer) getRebuildPriority(allocation cluster.AllocationID) int {
	if r.isIncoming(allocation.Group) {
		return priorityRebalancing
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	survivorCount := max(cluster.MemberCount-1-r.ranking.byGroup[allocation.Group]-r.ranking.byAllocation[allocation], 0)
	// New work waits for the end of the pass, so the rest of the pass takes its priority.
	if state := r.rebuildStates[allocation]; state != nil && state.pass != nil && state.pass.isRetainedScan && !state.hasNewWork {
		return priorityRetained + survivorCount
	}
	return priorityCurrent + survivorCount
}

// startRanking makes sure that the survivors are counted while there is a backlog.
func (r *Repairer) startRanking() {
	if !r.isRanking.Load() && r.rebuilds.countTasks() > minRankedLength && !r.isRanking.Swap(true) {
		r.Environment.Clock.AfterFunc(timerResolution, r.rankAllocations)
	}
}

// rankAllocations asks each peer what it lacks. One that does not answer lacks everything.
func (r *Repairer) rankAllocations() {
	next := ranking{map[cluster.GroupID]int{}, map[cluster.AllocationID]int{}}
	requests := r.makeRankingRequests()
	if len(requests) == 0 {
		// The last ranking stays, because a throttled node may need long for the rest of its backlog.
		r.isRanking.Store(false)
		return
	}
	round := newRound(len(requests), func(int) {
		r.setRanking(next)
		r.Environment.Clock.AfterFunc(rankingInterval, r.rankAllocations)
	})
	for _, peer := range slices.Sorted(maps.Keys(requests)) {
		request, reply := requests[peer], &wire.ListIncompleteReply{}
		r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, r.addTimeout(backgroundPeerTimeout, func(err error) {
			incomplete := &wire.ListIncompleteReply{Groups: request.Groups}
			if err == nil {
				incomplete = reply
			}
			r.mutex.Lock()
			next.addPeer(incomplete)
			r.mutex.Unlock()
			round.finishCall(err)
		}))
	}
}

func (r *Repairer) makeRankingRequests() map[cluster.NodeID]*wire.ListIncomplete {
	if r.rebuilds.countTasks() <= minRankedLength {
		return nil
	}
	requests := map[cluster.NodeID]*wire.ListIncomplete{}
	for _, group := range r.Catalog.GetGroups() {
		for _, peer := range r.listPeers(group) {
			if requests[peer.Node] == nil {
				requests[peer.Node] = &wire.ListIncomplete{}
			}
			requests[peer.Node].Groups = append(requests[peer.Node].Groups, group.ID)
		}
	}
	return requests
}

func (k *ranking) addPeer(incomplete *wire.ListIncompleteReply) {
	for _, id := range incomplete.Groups {
		k.byGroup[id]++
	}
	for _, allocation := range incomplete.Allocations {
		k.byAllocation[allocation]++
	}
}

func (r *Repairer) setRanking(next ranking) {
	r.mutex.Lock()
	r.ranking = next
	r.mutex.Unlock()
	r.rebuilds.updatePriorities()
}

func (r *Repairer) serveListIncomplete(request *wire.ListIncomplete) *wire.ListIncompleteReply {
	incomplete := map[cluster.GroupID][]cluster.AllocationID{}
	allocations := r.findLaggingAllocations()
	for _, allocation := range r.rebuilds.listKeys() {
		allocations[allocation] = true
	}
	for allocation := range allocations {
		incomplete[allocation.Group] = append(incomplete[allocation.Group], allocation)
	}
	reply := &wire.ListIncompleteReply{}
	for _, id := range request.Groups {
		if len(incomplete[id]) > maxListedCount {
			reply.Groups = append(reply.Groups, id)
		} else {
			reply.Allocations = append(reply.Allocations, slices.SortedFunc(slices.Values(incomplete[id]), cluster.AllocationID.Compare)...)
		}
	}
	return reply
}
