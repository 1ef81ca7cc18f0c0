package controller

import (
	"context"
	"sync"
	"time"

	"github.com/picoleta/ostraka/internal/cluster"
	"github.com/picoleta/ostraka/internal/control"
	"github.com/picoleta/ostraka/internal/latency"
	"github.com/picoleta/ostraka/internal/security"
)

const (
	// overviewLifetime bounds the rate of surveys, whatever the number of open dashboards.
	overviewLifetime = 2 * time.Second
	// latencyLifetime is how long the latencies of a heartbeat count, if no other follows.
	latencyLifetime = heartbeatTimeout
)

// overviewState is the leader's soft state for the dashboard.
type overviewState struct {
	// latencies maps a process to its last latencyReport.
	latencies sync.Map

	// mutex is held during a survey, so that concurrent requests share it.
	mutex  sync.Mutex
	cached *control.Overview
	expiry time.Time
}

type latencyReport struct {
	rates  map[string]latency.Rates
	expiry time.Time
}

func (o *overviewState) recordLatencies(p process, rates map[string]latency.Rates) {
	o.latencies.Store(p, latencyReport{rates, time.Now().Add(latencyLifetime)})
}

func (o *overviewState) getLatencies(p process) map[string]latency.Rates {
	stored, _ := o.latencies.Load(p)
	if report, _ := stored.(latencyReport); time.Now().Before(report.expiry) {
		return report.rates
	}
	return nil
}

func (c *controller) getOverview(ctx context.Context, _ caller, _ *control.Empty) (*control.Overview, error) {
	c.overview.mutex.Lock()
	defer c.overview.mutex.Unlock()
	if time.Now().After(c.overview.expiry) {
		// A canceled survey counts the nodes that have yet to report as down, which other callers must not see.
		overview, err := c.buildOverview(context.WithoutCancel(ctx))
		if err != nil {
			return nil, err
		}
		c.overview.cached, c.overview.expiry = overview, time.Now().Add(overviewLifetime)
	}
	return c.overview.cached, nil
}

func (c *controller) buildOverview(ctx context.Context) (*control.Overview, error) {
	view := readState(c.mirror, (*state).copyTopology)
	evidence, err := c.surveyCluster(ctx, view)
	if err != nil {
		return nil, err
	}
	overview := &control.Overview{
		Status: c.summarizeStatus(view, evidence), Repair: c.summarizeRepair(view.nodes, c.getMaintenance(), evidence.first),
		Nodes: []control.NodeOverview{}, S3Latency: c.summarizeS3Latency(),
	}
	for id, group := range evidence.groups {
		overview.Redundancy[group.summarize().complete.Count()] += view.allocationCounts[id]
	}
	var total latency.Rates
	for _, info := range *readState(c.mirror, (*state).describeNodes) {
		if info.State == cluster.NodeRemoved || view.nodes[info.ID] == nil {
			continue
		}
		node := control.NodeOverview{NodeInfo: info}
		if report := evidence.first.reports[info.ID].NodeReport; report != nil {
			rates := c.overview.getLatencies(process{security.RoleNode, uint32(info.ID)})[control.NodeWriteLatency]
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
			for operation, rates := range c.overview.getLatencies(process{security.RoleGateway, uint32(gateway.ID)}) {
				totals[operation] = totals[operation].AddRates(rates)
			}
		}
	}
	for operation, rates := range totals {
		summaries[operation] = rates.Summarize()
	}
	return summaries
}
