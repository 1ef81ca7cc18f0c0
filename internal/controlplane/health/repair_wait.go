package health

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	// repairWaitPerNode scales the timeout of a wait with the cost of the health check that it postpones.
	repairWaitPerNode  = 8 * time.Millisecond
	repairPollInterval = 100 * time.Millisecond
)

// repairingNodes is the leader's soft state. It has the nodes that have registered, or have
// missed a round or reported a backlog in it, since they last reported none. It never affects a Status.
type repairingNodes struct{ ids sync.Map }

func (r *repairingNodes) AddNode(id cluster.NodeID) { r.ids.Store(id, nil) }

// observeRound takes a completed first round that asked for all groups.
func (r *repairingNodes) observeRound(first *Round) {
	for id := range first.requests {
		if report := first.Reports[id].NodeReport; report == nil || hasBacklog(report) {
			r.AddNode(id)
		} else {
			r.ids.Delete(id)
		}
	}
}

func hasBacklog(report *api.NodeReport) bool {
	return report.Repair.CountItems() > 0 || slices.ContainsFunc(report.Groups, func(group api.GroupReport) bool { return group.Unverified })
}

// makeRequests returns a request for each repairing node that is up, and whether any node is down.
func (r *repairingNodes) makeRequests(
	nodes map[cluster.NodeID]*cluster.Node,
) (requests map[cluster.NodeID]*api.ReportRequest, isAnyDown bool) {
	requests = map[cluster.NodeID]*api.ReportRequest{}
	for id, node := range nodes {
		switch _, isRepairing := r.ids.Load(id); {
		case node.State == cluster.NodeRemoved:
		case !node.Up:
			isAnyDown = true
		case isRepairing:
			requests[id] = &api.ReportRequest{}
		}
	}
	return requests, isAnyDown
}

// WaitForRepair returns once no node is known to be down or repairing, or after a timeout. It asks only the repairing
// nodes, so a caller that waits for a healthy status needs few health checks of all nodes. journal/repair-return.md has the measurements.
func (m *Monitor) WaitForRepair(ctx context.Context) (*api.Empty, error) {
	nodeCount := etcdmember.ReadState(m.mirror, func(s *state.State) int { return len(s.Nodes) })
	deadline := time.Now().Add(min(time.Duration(nodeCount)*repairWaitPerNode, api.WaitForRepairEndpoint.Wait))
	for delay := time.Duration(0); ctx.Err() == nil; delay = repairPollInterval {
		nodes := etcdmember.ReadState(m.mirror, func(s *state.State) map[cluster.NodeID]*cluster.Node { return maps.Clone(s.Nodes) })
		requests, isAnyDown := m.Repairing.makeRequests(nodes)
		if (len(requests) == 0 && !isAnyDown) || time.Until(deadline) < delay {
			break
		}
		time.Sleep(delay)
		m.Repairing.observeRound(m.Reports.CollectReports(ctx, requests))
	}
	return &api.Empty{}, nil
}
