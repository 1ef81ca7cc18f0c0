package replica

import (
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
