package server

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A node at a new address may be a copy whose original still answers writers with an old map. Two such originals and five other
// members could acknowledge a write that has five fragments on current members. So the changes are serialized, and before each
// one the peers sync the map with all earlier ones.

// addressChanges is the leader's soft state. It has the time of each node's last attempt to register at a new address.
type addressChanges struct{ attemptTimes sync.Map }

func (a *addressChanges) isChanging(id cluster.NodeID) bool {
	attemptTime, isFound := a.attemptTimes.Load(id)
	return isFound && time.Since(attemptTime.(time.Time)) < health.HeartbeatTimeout
}

// beginAddressChange returns the peers that count for membership.CheckAddressChange. end must follow the registration's transaction.
func (c *controller) beginAddressChange(ctx context.Context, node cluster.Node) (isPresent func(cluster.NodeID) bool, end func()) {
	stored := etcdmember.ReadState(c.mirror, func(s *state.State) *cluster.Node { return s.Nodes[node.ID] })
	if stored == nil || stored.Address == node.Address {
		return c.addressChanges.isChanging, func() {}
	}
	c.addressChanges.attemptTimes.Store(node.ID, time.Now())
	c.removalMutex.Lock()
	requests := etcdmember.ReadState(c.mirror, func(s *state.State) map[cluster.NodeID]*api.ReportRequest {
		var peers []cluster.NodeID
		for _, group := range s.GroupsByNode[node.ID] {
			peers = append(peers, group.GetNodes()...)
		}
		requests := c.listSyncRequests(s)
		maps.DeleteFunc(requests, func(id cluster.NodeID, _ *api.ReportRequest) bool {
			return id == node.ID || !slices.Contains(peers, id)
		})
		return requests
	})
	reports := c.health.Reports.CollectReports(ctx, requests).Reports
	// Peers that change their address count too, or a whole cluster could never change its addresses.
	return func(id cluster.NodeID) bool { return reports[id].NodeReport != nil || c.addressChanges.isChanging(id) }, c.removalMutex.Unlock
}
