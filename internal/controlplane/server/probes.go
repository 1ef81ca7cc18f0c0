package server

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// A survey has each member probed once. Only after a failure do all of its peers probe it, in a further round.
const (
	// surveyProbeTimeout is below minSlowLatency, so that a hung node does not make its prober seem slow.
	surveyProbeTimeout = 150 * time.Millisecond
	// confirmationProbeTimeout is below minRoundTimeout, so that the failures arrive before the round ends.
	confirmationProbeTimeout = 400 * time.Millisecond
	// finalProbeTimeout is the time that a client allows for a TCP connection. With more, a status could exceed its caller's 5 s.
	finalProbeTimeout = 2 * time.Second
	// maxFinalProberCount bounds the concurrent handshakes with one node, which delay each other.
	maxFinalProberCount = 3
)

// assignProbes makes one random member that is up probe each other node of its group. requests has every node.
// That includes a node that counts as down, which may only be cut off from the controllers.
func assignProbes(view *topology, requests map[cluster.NodeID]*api.ReportRequest) {
	isAssigned := map[cluster.NodeID]bool{}
	for _, group := range view.groups {
		var upMembers []cluster.NodeID
		for _, member := range group.Members {
			if view.nodes[member.Node].Up {
				upMembers = append(upMembers, member.Node)
			}
		}
		if len(upMembers) < 2 {
			continue
		}
		// The members that are up come first, so that the offset keeps each from probing itself.
		offset := 1 + rand.IntN(len(upMembers)-1)
		for index, target := range slices.Concat(upMembers, group.GetNodes()) {
			if !isAssigned[target] && view.nodes[target].State != cluster.NodeRemoved {
				isAssigned[target] = true
				request := requests[upMembers[(index+offset)%len(upMembers)]]
				request.ProbeTargets = append(request.ProbeTargets, target)
			}
		}
	}
	for _, request := range requests {
		request.ProbeTimeout = surveyProbeTimeout
	}
}

// findSuspects marks each node that reported, and that some probe did not reach.
func findSuspects(first *round, gateways map[string]api.GatewayReport) map[cluster.NodeID]bool {
	isSuspect := map[cluster.NodeID]bool{}
	addSuspects := func(probes []api.Probe) {
		for _, probe := range probes {
			if probe.Error != "" && first.reports[probe.Node].NodeReport != nil {
				isSuspect[probe.Node] = true
			}
		}
	}
	for _, report := range first.reports {
		addSuspects(report.Probes)
	}
	for _, report := range gateways {
		addSuspects(report.Probes)
	}
	return isSuspect
}

// confirmProbes returns the round in which all peers have probed each suspect.
func (c *controller) confirmProbes(ctx context.Context, view *topology, first *round, gateways map[string]api.GatewayReport) *round {
	isSuspect, requests := findSuspects(first, gateways), map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range view.groups {
		for _, target := range group.GetNodes() {
			if isSuspect[target] {
				requestProbes(requests, group, target, first)
			}
		}
	}
	return c.collectProbes(ctx, requests)
}

// collectProbes sends the requests of requestProbes. A node whose probes are all inconclusive is probed again, with finalProbeTimeout.
func (c *controller) collectProbes(ctx context.Context, requests map[cluster.NodeID]*api.ReportRequest) *round {
	result, isDecided := c.reports.collectReports(ctx, requests), map[cluster.NodeID]bool{}
	for _, report := range result.reports {
		for _, probe := range report.Probes {
			isDecided[probe.Node] = isDecided[probe.Node] || !probe.IsInconclusive
		}
	}
	repetitions, proberCounts := map[cluster.NodeID]*api.ReportRequest{}, map[cluster.NodeID]int{}
	for id := range result.reports {
		targets := slices.DeleteFunc(slices.Clone(requests[id].ProbeTargets), func(target cluster.NodeID) bool {
			proberCounts[target]++
			return isDecided[target] || proberCounts[target] > maxFinalProberCount
		})
		if len(targets) > 0 {
			repetitions[id] = &api.ReportRequest{IsRepairOnly: true, ProbeTargets: targets, ProbeTimeout: finalProbeTimeout}
		}
	}
	for id, final := range c.reports.collectReports(ctx, repetitions).reports {
		report := result.reports[id]
		report.Probes = append(report.Probes, final.Probes...)
	}
	return result
}

// findUnreachableSuccessors returns the incoming nodes whose copy is ready, but which clients could not use as members.
// The copy proves nothing about that, because the incoming node opens all of its connections.
func (c *controller) findUnreachableSuccessors(ctx context.Context, view *topology, evidence *survey) map[cluster.NodeID]bool {
	requests, isUnreachable := map[cluster.NodeID]*api.ReportRequest{}, map[cluster.NodeID]bool{}
	for _, e := range evidence.groups {
		if e.getCopyReport().IsReady && !e.group.IsHandingOver() {
			isUnreachable[e.group.Incoming.Node] = true
			requestProbes(requests, e.group, e.group.Incoming.Node, evidence.first)
		}
	}
	gatewayReports := c.getGatewayReports(readState(c.mirror, (*state).listGateways))
	result := newReachability(view, c.collectProbes(ctx, requests), gatewayReports)
	maps.DeleteFunc(isUnreachable, func(id cluster.NodeID, _ bool) bool { return result.isReached[id] && !result.isCutOffFromGateways(id) })
	return isUnreachable
}

// isReached reports whether a probe in the round has connected to the node.
func (r *round) isReached(id cluster.NodeID) bool {
	for _, report := range r.reports {
		if slices.Contains(report.Probes, api.Probe{Node: id}) {
			return true
		}
	}
	return false
}

// requestProbes makes each other member of group that answered in first probe target.
func requestProbes(requests map[cluster.NodeID]*api.ReportRequest, group *cluster.Group, target cluster.NodeID, first *round) {
	for _, prober := range group.Members {
		if prober.Node == target || first.reports[prober.Node].NodeReport == nil {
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
