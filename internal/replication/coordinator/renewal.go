package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/replication/wire"
)

const (
	// initialRenewalInterval applies until a member has named its own.
	initialRenewalInterval = 250 * time.Millisecond
	maxRenewalInterval     = time.Minute
	maxRenewalBlobs        = 4096
)

// renewBlobs tells the members which staged blobs are still in use, so that they
// abort only abandoned ones, however long a body stalls or a batch stays open.
func (p *StagingRepairer) renewBlobs(r *stagingRepair) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.allocations[r.allocation] != r {
		return
	}
	p.env.Clock.AfterFunc(p.renewalInterval, func() { p.renewBlobs(r) })
	group := p.env.Directory.GetGroup(r.allocation.Group)
	if group == nil {
		return
	}
	// The order keeps the simulator deterministic.
	for blobs := range slices.Chunk(slices.SortedFunc(maps.Keys(r.byID), cluster.UniqueID.Compare), maxRenewalBlobs) {
		for _, member := range group.Members {
			p.sendRenewal(member.Node, &wire.RenewStaging{Allocation: r.allocation, Blobs: blobs})
		}
	}
}

func (p *StagingRepairer) sendRenewal(node cluster.NodeID, request *wire.RenewStaging) {
	reply := new(wire.RenewStagingReply)
	p.env.Transport.Call(node, wire.ClassForeground, request, reply, func(err error) {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		if err == nil && reply.Interval > 0 {
			p.renewalInterval = min(reply.Interval, maxRenewalInterval)
		}
	})
}
