package health

import (
	"context"
	"maps"
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// collectGatewayProbes has the gateways probe the suspects on which a write quorum depends, and returns the results by gateway.
// The result of a gateway that does not answer is nil.
// Other probes do not show that saves fail: a heartbeat's may precede a restart of the node, and a peer's takes another path than a save.
func (m *Monitor) collectGatewayProbes(ctx context.Context, inputs *StatusInputs) map[string][]api.Probe {
	targets := inputs.listDecisiveSuspects()
	if len(targets) == 0 {
		return nil
	}
	requests, probes := map[cluster.NodeID]*api.ReportRequest{}, map[string][]api.Probe{}
	for _, gateway := range inputs.gateways {
		if _, hasReported := inputs.gatewayReports[gateway.Name]; hasReported {
			requests[cluster.NodeID(gateway.ID)] = &api.ReportRequest{ProbeTargets: targets, ProbeTimeout: finalProbeTimeout}
		}
	}
	reports := m.GatewayRounds.CollectReports(ctx, requests).Reports
	for _, gateway := range inputs.gateways {
		if report, hasAnswered := reports[cluster.NodeID(gateway.ID)]; hasAnswered {
			probes[gateway.Name] = report.Probes
		} else if requests[cluster.NodeID(gateway.ID)] != nil {
			probes[gateway.Name] = nil
		}
	}
	return probes
}

// discardOutdatedProbes takes the result of collectGatewayProbes. The successes in a heartbeat may precede an outage,
// so none counts whose repetition has failed, or whose gateway has not answered. Nor does a short timeout whose repetition has succeeded.
func (s *StatusInputs) discardOutdatedProbes(probesByGateway map[string][]api.Probe) {
	for name, requested := range probesByGateway {
		hasFailed := map[cluster.NodeID]bool{}
		for _, probe := range requested {
			hasFailed[probe.Node] = probe.Error != ""
		}
		report := s.gatewayReports[name]
		report.Probes = slices.DeleteFunc(slices.Clone(report.Probes), func(probe api.Probe) bool {
			isRefuted := probe.IsInconclusive && slices.Contains(requested, api.Probe{Node: probe.Node})
			return isRefuted || (probe.Error == "" && (len(requested) == 0 || hasFailed[probe.Node]))
		})
		s.gatewayReports[name] = report
	}
}

// listDecisiveSuspects returns the suspects without which a group, or the cluster, lacks a write quorum,
// and those without a slot, which no peer probes.
func (s *StatusInputs) listDecisiveSuspects() []cluster.NodeID {
	isSuspect, isDecisive := findSuspects(s.Evidence.First, s.gatewayReports), map[cluster.NodeID]bool{}
	confirmedCount, slotless := len(s.Evidence.First.Reports)-len(isSuspect), maps.Clone(isSuspect)
	for _, group := range s.View.Groups {
		for _, id := range group.GetNodes() {
			delete(slotless, id)
		}
	}
	maps.Copy(isDecisive, slotless)
	s.addUnreportedSuspects(isSuspect)
	if confirmedCount < cluster.WriteQuorum {
		return slices.Collect(maps.Keys(isSuspect))
	}
	for _, e := range s.Evidence.Groups {
		suspects := s.View.SelectSlots(e.Group, func(node *cluster.Node) bool { return isSuspect[node.ID] })
		if suspects != 0 && (e.Summarize().Voting&^e.LowOnSpace&^suspects).Count() < cluster.WriteQuorum {
			for slot := range suspects.All() {
				isDecisive[e.Group.Members[slot].Node] = true
			}
		}
	}
	return slices.Collect(maps.Keys(isDecisive))
}

// addUnreportedSuspects marks each node without a report of which a gateway's heartbeat has a probe. That probe may be outdated.
func (s *StatusInputs) addUnreportedSuspects(isSuspect map[cluster.NodeID]bool) {
	first := s.Evidence.First
	for _, report := range s.gatewayReports {
		for _, probe := range report.Probes {
			if first.Reports[probe.Node].NodeReport == nil && (probe.Error == "" || first.isReached(probe.Node)) {
				isSuspect[probe.Node] = true
			}
		}
	}
}
