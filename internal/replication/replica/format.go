package replica

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// GetOfferedFormat returns wire.AcceptReply.OfferedFormat under clusterVersion.
func (r *Replica) GetOfferedFormat(clusterVersion wire.Version) history.Format {
	format := r.header.State.Format
	if len(r.tail) > 0 {
		format = r.tail[len(r.tail)-1].effects.State.Format
	}
	if clusterVersion < 5 && history.Format(clusterVersion) <= format {
		return 0
	}
	return history.Format(clusterVersion)
}

// FindUnreadableTail reports whether the tail has a batch that a process with at most version cannot parse.
// If so, it also returns the ballot of the last tentative batch.
func (r *Replica) FindUnreadableTail(version wire.Version) (ballot cluster.Ballot, isFound bool) {
	if !slices.ContainsFunc(r.tail, func(entry tailEntry) bool { return entry.batch.Format > history.Format(version) }) {
		return cluster.Ballot{}, false
	}
	return r.tail[len(r.tail)-1].batch.Ballot, true
}
