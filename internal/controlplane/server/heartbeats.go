package server

import (
	"context"
	"net"
	"net/http"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/health"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

// getReportCollector returns nil for a caller that gets no requests for reports.
func (c *controller) getReportCollector(from caller) *health.ReportCollector {
	switch from.kind {
	case nodes:
		return c.health.Reports
	case gateways:
		return c.health.GatewayRounds
	default:
		return nil
	}
}

func getProcess(from caller) state.Process { return state.Process{Role: from.Role, ID: from.ID} }

// handleHeartbeat is a long poll of the map, whose arrival proves that the process is up.
func (c *controller) handleHeartbeat(ctx context.Context, from caller, request *api.MapRequest) (*api.MapDelta, error) {
	if err := c.admitHeartbeat(ctx, from, request.GetPosition()); err != nil {
		return nil, err
	}
	if from.kind == nodes {
		if err := c.verifyIncarnation(ctx, from, request.Incarnation); err != nil {
			return nil, err
		}
	}
	c.health.Overview.RecordHeartbeat(getProcess(from), request)
	// A node whose disk hangs keeps following the map, but its lease ends, so that it is replaced like any node that is down.
	var renewed health.Lease
	if !request.IsDiskHung {
		renewed = c.health.Liveness.RecordHeartbeat(getProcess(from), getConnection(ctx).remoteAddress)
	}
	timeout := api.HeartbeatEndpoint.Wait
	if from.kind == gateways && request.GatewayReport == nil {
		timeout = health.StartingGatewayWait
	}
	delta, err := c.waitForDelta(ctx, from, *request, timeout)
	if ctx.Err() != nil {
		// The connection may have closed before the renewal. A later heartbeat's lease stays.
		c.health.Liveness.ShortenLeases(func(current health.Lease) bool { return current == renewed })
	}
	if err == nil && delta.ForNode != nil {
		delta.ForNode.OmitKnownDisks(request.DiskDigest)
	}
	return delta, err
}

func (c *controller) handleConnectionState(conn net.Conn, connectionState http.ConnState) {
	c.health.Liveness.HandleConnectionState(conn, connectionState)
	if connectionState == http.StateClosed {
		c.peers.Refreshes.ForgetConnection(conn.RemoteAddr().String())
		c.peers.Clients.ForgetConnection(conn.RemoteAddr().String())
	}
}

func (c *controller) recordReport(ctx context.Context, from caller, submission *api.ReportSubmission) (*api.Empty, error) {
	if from.kind == gateways {
		c.health.GatewayRounds.AddReport(cluster.NodeID(from.ID), submission)
		return &api.Empty{}, nil
	}
	if err := c.verifyIncarnation(ctx, from, submission.Incarnation); err != nil {
		return nil, err
	}
	c.health.Reports.AddReport(cluster.NodeID(from.ID), submission)
	return &api.Empty{}, c.updateCapacity(ctx, cluster.NodeID(from.ID), submission.Report.CapacityBytes)
}
