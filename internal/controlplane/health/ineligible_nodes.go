package health

import (
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// IneligibleNodes has the nodes that should take no slot, by their own reports.
type IneligibleNodes struct {
	// Volatile marks those that lose their data when they stop.
	Volatile, LowOnSpace map[cluster.NodeID]bool
}

// FindIneligibleNodes asks each available node whether it can take a slot.
func (m *Monitor) FindIneligibleNodes(ctx context.Context, view *state.Topology) IneligibleNodes {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id, node := range view.Nodes {
		if state.IsAvailable(node) {
			requests[id] = &api.ReportRequest{IsRepairOnly: true}
		}
	}
	return m.Reports.CollectReports(ctx, requests).listIneligibleNodes()
}

// ListUnreachableNodes returns the nodes that no gateway reaches. If those are most nodes, the gateways are at fault, and it returns none.
func (m *Monitor) ListUnreachableNodes() map[cluster.NodeID]bool {
	probes := newReachability(nil, &Round{}, m.getGatewayReports(etcdmember.ReadState(m.mirror, (*state.State).ListGateways)))
	unreachable := map[cluster.NodeID]bool{}
	for id := range probes.failures {
		if probes.IsCutOffFromGateways(id) {
			unreachable[id] = true
		}
	}
	if 2*len(unreachable) > etcdmember.ReadState(m.mirror, func(s *state.State) int { return len(s.Nodes) }) {
		return nil
	}
	return unreachable
}

// ListAvoidedNodes returns the running nodes on which a new allocation could not store a file.
func (m *Monitor) ListAvoidedNodes() map[cluster.NodeID]bool {
	avoided := m.Overview.ListFullNodes()
	maps.Copy(avoided, m.ListUnreachableNodes())
	return avoided
}

func (r *Round) listIneligibleNodes() IneligibleNodes {
	ineligible := IneligibleNodes{map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}}
	for id, report := range r.Reports {
		ineligible.Volatile[id], ineligible.LowOnSpace[id] = report.IsVolatile(), report.ShowsLowSpace()
	}
	return ineligible
}

// IsVolatile reports whether the node would lose its data if it stopped.
func (r TimedReport) IsVolatile() bool {
	isMissing := func(finding api.Finding) bool { return finding.Kind == api.FindingStoreFilesMissing }
	return r.NodeReport != nil && slices.ContainsFunc(r.Findings, isMissing)
}

// ShowsLowSpace is false for an absent report.
func (r TimedReport) ShowsLowSpace() bool { return r.NodeReport != nil && r.IsLowOnSpace }

// IsLowOnSpace reports whether the node has said that it refuses new data.
func (s *Check) IsLowOnSpace(id cluster.NodeID) bool { return s.First.Reports[id].ShowsLowSpace() }
