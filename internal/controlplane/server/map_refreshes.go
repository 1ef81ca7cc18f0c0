package server

import (
	"context"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// refreshLifetime ends before the lease of a process that hangs after a refresh, since its last heartbeat began at most 3 s earlier.
const refreshLifetime = 5 * time.Second

// mapRefresh is a request for the map, which any controller serves. A node or gateway sends one each second while its heartbeats fail.
type mapRefresh struct {
	Role    security.Role   `json:"role"`
	ID      uint32          `json:"id"`
	Request *api.MapRequest `json:"request"`

	lease lease
}

// refreshLog has the last mapRefresh of each process at this controller.
type refreshLog struct {
	mutex     sync.Mutex
	refreshes map[process]mapRefresh
}

// recordRefresh takes the context of the request.
func (l *refreshLog) recordRefresh(ctx context.Context, from caller, request *api.MapRequest) {
	if from.kind&(nodes|gateways) == 0 {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.refreshes == nil {
		l.refreshes = map[process]mapRefresh{}
	}
	l.refreshes[getProcess(from)] = mapRefresh{
		from.Role, from.ID, request, lease{time.Now().Add(refreshLifetime), getConnection(ctx).remoteAddress},
	}
}

func (l *refreshLog) forgetConnection(remoteAddress string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	maps.DeleteFunc(l.refreshes, func(_ process, refresh mapRefresh) bool { return refresh.lease.remoteAddress == remoteAddress })
}

func (c *controller) handleConnectionState(conn net.Conn, state http.ConnState) {
	c.liveness.handleConnectionState(conn, state)
	if state == http.StateClosed {
		c.peers.refreshes.forgetConnection(conn.RemoteAddr().String())
	}
}

func (l *refreshLog) listRefreshes(now time.Time) (current []mapRefresh) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, refresh := range l.refreshes {
		if now.Before(refresh.lease.deadline) {
			current = append(current, refresh)
		}
	}
	return current
}

// addProcessesOfFollowers finds the nodes and gateways that count as down although they serve, because they reach only other controllers.
func (s *statusInputs) addProcessesOfFollowers() {
	requests := map[process]*api.MapRequest{}
	for _, report := range s.controllerReports {
		if report != nil {
			for _, refresh := range report.Refreshes {
				requests[process{refresh.Role, refresh.ID}] = refresh.Request
			}
		}
	}
	s.gatewaysOfFollowers, s.nodesOfFollowers = map[string]bool{}, map[cluster.NodeID]*api.MapRequest{}
	for _, gateway := range s.gateways {
		if request := requests[process{security.RoleGateway, uint32(gateway.ID)}]; !gateway.Up && request != nil && request.GatewayReport != nil {
			s.gatewaysOfFollowers[gateway.Name], s.gatewayReports[gateway.Name] = true, *request.GatewayReport
		}
	}
	for id, node := range s.view.nodes {
		request := requests[process{security.RoleNode, uint32(id)}]
		isRegistered := request != nil && request.Incarnation != 0 && node.State != cluster.NodeRemoved
		if !node.Up && isRegistered && !request.IsDiskHung && s.acceptsConnections(id) {
			s.nodesOfFollowers[id] = request
		}
	}
}

// acceptsConnections requires a gateway's successful probe of a node that is down. Without gateways, no peer's probe may have failed.
func (s *statusInputs) acceptsConnections(id cluster.NodeID) bool {
	for _, report := range s.gatewayReports {
		if slices.Contains(report.Probes, api.Probe{Node: id}) {
			return true
		}
	}
	for _, report := range s.evidence.first.reports {
		for _, probe := range report.Probes {
			if probe.Node == id && probe.Error != "" && !probe.IsInconclusive {
				return false
			}
		}
	}
	return len(s.gatewayReports) == 0
}
