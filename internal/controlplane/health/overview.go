package health

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
	"github.com/picoleta/ostraka/internal/controlplane/etcdmember"
	"github.com/picoleta/ostraka/internal/controlplane/placement"
	"github.com/picoleta/ostraka/internal/controlplane/state"
)

const (
	// These bound the rate of health checks, whatever the number of open dashboards and of scrapes.
	maxOverviewAge = 2 * time.Second
	maxMetricsAge  = 10 * time.Second
)

// overviewState is the leader's soft state for the dashboard and the metrics.
type overviewState struct {
	// heartbeats maps a process to its last receivedHeartbeat.
	heartbeats sync.Map
	// spaceReports maps a node's process to its last *api.SpaceReport.
	spaceReports sync.Map
	usage        atomic.Pointer[placement.Usage]

	// mutex is held during a health check, so that concurrent requests share it.
	mutex    sync.Mutex
	cached   *api.Overview
	cachedAt time.Time
}

type receivedHeartbeat struct {
	request *api.MapRequest
	expiry  time.Time
}

func (o *overviewState) RecordHeartbeat(p state.Process, request *api.MapRequest) {
	o.heartbeats.Store(p, receivedHeartbeat{request, time.Now().Add(HeartbeatTimeout)})
	if request.Space != nil {
		o.spaceReports.Store(p, request.Space)
	}
}

// getHeartbeat returns an empty request if the process has sent none recently.
func (o *overviewState) getHeartbeat(p state.Process) *api.MapRequest {
	stored, _ := o.heartbeats.Load(p)
	if heartbeat, _ := stored.(receivedHeartbeat); time.Now().Before(heartbeat.expiry) {
		return heartbeat.request
	}
	return &api.MapRequest{}
}

func (o *overviewState) HasHeartbeat(p state.Process) bool {
	stored, _ := o.heartbeats.Load(p)
	heartbeat, _ := stored.(receivedHeartbeat)
	return time.Now().Before(heartbeat.expiry)
}

// GetOverview returns a recent overview for the dashboard.
func (m *Monitor) GetOverview(ctx context.Context) (*api.Overview, error) {
	return m.loadOverview(ctx, maxOverviewAge)
}

// loadOverview checks the cluster unless the last overview is younger than maxAge.
func (m *Monitor) loadOverview(ctx context.Context, maxAge time.Duration) (*api.Overview, error) {
	m.Overview.mutex.Lock()
	defer m.Overview.mutex.Unlock()
	if time.Since(m.Overview.cachedAt) > maxAge {
		// A canceled health check counts the nodes that have yet to report as down, which other callers must not see.
		overview, err := m.buildOverview(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		m.Overview.cached, m.Overview.cachedAt = overview, time.Now()
	}
	return m.Overview.cached, nil
}

func (m *Monitor) buildOverview(ctx context.Context) (*api.Overview, error) {
	inputs, err := m.gatherStatusInputs(ctx)
	if err != nil {
		return nil, err
	}
	view, evidence := inputs.View, inputs.Evidence
	summary, hasFinding := m.summarizeStatus(inputs), map[string]bool{}
	for _, finding := range summary.Findings {
		hasFinding[finding.Subject] = hasFinding[finding.Subject] || !finding.IsNotice() || finding.Kind == findingNodeNearlyFull
	}
	overview := &api.Overview{
		Status: summary.finishStatus(), Repair: m.summarizeRepair(view.Nodes, m.GetMaintenance(), evidence.First),
		Nodes: []api.NodeOverview{}, S3Latency: m.summarizeS3Latency(),
	}
	for id, group := range evidence.Groups {
		overview.Redundancy[group.Summarize().Complete.Count()] += view.AllocationCounts[id]
	}
	var total latency.Rates
	for _, info := range *etcdmember.ReadState(m.mirror, (*state.State).DescribeNodes) {
		if info.State == cluster.NodeRemoved || view.Nodes[info.ID] == nil {
			continue
		}
		node := api.NodeOverview{NodeInfo: info, HasFinding: hasFinding["node "+info.Name]}
		lastSpace := m.Overview.GetSpaceReport(info.ID)
		node.UsedBytes, node.AvailableBytes = lastSpace.UsedBytes, lastSpace.AvailableBytes
		if report := evidence.First.Reports[info.ID].NodeReport; report != nil {
			rates := m.Overview.getHeartbeat(state.Process{Role: security.RoleNode, ID: uint32(info.ID)}).Latencies[api.NodeWriteLatency]
			node.UsedBytes, node.AvailableBytes = report.UsedBytes, report.AvailableBytes
			node.WriteLatency, total = rates.Summarize(), total.AddRates(rates)
		}
		overview.Nodes = append(overview.Nodes, node)
	}
	overview.NodeLatency = total.Summarize()
	return overview, nil
}

func (m *Monitor) summarizeS3Latency() map[string]latency.Summary {
	totals, summaries := map[string]latency.Rates{}, map[string]latency.Summary{}
	for _, gateway := range etcdmember.ReadState(m.mirror, (*state.State).ListGateways) {
		if gateway.Up {
			for operation, rates := range m.Overview.getHeartbeat(state.Process{Role: security.RoleGateway, ID: uint32(gateway.ID)}).Latencies {
				totals[operation] = totals[operation].AddRates(rates)
			}
		}
	}
	for operation, rates := range totals {
		summaries[operation] = rates.Summarize()
	}
	return summaries
}
