package server

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// unfitNodes has the nodes that should take no slot, by their own reports.
type unfitNodes struct {
	// volatile marks those that lose their data when they stop.
	volatile, lowOnSpace map[cluster.NodeID]bool
}

func (c *controller) findUnfitNodes(ctx context.Context, view *topology) unfitNodes {
	requests := map[cluster.NodeID]*api.ReportRequest{}
	for id, node := range view.nodes {
		if isAvailable(node) {
			requests[id] = &api.ReportRequest{IsRepairOnly: true}
		}
	}
	return c.reports.collectReports(ctx, requests).listUnfitNodes()
}

// listUnreachableNodes returns the nodes that no gateway reaches. If those are most nodes, the gateways are at fault, and it returns none.
func (c *controller) listUnreachableNodes() map[cluster.NodeID]bool {
	probes := newReachability(nil, &round{}, c.getGatewayReports(readState(c.mirror, (*state).listGateways)))
	unreachable := map[cluster.NodeID]bool{}
	for id := range probes.failures {
		if probes.isCutOffFromGateways(id) {
			unreachable[id] = true
		}
	}
	if 2*len(unreachable) > readState(c.mirror, func(s *state) int { return len(s.nodes) }) {
		return nil
	}
	return unreachable
}

// listAvoidedNodes returns the running nodes on which a new allocation could not store a file.
func (c *controller) listAvoidedNodes() map[cluster.NodeID]bool {
	avoided := c.overview.listFullNodes()
	maps.Copy(avoided, c.listUnreachableNodes())
	return avoided
}

// updateOverfilledNodes returns the nodes that a copy has filled within replaceAfter, and since their last start.
// Each has free space again once its copy is canceled, and would otherwise be chosen for the same slot at once.
func (r *reconciler) updateOverfilledNodes(evidence *survey, now time.Time) map[cluster.NodeID]bool {
	for _, e := range evidence.groups {
		if id := e.group.Incoming.Node; id != 0 && evidence.isLowOnSpace(id) {
			period := r.periods[id]
			period.overfilledAt = now
			r.periods[id] = period
		}
	}
	overfilled := map[cluster.NodeID]bool{}
	for id, period := range r.periods {
		if now.Sub(period.overfilledAt) < r.replaceAfter {
			overfilled[id] = true
		}
	}
	return overfilled
}

func (r *round) listUnfitNodes() unfitNodes {
	unfit := unfitNodes{map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}}
	for id, report := range r.reports {
		unfit.volatile[id], unfit.lowOnSpace[id] = report.isVolatile(), report.isLowOnSpace()
	}
	return unfit
}

func (r timedReport) isVolatile() bool {
	isMissing := func(finding api.Finding) bool { return finding.Kind == api.FindingStoreFilesMissing }
	return r.NodeReport != nil && slices.ContainsFunc(r.Findings, isMissing)
}

func (r timedReport) isLowOnSpace() bool { return r.NodeReport != nil && r.IsLowOnSpace }

func (s *survey) isLowOnSpace(id cluster.NodeID) bool { return s.first.reports[id].isLowOnSpace() }

// hasChosenNode reports whether the plan gives a slot, or its copy, to a node that had neither.
func (s *membershipStep) hasChosenNode() bool {
	for id, group := range s.updated {
		for _, node := range group.GetNodes() {
			_, hadReplicas := s.view.groups[id].FindReplicaSlot(node)
			if _, hasReplicas := group.FindReplicaSlot(node); hasReplicas && !hadReplicas {
				return true
			}
		}
	}
	return false
}
