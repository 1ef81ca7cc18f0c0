package health

import (
	"slices"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// addProcessesOfFollowers finds the nodes and gateways that count as down although they serve, because they reach only other controllers.
func (s *StatusInputs) addProcessesOfFollowers() {
	requests := map[state.Process]*api.MapRequest{}
	for _, report := range s.controllerReports {
		if report != nil {
			for _, refresh := range report.Refreshes {
				requests[state.Process{Role: refresh.Role, ID: refresh.ID}] = refresh.Request
			}
		}
	}
	s.gatewaysOfFollowers, s.nodesOfFollowers = map[string]bool{}, map[cluster.NodeID]*api.MapRequest{}
	for _, gateway := range s.gateways {
		if request := requests[state.Process{Role: security.RoleGateway, ID: uint32(gateway.ID)}]; !gateway.Up && request != nil &&
			request.GatewayReport != nil {
			s.gatewaysOfFollowers[gateway.Name], s.gatewayReports[gateway.Name] = true, *request.GatewayReport
		}
	}
	for id, node := range s.View.Nodes {
		request := requests[state.Process{Role: security.RoleNode, ID: uint32(id)}]
		isRegistered := request != nil && request.Incarnation != 0 && node.State != cluster.NodeRemoved
		if !node.Up && isRegistered && !request.IsDiskHung && s.acceptsConnections(id) {
			s.nodesOfFollowers[id] = request
		}
	}
}

// acceptsConnections requires a gateway's successful probe of a node that is down. Without gateways, no peer's probe may have failed.
func (s *StatusInputs) acceptsConnections(id cluster.NodeID) bool {
	for _, report := range s.gatewayReports {
		if slices.Contains(report.Probes, api.Probe{Node: id}) {
			return true
		}
	}
	for _, report := range s.Evidence.First.Reports {
		for _, probe := range report.Probes {
			if probe.Node == id && probe.Error != "" && !probe.IsInconclusive {
				return false
			}
		}
	}
	return len(s.gatewayReports) == 0
}
