package gc

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/kv"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/replica"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// A member may have no space for the records of a deletion, although their prune is what would free it. So a prune passes
// such a member if each affected path is deleted, or has a current file that the member holds. The member then installs a state transfer.
// No earlier version is ever exchanged for a file with fewer than 10 holders: journal/bugs/prune-past-full-members.md.

// answerForFullMembers replaces the replies of the members that cannot store further history by what they imply for the present files.
func (c *Collector) answerForFullMembers(request *wire.CheckPrune, replies []*wire.CheckPruneReply) {
	full := slices.DeleteFunc(slices.Clone(replies), func(reply *wire.CheckPruneReply) bool { return !reply.LacksSpace(request) })
	if len(full) == 0 || len(replies)-len(full) < cluster.WriteQuorum {
		return
	}
	var snapshot kv.Snapshot
	var state history.State
	c.replicas.WithReplica(request.Allocation, func(locked *replica.Replica) {
		if isUsable(locked) {
			snapshot, state = c.store.NewSnapshot(), locked.GetHeader().State
		}
	})
	if snapshot == nil {
		return
	}
	defer snapshot.Close()
	after := max(request.After, state.Horizon)
	last := min(request.Version, state.Head.Version, after+maxCheckedVersions)
	maxHorizon := history.FindPrunableVersion(snapshot, request.Allocation, after, last, func(version uint64, current *history.File) bool {
		return !slices.ContainsFunc(full, func(reply *wire.CheckPruneReply) bool {
			return current.Version > reply.Committed || version > reply.MaxHorizon
		})
	})
	for _, reply := range full {
		*reply = wire.CheckPruneReply{Committed: state.Head.Version, MaxHorizon: maxHorizon}
	}
}
