package health

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// A health check has each member probed once. Only after a failure do all of its peers probe it, in a further round.
const (
	// firstProbeTimeout is below minSlowLatency, so that a hung node does not make its prober seem slow.
	firstProbeTimeout = 150 * time.Millisecond
	// confirmationProbeTimeout is below minRoundTimeout, so that the failures arrive before the round ends.
	confirmationProbeTimeout = 400 * time.Millisecond
	// finalProbeTimeout is the time that a client allows for a TCP connection. With more, a status could exceed its caller's 5 s.
	finalProbeTimeout = 2 * time.Second
	// maxFinalProberCount bounds the concurrent handshakes with one node, which delay each other.
	maxFinalProberCount = 3
)

// AssignProbes makes one random member that is up probe each other node of its group. requests has every node.
// That includes a node that counts as down, which may only be cut off from the controllers.
func AssignProbes(view *state.Topology, requests map[cluster.NodeID]*api.ReportRequest) {
	isAssigned := map[cluster.NodeID]bool{}
	for _, group := range view.Groups {
		var upMembers []cluster.NodeID
		for _, member := range group.Members {
			if view.Nodes[member.Node].Up {
				upMembers = append(upMembers, member.Node)
			}
		}
		if len(upMembers) < 2 {
			continue
		}
		// The members that are up come first, so that the offset keeps each from probing itself.
		offset := 1 + rand.IntN(len(upMembers)-1)
		for index, target := range slices.Concat(upMembers, group.GetNodes()) {
			if !isAssigned[target] && view.Nodes[target].State != cluster.NodeRemoved {
				isAssigned[target] = true
				request := requests[upMembers[(index+offset)%len(upMembers)]]
				request.ProbeTargets = append(request.ProbeTargets, target)
			}
		}
	}
	for _, request := range requests {
		request.ProbeTimeout = firstProbeTimeout
	}
}

// findSuspects marks each node that reported, and that some probe did not reach.
func findSuspects(first *Round, gateways map[string]api.GatewayReport) map[cluster.NodeID]bool {
	isSuspect := map[cluster.NodeID]bool{}
	addSuspects := func(probes []api.Probe) {
		for _, probe := range probes {
			if probe.Error != "" && first.Reports[probe.Node].NodeReport != nil {
				isSuspect[probe.Node] = true
			}
		}
	}
	for _, report := range first.Reports {
		addSuspects(report.Probes)
	}
	for _, report := range gateways {
		addSuspects(report.Probes)
	}
	return isSuspect
}

// confirmProbes returns the round in which all peers have probed each suspect.
func (m *Monitor) confirmProbes(ctx context.Context, view *state.Topology, first *Round, gateways map[string]api.GatewayReport) *Round {
	isSuspect, requests := findSuspects(first, gateways), map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range view.Groups {
		for _, target := range group.GetNodes() {
			if isSuspect[target] {
				requestProbes(requests, group, target, first)
			}
		}
	}
	return m.collectProbes(ctx, requests)
}

// collectProbes sends the requests of requestProbes. A node whose probes are all inconclusive is probed again, with finalProbeTimeout.
func (m *Monitor) collectProbes(ctx context.Context, requests map[cluster.NodeID]*api.ReportRequest) *Round {
	result, isDecided := m.Reports.CollectReports(ctx, requests), map[cluster.NodeID]bool{}
	for _, report := range result.Reports {
		for _, probe := range report.Probes {
			isDecided[probe.Node] = isDecided[probe.Node] || !probe.IsInconclusive
		}
	}
	repetitions, proberCounts := map[cluster.NodeID]*api.ReportRequest{}, map[cluster.NodeID]int{}
	for id := range result.Reports {
		targets := slices.DeleteFunc(slices.Clone(requests[id].ProbeTargets), func(target cluster.NodeID) bool {
			proberCounts[target]++
			return isDecided[target] || proberCounts[target] > maxFinalProberCount
		})
		if len(targets) > 0 {
			repetitions[id] = &api.ReportRequest{IsRepairOnly: true, ProbeTargets: targets, ProbeTimeout: finalProbeTimeout}
		}
	}
	for id, final := range m.Reports.CollectReports(ctx, repetitions).Reports {
		report := result.Reports[id]
		report.Probes = append(report.Probes, final.Probes...)
	}
	return result
}

// FindUnreachableSuccessors returns the incoming nodes whose copy is ready, but which clients could not use as members.
// The copy proves nothing about that, because the incoming node opens all of its connections.
func (m *Monitor) FindUnreachableSuccessors(ctx context.Context, view *state.Topology, evidence *Check) map[cluster.NodeID]bool {
	requests, isUnreachable := map[cluster.NodeID]*api.ReportRequest{}, map[cluster.NodeID]bool{}
	for _, e := range evidence.Groups {
		if e.GetCopyReport().IsReady && !e.Group.IsHandingOver() {
			isUnreachable[e.Group.Incoming.Node] = true
			requestProbes(requests, e.Group, e.Group.Incoming.Node, evidence.First)
		}
	}
	gatewayReports := m.getGatewayReports(etcdmember.ReadState(m.mirror, (*state.State).ListGateways))
	result := newReachability(view, m.collectProbes(ctx, requests), gatewayReports)
	maps.DeleteFunc(isUnreachable, func(id cluster.NodeID, _ bool) bool { return result.isReached[id] && !result.IsCutOffFromGateways(id) })
	return isUnreachable
}

// isReached reports whether a probe in the round has connected to the node.
func (r *Round) isReached(id cluster.NodeID) bool {
	for _, report := range r.Reports {
		if slices.Contains(report.Probes, api.Probe{Node: id}) {
			return true
		}
	}
	return false
}

// requestProbes makes each other member of group that answered in first probe target.
func requestProbes(requests map[cluster.NodeID]*api.ReportRequest, group *cluster.Group, target cluster.NodeID, first *Round) {
	for _, prober := range group.Members {
		if prober.Node == target || first.Reports[prober.Node].NodeReport == nil {
			continue
		}
		if requests[prober.Node] == nil {
			requests[prober.Node] = &api.ReportRequest{IsRepairOnly: true, ProbeTimeout: confirmationProbeTimeout}
		}
		if request := requests[prober.Node]; !slices.Contains(request.ProbeTargets, target) {
			request.ProbeTargets = append(request.ProbeTargets, target)
		}
	}
}
