package sim

import (
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/history"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

// upgrade is the rise of the cluster version in one schedule. It derives from the seed, and draws no random number.
type upgrade struct {
	// raisedAt is when node 1 learns of it. Each further node learns of it spacing later.
	raisedAt, spacing time.Duration
	// hasOldClients gives every second client wire.MinVersion.
	hasOldClients bool
}

// planUpgrade leaves half of the schedules in wire.MaxVersion from their start.
func planUpgrade(seed uint64) upgrade {
	if seed%2 == 0 {
		return upgrade{}
	}
	delay := time.Duration(seed/2%7) * time.Duration(seed/2%11) * 50 * time.Millisecond
	return upgrade{raisedAt: delay, spacing: delay / 20, hasOldClients: seed%4 == 1}
}

// GetWireVersion implements node.Sender.
func (p *process) GetWireVersion() wire.Version {
	if p.isOldClient {
		return wire.MinVersion
	}
	return wire.MaxVersion
}

// GetClusterVersion implements host.Catalog.
func (p *process) GetClusterVersion() wire.Version { return p.sim.getClusterVersion(p.machine.id) }

func (s *simulation) getClusterVersion(node cluster.NodeID) wire.Version {
	version := wire.MaxVersion
	if s.upgrade.hasOldClients {
		// Version 5 would refuse them. These schedules begin with histories of format 3 instead.
		version--
	}
	if s.clock.GetElapsed() < s.upgrade.raisedAt+time.Duration(node-1)*s.upgrade.spacing {
		version--
	}
	return version
}

// checkBatchFormat requires that WriteQuorum nodes have stored the cluster version that batch needs.
func (s *simulation) checkBatchFormat(batch *history.SealedBatch) {
	if batch.Format > history.Format(s.getClusterVersion(cluster.WriteQuorum)) {
		s.failf("version %d has format %d before %d nodes know that cluster version", batch.Version, batch.Format, cluster.WriteQuorum)
	}
}
