package server

import (
	"context"

	"github.com/picoleta/ostraka/internal/base/cluster"
	"github.com/picoleta/ostraka/internal/base/metrics/monitoring"
	"github.com/picoleta/ostraka/internal/controlplane/api"
)

// IsReady implements monitoring.Source.
func (c *controller) IsReady() bool { return c.checkReadiness(linearizable) == nil }

// WriteMetrics implements monitoring.Source. Only the leader describes the cluster, so that sums count it once.
func (c *controller) WriteMetrics(w monitoring.Writer) {
	isLeader := c.checkReadiness(leaderOnly) == nil
	w.WriteFlag("controller_leader", "1 if this controller leads.", isLeader)
	c.member.writeDatabaseMetrics(w)
	if !isLeader {
		return
	}
	view := readState(c.mirror, (*state).copyTopology)
	nodeCounts, gatewayCounts := map[bool]float64{}, map[bool]float64{}
	for _, node := range view.nodes {
		if node.State != cluster.NodeRemoved {
			nodeCounts[node.Up]++
		}
	}
	for _, gateway := range readState(c.mirror, (*state).listGateways) {
		gatewayCounts[gateway.Up]++
	}
	for isUp, label := range map[bool]string{true: "up", false: "down"} {
		w.WithLabel("state", label).WriteGauge("cluster_nodes", "Nodes, by the state of their heartbeats.", nodeCounts[isUp])
		w.WithLabel("state", label).WriteGauge("cluster_gateways", "Gateways, by the state of their heartbeats.", gatewayCounts[isUp])
	}
	allocationCount, minUpCount := 0, cluster.MemberCount
	for id, group := range view.groups {
		if view.allocationCounts[id] > 0 {
			allocationCount += view.allocationCounts[id]
			minUpCount = min(minUpCount, view.selectSlots(group, func(node *cluster.Node) bool { return node.Up }).Count())
		}
	}
	w.WriteGauge("cluster_allocations", "Allocations in the catalog.", float64(allocationCount))
	w.WriteGauge("cluster_min_members_up", "Fewest members up in any allocation. Writes need 7.", float64(minUpCount))
	w.WriteFlag("cluster_repair_paused", "1 after 'ostraka repair pause'.", c.getMaintenance().IsRepairPaused)
	// Without a status, its metrics are absent, and an alert says so.
	if overview, err := c.loadOverview(context.Background(), maxMetricsAge); err == nil {
		writeStatusMetrics(w, overview.Status)
	}
}

func writeStatusMetrics(w monitoring.Writer, status *api.Status) {
	for _, health := range severities {
		w.WithLabel("health", string(health)).WriteFlag("cluster_health", "1 for the health in 'ostraka status'.", status.Health == health)
	}
	for _, class := range status.FindingCounts {
		severity := string(class.Severity)
		if class.Severity == api.HealthHealthy {
			severity = "notice"
		}
		labeled := w.WithLabel("kind", string(class.Kind)).WithLabel("severity", severity)
		labeled.WriteGauge("cluster_findings", "Findings in 'ostraka status'.", float64(class.Count))
	}
	w.WriteGauge("cluster_tolerable_losses", "Further losses after which every allocation is readable.", float64(status.TolerableLosses))
	w.WriteGauge("cluster_tolerable_write_losses", "Further losses after which every allocation is writable.",
		float64(status.TolerableWriteLosses))
}
