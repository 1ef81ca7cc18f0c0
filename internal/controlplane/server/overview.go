package server

import (
	"context"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/latency"
	"github.com/picoleta/ostraka/internal/base/security"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

const (
	// These bound the rate of surveys, whatever the number of open dashboards and of scrapes.
	maxOverviewAge = 2 * time.Second
	maxMetricsAge  = 10 * time.Second
)

// overviewState is the leader's soft state for the dashboard and the metrics.
type overviewState struct {
	// heartbeats maps a process to its last receivedHeartbeat.
	heartbeats sync.Map

	// mutex is held during a survey, so that concurrent requests share it.
	mutex    sync.Mutex
	cached   *api.Overview
	cachedAt time.Time
}

type receivedHeartbeat struct {
	request *api.MapRequest
	expiry  time.Time
}

func (o *overviewState) recordHeartbeat(p process, request *api.MapRequest) {
	o.heartbeats.Store(p, receivedHeartbeat{request, time.Now().Add(heartbeatTimeout)})
}

// getHeartbeat returns an empty request if the process has sent none recently.
func (o *overviewState) getHeartbeat(p process) *api.MapRequest {
	stored, _ := o.heartbeats.Load(p)
	if heartbeat, _ := stored.(receivedHeartbeat); time.Now().Before(heartbeat.expiry) {
		return heartbeat.request
	}
	return &api.MapRequest{}
}

func (o *overviewState) hasHeartbeat(p process) bool {
	stored, _ := o.heartbeats.Load(p)
	heartbeat, _ := stored.(receivedHeartbeat)
	return time.Now().Before(heartbeat.expiry)
}

func (c *controller) getOverview(ctx context.Context, _ caller, _ *api.Empty) (*api.Overview, error) {
	return c.loadOverview(ctx, maxOverviewAge)
}

// loadOverview surveys the cluster unless the last overview is younger than maxAge.
func (c *controller) loadOverview(ctx context.Context, maxAge time.Duration) (*api.Overview, error) {
	c.overview.mutex.Lock()
	defer c.overview.mutex.Unlock()
	if time.Since(c.overview.cachedAt) > maxAge {
		// A canceled survey counts the nodes that have yet to report as down, which other callers must not see.
		overview, err := c.buildOverview(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		c.overview.cached, c.overview.cachedAt = overview, time.Now()
	}
	return c.overview.cached, nil
}

func (c *controller) buildOverview(ctx context.Context) (*api.Overview, error) {
	inputs, err := c.gatherStatusInputs(ctx)
	if err != nil {
		return nil, err
	}
	view, evidence := inputs.view, inputs.evidence
	summary, hasFinding := c.summarizeStatus(inputs), map[string]bool{}
	for _, finding := range summary.Findings {
		hasFinding[finding.Subject] = hasFinding[finding.Subject] || !finding.IsNotice() || finding.Kind == findingNodeNearlyFull
	}
	overview := &api.Overview{
		Status: summary.finishStatus(), Repair: c.summarizeRepair(view.nodes, c.getMaintenance(), evidence.first),
		Nodes: []api.NodeOverview{}, S3Latency: c.summarizeS3Latency(),
	}
	for id, group := range evidence.groups {
		overview.Redundancy[group.summarize().complete.Count()] += view.allocationCounts[id]
	}
	var total latency.Rates
	for _, info := range *readState(c.mirror, (*state).describeNodes) {
		if info.State == cluster.NodeRemoved || view.nodes[info.ID] == nil {
			continue
		}
		node := api.NodeOverview{NodeInfo: info, HasFinding: hasFinding["node "+info.Name]}
		if report := evidence.first.reports[info.ID].NodeReport; report != nil {
			rates := c.overview.getHeartbeat(process{security.RoleNode, uint32(info.ID)}).Latencies[api.NodeWriteLatency]
			node.UsedBytes, node.WriteLatency, total = report.UsedBytes, rates.Summarize(), total.AddRates(rates)
		}
		overview.Nodes = append(overview.Nodes, node)
	}
	overview.NodeLatency = total.Summarize()
	return overview, nil
}

func (c *controller) summarizeS3Latency() map[string]latency.Summary {
	totals, summaries := map[string]latency.Rates{}, map[string]latency.Summary{}
	for _, gateway := range readState(c.mirror, (*state).listGateways) {
		if gateway.Up {
			for operation, rates := range c.overview.getHeartbeat(process{security.RoleGateway, uint32(gateway.ID)}).Latencies {
				totals[operation] = totals[operation].AddRates(rates)
			}
		}
	}
	for operation, rates := range totals {
		summaries[operation] = rates.Summarize()
	}
	return summaries
}
