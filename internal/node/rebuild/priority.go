package rebuild

import (
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/node/host"
	"github.com/picoleta/ostraka/internal/node/scheduler"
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
)

// ranking counts the peers that cannot supply fragments: for a whole group, and further ones for single allocations.
type ranking struct {
	byGroup      map[cluster.GroupID]int
	byAllocation map[cluster.AllocationID]int
}

// getRebuildPriority is called only between the runs of the allocation's task.
func (r *Rebuilder) getRebuildPriority(allocation cluster.AllocationID) int {
	if r.IsIncoming(allocation.Group) {
		return priorityRebalancing
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	survivorCount := r.countSurvivors(allocation)
	// New work waits for the end of the pass, so the rest of the pass takes its priority.
	if state := r.rebuildStates[allocation]; state != nil && state.pass != nil && state.pass.isRetainedScan && !state.hasNewWork {
		return priorityRetained + survivorCount
	}
	return priorityCurrent + survivorCount
}

// countSurvivors requires the mutex.
func (r *Rebuilder) countSurvivors(allocation cluster.AllocationID) int {
	return max(cluster.MemberCount-1-r.ranking.byGroup[allocation.Group]-r.ranking.byAllocation[allocation], 0)
}

func (r *Rebuilder) needsRanking() bool {
	return r.rebuilds.CountTasks() > minRankedLength || r.hasLargeBacklog.Load()
}

// startRanking makes sure that the survivors are counted while there is a backlog.
func (r *Rebuilder) startRanking() {
	if !r.isRanking.Load() && r.needsRanking() && !r.isRanking.Swap(true) {
		r.Environment.Clock.AfterFunc(scheduler.TimerResolution, r.rankAllocations)
	}
}

// rankAllocations asks each peer what it lacks. One that does not answer lacks everything.
func (r *Rebuilder) rankAllocations() {
	next := ranking{map[cluster.GroupID]int{}, map[cluster.AllocationID]int{}}
	requests := r.makeRankingRequests()
	if len(requests) == 0 {
		// The last ranking stays, because a throttled node may need long for the rest of its backlog.
		r.isRanking.Store(false)
		return
	}
	round := host.NewRound(len(requests), func(int) {
		r.setRanking(next)
		r.Environment.Clock.AfterFunc(rankingInterval, r.rankAllocations)
	})
	for _, peer := range slices.Sorted(maps.Keys(requests)) {
		request, reply := requests[peer], &wire.ListIncompleteReply{}
		r.Environment.Transport.Call(peer, wire.ClassRepair, request, reply, r.AddTimeout(host.BackgroundPeerTimeout, func(err error) {
			incomplete := &wire.ListIncompleteReply{Groups: request.Groups}
			if err == nil {
				incomplete = reply
			}
			r.mutex.Lock()
			next.addPeer(incomplete)
			r.mutex.Unlock()
			round.FinishCall(err)
		}))
	}
}

func (r *Rebuilder) makeRankingRequests() map[cluster.NodeID]*wire.ListIncomplete {
	if !r.needsRanking() {
		return nil
	}
	requests := map[cluster.NodeID]*wire.ListIncomplete{}
	for _, group := range r.Catalog.GetGroups() {
		for _, peer := range r.ListPeers(group) {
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

func (r *Rebuilder) setRanking(next ranking) {
	r.mutex.Lock()
	r.ranking = next
	r.mutex.Unlock()
	r.rebuilds.UpdatePriorities()
}
