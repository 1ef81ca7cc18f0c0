package server

import (
	"context"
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
)

// assignProbes makes one random peer that is up probe each member. requests has every node.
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
		offset := 1 + rand.IntN(len(upMembers)-1)
		for index, target := range upMembers {
			if !isAssigned[target] {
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

// confirmProbes returns the round in which all peers have probed each node that reported, and that some probe did not reach.
func (c *controller) confirmProbes(ctx context.Context, view *topology, first *round, gateways map[string]api.GatewayReport) *round {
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
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for _, group := range view.groups {
		for _, target := range group.Members {
			if isSuspect[target.Node] {
				requestProbes(requests, group, target.Node, first)
			}
		}
	}
	return c.reports.collectReports(ctx, requests)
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
